package org.highwater.wire.frame;

import java.util.Arrays;
import java.util.function.Consumer;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.RadixSort;
import org.jspecify.annotations.Nullable;

/**
 * Collects a switch's sampled pairs, and compresses them into {@link PairPack}s by sorting them and
 * writing each key as its difference from the last. Call {@link #add} until it {@link #isFull}, and
 * then take packs. Each pair that waits holds a counter.
 *
 * <p>Twice as many pairs sorted together take 1.3 bits less each. So a pack can be only a run of
 * neighbouring keys, which sweeps on through the keys with each pack, as replacement selection does
 * (Knuth, volume 3, 5.4.1). A key then waits longer for its neighbours, with no more counters. IPv6
 * keys gain most, so they have a slower sweep of their own.
 */
public final class PairPacker {
  /** The most pairs that wait, unless it is given {@linkplain #setCapacity another limit}. */
  public static final int CAPACITY = PairPack.MAX_REPORTS;

  /** With so few, pairs take up to a quarter more bytes. */
  public static final int MIN_CAPACITY = CAPACITY / 4;

  public static final int MAX_CAPACITY = 4 * CAPACITY;

  /** At {@link #CAPACITY}, runs pack as well as about so many pairs that were sorted together. */
  public static final int SORTED_TOGETHER = 7_500;

  /** It is full sooner if its pairs' plain bytes are more than this on average. */
  private static final int MAX_MEAN_BYTES = 15;

  /**
   * A run is of IPv6 keys once more than this part of the pairs that wait have one. "Packing in
   * runs" in journal/distinct-counts.md has the gain, but no comparison with other values.
   */
  private static final double V6_PART = 0.42;

  /** In {@link #slotOf}, marks a pair that has been encoded or dropped. */
  private static final char WRITTEN = Character.MAX_VALUE;

  private static final int OCTAVES = PairSampling.MAX_LEVEL / PairSampling.LEVELS_PER_HALVING + 1;

  /** Enough to number {@link #MAX_CAPACITY} pairs. */
  private static final int INDEX_BITS = 14;

  /** As many bytes of a string as fit in one word beside a pair's index. */
  private static final int DIGIT_BYTES = 6;

  /** The distinct counts that pairs belong to, by slot. Ids rise with the slot. */
  public interface Slots {
    int count();

    long id(int slot);

    PairSampling sampling(int slot);

    /** It may rise at any time. Pairs that wait above its cut are then dropped. */
    int level(int slot);

    /** The level at which the epoch began, from which {@link Band}s are counted. */
    default int plannedLevel(int slot) {
      return level(slot);
    }
  }

  /** For each pair, the bytes that it sorts by: its kind, its key, and its coupon inverted. */
  private final ByteSink strings = new ByteSink();

  private final RadixSort sorter = new RadixSort();

  /** By waiting pair: where it begins in {@link #strings}, and its measurement's slot. */
  private int[] starts = {};

  private char[] slotOf = {};

  /** The waiting pairs as they are sorted: a digit of the string, above the pair's index. */
  private long[] order = {};

  private int size;
  private int capacity = CAPACITY;

  /** The pairs that are being encoded, in order. */
  private char[] run = {};

  /** For IPv4 and IPv6: the string of the last pair that a run took. */
  private final byte[][] sweptTo = {{}, {}};

  public boolean isEmpty() {
    return size == 0;
  }

  /** How many pairs wait, and could still be dropped. */
  public int waiting() {
    return size;
  }

  /** What they take before they are packed. */
  public int plainBytes() {
    return strings.size();
  }

  public int capacity() {
    return capacity;
  }

  /** From {@link #MIN_CAPACITY} to {@link #MAX_CAPACITY}, and more than wait now. */
  public void setCapacity(int pairs) {
    capacity = pairs;
  }

  /** Adds, by slot, the waiting pairs as they fill it, times the factor. */
  public void addFillTo(double[] bySlot, double factor) {
    boolean byBytes = strings.size() > MAX_MEAN_BYTES * size;
    for (int pair = 0; pair < size; pair++) {
      bySlot[slotOf[pair]] += byBytes ? factor * length(starts[pair]) / MAX_MEAN_BYTES : factor;
    }
  }

  /** In pairs, of which a long one counts as more than one. */
  private int fill() {
    return Math.max(size, strings.size() / MAX_MEAN_BYTES);
  }

  /** Whether less than a quarter of its room is free. */
  public boolean isCrowded() {
    return fill() > capacity - capacity / 4;
  }

  public boolean isFull() {
    return fill() >= capacity;
  }

  public void add(
      int slot, KeyLayout key, RecordBatch batch, int row, PairSampling sampling, long coupon) {
    add(slot, key, batch, row, 0, 0, sampling, coupon);
  }

  /** With the two words of a wide key, as {@link KeyLayout} describes them. */
  public void add(
      int slot,
      KeyLayout key,
      RecordBatch batch,
      int row,
      long ingress,
      long labels,
      PairSampling sampling,
      long coupon) {
    if (size == starts.length) {
      int room = Math.max(64, 2 * size);
      starts = Arrays.copyOf(starts, room);
      slotOf = Arrays.copyOf(slotOf, room);
      order = new long[room];
      run = new char[room];
    }
    starts[size] = strings.size();
    slotOf[size++] = (char) slot;
    long header = batch.header[row];
    boolean v6 = Header.isV6(header & key.headerMask);
    int kind = (v6 ? PairPack.V6 : 0) | (sampling == PairSampling.EXACT ? PairPack.EXACT : 0);
    strings.oneByte(kind | key.bytes(v6));
    if (v6) {
      key.writeV6(
          strings,
          batch.srcHigh[row],
          batch.srcLow[row],
          batch.dstHigh[row],
          batch.dstLow[row],
          header);
    } else {
      key.writeV4(strings, batch.srcLow[row] << 32 | batch.dstLow[row], header);
    }
    if (key.isWide()) {
      key.writeWide(strings, ingress, labels, key.networks(batch, row), key.egress(batch, row));
    }
    int couponBytes = PairPack.couponBytes(kind);
    strings.fixed(Long.reverseBytes(~coupon << (64 - 8 * couponBytes)), couponBytes);
  }

  /** Makes a pack of the next run of the pairs that wait, which is at most half of its capacity. */
  public EncodedPack takeRun(Slots slots) {
    sortAll(slots);
    int firstV6 = size;
    while (firstV6 > 0 && (strings.array()[starts[pairAt(firstV6 - 1)]] & PairPack.V6) != 0) {
      firstV6--;
    }
    int family = size - firstV6 > V6_PART * size ? 1 : 0;
    int from = family == 1 ? firstV6 : 0;
    int to = family == 1 ? size : firstV6;
    int next = from;
    while (next < to && !isAhead(starts[pairAt(next)], sweptTo[family])) {
      next++;
    }
    int count = Math.min(to - from, capacity / 2);
    for (int step = 0; step < count; step++) {
      run[step] = (char) pairAt(next + step < to ? next + step : next + step - to + from);
    }
    count = fitting(0, count);
    if (count > 0) {
      int last = starts[run[count - 1]];
      sweptTo[family] = Arrays.copyOfRange(strings.array(), last, last + length(last));
    }
    EncodedPack pack = encode(slots, 0, count, null);
    dropWritten();
    return pack;
  }

  /** Makes packs of all the pairs that wait. */
  public void takeAll(Slots slots, Consumer<EncodedPack> taker) {
    sortAll(slots);
    for (int place = 0; place < size; place++) {
      run[place] = (char) pairAt(place);
    }
    encodeAll(slots, size, null, taker);
    dropWritten();
  }

  /** Makes packs of each {@link Band} that has at least so many pairs. Other pairs wait on. */
  public void takeBands(Slots slots, int leastPairs, Consumer<EncodedPack> taker) {
    sortAll(slots);
    long[] byBand = new long[size];
    for (int place = 0; place < size; place++) {
      int pair = pairAt(place);
      long band = (long) slotOf[pair] * OCTAVES + octave(slots, pair);
      byBand[place] = band << INDEX_BITS | place;
    }
    sorter.sort(byBand, 0, size, INDEX_BITS, INDEX_BITS + 3 * Byte.SIZE);
    for (int first = 0, count; first < size; first += count) {
      int band = (int) (byBand[first] >>> INDEX_BITS);
      for (count = 0;
          first + count < size && byBand[first + count] >>> INDEX_BITS == band;
          count++) {
        run[count] = (char) pairAt((int) byBand[first + count] & MAX_CAPACITY - 1);
      }
      int slot = band / OCTAVES;
      int floorLevel = floorLevel(slots, slot, band % OCTAVES);
      if (count >= leastPairs && floorLevel <= PairSampling.MAX_LEVEL) {
        encodeAll(slots, count, new Band(slot, band % OCTAVES, floorLevel), taker);
      }
    }
    dropWritten();
  }

  private int octave(Slots slots, int pair) {
    int slot = slotOf[pair];
    long coupon = coupon(starts[pair]);
    int octave = 0;
    while (floorLevel(slots, slot, octave) <= PairSampling.MAX_LEVEL
        && coupon < slots.sampling(slot).cut(floorLevel(slots, slot, octave))) {
      octave++;
    }
    return octave;
  }

  private static int floorLevel(Slots slots, int slot, int octave) {
    return slots.plannedLevel(slot) + (octave + 1) * PairSampling.LEVELS_PER_HALVING;
  }

  /** Where the pack ends that begins at {@code from} in the run. */
  private int fitting(int from, int to) {
    int end = from;
    for (int bytes = 0; end < Math.min(to, from + PairPack.MAX_REPORTS); end++) {
      bytes += length(starts[run[end]]);
      if (bytes > PairPack.MAX_PLAIN_BYTES) {
        break;
      }
    }
    return end;
  }

  private void sortAll(Slots slots) {
    dropAboveCuts(slots);
    for (int pair = 0; pair < size; pair++) {
      order[pair] = pair;
    }
    sort(0, size, 0);
  }

  /** Drops the waiting pairs that are no longer below their cuts. */
  public void dropAboveCuts(Slots slots) {
    boolean any = false;
    for (int pair = 0; pair < size; pair++) {
      if (coupon(starts[pair]) >= slots.sampling(slotOf[pair]).cut(slots.level(slotOf[pair]))) {
        slotOf[pair] = WRITTEN;
        any = true;
      }
    }
    if (any) {
      dropWritten();
    }
  }

  private void encodeAll(Slots slots, int count, @Nullable Band band, Consumer<EncodedPack> taker) {
    for (int from = 0, to; from < count; from = to) {
      to = fitting(from, count);
      taker.accept(encode(slots, from, to, band));
    }
  }

  /** Makes a pack of that part of the run. */
  private EncodedPack encode(Slots slots, int from, int to, @Nullable Band band) {
    int[] reports = new int[slots.count()];
    for (int i = from; i < to; i++) {
      reports[slotOf[run[i]]]++;
    }
    PairPackWriter pack = PairPackWriter.begin(slots, reports, band);
    for (int i = from; i < to; ) {
      i = writeKey(pack, i, to);
    }
    for (int i = from; i < to; i++) {
      slotOf[run[i]] = WRITTEN;
    }
    return pack.finish();
  }

  private boolean isAhead(int start, byte[] of) {
    return Arrays.compareUnsigned(strings.array(), start, start + length(start), of, 0, of.length)
        > 0;
  }

  /** Moves the pairs that still wait to the front. */
  private void dropWritten() {
    byte[] bytes = strings.array();
    int left = 0;
    int end = 0;
    for (int pair = 0; pair < size; pair++) {
      if (slotOf[pair] != WRITTEN) {
        int length = length(starts[pair]);
        System.arraycopy(bytes, starts[pair], bytes, end, length);
        starts[left] = end;
        slotOf[left++] = slotOf[pair];
        end += length;
      }
    }
    size = left;
    strings.truncate(end);
  }

  /** Six bytes of a string, as a number. */
  private long digit(int start, int depth) {
    int left = Math.min(DIGIT_BYTES, length(start) - depth);
    long bytes = Long.reverseBytes(ByteSource.fixedAt(strings.array(), start + depth, left));
    return bytes >>> (64 - 8 * DIGIT_BYTES);
  }

  /** By the strings' digits from {@code depth} on; those before are equal. */
  private void sort(int from, int to, int depth) {
    for (int i = from; i < to; i++) {
      order[i] = digit(starts[pairAt(i)], depth) << INDEX_BITS | pairAt(i);
    }
    sorter.sort(order, from, to, INDEX_BITS, INDEX_BITS + 8 * DIGIT_BYTES);
    for (int first = from, end; first < to; first = end) {
      end = first + 1;
      while (end < to && order[end] >>> INDEX_BITS == order[first] >>> INDEX_BITS) {
        end++;
      }
      if (end - first > 1 && length(starts[pairAt(first)]) > depth + DIGIT_BYTES) {
        sort(first, end, depth + DIGIT_BYTES);
      }
    }
  }

  /** Writes one key of the run with all its reports, and returns where the next begins. */
  private int writeKey(PairPackWriter pack, int from, int end) {
    int start = starts[run[from]];
    pack.beginKey(strings.array(), start);
    int next = from;
    long coupon = coupon(start);
    for (long last = coupon; coupon <= last; ) {
      pack.addReport(slotOf[run[next++]], coupon);
      if (next == end || !haveSameKey(start, starts[run[next]])) {
        break;
      }
      // Where a sweep begins anew, the same key can follow with a higher coupon.
      last = coupon;
      coupon = coupon(starts[run[next]]);
    }
    pack.endKey();
    return next;
  }

  private boolean haveSameKey(int start, int otherStart) {
    byte[] bytes = strings.array();
    for (int at = 0; at <= (bytes[start] & PairPack.LENGTH); at++) {
      if (bytes[start + at] != bytes[otherStart + at]) {
        return false;
      }
    }
    return true;
  }

  private long coupon(int start) {
    int count = PairPack.couponBytes(strings.array()[start]);
    long inverted = ByteSource.fixedAt(strings.array(), start + length(start) - count, count);
    return ~Long.reverseBytes(inverted) >>> (64 - 8 * count);
  }

  private int length(int start) {
    return PairPack.plainBytes(strings.array()[start]);
  }

  private int pairAt(int place) {
    return (int) order[place] & (1 << INDEX_BITS) - 1;
  }
}
