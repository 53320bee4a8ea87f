package org.highwater.consensus.supervisor;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.highwater.consensus.raft.RaftNode;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.StatusPoll;
import org.highwater.core.time.Epochs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The upkeep of a working Raft server: snapshots, changes of members, and giving up the lead. */
final class RaftMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMaintenance.class);

  /** These bound the log's size, and the replay at a restart. */
  private static final long SNAPSHOT_ENTRIES = 1_024;

  private static final long SNAPSHOT_BYTES = 64 << 20;
  private static final long SLOW_DISK_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
  private static final long STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
  private static final long HAND_OVER_GAP_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final long CHANGE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final RaftNode node;
  private CompletableFuture<?> snapshot = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> handOver = CompletableFuture.completedFuture(null);
  private long snapshotEpoch;
  private long purgedEpoch;
  private long nextChangeNanos = System.nanoTime();
  private long keptUpNanos = System.nanoTime();
  private long lastApplied;
  private long appliedNanos = System.nanoTime();
  private long nextHandOverNanos = System.nanoTime();

  RaftMaintenance(RaftNode node) {
    this.node = node;
  }

  void run(RaftMembers wanted, boolean excluded, Callable<StatusPoll> polling) throws Exception {
    snapshotIfDue();
    purge();
    if (node.info().isLeaderReady()) {
      if (excluded && handOver.isDone()) {
        giveUpLead();
      }
      handOverIfSlow();
      changeMembers(wanted, polling);
    } else if (node.info().isLeader()) {
      stepDownIfStuck();
    } else {
      keptUpNanos = System.nanoTime();
      appliedNanos = keptUpNanos;
    }
  }

  private void giveUpLead() throws IOException {
    boolean replaceable = node.quorum().othersCanElect();
    if (replaceable || node.quorum().successor().isPresent()) {
      LOG.info("This node is out of the coordinators' view, so another is asked to lead");
      handOver = replaceable ? node.resign() : node.handOver();
    }
  }

  /** Saving holds up commands, so it is done in mid-epoch, when no answers are due. */
  private void snapshotIfDue() {
    SnapshotInfo last = node.machine().getLatestSnapshot();
    long now = System.currentTimeMillis();
    long epoch = now / Epochs.LENGTH_MS;
    long fifth = now % Epochs.LENGTH_MS * 5 / Epochs.LENGTH_MS;
    if (last != null
        && snapshot.isDone()
        && fifth == 2
        && epoch != snapshotEpoch
        && (node.info().getLastAppliedIndex() - last.getIndex() >= SNAPSHOT_ENTRIES
            || node.machine().bytesSinceSnapshot() >= SNAPSHOT_BYTES)) {
      snapshotEpoch = epoch;
      snapshot = node.takeSnapshot();
    }
  }

  /** Once after each snapshot. */
  private void purge() {
    long index = node.machine().purgeableIndex();
    if (index > 0 && snapshotEpoch != purgedEpoch && snapshot.isDone()) {
      purgedEpoch = snapshotEpoch;
      snapshot = node.log().purge(index);
    }
  }

  /**
   * Ratis commits nothing that the leader has not synced, however many followers have it, and
   * acknowledges nothing that the leader has not applied.
   */
  private void handOverIfSlow() throws IOException {
    long now = System.nanoTime();
    long synced = node.log().getFlushIndex();
    if (node.quorum().successor().filter(best -> best.matchIndex() > synced).isEmpty()) {
      keptUpNanos = now;
    }
    if ((stuck(now) || now - keptUpNanos > SLOW_DISK_NANOS) && now - nextHandOverNanos > 0) {
      LOG.warn("This node is holding up the log, so another is asked to lead");
      nextHandOverNanos = now + HAND_OVER_GAP_NANOS;
      node.handOver();
    }
  }

  /** A node that cannot apply can still win an election, and would then serve nobody. */
  private void stepDownIfStuck() throws IOException {
    long now = System.nanoTime();
    keptUpNanos = now;
    if (stuck(now) && node.quorum().successor().isPresent()) {
      LOG.warn("This node was elected but cannot apply the log, so it steps down");
      appliedNanos = now;
      node.handOver();
    }
  }

  private boolean stuck(long now) {
    long applied = node.info().getLastAppliedIndex();
    if (applied != lastApplied || applied >= node.commitIndex()) {
      lastApplied = applied;
      appliedNanos = now;
    }
    return now - appliedNanos > STUCK_NANOS;
  }

  private void changeMembers(RaftMembers wanted, Callable<StatusPoll> polling) throws Exception {
    RaftMembers current = node.roster();
    if (!change.isDone()
        || System.nanoTime() - nextChangeNanos < 0
        || !current.formerVoters().isEmpty()
        || MembershipChanges.settled(current, wanted)) {
      return;
    }
    Optional<RaftMembers> step = MembershipChanges.nextStep(current, wanted, polling.call());
    nextChangeNanos = System.nanoTime() + CHANGE_GAP_NANOS;
    if (step.isEmpty() || !current.equals(node.roster())) {
      return;
    }
    RaftMembers next = step.get();
    if (!next.voters().containsKey(node.name())) {
      change = node.handOver();
      return;
    }
    LOG.info("Changing to voters {}, listeners {}", next.voters(), next.listeners());
    change =
        node.changeMembers(next)
            .whenComplete(
                (reply, failure) -> {
                  if (failure != null) {
                    LOG.warn("The change of members will be tried again: {}", failure.toString());
                  }
                });
  }
}
