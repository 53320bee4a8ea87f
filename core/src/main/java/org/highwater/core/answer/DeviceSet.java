package org.highwater.core.answer;

import java.util.BitSet;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of switch ids, written as ranges: {@code 0-1711,1713-3999}. */
public final class DeviceSet {
  /** Ids lie in {@code [0, ID_LIMIT)}. */
  public static final int ID_LIMIT = 1 << 20;

  public static final DeviceSet EMPTY = new DeviceSet(new BitSet());

  private record Parsed(String text, DeviceSet set) {}

  /**
   * An epoch's thousands of answers repeat the same few sets, each of up to 10,000 ranges in a
   * large fleet. So the last long ones are remembered, and parsed and held only once.
   */
  private static final AtomicReferenceArray<Parsed> LATELY_PARSED = new AtomicReferenceArray<>(128);

  private static final AtomicInteger NEXT_SLOT = new AtomicInteger();
  private static final int LONG_TEXT_CHARS = 100;
  private static final int LONGEST_REMEMBERED_CHARS = 300_000;

  private final BitSet ids;
  private @Nullable String text;

  private DeviceSet(BitSet ids) {
    this.ids = ids;
  }

  public static DeviceSet copyOf(BitSet ids) {
    return new DeviceSet((BitSet) ids.clone());
  }

  /** Reads the form that {@link #toString} writes. */
  public static DeviceSet parse(String text) {
    if (text.length() < LONG_TEXT_CHARS || text.length() > LONGEST_REMEMBERED_CHARS) {
      return parseRanges(text);
    }
    for (int slot = 0; slot < LATELY_PARSED.length(); slot++) {
      Parsed known = LATELY_PARSED.get(slot);
      if (known != null && known.text().equals(text)) {
        return known.set();
      }
    }
    DeviceSet set = parseRanges(text);
    LATELY_PARSED.set(
        Math.floorMod(NEXT_SLOT.getAndIncrement(), LATELY_PARSED.length()), new Parsed(text, set));
    return set;
  }

  private static DeviceSet parseRanges(String text) {
    BitSet ids = new BitSet();
    for (String range : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      int dash = range.indexOf('-');
      int first = Integer.parseInt(dash < 0 ? range : range.substring(0, dash));
      int last = dash < 0 ? first : Integer.parseInt(range.substring(dash + 1));
      if (last < first || last >= ID_LIMIT) {
        throw new IllegalArgumentException("not a range of switch ids: " + range);
      }
      ids.set(first, last + 1);
    }
    return new DeviceSet(ids);
  }

  public boolean contains(int id) {
    return id >= 0 && ids.get(id);
  }

  public boolean containsAll(DeviceSet other) {
    return other == this || other.minus(this).isEmpty();
  }

  public boolean isStrictSupersetOf(DeviceSet other) {
    return containsAll(other) && !equals(other);
  }

  public DeviceSet minus(DeviceSet other) {
    BitSet rest = toBitSet();
    rest.andNot(other.ids);
    return new DeviceSet(rest);
  }

  public DeviceSet plus(DeviceSet other) {
    BitSet both = toBitSet();
    both.or(other.ids);
    return new DeviceSet(both);
  }

  public DeviceSet intersect(DeviceSet other) {
    BitSet common = toBitSet();
    common.and(other.ids);
    return new DeviceSet(common);
  }

  public int size() {
    return ids.cardinality();
  }

  public boolean isEmpty() {
    return ids.isEmpty();
  }

  public IntStream stream() {
    return ids.stream();
  }

  public BitSet toBitSet() {
    return (BitSet) ids.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DeviceSet set && ids.equals(set.ids);
  }

  @Override
  public int hashCode() {
    return ids.hashCode();
  }

  @Override
  public String toString() {
    if (text == null) {
      StringJoiner ranges = new StringJoiner(",");
      for (int first = ids.nextSetBit(0); first >= 0; ) {
        int end = ids.nextClearBit(first);
        ranges.add(end == first + 1 ? Integer.toString(first) : first + "-" + (end - 1));
        first = ids.nextSetBit(end);
      }
      text = ranges.toString();
    }
    return text;
  }
}
