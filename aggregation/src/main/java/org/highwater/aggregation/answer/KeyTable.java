package org.highwater.aggregation.answer;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import org.highwater.aggregation.rows.KeyHash;
import org.highwater.aggregation.rows.Schema;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.KeyLayout;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from packed keys to sums, which numbers the keys from 0 as they first come. It
 * compares all of a key, so no two are confused. It also owns how a key is written between
 * coordinators: a byte of flags, and its packed bytes.
 *
 * <p>What switches with sampled input add to a sum is also kept apart, by {@link Stratum}.
 */
public final class KeyTable implements Totals {
  /** Sums stop here, and amounts are below it, so that none wraps around. */
  public static final long MAX_SUM = 1L << 62;

  private static final int FIRST_CAPACITY = 64;

  private static final int V6 = 1;

  /** The key's sum is followed by a bit for each stratum that has a part of it, and those parts. */
  private static final int SAMPLED = 2;

  /**
   * A key as answers show it, and what was observed for it.
   *
   * @param sampled the part of the value that came from the stratum with a given number
   * @param largestPart for a wider key of a range, the largest observation of a longest prefix
   *     inside it; otherwise negative
   */
  public record Observed(
      List<Object> key, long value, IntToLongFunction sampled, long largestPart) {
    public Observed(List<Object> key, long value, IntToLongFunction sampled) {
      this(key, value, sampled, -1);
    }
  }

  /**
   * The keys observed at {@code cutoff} or more, by falling value.
   *
   * @param cutoff above the one asked for, if that would have given too many; some of the keys that
   *     tie just below it may then fill the list up
   */
  public record Top(long cutoff, List<Observed> keys) {}

  private final KeyLayout layout;
  private final long seed;

  /** The words of an entry: the key's hash with its family in the lowest bit, and the key. */
  private final int stride;

  private final long[] scratch;
  private long[] entries;
  private long[] sums = new long[FIRST_CAPACITY];

  /** By stratum, and then by key. Empty unless some input was sampled. */
  private final Int2ObjectSortedMap<long[]> sampledSums = new Int2ObjectAVLTreeMap<>();

  /** A key's number plus 1, or 0. There are four for each entry, so that few probes miss. */
  private int[] cells = new int[4 * FIRST_CAPACITY];

  private int size;

  /** Every key's number, by falling sum; null until {@link #top} needs them. */
  private int @Nullable [] ranked;

  public KeyTable(KeyLayout layout, long seed) {
    this.layout = layout;
    this.seed = seed;
    // Either family's may be the longer, as in src_ip/32/8.
    stride = 1 + Schema.keyWords(Math.max(layout.bytes(false), layout.bytes(true)));
    scratch = new long[stride - 1];
    entries = new long[FIRST_CAPACITY * stride];
  }

  private static void writeKey(ByteSink sink, int flags, long[] key, int from, int keyBytes) {
    sink.oneByte(flags);
    for (int done = 0; done < keyBytes; done += 8) {
      sink.fixed(key[from + done / 8], Math.min(8, keyBytes - done));
    }
  }

  /** Reads a key that {@link #writeKey} wrote, and returns its number. */
  public int readKey(ByteSource source) {
    return readKey(source, (source.oneByte() & V6) != 0);
  }

  private int readKey(ByteSource source, boolean v6) {
    int keyBytes = layout.bytes(v6);
    int words = Schema.keyWords(keyBytes);
    for (int word = 0; word < words; word++) {
      scratch[word] = source.fixed(Math.min(8, keyBytes - 8 * word));
    }
    return number(KeyHash.of(seed, scratch, 0, words), v6, scratch, 0, words);
  }

  /** The key's number, which is the size before the call if the key is new. */
  public int number(long hash, boolean v6, long[] key, int from, int words) {
    return number(hash, v6, key[from], key, from, words);
  }

  /** The same, with {@code first} in place of the key's first word in the array. */
  public int number(long hash, boolean v6, long first, long[] key, int from, int words) {
    long tag = (hash & ~1L) | (v6 ? 1 : 0);
    int cell = home(tag);
    for (; cells[cell] != 0; cell = (cell + 1) & (cells.length - 1)) {
      int at = (cells[cell] - 1) * stride;
      long difference = (entries[at] ^ tag) | (entries[at + 1] ^ first);
      for (int word = 1; word < words; word++) {
        difference |= entries[at + 1 + word] ^ key[from + word];
      }
      if (difference == 0) {
        return cells[cell] - 1;
      }
    }
    return insert(cell, tag, first, key, from, words);
  }

  /** The number here of a key of another table with the same layout and seed; -1 if it has none. */
  public int find(KeyTable other, int number) {
    int from = number * stride;
    for (int cell = home(other.entries[from]);
        cells[cell] != 0;
        cell = (cell + 1) & (cells.length - 1)) {
      int at = (cells[cell] - 1) * stride;
      if (Arrays.equals(entries, at, at + stride, other.entries, from, from + stride)) {
        return cells[cell] - 1;
      }
    }
    return -1;
  }

  private int insert(int cell, long tag, long first, long[] key, int from, int words) {
    entries[size * stride] = tag;
    entries[size * stride + 1] = first;
    System.arraycopy(key, from + 1, entries, size * stride + 2, words - 1);
    cells[cell] = ++size;
    if (size == sums.length) {
      grow();
    }
    return size - 1;
  }

  private int home(long tag) {
    return (int) (tag >>> 16) & (cells.length - 1);
  }

  private void grow() {
    entries = Arrays.copyOf(entries, 2 * entries.length);
    sums = Arrays.copyOf(sums, 2 * sums.length);
    sampledSums
        .int2ObjectEntrySet()
        .forEach(each -> each.setValue(Arrays.copyOf(each.getValue(), sums.length)));
    cells = new int[2 * cells.length];
    for (int number = 0; number < size; number++) {
      int cell = home(entries[number * stride]);
      while (cells[cell] != 0) {
        cell = (cell + 1) & (cells.length - 1);
      }
      cells[cell] = number + 1;
    }
  }

  public int size() {
    return size;
  }

  public long sum(int number) {
    return sums[number];
  }

  public void add(int number, long amount) {
    sums[number] += Math.min(amount, MAX_SUM - sums[number]);
  }

  /** Notes that so much of what was {@link #add added} came from this stratum. */
  public void attribute(int number, int stratum, long amount) {
    long[] parts = sampledSums.computeIfAbsent(stratum, unused -> new long[sums.length]);
    parts[number] += Math.min(amount, MAX_SUM - parts[number]);
  }

  private long sampledSum(int number, int stratum) {
    long[] parts = sampledSums.get(stratum);
    return parts == null ? 0 : parts[number];
  }

  public void set(int number, long sum) {
    sums[number] = sum;
  }

  /** Writes a key and its sum. */
  public void writeSum(int number, ByteSink sink) {
    boolean v6 = isV6(number);
    int strata = sampledSums.isEmpty() ? 0 : strataOf(number);
    int flags = (v6 ? V6 : 0) | (strata == 0 ? 0 : SAMPLED);
    writeKey(sink, flags, entries, number * stride + 1, layout.bytes(v6));
    sink.varint(sums[number]);
    if (strata != 0) {
      sink.varint(Integer.toUnsignedLong(strata));
      for (int left = strata; left != 0; left &= left - 1) {
        sink.varint(sampledSum(number, Integer.numberOfTrailingZeros(left)));
      }
    }
  }

  private int strataOf(int number) {
    int strata = 0;
    for (Int2ObjectMap.Entry<long[]> each : sampledSums.int2ObjectEntrySet()) {
      strata |= each.getValue()[number] > 0 ? 1 << each.getIntKey() : 0;
    }
    return strata;
  }

  private static int readStrata(int flags, ByteSource source) {
    return (flags & SAMPLED) == 0 ? 0 : (int) source.varint();
  }

  /** Adds all that {@link #writeSum} wrote. */
  @Override
  public void addSums(byte[] written) {
    for (ByteSource source = new ByteSource(written); source.remaining() > 0; ) {
      addSum(source);
    }
  }

  /** The same for those sums that are at least so large. */
  public void addSumsFrom(long least, byte[] written) {
    ByteSource entry = new ByteSource(written);
    for (ByteSource source = new ByteSource(written); source.remaining() > 0; ) {
      int from = source.position();
      if (readSum(layout, source) >= least) {
        addSum(entry.reset(written, from, source.position()));
      }
    }
  }

  private void addSum(ByteSource source) {
    int flags = source.oneByte();
    int number = readKey(source, (flags & V6) != 0);
    add(number, source.varint());
    for (int left = readStrata(flags, source); left != 0; left &= left - 1) {
      attribute(number, Integer.numberOfTrailingZeros(left), source.varint());
    }
  }

  /** Passes on the sums that {@link #writeSum} wrote, without their keys. */
  public static void readSums(KeyLayout layout, byte[] written, LongConsumer to) {
    for (ByteSource source = new ByteSource(written); source.remaining() > 0; ) {
      to.accept(readSum(layout, source));
    }
  }

  private static long readSum(KeyLayout layout, ByteSource source) {
    int flags = source.oneByte();
    source.skip(layout.bytes((flags & V6) != 0));
    long sum = source.varint();
    for (int left = Integer.bitCount(readStrata(flags, source)); left > 0; left--) {
      source.varint();
    }
    return sum;
  }

  /**
   * The numbers of the keys at the cutoff or above, in no order. If there are more than so many, it
   * has those that rank first.
   */
  public int[] largest(long cutoff, int maxKeys) {
    int[] numbers = new int[size];
    int count = 0;
    for (int number = 0; number < size; number++) {
      numbers[count] = number;
      count += sums[number] >= cutoff ? 1 : 0;
    }
    if (count > maxKeys) {
      rank(numbers, count);
    }
    return Arrays.copyOf(numbers, Math.min(count, maxKeys));
  }

  /** A switch can choose the sums and their order, and so make a quicksort take quadratic time. */
  private void rank(int[] numbers, int count) {
    IntArrays.mergeSort(numbers, 0, count, this::compareRanks);
  }

  /** Keys that tie go by their family and content, and not by the order in which they came. */
  private int compareRanks(int a, int b) {
    if (sums[a] != sums[b]) {
      return Long.compare(sums[b], sums[a]);
    }
    return isV6(a) != isV6(b)
        ? Boolean.compare(isV6(a), isV6(b))
        : Arrays.compare(
            entries, a * stride + 1, (a + 1) * stride, entries, b * stride + 1, (b + 1) * stride);
  }

  /** No sum may change after the first call, since many queries share one sort. */
  @Override
  public Top top(long cutoff, int maxKeys) {
    if (ranked == null) {
      ranked = largest(0, size);
      rank(ranked, ranked.length);
    }
    int[] numbers = ranked;
    long least = numbers.length > maxKeys ? Math.max(cutoff, sums[numbers[maxKeys]] + 1) : cutoff;
    return new Top(
        least,
        Arrays.stream(numbers)
            .limit(maxKeys)
            .takeWhile(number -> sums[number] >= cutoff)
            .mapToObj(this::observed)
            .toList());
  }

  @Override
  public int listedFrom(long cutoff) {
    return largest(cutoff, size).length;
  }

  /** Its keys, which are the longest prefixes of this range, and their sums. */
  public PrefixSums asRange(KeyPart range) {
    PrefixSums all = new PrefixSums(range);
    for (int number = 0; number < size; number++) {
      int at = number * stride + 1;
      long high = Long.reverseBytes(entries[at]);
      long low = stride > 2 ? Long.reverseBytes(entries[at + 1]) : 0;
      Prefix prefix =
          isV6(number)
              ? new Prefix(true, high, low, range.v6Length())
              : new Prefix(false, 0, high >>> Integer.SIZE, range.v4Length());
      all.add(new PrefixSums.Amount(prefix, sums[number], sampledParts(number)));
    }
    return all;
  }

  private Map<Integer, Long> sampledParts(int number) {
    int strata = sampledSums.isEmpty() ? 0 : strataOf(number);
    Map<Integer, Long> parts = strata == 0 ? Map.of() : new HashMap<>();
    for (int left = strata; left != 0; left &= left - 1) {
      int stratum = Integer.numberOfTrailingZeros(left);
      parts.put(stratum, sampledSum(number, stratum));
    }
    return parts;
  }

  public Observed observed(int number) {
    return new Observed(key(number), sums[number], stratum -> sampledSum(number, stratum));
  }

  private boolean isV6(int number) {
    return (entries[number * stride] & 1) != 0;
  }

  /** As an answer shows it. */
  public List<Object> key(int number) {
    ByteSink packed = new ByteSink();
    for (int word = 1; word < stride; word++) {
      packed.fixed(entries[number * stride + word], 8);
    }
    return layout.read(isV6(number), packed.toArray());
  }
}
