package org.highwater.traffic.live;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.junit.jupiter.api.Test;

class RecordBufferTest {
  private final SplittableRandom random = new SplittableRandom(890);

  @Test
  void numbersOfEveryLengthComeBackWholeAndInOrderWhileBlocksAreReused() {
    RecordBuffer buffer = new RecordBuffer(1 << 20);
    RecordBatch one = new RecordBatch();
    RecordBatch batch = new RecordBatch();
    for (long fromMs = 0; fromMs < 10_000; fromMs += 1_000) {
      List<List<Long>> offered = new ArrayList<>();
      for (int i = 0; i < 5_000; i++) {
        fill(one, fromMs + random.nextInt(1_000));
        assertThat(buffer.offer(one, one.timeMs[0], one.packets[0], one.bytes[0], false)).isTrue();
        offered.add(values(one, 0));
      }
      List<List<Long>> polled = new ArrayList<>();
      long closeMs = fromMs + 1_000;
      for (buffer.poll(closeMs, batch); batch.size > 0; buffer.poll(closeMs, batch)) {
        for (int row = 0; row < batch.size; row++) {
          polled.add(values(batch, row));
        }
      }
      offered.sort(Comparator.comparing(values -> values.getFirst() / 250));
      assertThat(polled).isEqualTo(offered);
      assertThat(buffer.usedBytes()).isZero();
    }
  }

  private void fill(RecordBatch one, long timeMs) {
    boolean v6 = random.nextBoolean();
    int addressBits = v6 ? 64 : 32;
    one.size = 0;
    one.add(
        timeMs,
        v6 ? number(64) : 0,
        number(addressBits),
        v6 ? number(64) : 0,
        number(addressBits),
        Header.of(v6, random.nextInt(), random.nextInt(), Header.TCP, random.nextInt()),
        number(63),
        number(63));
    one.setLastInIf(number(32));
    for (Field field : Field.ROUTING) {
      if (random.nextBoolean()) {
        one.setLast(field, number(32));
      }
    }
  }

  /** Each length up to so many bits is as likely as another. */
  private long number(int bits) {
    return random.nextLong() >>> random.nextInt(Long.SIZE - bits, Long.SIZE);
  }

  private static List<Long> values(RecordBatch batch, int row) {
    List<Long> values = new ArrayList<>();
    for (long[] column :
        List.of(
            batch.timeMs,
            batch.srcHigh,
            batch.srcLow,
            batch.dstHigh,
            batch.dstLow,
            batch.header,
            batch.packets,
            batch.bytes)) {
      values.add(column[row]);
    }
    for (Field field : Field.COLUMNS) {
      values.add(batch.shows(field, row) ? Integer.toUnsignedLong(batch.column(field)[row]) : -1);
    }
    return values;
  }
}
