package org.highwater.consensus.supervisor;

import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.highwater.consensus.raft.RaftNode;
import org.highwater.consensus.raft.RatisServer;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periodic work on a running Raft server: it takes snapshots, compacts the log, changes
 * non-voters, and repairs a damaged snapshot. One thread calls it. Its limits and times were chosen
 * by hand, not measured.
 */
final class RaftMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMaintenance.class);

  /** These bound the log's size, and the replay at a restart. */
  private static final long SNAPSHOT_ENTRIES = 1_024;

  private static final long SNAPSHOT_BYTES = 64 << 20;

  /** Snapshots are taken in this long after an epoch's deadline, so they delay no first answer. */
  private static final int SNAPSHOT_WINDOW_MS = 1_000;

  private static final int TRANSFER_GAP_MS = 15_000;
  private static final int CHANGE_GAP_MS = 250;
  private static final int REPAIR_GAP_MS = 1_000;

  private final RaftNode node;
  private final RatisServer server;
  private final Clock clock;
  private CompletableFuture<?> snapshot = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> transfer = CompletableFuture.completedFuture(null);
  private long snapshotEpoch;
  private long purgedEpoch;
  private long nextChangeMs;
  private @Nullable Throwable damage;
  private long nextRepairMs;
  private long nextTransferMs;

  RaftMaintenance(RaftNode node, Clock clock) {
    this.node = node;
    this.server = node.server();
    this.clock = clock;
    long nowMs = clock.monotonicMs();
    nextChangeMs = nowMs;
    nextRepairMs = nowMs;
    nextTransferMs = nowMs;
  }

  void run(RaftMembers wanted, Callable<Polls.Poll> polling) throws Exception {
    repairIfDamaged(polling);
    snapshotIfDue();
    purge();
    if (server.info().isLeaderReady()) {
      changeMembers(wanted, polling);
    }
  }

  /**
   * A node with a damaged snapshot leaves the lead to another, which can send a sound one. It
   * restarts, and so gives up its disk, only when the others can admit it again. Until then its log
   * and its vote may be needed.
   */
  private void repairIfDamaged(Callable<Polls.Poll> polling) throws Exception {
    long now = clock.monotonicMs();
    if (now - nextRepairMs < 0) {
      return;
    }
    Optional<Throwable> fresh = server.takeDiskSuspicion();
    if (damage == null) {
      if (fresh.isEmpty()) {
        return;
      }
      damage = fresh.get();
      LOG.error("This node cannot send its snapshot: {}", damage.toString());
    }
    nextRepairMs = now + REPAIR_GAP_MS;
    Set<String> voters = server.members().voters().keySet();
    long sound =
        polling
            .call()
            .members(one -> voters.contains(one.name()) && one.stage() == Stage.CAUGHT_UP)
            .size();
    if (server.info().isLeader()) {
      // Not at once again, or two such nodes would leave the cluster with no leader at all.
      if (fresh.isPresent() && sound > 0 && transfer.isDone() && now - nextTransferMs >= 0) {
        nextTransferMs = now + TRANSFER_GAP_MS;
        LOG.warn("This node's snapshot is damaged, so another is asked to lead");
        transfer = node.resign();
      }
    } else if (sound > voters.size() / 2) {
      throw new IOException(damage);
    }
  }

  /** Saving holds up commands, so it is done when no first answers are due. */
  private void snapshotIfDue() {
    SnapshotInfo last = node.stateMachine().getLatestSnapshot();
    long now = clock.unixMs();
    long epoch = now / Epochs.LENGTH_MS;
    long sinceDeadlineMs = now % Epochs.LENGTH_MS - Epochs.DEADLINE_MS;
    if (last != null
        && snapshot.isDone()
        && sinceDeadlineMs >= 0
        && sinceDeadlineMs < SNAPSHOT_WINDOW_MS
        && epoch != snapshotEpoch
        && (server.info().getLastAppliedIndex() - last.getIndex() >= SNAPSHOT_ENTRIES
            || node.stateMachine().bytesSinceSnapshot() >= snapshotBytes())) {
      snapshotEpoch = epoch;
      snapshot = server.takeSnapshot();
    }
  }

  /** Expired answers free their room only once no snapshot shares their files. */
  private long snapshotBytes() {
    return node.stateMachine().isDiskFilling() ? 1 : SNAPSHOT_BYTES;
  }

  /** Once after each snapshot. */
  private void purge() {
    long index = node.stateMachine().purgeableIndex();
    if (index > 0 && snapshotEpoch != purgedEpoch && snapshot.isDone()) {
      purgedEpoch = snapshotEpoch;
      snapshot = server.log().purge(index);
    }
  }

  private void changeMembers(RaftMembers wanted, Callable<Polls.Poll> polling) throws Exception {
    RaftMembers current = server.members();
    if (!change.isDone()
        || clock.monotonicMs() - nextChangeMs < 0
        || !current.formerVoters().isEmpty()
        || MembershipChanges.isComplete(current, wanted)) {
      return;
    }
    Optional<RaftMembers> step =
        MembershipChanges.nextStep(current, wanted, polling.call().members(NodeStatus::takesPart));
    nextChangeMs = clock.monotonicMs() + CHANGE_GAP_MS;
    if (step.isEmpty() || !current.equals(server.members())) {
      return;
    }
    RaftMembers next = step.get();
    LOG.info("Changing the non-voters to {}", next.listeners());
    node.followers().settleListeners();
    node.followers().dropRemoved();
    change =
        server
            .changeMembers(next)
            .whenComplete(
                (reply, failure) -> {
                  if (failure != null) {
                    LOG.warn("The change of members will be tried again: {}", failure.toString());
                  }
                });
  }
}
