package org.highwater.consensus.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.Snapshots;
import org.highwater.core.time.Clock;
import org.highwater.wire.disk.DurableFiles;

/**
 * An operator's requests to begin a history, left as files in the data directory. Each is removed
 * once carried out, so the command that starts a coordinator is the same whatever its disk holds.
 */
public final class BootstrapRequests {
  private final Path dataDir;
  private final Path form;
  private final Path force;
  private final Path backup;

  public BootstrapRequests(Path dataDir) {
    this.dataDir = dataDir;
    this.form = dataDir.resolve("form-cluster");
    this.force = dataDir.resolve("force-start");
    this.backup = dataDir.resolve("restore-from");
  }

  /** Form a new cluster, provided that no configured voter holds one. */
  public void formCluster() throws IOException {
    requireNoLog();
    DurableFiles.write(form, new byte[0]);
  }

  /** Go on from this disk as the only voter, giving up whatever only other disks hold. */
  public void forceStart() throws IOException {
    if (!holdsLog()) {
      throw new IOException(dataDir + " holds no log to go on from");
    }
    DurableFiles.write(force, new byte[0]);
  }

  /**
   * Form a new cluster from a copy of a snapshot, or from what {@link ReplicatedState#saveTo}
   * wrote.
   */
  public void restoreFrom(Path saved) throws IOException {
    requireNoLog();
    if (!Files.isDirectory(saved) || DurableFiles.tree(saved).size() == 1) {
      throw new IOException(saved + " is not a directory with a backup in it");
    }
    Path draft = dataDir.resolve("restore-from.draft");
    DurableFiles.delete(draft);
    Path source = Snapshots.stateIn(saved.toRealPath());
    for (Path path : DurableFiles.tree(source)) {
      Files.copy(path, draft.resolve(source.relativize(path).toString()));
    }
    DurableFiles.syncTree(draft);
    DurableFiles.delete(backup);
    DurableFiles.move(draft, backup);
  }

  public boolean forming() {
    return Files.exists(form);
  }

  public boolean forcing() {
    return Files.exists(force);
  }

  /** Whether it is to force a start or to restore. */
  public boolean overriding() {
    return forcing() || Files.exists(backup);
  }

  public Path backup() {
    return backup;
  }

  public void clear() throws IOException {
    DurableFiles.delete(form);
    DurableFiles.delete(force);
    DurableFiles.delete(backup);
  }

  private boolean holdsLog() throws IOException {
    return new LogDisk(dataDir, Clock.SYSTEM).snapshots().latest().isPresent();
  }

  private void requireNoLog() throws IOException {
    if (holdsLog()) {
      throw new IOException(dataDir + " already holds a cluster's log");
    }
    Files.createDirectories(dataDir);
  }
}
