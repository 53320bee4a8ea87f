package org.highwater.consensus.supervisor;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Map;
import java.util.function.Supplier;
import org.highwater.consensus.LogSettings;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.consensus.raft.NodeContext;
import org.highwater.consensus.raft.Replica;
import org.highwater.consensus.recovery.DiskContents;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;
import org.highwater.consensus.seats.SeatTable;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.Snapshots;
import org.highwater.consensus.storage.StoredRevocations;
import org.highwater.core.time.Clock;
import org.highwater.wire.tls.RevocationSignatures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a new cluster on one stopped coordinator's disk. The cluster gets a random id, and the
 * configured voters as its seats. It starts once each other seat has an empty disk, or an order to
 * join. Each public method returns the new id, and changes no log if it throws.
 */
public final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);

  /** Changes the loaded state before it becomes the new cluster's first snapshot. */
  public interface Amendment {
    void apply(String clusterId) throws IOException;
  }

  private interface Source {
    void load() throws IOException;
  }

  private final LogSettings settings;
  private final ReplicatedState state;
  private final LogDisk disk;
  private final Replica replica;

  /**
   * @param state holds nothing yet
   */
  public Founding(LogSettings settings, ReplicatedState state, Clock clock) {
    this.settings = settings;
    this.state = state;
    this.disk = new LogDisk(settings.dataDir(), clock, state::verify);
    this.replica = new Replica(state);
  }

  /** From every entry that this disk can read, since any of them may have been acknowledged. */
  public String fromLog(Amendment amendment) throws IOException {
    return found(() -> replayThrough(requireLog(disk::salvage).last().index()), amendment);
  }

  /** From the entries that this disk knows to be committed. */
  public String fromCommittedLog(Amendment amendment) throws IOException {
    return found(
        () -> replayThrough(disk.trail(requireLog(disk::inspect).last()).through()), amendment);
  }

  /** From a copy of a snapshot, or from what {@link ReplicatedState#saveTo} wrote. */
  public String fromSaved(Path saved, Amendment amendment) throws IOException {
    if (!Files.isDirectory(saved)) {
      throw new IOException(saved + " is not a directory with a snapshot in it");
    }
    return found(
        () -> {
          disk.requireNoLog();
          replica.load(0, Snapshots.stateIn(saved.toRealPath()));
        },
        amendment);
  }

  /** From nothing but what the amendment puts in the state. */
  public String fromNothing(Amendment amendment) throws IOException {
    return found(disk::requireNoLog, amendment);
  }

  private DiskContents requireLog(Supplier<DiskContents> inspection) throws IOException {
    disk.upgrade(settings.name());
    DiskContents found = inspection.get();
    if (!found.holdsLog()) {
      throw new IOException(settings.dataDir() + " holds no log to go on from");
    }
    return found;
  }

  private void replayThrough(long index) throws IOException {
    Snapshots.Snapshot snapshot = disk.snapshots().latest().orElseThrow();
    replica.load(snapshot.position().index(), snapshot.state());
    disk.replay(
        entry -> {
          if (entry.getIndex() <= index) {
            replica.apply(entry);
          }
        });
  }

  private String found(Source source, Amendment amendment) throws IOException {
    if (!settings.self().voter()) {
      throw new IOException(
          settings.name() + " must be a voter in its configuration file to found a cluster");
    }
    Closeable lock = disk.lock();
    try (lock) {
      source.load();
      ClusterIdentity cluster = draw(settings);
      amendment.apply(ClusterIdentity.format(cluster.id()));
      new StoredRevocations(
              settings.dataDir(),
              RevocationSignatures.verifier(settings.credentials().authority()),
              state::signedRevocations,
              all -> {})
          .save();
      new BootstrapRequests(settings.dataDir()).clear();
      write(cluster, settings, disk, replica);
      return ClusterIdentity.format(cluster.id());
    }
  }

  /** Founds a cluster with an empty state, for a running node that was asked to form one. */
  static void form(NodeContext context) throws IOException {
    if (context.replica().used()) {
      throw new IOException("this process holds another cluster's state: restart it to form anew");
    }
    write(draw(context.settings()), context.settings(), context.disk(), context.replica());
  }

  private static ClusterIdentity draw(LogSettings settings) {
    return ClusterIdentity.of(new SecureRandom().nextLong(), settings.voters());
  }

  private static void write(
      ClusterIdentity cluster, LogSettings settings, LogDisk disk, Replica replica)
      throws IOException {
    LOG.info("Forming a new {}", cluster);
    replica.discard();
    disk.found(
        SeatTable.first(cluster, settings.name(), DiskCondition.NEW, Map.of()),
        MembershipChanges.membersOf(settings.members()),
        replica::saveTo);
  }
}
