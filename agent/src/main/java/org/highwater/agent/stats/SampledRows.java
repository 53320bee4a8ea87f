package org.highwater.agent.stats;

import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.codec.TrafficStatsCodec;

/** The record at each place of a sample. */
final class SampledRows {
  private static final int WORDS = TrafficStatsCodec.RECORD_WORDS;

  private final long[] words;
  private final SampledColumns columns;

  SampledRows(int capacity) {
    words = new long[capacity * WORDS];
    columns = new SampledColumns(capacity);
  }

  void put(int place, RecordBatch batch, int row) {
    int at = WORDS * place;
    words[at] = batch.srcHigh[row];
    words[at + 1] = batch.srcLow[row];
    words[at + 2] = batch.dstHigh[row];
    words[at + 3] = batch.dstLow[row];
    words[at + 4] = batch.header[row];
    words[at + 5] = batch.packets[row];
    words[at + 6] = batch.bytes[row];
    columns.put(place, batch, row);
  }

  void write(int place, LongConsumer toWords, IntConsumer toColumns) {
    for (int at = WORDS * place; at < WORDS * (place + 1); at++) {
      toWords.accept(words[at]);
    }
    columns.write(place, toColumns);
  }
}
