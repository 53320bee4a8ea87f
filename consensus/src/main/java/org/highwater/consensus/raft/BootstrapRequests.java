package org.highwater.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.core.time.Clock;
import org.highwater.wire.disk.DurableFiles;

/**
 * An operator's requests to form or join a cluster, left as files in the data directory. Each is
 * removed once carried out, so the command that starts a coordinator is the same whatever its disk
 * holds.
 */
public final class BootstrapRequests {
  private static final Pattern ID = Pattern.compile("\\p{XDigit}{16}");

  private final Path dataDir;
  private final Path form;
  private final Path join;

  public BootstrapRequests(Path dataDir) {
    this.dataDir = dataDir;
    this.form = dataDir.resolve("form-cluster");
    this.join = dataDir.resolve("join-cluster");
  }

  /** Form a new cluster, provided that no configured voter holds one. */
  public void formCluster() throws IOException {
    new LogDisk(dataDir, Clock.SYSTEM).requireNoLog();
    DurableFiles.createDirectories(dataDir);
    clear();
    DurableFiles.write(form, new byte[0]);
  }

  /**
   * Join that cluster at the next start, and take no part in any other. A log of another is set
   * aside, but only once a member of that one answers.
   */
  public void join(String clusterId) throws IOException {
    if (!ID.matcher(clusterId).matches()) {
      throw new IOException(
          "\"" + clusterId + "\" is not a cluster id, which has 16 hexadecimal digits");
    }
    DurableFiles.createDirectories(dataDir);
    DurableFiles.write(join, clusterId.getBytes(UTF_8));
  }

  public boolean forming() {
    return Files.exists(form);
  }

  /** An order that cannot be read is no order. */
  public OptionalLong clusterToJoin() {
    try {
      String id = Files.readString(join);
      return ID.matcher(id).matches()
          ? OptionalLong.of(HexFormat.fromHexDigitsToLong(id))
          : OptionalLong.empty();
    } catch (IOException absentOrDamaged) {
      return OptionalLong.empty();
    }
  }

  /** Removes the requests that are carried out by being in that cluster. */
  public void onCaughtUpIn(ClusterIdentity cluster) throws IOException {
    DurableFiles.delete(form);
    if (clusterToJoin().stream().anyMatch(cluster::isMeantBy)) {
      DurableFiles.delete(join);
    }
  }

  public void clear() throws IOException {
    DurableFiles.delete(form);
    DurableFiles.delete(join);
  }
}
