package org.highwater.agent.stats;

import java.util.SplittableRandom;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/**
 * A uniform sample of an epoch's records (Li's reservoir algorithm L), for admission, with a {@link
 * LargeRecordSample} beside it.
 */
public final class RecordSample {
  /** Its own, so that the sizes of records do not change what else a seeded switch draws. */
  private final SplittableRandom priorities = new SplittableRandom(0);

  private SampledRows rows = new SampledRows(0);
  private @Nullable LargeRecordSample large;
  private int capacity;
  private long seen;
  private long next;
  private double weight;

  public void open(long recordsLastEpoch, long packetsLastEpoch, int switches) {
    capacity = Budgets.sampleSize(recordsLastEpoch, switches);
    rows = new SampledRows(capacity);
    boolean isFastLink =
        recordsLastEpoch >= TrafficStats.HELPED_RECORDS
            && TrafficStats.areSinglePackets((double) recordsLastEpoch, (double) packetsLastEpoch);
    large =
        isFastLink ? null : new LargeRecordSample(Budgets.largeSampleSize(capacity), priorities);
    seen = 0;
    next = 0;
    weight = 1;
  }

  public int capacity() {
    return capacity;
  }

  /** A record is a flow key with two values. */
  public int counters() {
    return 2 * capacity + (large == null ? 0 : large.counters());
  }

  public void offer(RecordBatch batch, int from, int to, SplittableRandom random) {
    if (large != null) {
      large.offer(batch, from, to);
    }
    long first = seen;
    seen += to - from;
    while (next < seen) {
      int row = from + (int) (next - first);
      rows.put(next < capacity ? (int) next : random.nextInt(capacity), batch, row);
      if (++next >= capacity) {
        weight *= Math.exp(Math.log(1 - random.nextDouble()) / capacity);
        next += (long) Math.min(0x1p60, Math.log(1 - random.nextDouble()) / Math.log1p(-weight));
      }
    }
  }

  public void addTo(StatsMessage.Builder stats) {
    for (int place = 0; place < Math.min(seen, capacity); place++) {
      rows.write(place, stats::addSample, stats::addSampleColumns);
    }
    if (large != null) {
      large.addTo(stats);
    }
  }
}
