package org.highwater.coordinator.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.frame.KeyLayout;

class KeyTableTest {
  private static final KeyLayout LAYOUT = new KeyLayout(List.of(KeyPart.whole(Field.SRC_IP)));

  @Property(tries = 100)
  void shortAndLongKeysAddUpAsInAMap(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 2000) int different,
      @ForAll boolean longKeysCollide) {
    Random random = new Random(seed);
    KeyTable table = new KeyTable(LAYOUT, 0, seed);
    Map<List<Object>, Long> expected = new HashMap<>();
    for (int i = 0; i < 3000; i++) {
      boolean v6 = random.nextInt(4) == 0;
      byte[] key = new byte[LAYOUT.bytes(v6)];
      new Random(random.nextInt(different)).nextBytes(key);
      byte[] hashed = v6 && longKeysCollide ? new byte[key.length] : key;
      long amount = 1 + random.nextInt(1000);
      table.add(table.code(hashed, 0, key.length, v6), key, 0, key.length, amount);
      expected.merge(LAYOUT.read(v6, key), amount, Long::sum);
      if (random.nextInt(500) == 0) {
        table.settle();
      }
    }
    table.settle();

    Map<List<Object>, Long> found = new HashMap<>();
    table.forEachFrom(1, cell -> found.put(table.key(cell), table.number(cell)));
    assertThat(found).isEqualTo(expected);
    assertThat(table.size()).isEqualTo(expected.size());
  }
}
