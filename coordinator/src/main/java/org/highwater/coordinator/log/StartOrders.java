package org.highwater.coordinator.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.coordinator.log.disk.Durable;
import org.highwater.coordinator.log.disk.LogDisk;
import org.highwater.coordinator.log.disk.Snapshots;

/**
 * An operator's orders to begin a history, left as files in the data directory. Each is removed
 * once carried out, so the command that starts a coordinator is the same whatever its disk holds.
 */
public final class StartOrders {
  private final Path dataDir;
  private final Path form;
  private final Path force;
  private final Path backup;

  public StartOrders(Path dataDir) {
    this.dataDir = dataDir;
    this.form = dataDir.resolve("form-cluster");
    this.force = dataDir.resolve("force-start");
    this.backup = dataDir.resolve("restore-from");
  }

  /** Form a new cluster, provided that no configured voter holds one. */
  public void formCluster() throws IOException {
    requireNoLog();
    Durable.write(form, new byte[0]);
  }

  /** Go on from this disk as the only voter, giving up whatever only other disks hold. */
  public void forceStart() throws IOException {
    if (!holdsLog()) {
      throw new IOException(dataDir + " holds no log to go on from");
    }
    Durable.write(force, new byte[0]);
  }

  /**
   * Form a new cluster from a copy of a snapshot, or from what {@link ReplicatedState#saveTo}
   * wrote.
   */
  public void restoreFrom(Path saved) throws IOException {
    requireNoLog();
    if (!Files.isDirectory(saved) || Durable.tree(saved).size() == 1) {
      throw new IOException(saved + " is not a directory with a backup in it");
    }
    Path draft = dataDir.resolve("restore-from.draft");
    Durable.delete(draft);
    Path source = Snapshots.stateIn(saved.toRealPath());
    for (Path path : Durable.tree(source)) {
      Files.copy(path, draft.resolve(source.relativize(path).toString()));
    }
    Durable.syncTree(draft);
    Durable.delete(backup);
    Durable.move(draft, backup);
  }

  boolean forming() {
    return Files.exists(form);
  }

  boolean forcing() {
    return Files.exists(force);
  }

  /** Whether it is to force a start or to restore. */
  boolean overriding() {
    return forcing() || Files.exists(backup);
  }

  Path backup() {
    return backup;
  }

  void clear() throws IOException {
    Durable.delete(form);
    Durable.delete(force);
    Durable.delete(backup);
  }

  private boolean holdsLog() throws IOException {
    return new LogDisk(dataDir).snapshots().latest().isPresent();
  }

  private void requireNoLog() throws IOException {
    if (holdsLog()) {
      throw new IOException(dataDir + " already holds a cluster's log");
    }
    Files.createDirectories(dataDir);
  }
}
