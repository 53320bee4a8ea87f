package org.highwater.agent.stats;

import java.util.function.IntConsumer;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.highwater.wire.codec.TrafficStatsCodec;

/** The values of the {@link Field#COLUMNS} at each place of a sample. */
final class SampledColumns {
  private static final int WIDTH = TrafficStatsCodec.COLUMNS;

  private final int[] values;
  private boolean allZero = true;

  SampledColumns(int capacity) {
    values = new int[WIDTH * capacity];
  }

  void put(int place, RecordBatch batch, int row) {
    for (int column = 0; column < WIDTH; column++) {
      Field field = Field.COLUMNS.get(column);
      int value = batch.shows(field, row) ? batch.column(field)[row] : 0;
      values[WIDTH * place + column] = value;
      allZero &= value == 0;
    }
  }

  /** Writes nothing if the whole sample has only zeros. */
  void write(int place, IntConsumer message) {
    for (int column = 0; column < WIDTH && !allZero; column++) {
      message.accept(values[WIDTH * place + column]);
    }
  }
}
