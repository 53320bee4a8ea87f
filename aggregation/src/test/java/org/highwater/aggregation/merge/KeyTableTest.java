package org.highwater.aggregation.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.rows.KeyHash;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.frame.KeyLayout;

/** Real hashes almost never collide, so a whole merge cannot show what happens when they do. */
class KeyTableTest {
  private static final KeyLayout LAYOUT = new KeyLayout(List.of(KeyPart.whole(Field.SRC_IP)));

  @Property(tries = 100, seed = "1")
  void keysStayApartEvenIfTheirHashesCollide(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 2000) int different,
      @ForAll boolean collide) {
    Random random = new Random(seed);
    KeyTable table = new KeyTable(LAYOUT, seed);
    Map<List<Object>, Integer> expected = new HashMap<>();
    for (int i = 0; i < 3000; i++) {
      boolean v6 = random.nextInt(4) == 0;
      // One byte is set, so many keys differ only in their last word, or only in their family.
      byte[] key = new byte[LAYOUT.bytes(v6)];
      int drawn = random.nextInt(different);
      key[drawn % key.length] = (byte) (drawn / key.length);
      long[] words = new long[(key.length + 7) / 8];
      ByteBuffer.wrap(Arrays.copyOf(key, 8 * words.length))
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(words);
      int number = expected.computeIfAbsent(LAYOUT.read(v6, key), k -> expected.size());
      long hash = collide ? 0 : KeyHash.of(seed, words, 0, words.length);
      assertThat(table.number(hash, v6, words, 0, words.length)).isEqualTo(number);
    }
    assertThat(table.size()).isEqualTo(expected.size());
    expected.forEach((key, number) -> assertThat(table.key(number)).isEqualTo(key));
  }
}
