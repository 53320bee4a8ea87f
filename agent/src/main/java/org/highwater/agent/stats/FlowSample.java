package org.highwater.agent.stats;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.highwater.agent.lanes.Lanes;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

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

  /** A thread's working space, which holds nothing between calls. */
  private static final ThreadLocal<int[]> SPARE =
      ThreadLocal.withInitial(() -> new int[RecordBatch.CAPACITY]);

  private static final int WORDS = TrafficStatsCodec.FLOW_WORDS;

  /**
   * Keeps the pairs, and apart from them the flows, whose hash has none of the mask's bits set. A
   * port scan is many flows of one pair, which must not all be kept or left out together.
   */
  private record Thinning(long seedA, long seedB, int mask) {
    long headerSecret() {
      return (seedA ^ seedB) | 1;
    }

    int start() {
      return (int) (seedA >>> 16);
    }
  }

  /** The rows of a batch that are left by thinning. */
  public static final class Rows {
    private final int[] rows = new int[RecordBatch.CAPACITY + Lanes.PADDING];
    private int count;
    private @Nullable Thinning thinning;

    /** Reads those rows, and returns anything. */
    public long fetch(RecordBatch batch) {
      long any = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        any += batch.srcHigh[row] + batch.srcLow[row] + batch.dstHigh[row] + batch.dstLow[row];
        any += batch.header[row];
      }
      return any;
    }

    public void clear() {
      count = 0;
    }

    public int counters() {
      return (count + 1) / 2;
    }
  }

  private final SplittableRandom random;
  private final UltraLogLog flows = UltraLogLog.create(PRECISION);
  private final UltraLogLog pairs = UltraLogLog.create(PRECISION);
  private final Rows ownRows = new Rows();
  private final AddressPairSample pairSample = new AddressPairSample();
  private long seedA;
  private long seedB;
  private volatile Thinning thinning = new Thinning(0, 0, 0);

  /** Flows are hashed to places, and each place keeps the one with the least hash. */
  private long[] least = {};

  private long[] words = {};
  private SampledColumns columns = new SampledColumns(0);

  public FlowSample(SplittableRandom random) {
    this.random = random;
  }

  /** Starts an epoch, in a fleet of so many switches. */
  public void open(int switches) {
    // Any switch may turn out busy, and admission needs many flows to tell how its keys compress.
    int capacity = Budgets.sampleSize(Long.MAX_VALUE, switches) / 2;
    pairSample.open(Budgets.pairSampleSize(estimate(pairs), switches));
    long thinMask =
        Long.highestOneBit(Math.min(MAX_THINNING, estimate(pairs) / ENOUGH_PAIRS) | 1) - 1;
    flows.reset();
    pairs.reset();
    seedA = random.nextLong();
    seedB = random.nextLong();
    thinning = new Thinning(seedA, seedB, (int) thinMask);
    least = new long[capacity];
    words = new long[capacity * WORDS];
    columns = new SampledColumns(capacity);
    Arrays.fill(least, Long.MAX_VALUE);
  }

  /** A flow key with its hash is one counter. */
  public int counters() {
    return least.length + pairSample.counters() + 2 * SKETCH_COUNTERS;
  }

  public void offer(RecordBatch batch, int from, int to) {
    thin(batch, from, to, ownRows);
    offer(batch, from, to, ownRows);
  }

  /** The same for rows that have been through {@link #thin}, perhaps in an earlier epoch. */
  public void offer(RecordBatch batch, int from, int to, Rows left) {
    if (!thinning.equals(left.thinning)) {
      thin(batch, from, to, left);
    }
    for (int i = 0; i < left.count; i++) {
      take(batch, left.rows[i]);
    }
  }

  /** Changes nothing, and is for any thread. */
  public void thin(RecordBatch batch, int from, int to, Rows into) {
    Thinning by = thinning;
    int[] rows = into.rows;
    Arrays.fill(rows, by.start());
    addHashes(batch.srcHigh, batch.srcLow, by.seedA | 1, from, to, rows);
    addHashes(batch.dstHigh, batch.dstLow, by.seedB | 1, from, to, rows);
    int[] ofFlows = SPARE.get();
    addHeaderHashes(batch.header, by.headerSecret(), rows, from, to, ofFlows);
    markThinned(by.mask, from, to, ofFlows);
    markThinned(by.mask, from, to, rows);
    listRows(ofFlows, from, to, rows);
    into.count = Lanes.keepNonNegative(rows, from, to, rows);
    into.thinning = by;
  }

  private static void addHashes(
      long[] highs, long[] lows, long secret, int from, int to, int[] sums) {
    for (int row = from; row < to; row++) {
      sums[row] += hash(lows[row] + highs[row], secret);
    }
  }

  private static int hash(long word, long secret) {
    return (int) ((secret * word) >>> 32);
  }

  /** Negative if this sum of hashes is left out, and otherwise 0. */
  private static int leftOut(int sum, int mask) {
    return -(((sum ^ sum >>> 16) * 0x9e3779b1) >>> 24 & mask);
  }

  private static void addHeaderHashes(
      long[] headers, long secret, int[] ofPairs, int from, int to, int[] ofFlows) {
    for (int row = from; row < to; row++) {
      ofFlows[row] = ofPairs[row] + hash(headers[row], secret);
    }
  }

  private static void markThinned(int mask, int from, int to, int[] sums) {
    for (int row = from; row < to; row++) {
      sums[row] = leftOut(sums[row], mask);
    }
  }

  /** Replaces each pair's mark with its row, or with a negative number if its flow is out too. */
  private static void listRows(int[] ofFlows, int from, int to, int[] ofPairs) {
    for (int row = from; row < to; row++) {
      ofPairs[row] = (ofPairs[row] & ofFlows[row]) | row;
    }
  }

  private void take(RecordBatch batch, int row) {
    long src = batch.srcLow[row] + batch.srcHigh[row] * seedB;
    long dst = batch.dstLow[row] + batch.dstHigh[row] * seedA;
    long pair = Hashing.mix(src ^ seedA, dst ^ seedB);
    long flow = Hashing.mix(pair ^ seedB, batch.header[row] ^ seedA);
    Thinning by = thinning;
    int sum =
        by.start()
            + hash(batch.srcLow[row] + batch.srcHigh[row], by.seedA | 1)
            + hash(batch.dstLow[row] + batch.dstHigh[row], by.seedB | 1);
    if (leftOut(sum, by.mask) == 0) {
      pairs.add(pair);
      pairSample.offer(pair, batch.header[row]);
    }
    if (leftOut(sum + hash(batch.header[row], by.headerSecret()), by.mask) != 0) {
      return;
    }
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
      columns.put(place, batch, row);
    }
  }

  /** About how many address pairs the epoch has had. */
  public long pairs() {
    return estimate(pairs);
  }

  /** Adds the totals, and up to so many of the sampled flows. Any of them are a uniform sample. */
  public void addTo(StatsMessage.Builder stats, int mostFlows) {
    stats.setFlows(estimate(flows)).setAddressPairs(estimate(pairs));
    pairSample.addTo(stats);
    for (int place = 0, added = 0; place < least.length && added < mostFlows; place++) {
      if (least[place] == Long.MAX_VALUE) {
        continue;
      }
      added++;
      columns.write(place, stats::addFlowSampleColumns);
      for (int word = 0; word < WORDS; word++) {
        stats.addFlowSample(words[place * WORDS + word]);
      }
    }
  }

  private long estimate(UltraLogLog sketch) {
    return Math.round(sketch.getDistinctCountEstimate()) * (thinning.mask + 1);
  }
}
