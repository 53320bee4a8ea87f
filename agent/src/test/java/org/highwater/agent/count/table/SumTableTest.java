package org.highwater.agent.count.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.highwater.agent.sample.SampledBatch;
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

    /** Updates that have been looked up, but not added. */
    final class Pending {
      final List<List<Long>> keys;
      final long[] weights;
      final int[] items;
      final Lookups lookups = new Lookups();

      Pending(List<List<Long>> keys, long[] weights) {
        this.keys = keys;
        this.weights = weights;
        items = new int[keys.size()];
        Arrays.setAll(items, at -> slotOf(keys.get(at)) << SampledBatch.SLOT_SHIFT | at);
        lookUp();
      }

      void putKey(int item, long[] words, int at) {
        List<Long> key = keys.get(item & 0xff);
        IntStream.range(0, key.size()).forEach(word -> words[at + word] = key.get(word));
      }

      void lookUp() {
        StagedKeys staged = StagedKeys.ofThisThread();
        table.begin(lookups);
        for (int at = 0; at < items.length; at++) {
          putKey(items[at], staged.words, at * lookups.index.words);
          staged.items[at] = items[at];
          staged.weights[at] = weights[at];
        }
        SumTable.lookUp(staged, items.length, lookups);
      }

      void add(SumTable.InsertPolicy policy) {
        if (!table.isCurrent(lookups)) {
          lookUp();
        }
        table.addFound(lookups);
        table.addMissed(lookups, 0, lookups.missed, this::putKey, policy);
      }
    }

    Pending lookUpSome(SplittableRandom random, int variety) {
      int count = random.nextInt(SumTable.STAGED + 1);
      return new Pending(
          Stream.generate(() -> randomKey(random, variety)).limit(count).toList(),
          random.longs(count, 1, 1L << 40).toArray());
    }

    void add(SplittableRandom random, int variety, int refusedSlot) {
      add(lookUpSome(random, variety), refusedSlot);
    }

    /** With a refused slot, the policy gives that slot's new keys no entry. */
    void add(Pending updates, int refusedSlot) {
      for (int at = 0; at < updates.items.length; at++) {
        List<Long> key = updates.keys.get(at);
        if (slotOf(key) != refusedSlot || model.containsKey(key)) {
          model.merge(key, updates.weights[at], Long::sum);
        }
      }
      updates.add((slot, hash, weight) -> slot == refusedSlot ? 0 : weight);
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

  @Property(tries = 60, seed = "1")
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

  @Property(tries = 10, seed = "1")
  void anotherThreadMayLookKeysUpWhileEntriesAreAddedAndMoved(
      @ForAll long seed, @ForAll @IntRange(max = 4) int shape) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    SplittableRandom helpers = random.split();
    Modelled both = ofShape(shape);
    Deque<Future<Modelled.Pending>> ahead = new ArrayDeque<>();
    try (ExecutorService helper = Executors.newSingleThreadExecutor()) {
      for (int step = 0; step < 300; step++) {
        while (ahead.size() < 3) {
          ahead.add(helper.submit(() -> both.lookUpSome(helpers, 60)));
        }
        both.add(ahead.remove().get(), -1);
        if (random.nextInt(10) == 0) {
          both.dropSome(random);
        }
      }
    }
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
  @Property(tries = 10, seed = "1")
  void thePolicyIsGivenTheHashThatTheEntryWillHave(@ForAll @IntRange(max = 4) int shape) {
    Modelled both = ofShape(shape);
    List<Long> key = both.randomKey(new SplittableRandom(shape), 1_000);
    long[] given = new long[1];
    both.new Pending(List.of(key), new long[] {7})
        .add(
            (slot, hash, weight) -> {
              given[0] = hash;
              return 2 * weight;
            });
    assertThat(both.table.keyHash(0)).isEqualTo(given[0]);
    assertThat(both.table.count(0)).isEqualTo(14);
  }
}
