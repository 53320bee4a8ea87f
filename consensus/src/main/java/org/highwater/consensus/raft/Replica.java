package org.highwater.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.recovery.Lineage;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.storage.LogDigest;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.core.catalog.Member;
import org.highwater.wire.disk.DurableFiles;

/**
 * This node's state and how far it has come. It outlives restarts of the Raft server within the
 * process, which then replay entries that it has already applied: those are skipped.
 */
public final class Replica {
  private static final byte[] NOTHING = {};

  /** Goes with each saved state, so that a restored snapshot continues the same cluster. */
  private static final String CLUSTER_FILE = "cluster";

  private final ReplicatedState state;
  private final ConcurrentNavigableMap<Long, CompletableFuture<Void>> waiting =
      new ConcurrentSkipListMap<>();
  private volatile long applied = -1;
  private volatile long furthest = -1;

  /** False until a snapshot is loaded, and again after a command failed halfway. */
  private volatile boolean valid;

  private volatile LogDigest digest = new LogDigest();
  private volatile Trail earlier = new Trail();
  private volatile boolean used;
  private volatile long cluster = Lineage.UNKNOWN_CLUSTER;

  public Replica(ReplicatedState state) {
    this.state = state;
  }

  public synchronized byte[] apply(LogEntryProto entry) {
    if (entry.getIndex() <= applied && valid) {
      return NOTHING;
    }
    if (!valid) {
      throw new IllegalStateException("the state must first be loaded from a snapshot");
    }
    byte[] command = entry.getStateMachineLogEntry().getLogData().toByteArray();
    byte[] result = NOTHING;
    try {
      LogPosition position = new LogPosition(entry.getTerm(), entry.getIndex());
      int revoked = state.revoked().size();
      if (LogDigest.isBarrier(command)) {
        digest.passBarrier(position, command, revoked > 0);
      } else {
        result = state.apply(entry.getIndex(), command);
        digest.add(position, command, state.revoked().size() > revoked);
      }
    } catch (RuntimeException | Error e) {
      valid = false;
      throw e;
    }
    advance(entry.getIndex());
    return result == null ? NOTHING : result;
  }

  /** For an entry of Raft's own. */
  synchronized void pass(long index) {
    if (valid && index > applied) {
      advance(index);
    }
  }

  public synchronized void load(long index, Path directory) throws IOException {
    if (!valid || index > applied) {
      valid = false;
      used = true;
      state.loadFrom(directory);
      digest = LogDigest.load(directory, index);
      valid = true;
      advance(index);
    }
  }

  /** The state may lack a command, and must be loaded again. */
  void invalidate() {
    valid = false;
  }

  /** The state gives up its files, and must be loaded again. */
  public synchronized void releaseDisk() throws IOException {
    valid = false;
    state.releaseDisk();
  }

  /** Whether the state may hold anything. */
  public boolean used() {
    return used;
  }

  /** The state belongs to a history that has ended. */
  public synchronized void discard() {
    valid = false;
    applied = -1;
    furthest = -1;
    digest = new LogDigest();
    earlier = new Trail();
  }

  public synchronized void beginHistory(long unixMs, long monotonicMs, Member self) {
    state.noteStart(unixMs, monotonicMs);
    state.beginHistory(unixMs);
    state.includeMember(self);
    digest = new LogDigest();
  }

  public synchronized void saveTo(Path directory) throws IOException {
    state.saveTo(directory);
    digest.saveTo(directory);
    DurableFiles.write(directory.resolve(CLUSTER_FILE), Long.toString(cluster).getBytes(UTF_8));
  }

  /** Of the commands that have been applied. */
  public LogDigest digest() {
    return digest;
  }

  /** Of the commands that this node has ever applied from its log, before a restart too. */
  public Trail trail() {
    Trail now = digest.trail();
    Trail before = earlier;
    return now.through() >= before.through() ? now : before;
  }

  /** This was applied by an earlier run, and stands until the state has come as far again. */
  public void recall(Trail trail) {
    earlier = trail;
  }

  public void belongTo(long cluster) {
    this.cluster = cluster;
  }

  /** The cluster that a state was saved in. */
  public static long clusterOf(Path directory) throws IOException {
    Path file = directory.resolve(CLUSTER_FILE);
    return Files.exists(file) ? Long.parseLong(Files.readString(file)) : Lineage.UNKNOWN_CLUSTER;
  }

  /** The serial numbers of the certificates that the state has as revoked. */
  public Set<BigInteger> revoked() {
    return valid ? state.revoked() : Set.of();
  }

  /** The same for a log that has not been applied. */
  public Set<BigInteger> revokedOn(LogDisk disk) throws IOException {
    return state.revokedIn(disk.snapshots().latest().orElseThrow().state(), commandsOn(disk));
  }

  /** The ids of the tokens that the log on this disk has as revoked. */
  public Set<String> revokedTokensOn(LogDisk disk) throws IOException {
    return state.revokedTokensIn(disk.snapshots().latest().orElseThrow().state(), commandsOn(disk));
  }

  private static ReplicatedState.Commands commandsOn(LogDisk disk) {
    return reader ->
        disk.replay(
            entry -> {
              byte[] command = entry.getStateMachineLogEntry().getLogData().toByteArray();
              reader.accept(LogDigest.isBarrier(command) ? NOTHING : command);
            });
  }

  boolean isAt(long index) {
    return valid && applied == index;
  }

  public long applied() {
    return applied;
  }

  /** False while the state lacks something that readers have already been shown. */
  public boolean isComplete() {
    return valid && applied >= furthest;
  }

  public CompletableFuture<Void> reach(long index) {
    CompletableFuture<Void> reached =
        waiting.computeIfAbsent(index, key -> new CompletableFuture<>());
    release();
    return reached;
  }

  private void advance(long index) {
    digest.trail().pass(index);
    applied = index;
    furthest = Math.max(furthest, index);
    release();
  }

  private void release() {
    Map.Entry<Long, CompletableFuture<Void>> next;
    while ((next = waiting.headMap(applied, true).pollFirstEntry()) != null) {
      next.getValue().complete(null);
    }
  }
}
