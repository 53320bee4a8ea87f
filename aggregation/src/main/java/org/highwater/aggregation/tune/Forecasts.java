package org.highwater.aggregation.tune;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.highwater.wire.message.Progress;

/**
 * Each switch's last forecast of its bytes, with its load. Every tuning adds them up anew, so they
 * lie in one array, a row for each switch that has ever told this coordinator its progress.
 */
final class Forecasts {
  private static final int DEVICE = 0;
  private static final int EPOCH = 1;
  private static final int BYTES = 2;
  private static final int LOAD = 3;
  private static final int COLUMNS = 4;

  private final Int2IntOpenHashMap rowOf = new Int2IntOpenHashMap();
  private long[] rows = {};

  void put(int device, Progress progress) {
    rowOf.putIfAbsent(device, rowOf.size() * COLUMNS);
    rows = LongArrays.grow(rows, rowOf.size() * COLUMNS);
    int row = rowOf.get(device);
    rows[row + DEVICE] = device;
    rows[row + EPOCH] = progress.getEpoch();
    rows[row + BYTES] = progress.getForecastBytes();
    rows[row + LOAD] = progress.getLoadValue();
  }

  void forget(int device) {
    if (rowOf.containsKey(device)) {
      rows[rowOf.get(device) + EPOCH] = Long.MIN_VALUE;
    }
  }

  /** Replaces the sums of forecasts. Until a switch has told of the epoch, its last one stands. */
  void addUp(long epoch, EpochProgress sums) {
    Volume light = sums.volume(Quantity.LIGHT_BYTES.key()).cleared();
    Volume busy = sums.volume(Quantity.BUSY_BYTES.key()).cleared();
    Volume shortOfCounters = sums.volume(Quantity.SHORT_BYTES.key()).cleared();
    for (int row = 0; row < rowOf.size() * COLUMNS; row += COLUMNS) {
      if (rows[row + EPOCH] >= epoch - 1) {
        int device = (int) rows[row + DEVICE];
        (rows[row + LOAD] == Progress.Load.LIGHT_VALUE ? light : busy)
            .add(device, 0, rows[row + BYTES]);
        if (rows[row + LOAD] == Progress.Load.SHORT_OF_COUNTERS_VALUE) {
          shortOfCounters.add(device, 0, rows[row + BYTES]);
        }
      }
    }
  }
}
