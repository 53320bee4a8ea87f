package org.highwater.consensus.supervisor;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.highwater.consensus.raft.RaftNode;
import org.highwater.core.time.Clock;
import org.highwater.wire.process.PeriodicTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds one Raft server to the {@link ProgressRules}, and takes the lead from it or has it
 * restarted. Its thread touches no file, so it acts while the disk is frozen.
 */
final class Watchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

  /** The most that this adds to a leader's resignation. Chosen by hand. */
  private static final int CHECK_MS = 25;

  private final RaftNode node;
  private final BooleanSupplier yieldWanted;
  private final Supplier<String> wantedLeader;
  private final Clock clock;
  private final ProgressRules rules = new ProgressRules();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("log-watchdog", true, Thread.MAX_PRIORITY));
  private CompletableFuture<?> transfer = CompletableFuture.completedFuture(null);

  /**
   * @param yieldWanted whether this node has been asked to give up the lead since the last call
   * @param wantedLeader to whom it has been asked to hand the lead since the last call, or ""
   */
  Watchdog(RaftNode node, BooleanSupplier yieldWanted, Supplier<String> wantedLeader, Clock clock) {
    this.wantedLeader = wantedLeader;
    this.node = node;
    this.yieldWanted = yieldWanted;
    this.clock = clock;
    PeriodicTask.start(thread, CHECK_MS, () -> node.progress().ifPresent(this::check));
  }

  private void check(RaftNode.Progress progress) {
    ProgressRules.Verdict verdict = rules.judge(progress, clock.monotonicMs());
    String wanted = wantedLeader.get();
    node.followers().setCommitOverdue(rules.commitsNothing());
    try {
      switch (verdict) {
        case SOUND -> {
          yieldIfWanted(progress);
          if (!wanted.isEmpty() && progress.role() == RaftNode.Role.LEADER && transfer.isDone()) {
            LOG.info("{} would publish answers sooner, so it is asked to lead", wanted);
            transfer = node.transferLeadershipTo(wanted);
          }
        }
        case NO_MAJORITY -> {
          LOG.warn("No majority follows this node, so it steps down");
          node.stepDown(progress.term());
        }
        case SLOW -> {
          LOG.warn("This node is holding up the log, so another is asked to lead");
          node.transferLeadership();
        }
        case STUCK -> {
          LOG.warn("This node cannot write or apply the log, so it steps down");
          transfer = node.resign();
        }
        case NO_ELECTION ->
            node.server().fail(new IOException("no vote was saved in term " + progress.term()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void yieldIfWanted(RaftNode.Progress progress) throws IOException {
    if (yieldWanted.getAsBoolean()
        && progress.role() == RaftNode.Role.LEADER
        && transfer.isDone()) {
      boolean replaceable = node.followers().othersCanElect();
      // A successor that is cut off with this node would only raise its term.
      if (replaceable
          || (progress.successorIndex().isPresent()
              && node.followers().hearsMajority(progress.term()))) {
        LOG.info(
            "This node is out of the coordinators' view or short of room, so another is asked to lead");
        transfer = replaceable ? node.resign() : node.transferLeadership();
      }
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
