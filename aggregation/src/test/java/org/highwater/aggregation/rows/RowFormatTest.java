package org.highwater.aggregation.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowFormatTest {
  /** Also for senders beyond 4,095 and amounts up to 2^62, which need a wider shape. */
  @Property(tries = 2_000, seed = "1")
  void aRowReadsBackAndHasOnePositionInEveryShapeThatItFits(@ForAll long seed) {
    Random random = new Random(seed);
    int keyBytes = random.nextInt(random.nextBoolean() ? 6 : 38);
    int shape =
        random.nextBoolean() ? RowFormat.V6 : keyBytes <= 4 ? RowFormat.NARROW : RowFormat.V4;
    RowFormat usual = new RowFormat(shape, keyBytes);
    RowFormat wider = new RowFormat(usual.widerShape(), keyBytes);
    long[] key = random.longs(8).toArray();
    long first = keyBytes >= 8 ? key[0] : key[0] & ~(-1L << (8 * keyBytes));
    long value = random.nextLong() >>> random.nextInt(2, 64);
    int sender = random.nextInt(1 << random.nextInt(25));
    Set<Integer> positions = new HashSet<>();

    assertThat(wider.fit(value, sender)).isTrue();
    for (RowFormat format : usual.fit(value, sender) ? List.of(usual, wider) : List.of(wider)) {
      long[] row = key.clone();
      format.write(row, 0, first, value, sender);
      int[] position = new int[1];
      new Positions().find(format, seed, row, 1, position);
      positions.add(position[0]);

      assertThat(format.firstKeyWord(row, 0)).isEqualTo(first);
      assertThat(Arrays.equals(row, 1, format.keyWords, key, 1, format.keyWords)).isTrue();
      assertThat(format.value(row, 0)).isEqualTo(value);
      assertThat(format.sender(row, 0)).isEqualTo(sender);
    }
    assertThat(positions).hasSize(1);
  }
}
