package org.highwater.consensus.raft;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.ReceiptKey;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.storage.LogDigest;
import org.highwater.core.revocation.Revocation;

/**
 * This node's state and how far it has come. It outlives restarts of the Raft server within the
 * process, which then replay entries that it has already applied: those are skipped.
 */
public final class Replica {
  private static final byte[] NOTHING = {};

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
  private volatile int nonce;
  private volatile Optional<ReceiptKey> receiptKey = Optional.empty();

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
      if (LogDigest.isBarrier(command)) {
        digest.passBarrier(position, command);
      } else {
        result = state.apply(entry.getIndex(), command);
        digest.add(position, command, result == null ? NOTHING : state.verdictIn(result));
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

  /** The state belongs to a cluster that this node has left. */
  public synchronized void discard() {
    valid = false;
    applied = -1;
    furthest = -1;
    nonce = 0;
    receiptKey = Optional.empty();
    digest = new LogDigest();
    earlier = new Trail();
  }

  public synchronized void saveTo(Path directory) throws IOException {
    state.saveTo(directory);
    digest.saveTo(directory);
  }

  /** Of the commands that have been applied. */
  public LogDigest digest() {
    return digest;
  }

  /** The log's {@link LogDigest#nonce}. It stays known while the state is built again. */
  public int nonce() {
    return nonce;
  }

  /** The log's {@link LogDigest#receiptKey}. It too stays known. */
  public Optional<ReceiptKey> receiptKey() {
    return receiptKey;
  }

  /** Of the commands that this node has ever applied from its log, before a restart too. */
  public Trail trail() {
    Trail now = digest.trail();
    Trail before = earlier;
    return now.through() >= before.through() ? now : before;
  }

  /** This was applied by an earlier process, and stands until the state has come as far again. */
  public void recall(Trail trail) {
    earlier = trail;
  }

  /** The serial numbers of the certificates that the state has as revoked. */
  public Set<BigInteger> revoked() {
    return valid ? state.revoked() : Set.of();
  }

  public List<Revocation> signedRevocations() {
    return valid ? state.signedRevocations() : List.of();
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
    if (nonce == 0) {
      nonce = digest.nonce();
    }
    if (receiptKey.isEmpty()) {
      receiptKey = digest.receiptKey();
    }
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
