package org.highwater.agent.stats;

import java.util.SplittableRandom;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;

/** A uniform sample of an epoch's records (Li's reservoir algorithm L), for admission. */
public final class RecordSample {
  private static final int WORDS = TrafficStatsCodec.RECORD_WORDS;

  private final SplittableRandom random;
  private long[] words = {};
  private SampledColumns columns = new SampledColumns(0);
  private int capacity;
  private long seen;
  private long next;
  private double weight;

  public RecordSample(SplittableRandom random) {
    this.random = random;
  }

  public void open(long recordsLastEpoch, int switches) {
    capacity = Budgets.sampleSize(recordsLastEpoch, switches);
    words = new long[capacity * WORDS];
    columns = new SampledColumns(capacity);
    seen = 0;
    next = 0;
    weight = 1;
  }

  public int capacity() {
    return capacity;
  }

  /** A record is a flow key with two values. */
  public int counters() {
    return 2 * capacity;
  }

  public void offer(RecordBatch batch, int from, int to) {
    long first = seen;
    seen += to - from;
    while (next < seen) {
      int row = from + (int) (next - first);
      int at = WORDS * (next < capacity ? (int) next : random.nextInt(capacity));
      words[at] = batch.srcHigh[row];
      words[at + 1] = batch.srcLow[row];
      words[at + 2] = batch.dstHigh[row];
      words[at + 3] = batch.dstLow[row];
      words[at + 4] = batch.header[row];
      words[at + 5] = batch.packets[row];
      words[at + 6] = batch.bytes[row];
      columns.put(at / WORDS, batch, row);
      if (++next >= capacity) {
        weight *= Math.exp(Math.log(1 - random.nextDouble()) / capacity);
        next += (long) Math.min(0x1p60, Math.log(1 - random.nextDouble()) / Math.log1p(-weight));
      }
    }
  }

  public void addTo(StatsMessage.Builder stats) {
    for (int at = 0; at < WORDS * Math.min(seen, capacity); at++) {
      stats.addSample(words[at]);
    }
    for (int place = 0; place < Math.min(seen, capacity); place++) {
      columns.write(place, stats::addSampleColumns);
    }
  }
}
