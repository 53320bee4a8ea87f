package org.highwater.agent.classify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.flow.Hashing;

/** Numbers different sets of a group's filters from 0. A set has a bit for each filter. */
final class FilterSets {
  /** The usual hashes of arrays and bit sets fold bits onto each other, and sets then collide. */
  private static final class Key {
    final long[] words;

    Key(long[] words) {
      this.words = words;
    }

    @Override
    public int hashCode() {
      long hash = 0;
      for (long word : words) {
        hash = Hashing.scramble(hash + 1) ^ word;
      }
      return (int) Hashing.scramble(hash);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && Arrays.equals(words, key.words);
    }
  }

  private final Map<Key, Integer> numbers = new HashMap<>();
  private final List<long[]> sets = new ArrayList<>();

  static long[] noneOf(int[] filters) {
    return new long[(filters.length + Long.SIZE - 1) / Long.SIZE];
  }

  /** The caller may change the set afterwards. */
  int numberOf(long[] set) {
    Integer number = numbers.get(new Key(set));
    if (number == null) {
      number = sets.size();
      sets.add(set.clone());
      numbers.put(new Key(sets.get(number)), number);
    }
    return number;
  }

  long[] get(int number) {
    return sets.get(number);
  }

  int size() {
    return sets.size();
  }
}
