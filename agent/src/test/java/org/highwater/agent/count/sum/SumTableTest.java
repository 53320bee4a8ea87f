package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** Holds the table to a {@link HashMap} from a key's words to its count. */
class SumTableTest {
  private static final int SLOTS = 5;

  /** A table, and what it should hold. */
  private static final class Modelled {
    final SumTable table;
    final Map<List<Long>, Long> model = new HashMap<>();
    final int addressWords;
    final int extraWords;

    Modelled(int addressWords, int extraWords) {
      this.addressWords = addressWords;
      this.extraWords = extraWords;
      table = new SumTable(addressWords, new SplittableRandom(1));
      table.reset(SLOTS, extraWords);
    }

    /** Keys differ in few words, so that a comparison which skips one shows. */
    List<Long> randomKey(SplittableRandom random, int variety) {
      List<Long> key = new ArrayList<>();
      key.add(SumTable.tag(random.nextInt(SLOTS), random.nextInt(2)));
      int varied = random.nextInt(addressWords + extraWords);
      for (int word = 0; word < addressWords + extraWords; word++) {
        key.add(word == varied ? (long) random.nextInt(variety) << (random.nextInt(2) * 44) : 0);
      }
      return key;
    }

    void stage(int update, List<Long> key, long weight) {
      if (addressWords == 4) {
        table.stageV6(update, key.get(0), key.get(1), key.get(2), key.get(3), key.get(4), weight);
        for (int extra = 0; extra < extraWords; extra++) {
          table.stageExtra(update, extra, key.get(5 + extra));
        }
      } else if (extraWords == 1) {
        table.stageV4(update, key.get(0), key.get(1), key.get(2), weight);
      } else {
        table.stageV4(update, key.get(0), key.get(1), weight);
      }
    }

    /** With a refused slot, the policy gives that slot's new keys no entry. */
    void add(SplittableRandom random, int variety, int refusedSlot) {
      int count = random.nextInt(SumTable.STAGED + 1);
      for (int update = 0; update < count; update++) {
        List<Long> key = randomKey(random, variety);
        long weight = random.nextLong(1, 1L << 40);
        stage(update, key, weight);
        if (slotOf(key) != refusedSlot || model.containsKey(key)) {
          model.merge(key, weight, Long::sum);
        }
      }
      table.apply(count, refusedSlot < 0 ? null : (slot, hash, w) -> slot == refusedSlot ? 0 : w);
    }

    void dropSome(SplittableRandom random) {
      for (int entry = 0; entry < table.size(); entry++) {
        if (random.nextInt(3) == 0) {
          model.remove(keyOf(entry));
          table.setValue(entry, 0);
        }
      }
      table.dropZeros();
    }

    List<Long> keyOf(int entry) {
      List<Long> key = new ArrayList<>();
      for (int word = 0; word <= addressWords + extraWords; word++) {
        key.add(table.word(entry, word));
      }
      return key;
    }

    void check() {
      Map<List<Long>, Long> held = new HashMap<>();
      for (int entry = 0; entry < table.size(); entry++) {
        held.put(keyOf(entry), table.count(entry));
      }
      assertThat(table.size()).as("one entry for a key").isEqualTo(model.size());
      assertThat(held.equals(model)).isTrue();
      int[] entries = new int[SLOTS];
      model.keySet().forEach(key -> entries[slotOf(key)]++);
      for (int slot = 0; slot < SLOTS; slot++) {
        assertThat(table.entriesOf(slot)).isEqualTo(entries[slot]);
      }
    }
  }

  private static int slotOf(List<Long> key) {
    return (int) (key.get(0) / SumTable.tag(1, 0));
  }

  private static Modelled ofShape(int shape) {
    return new Modelled(shape < 2 ? 1 : 4, shape < 2 ? shape : shape - 2);
  }

  @Property(tries = 60)
  void itHoldsWhatAMapWould(@ForAll long seed, @ForAll @IntRange(max = 4) int shape) {
    SplittableRandom random = new SplittableRandom(seed);
    Modelled both = ofShape(shape);
    int variety = 1 << random.nextInt(12);
    for (int step = 0; step < 30; step++) {
      switch (random.nextInt(12)) {
        case 0 -> both.dropSome(random);
        case 1 -> {
          for (int entry = 0; entry < both.table.size(); entry++) {
            both.table.link(entry, entry - 1);
            assertThat(both.table.next(entry)).isEqualTo(entry - 1);
          }
        }
        case 2, 3 -> both.add(random, variety, random.nextInt(SLOTS));
        default -> both.add(random, variety, -1);
      }
      both.check();
    }
    both.table.reset(SLOTS, both.extraWords);
    both.model.clear();
    both.add(random, variety, -1);
    both.check();
  }

  @Test
  void itHoldsAsManyEntriesAsASwitchHasCounters() {
    SplittableRandom random = new SplittableRandom(1);
    Modelled both = ofShape(0);
    while (both.table.size() < 64_000) {
      both.add(random, 1 << 15, -1);
    }
    both.check();
  }

  /** Token buckets go by that hash, at insertion and in eviction passes alike. */
  @Property(tries = 10)
  void thePolicyIsGivenTheHashThatTheEntryWillHave(@ForAll @IntRange(max = 4) int shape) {
    Modelled both = ofShape(shape);
    both.stage(0, both.randomKey(new SplittableRandom(shape), 1_000), 7);
    long[] given = new long[1];
    both.table.apply(
        1,
        (slot, hash, weight) -> {
          given[0] = hash;
          return 2 * weight;
        });
    assertThat(both.table.keyHash(0)).isEqualTo(given[0]);
    assertThat(both.table.count(0)).isEqualTo(14);
  }
}
