package org.highwater.agent.count.pair;

import java.util.Arrays;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;

/**
 * Decides when queued packs are written into frames, after which they cannot be discarded.
 *
 * <p>No count may be sampled less until it has passed its envelope, and coordinators then discard
 * all that any switch sent above the new cut. So when pairs come much faster than in the last
 * epoch, which is a <em>surge</em>, they are packed in bands, and the bands leave at the usual
 * pace. The others wait while the uplink could easily send them later. A wrong guess costs bytes
 * and time, and lowers no cut. journal/pair-bands.md has the measurements.
 */
final class PackRelease {
  /** So much is written ahead of the uplink, which sends it in 150 ms. */
  private static final int WRITTEN_AHEAD_BYTES = 30_000;

  /** Words may be written this far ahead of an even pace. */
  private static final int WORDS_AHEAD_MS = 500;

  /**
   * Pairs beyond so many times the last epoch's are a surge. Fewer pass their envelopes too late in
   * the epoch for waiting to repay the larger packs.
   */
  private static final double SURGE_FACTOR = 2.5;

  /** After an epoch that kept under this part of its pairs, any more than those are a surge. */
  private static final double STORM_KEPT_PART = 0.8;

  /** A fleet's first so many bytes of pairs in an epoch never wait, as they cost little. */
  private static final long CHEAP_FLEET_BYTES = 100_000_000;

  /**
   * The part of the pairs that may wait falls evenly from all to none between these times, so that
   * coordinators get no burst before the close.
   */
  private static final int ALL_WAIT_UNTIL_MS = 2_400;

  private static final int NONE_WAITS_FROM_MS = 4_600;

  /**
   * Bands of at least so many pairs take 13% and 27% more bytes than mixed packs. The small ones
   * leave less that cannot be discarded, which pays once most pairs will be.
   */
  private static final int LARGE_BAND = 192;

  private static final int SMALL_BAND = 32;

  /**
   * Different pairs grow as about this power of the time (Heaps' law). Fitted to the lab's traffic.
   */
  private static final double HEAPS_EXPONENT = 0.75;

  /** The same on a fast link, where a pair has dozens of packets. */
  private static final double FAST_LINK_HEAPS_EXPONENT = 0.25;

  private static final int STEP_MS = 250;
  private static final int STEPS = Epochs.LENGTH_MS / STEP_MS;

  private final ReportWriter writer;

  /** By the end of each step: this epoch's demand, and the part that had come of the last one's. */
  private final float[] demandBy = new float[STEPS];

  private final float[] usualPartBy = new float[STEPS];

  /** What the last epoch's pairs below its final cuts took. */
  private double usualBytes;

  /** So many are never a surge, and never wait. */
  private double cheapBytes;

  private double heapsExponent;
  private boolean afterStorm;
  private boolean flooded;
  private long releasedBytes;

  PackRelease(ReportWriter writer) {
    this.writer = writer;
  }

  /**
   * @param newBytes what was reserved for the counts that the last epoch did not have
   */
  void open(int switches, double newBytes, boolean fastLink) {
    heapsExponent = fastLink ? FAST_LINK_HEAPS_EXPONENT : HEAPS_EXPONENT;
    cheapBytes = newBytes + (double) CHEAP_FLEET_BYTES / Math.max(1, switches);
    releasedBytes = 0;
    flooded = false;
    Arrays.fill(demandBy, 0);
  }

  /** Takes the epoch's bytes so far at the planned levels. */
  void noteDemand(double bytes) {
    Arrays.fill(demandBy, step(writer.elapsedMs()), STEPS, (float) bytes);
  }

  void noteReleased(int bytes) {
    releasedBytes += bytes;
    writer.expectPairs(Math.max(0, writer.pairBytesToCome() - bytes));
  }

  /** Takes the epoch's bytes at the planned levels, and at the final ones. */
  void close(double demandBytes, double keptBytes) {
    usualBytes = keptBytes;
    afterStorm = keptBytes < STORM_KEPT_PART * demandBytes;
    for (int step = 0; step < STEPS; step++) {
      usualPartBy[step] = (float) (demandBy[step] / Math.max(1, demandBytes));
    }
  }

  /** A flood is a surge from its first pair, so that nearly all of its packs can be discarded. */
  void noteFlood() {
    flooded = true;
    afterStorm = true;
  }

  double usualBytes() {
    return usualBytes;
  }

  /** Whether so many bytes so far, at the present levels, are a surge. */
  boolean isSurge(double bytes) {
    double calm = Math.max(cheapBytes, (afterStorm ? 1 : SURGE_FACTOR) * usualBytes);
    double fitting = Budgets.REPORT_BYTES_PER_EPOCH * usualPart(writer.elapsedMs());
    return flooded
        || bytes > Math.min(calm * usualPart(writer.elapsedMs()), fitting + WRITTEN_AHEAD_BYTES);
  }

  /** How many pairs make a band worth a pack, in a surge of so many bytes so far. */
  int leastBandPairs(double bytes) {
    double uplinks = bytes / (Budgets.REPORT_BYTES_PER_EPOCH * usualPart(writer.elapsedMs()));
    return (int) Math.clamp(LARGE_BAND / (uplinks * uplinks), SMALL_BAND, LARGE_BAND);
  }

  /** New pairs come fastest at first, by how long flows last. */
  private double usualPart(int elapsedMs) {
    double even = (step(elapsedMs) + 1.0) / STEPS;
    // A few packs show when they were made, rather than when their pairs came.
    return usualBytes > WRITTEN_AHEAD_BYTES
        ? Math.max(even, usualPartBy[step(elapsedMs)])
        : Math.pow(even, heapsExponent);
  }

  private static int step(int elapsedMs) {
    return Math.clamp(elapsedMs / STEP_MS, 0, STEPS - 1);
  }

  /**
   * Whether the next pack is to be written by this time, of which the writer may not have heard.
   */
  boolean isDue(int elapsedMs, PackQueue queue) {
    double wordsLater = Math.max(0, 1 - (double) (elapsedMs + WORDS_AHEAD_MS) / Epochs.LENGTH_MS);
    return writer.ownBacklog() < WRITTEN_AHEAD_BYTES + sentIn(elapsedMs - writer.elapsedMs())
        && writer.wordRoom() > Budgets.PLANNED_WORDS * wordsLater
        && !(queue.isNextABand() && mayWait(elapsedMs, queue.bytes()));
  }

  private boolean mayWait(int elapsedMs, int queuedBytes) {
    int leftMs = NONE_WAITS_FROM_MS - elapsedMs;
    // A short queue may wait longer, as little of the uplink goes unused for it.
    double unhurried = PairThrottle.UNHURRIED_PART * sentIn(Math.max(0, leftMs));
    double waitingPart = (double) leftMs / (NONE_WAITS_FROM_MS - ALL_WAIT_UNTIL_MS);
    return releasedBytes > Math.max(cheapBytes, usualBytes) * usualPart(elapsedMs)
        && (afterStorm || queuedBytes < waitingPart * (releasedBytes + queuedBytes))
        && queuedBytes < Math.clamp(Budgets.CLOSING_BYTES / 2.0, unhurried, 2 * unhurried);
  }

  private static double sentIn(int ms) {
    return (double) Budgets.REPORT_BYTES_PER_MS * ms;
  }
}
