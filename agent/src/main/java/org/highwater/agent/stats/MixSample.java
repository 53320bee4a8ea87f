package org.highwater.agent.stats;

import java.util.SplittableRandom;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.TrafficMix;

/**
 * The {@link TrafficMix} of the open epoch and of the one before, each from a few thousand records.
 * Every record is offered once, by the gate if that sees it, and otherwise by the switch. Any
 * thread may call it.
 */
public final class MixSample {
  /** Those of two epochs take 64 counters. */
  private static final int MIX_BUCKETS = 128;

  /**
   * Of a switch's records. In the lab's steady traffic, light switches show a shift of 2% in six
   * epochs of ten, and one of this size in two of a thousand.
   */
  private static final double LEAST_SHIFT = 0.08;

  /** So many of an epoch's records are counted in its mix, however few the switch samples. */
  private static final int MIX_ROWS = 4_096;

  /** With more than this, the totals show a surge anyway. */
  private static final int MAX_MIX_ROWS = 2 * MIX_ROWS;

  /** Its own, so that the mix does not change what else a seeded switch draws. */
  private final SplittableRandom gaps = new SplittableRandom(0);

  private TrafficMix mix = new TrafficMix(MIX_BUCKETS);
  private TrafficMix mixLastEpoch = new TrafficMix(MIX_BUCKETS);
  private long meanGap = 1;
  private long recordsUntilRow;

  /** Counts some of rows {@code [from, to)}. */
  public synchronized void offer(RecordBatch batch, int from, int to) {
    long row = from + recordsUntilRow;
    // The gaps vary, or traffic that repeats a pattern could hide between them.
    for (; row < to && mix.rows() < MAX_MIX_ROWS; row += gaps.nextLong(1, 2 * meanGap)) {
      mix.add(batch, (int) row);
    }
    recordsUntilRow = Math.max(0, row - to);
  }

  /** Ends an epoch that had so many records. */
  synchronized void sealed(long records) {
    mixLastEpoch = mix;
    mix = new TrafficMix(MIX_BUCKETS);
    meanGap = 1 + records / MIX_ROWS;
    recordsUntilRow = 0;
  }

  /** Whether some kind of traffic is a notably larger part than in the last epoch. */
  synchronized boolean hasShifted() {
    return mix.hasRisenFrom(mixLastEpoch, LEAST_SHIFT);
  }
}
