package org.highwater.aggregation.publish;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;

/**
 * Decides which epochs can still gain a report. The leader puts its verdict in the log with each
 * tick, and switches, aggregators and alerts all go by the log.
 *
 * <p>An epoch is finished once it has had its time for late reports, and nobody claims it. That
 * time runs only while the cluster is seen to take reports. A claim is a report that a switch
 * {@linkplain OwedReports owes}, or one that awaits its merge. "Revisions" in docs/merge.md has the
 * rules.
 */
public final class UnfinishedEpochs {
  /** What the cluster can do with a late report. */
  public enum Service {
    NONE,
    TAKES_REPORTS,
    REVISES
  }

  /** A backlog that has gained nothing for so long has stopped. Chosen by judgement. */
  private static final int BACKLOG_STEP_MS = 120_000;

  private final EpochClock taking = new EpochClock(Epochs.LONGEST_BACKLOG_MS);
  private final EpochClock revising = new EpochClock(Epochs.LONGEST_BACKLOG_MS);

  /** By epoch, when it was last claimed, by {@link #taking}. */
  private final NavigableMap<Long, Long> claims = new TreeMap<>();

  private final Counter givenUp;
  private long advancedMs = Long.MIN_VALUE / 2;
  private long finishedBelow;
  private long firstRecent;

  /** When the last interruption ended, by {@link #taking}. */
  private long resumedMs;

  /**
   * When the oldest claim last gained a frame, or ended before it was given up, by {@link
   * #revising}.
   */
  private long progressMs = Long.MIN_VALUE / 2;

  public UnfinishedEpochs(MeterRegistry metrics) {
    givenUp =
        Counter.builder("highwater.epochs.given.up")
            .description("Epochs that were finished while a report was still waiting")
            .register(metrics);
  }

  /**
   * Keeps this epoch and all later ones open. A claim lasts for as long as a revision may take, so
   * that it bridges the report's way from one claimant to the next.
   */
  public void claim(long epoch) {
    if (epoch > 0 && epoch >= finishedBelow && epoch != Long.MAX_VALUE) {
      claims.put(epoch, taking.readingMs());
    }
  }

  /** Tells that a switch has delivered a frame of that epoch. */
  public void noteArrival(long epoch) {
    if (!claims.isEmpty() && claims.firstKey() == epoch) {
      progressMs = revising.readingMs();
    }
  }

  /**
   * Call it a few times a second. A node that stood still cannot tell what the cluster did then.
   *
   * @param logFinishedBelow the first epoch that the log has not finished
   * @return for how many ms the cluster has taken reports since the last call
   */
  public long advance(Service service, long logFinishedBelow, long currentEpoch, long nowMs) {
    long passedMs = nowMs - advancedMs;
    boolean interrupted = service == Service.NONE || passedMs > TimeBudget.HOLD_DOWN_MS;
    advancedMs = nowMs;
    taking.advance(interrupted ? 0 : passedMs, currentEpoch);
    revising.advance(interrupted || service != Service.REVISES ? 0 : passedMs, currentEpoch);
    resumedMs = interrupted ? taking.readingMs() : resumedMs;
    finishedBelow = logFinishedBelow;
    taking.forgetBefore(finishedBelow);
    revising.forgetBefore(finishedBelow);
    Long oldest = claims.isEmpty() ? null : claims.firstKey();
    claims.values().removeIf(atMs -> taking.readingMs() - atMs > Epochs.REVISION_MS);
    if (oldest != null && !claims.containsKey(oldest)) {
      progressMs = revising.readingMs();
    }
    givenUp.increment(claims.headMap(Math.min(finishedBelow, firstAwaitedIn(0))).size());
    claims.headMap(finishedBelow).clear();
    return interrupted ? 0 : passedMs;
  }

  /**
   * The first epoch that is not settled. It is finished too, unless {@link
   * OwedReports#firstUnfinished} still awaits a switch.
   *
   * @param revisableEpochs for how many epochs' time late reports are awaited without any evidence
   */
  public long first(int revisableEpochs) {
    firstRecent = taking.firstYoungerThan((long) revisableEpochs * Epochs.LENGTH_MS);
    long first = firstRecent;
    if (taking.readingMs() - resumedMs < Epochs.REVISION_MS) {
      // The switches have yet to come back and make their claims.
      first = 1;
    } else if (!claims.isEmpty()) {
      first = Math.min(first, claims.firstKey());
    }
    return Math.max(first, firstAwaitedIn(0));
  }

  /** Earlier epochs have had their time for late reports, so their revisions have no deadline. */
  long firstRecent() {
    return firstRecent;
  }

  /** Earlier epochs may be given up before a late report of theirs could be made to extend them. */
  long firstSafe() {
    return firstAwaitedIn(2 * Epochs.LATE_REPORT_MS);
  }

  /**
   * So many ms from now, no claim will hold an earlier epoch. Only finished epochs expire, so not
   * even a revision that waits for room on the disks can wait for ever.
   */
  private long firstAwaitedIn(int ms) {
    boolean isCatchingUp = revising.readingMs() + ms - progressMs < BACKLOG_STEP_MS;
    int longestMs = isCatchingUp ? Epochs.LONGEST_BACKLOG_MS : Epochs.LONGEST_CLAIM_MS;
    return Math.max(
        taking.firstYoungerThan(Epochs.LONGEST_BACKLOG_MS - ms),
        revising.firstYoungerThan(longestMs - ms));
  }
}
