package org.highwater.agent.stats;

import java.util.SplittableRandom;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.message.StatsMessage;

/**
 * A priority sample by bytes (Duffield, Lund and Thorup 2007) of an epoch's large flow records,
 * which a uniform sample misses. A record above the sample's threshold is certain to be in it.
 */
final class LargeRecordSample {
  /** A record is large if it has more bytes than any one packet. */
  private static final int LARGE_BYTES = 1 << 16;

  private final SplittableRandom random;
  private final SampledRows rows;

  /** It has one place more than is sent, whose priority is the threshold. */
  private final double[] priorities;

  private int lowest;

  LargeRecordSample(int capacity, SplittableRandom random) {
    this.random = random;
    rows = new SampledRows(capacity + 1);
    priorities = new double[capacity + 1];
  }

  /** A record is a flow key with two values and a priority. */
  int counters() {
    return 3 * priorities.length;
  }

  void offer(RecordBatch batch, int from, int to) {
    for (int row = from; row < to; row++) {
      if (batch.bytes[row] >= LARGE_BYTES) {
        offer(batch, row, (double) batch.bytes[row] / (1 - random.nextDouble()));
      }
    }
  }

  private void offer(RecordBatch batch, int row, double priority) {
    if (priority <= priorities[lowest]) {
      return;
    }
    priorities[lowest] = priority;
    rows.put(lowest, batch, row);
    for (int place = 0; place < priorities.length; place++) {
      lowest = priorities[place] < priorities[lowest] ? place : lowest;
    }
  }

  void addTo(StatsMessage.Builder stats) {
    stats.setLargeThresholdBytes((long) priorities[lowest]);
    for (int place = 0; place < priorities.length; place++) {
      if (priorities[place] > priorities[lowest]) {
        rows.write(place, stats::addLargeSample, stats::addLargeSampleColumns);
      }
    }
  }
}
