package org.highwater.agent.count.sum;

import java.util.SplittableRandom;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.agent.count.table.SumTables;

/**
 * Decides when, and for which sums, a switch reports most of an epoch ahead of the close.
 *
 * <p>Left to the close, a large fleet's sums are one burst that every answer waits for. A count
 * that is sampled or rounded at random can be sent in two parts for about a third more reports,
 * since variances add as squares, and the last part is then small. One that is rounded down gains
 * nothing.
 */
final class EarlyFlush {
  /**
   * Each switch picks a time in between, which spreads the fleet's work. See
   * journal/early-flush.md.
   */
  private static final int EARLIEST_MS = 3_850;

  private static final int LATEST_MS = 4_550;

  /** Without room it looks again this much later, as a storm's pairs may be thinned by then. */
  private static final int RETRY_MS = 200;

  /**
   * A switch that sends more than one second of its uplink in an epoch goes first, so that the
   * close has the sliding second to itself.
   */
  private static final int FULL_UPLINK_BYTES = 250_000;

  /** Coordinators take in about this much in a tenth of a second. A smaller burst does no harm. */
  private static final long HARMLESS_BYTES = 50_000_000;

  /** A second block would cost more than it spares the close. Chosen by judgement. */
  private static final int MIN_ENTRIES = 32;

  private final ErrorBudget errorBudget;
  private final SumReports reports;
  private final ReportWriter reporter;
  private final SplittableRandom random;
  private int dueMs;
  private int notBeforeMs;

  EarlyFlush(
      ErrorBudget errorBudget, SumReports reports, ReportWriter reporter, SplittableRandom random) {
    this.errorBudget = errorBudget;
    this.reports = reports;
    this.reporter = reporter;
    this.random = random;
  }

  void open() {
    dueMs = random.nextInt(EARLIEST_MS, LATEST_MS);
    notBeforeMs = 0;
  }

  /** In the epoch; beyond its end once it has been made. */
  int dueMs() {
    long bytes = Math.max(reporter.epochBytes(), reporter.lastEpochBytes());
    return Math.max(
        notBeforeMs, bytes > FULL_UPLINK_BYTES && dueMs < LATEST_MS ? EARLIEST_MS : dueMs);
  }

  /**
   * Reports what is worth it. That about halves those sums' closing reports, so it pays if at least
   * half of it has left by the close, beside the pairs that are still to come.
   */
  void make(SumTables tables, int slots, int switches) {
    dueMs = Integer.MAX_VALUE;
    long[] quanta = new long[slots];
    for (int slot = 0; slot < slots; slot++) {
      if (tables.entriesOf(slot) >= MIN_ENTRIES) {
        long quantum = errorBudget.earlyQuantum(slot);
        quanta[slot] = quantum < 0 || errorBudget.evictionThreshold(slot) > 0 ? quantum : 0;
      }
    }
    long bytes = reports.roughBytes(quanta);
    if (bytes * switches <= HARMLESS_BYTES) {
      return;
    }
    if (bytes / 2 + reporter.pairBytesToCome() < reporter.roomUntilClose()) {
      reports.reportEarly(quanta);
    } else if (reporter.elapsedMs() + RETRY_MS < LATEST_MS) {
      dueMs = EARLIEST_MS;
      notBeforeMs = reporter.elapsedMs() + RETRY_MS;
    }
  }
}
