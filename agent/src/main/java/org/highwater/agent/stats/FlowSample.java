package org.highwater.agent.stats;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.agent.lanes.Lanes;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;

/**
 * A uniform sample of an epoch's <em>different</em> flows, and how many flows and address pairs
 * there were, for admission. A distinct count costs by these, and no small sample of records can
 * tell one million pairs in sixty million packets from sixty million.
 */
public final class FlowSample {
  /** 1,024 one-byte registers: a standard error of 2.4%. */
  private static final int PRECISION = 10;

  private static final int SKETCH_COUNTERS = (1 << PRECISION) / Long.BYTES;

  /**
   * The sketches see only some of the pairs: at least so many, if the traffic stays as it was.
   * Thinning then adds an error of 1.3%.
   */
  private static final int ENOUGH_PAIRS = 6_000;

  /** Keeps the sample useful if traffic falls steeply. Chosen by judgement. */
  private static final int MAX_THINNING = 32;

  private static final int WORDS = TrafficStatsCodec.FLOW_WORDS;

  private final SplittableRandom random;
  private final UltraLogLog flows = UltraLogLog.create(PRECISION);
  private final UltraLogLog pairs = UltraLogLog.create(PRECISION);
  private final int[] rows = new int[RecordBatch.CAPACITY + Lanes.PADDING];
  private long seedA;
  private long seedB;
  private long thinMask;

  /** Flows are hashed to places, and each place keeps the one with the least hash. */
  private long[] least = {};

  private long[] words = {};
  private int[] interfaces = {};

  public FlowSample(SplittableRandom random) {
    this.random = random;
  }

  public void open(int capacity) {
    thinMask = Long.highestOneBit(Math.min(MAX_THINNING, estimate(pairs) / ENOUGH_PAIRS) | 1) - 1;
    flows.reset();
    pairs.reset();
    seedA = random.nextLong();
    seedB = random.nextLong();
    least = new long[capacity];
    words = new long[capacity * WORDS];
    interfaces = new int[capacity];
    Arrays.fill(least, Long.MAX_VALUE);
  }

  /** A flow key with its hash is one counter. */
  public int counters() {
    return least.length + 2 * SKETCH_COUNTERS;
  }

  public void offer(RecordBatch batch, int from, int to) {
    Arrays.fill(rows, (int) (seedA >>> 16));
    addHashes(batch.srcHigh, batch.srcLow, seedA | 1, from, to, rows);
    addHashes(batch.dstHigh, batch.dstLow, seedB | 1, from, to, rows);
    markThinned((int) thinMask, from, to, rows);
    for (int i = 0, count = Lanes.keepNonNegative(rows, from, to, rows); i < count; i++) {
      take(batch, rows[i]);
    }
  }

  private static void addHashes(
      long[] highs, long[] lows, long secret, int from, int to, int[] sums) {
    for (int row = from; row < to; row++) {
      sums[row] += (int) ((secret * (lows[row] + highs[row])) >>> 32);
    }
  }

  /** Replaces each sum with its row, or with a negative number if its pair is left out. */
  private static void markThinned(int mask, int from, int to, int[] sums) {
    for (int row = from; row < to; row++) {
      int mixed = (sums[row] ^ sums[row] >>> 16) * 0x9e3779b1;
      sums[row] = -(mixed >>> 24 & mask) | row;
    }
  }

  private void take(RecordBatch batch, int row) {
    long src = batch.srcLow[row] + batch.srcHigh[row] * seedB;
    long dst = batch.dstLow[row] + batch.dstHigh[row] * seedA;
    long pair = Hashing.mix(src ^ seedA, dst ^ seedB);
    long flow = Hashing.mix(pair ^ seedB, batch.header[row] ^ seedA);
    pairs.add(pair);
    flows.add(flow);
    int place = Hashing.index(flow, least.length);
    long rank = flow & 0xffff_ffffL;
    if (rank < least[place]) {
      least[place] = rank;
      int at = place * WORDS;
      words[at] = batch.srcHigh[row];
      words[at + 1] = batch.srcLow[row];
      words[at + 2] = batch.dstHigh[row];
      words[at + 3] = batch.dstLow[row];
      words[at + 4] = batch.header[row];
      interfaces[place] = batch.inIf[row];
    }
  }

  /** About how many address pairs the epoch has had. */
  public long pairs() {
    return estimate(pairs);
  }

  /** Adds the totals, and up to so many of the sampled flows. Any of them are a uniform sample. */
  public void addTo(StatsMessage.Builder stats, int mostFlows) {
    stats.setFlows(estimate(flows)).setAddressPairs(estimate(pairs));
    boolean anyInterface = Arrays.stream(interfaces).anyMatch(index -> index != 0);
    for (int place = 0, added = 0; place < least.length && added < mostFlows; place++) {
      if (least[place] == Long.MAX_VALUE) {
        continue;
      }
      added++;
      if (anyInterface) {
        stats.addFlowSampleInIf(interfaces[place]);
      }
      for (int word = 0; word < WORDS; word++) {
        stats.addFlowSample(words[place * WORDS + word]);
      }
    }
  }

  private long estimate(UltraLogLog sketch) {
    return Math.round(sketch.getDistinctCountEstimate()) * (thinMask + 1);
  }
}
