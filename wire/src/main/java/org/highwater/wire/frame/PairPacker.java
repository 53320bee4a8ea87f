package org.highwater.wire.frame;

import java.util.Arrays;
import java.util.function.Consumer;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;

/**
 * Collects a switch's sampled pairs, and compresses them into {@link PairPack}s by sorting them and
 * writing each key as its difference from the last. Call {@link #add} until it {@link #isFull},
 * then {@link #writeRun} to make room, and {@link #take} to take a pack.
 *
 * <p>The more pairs are sorted together, the fewer bits their keys take. So when it is full it
 * writes only a run of neighbouring keys, and sweeps on through the keys with each run, as
 * replacement selection does (Knuth, volume 3, 5.4.1). A key then waits about twice as long for its
 * neighbours, with no more counters. IPv6 keys gain most, so they have a slower sweep of their own.
 * A run that is encoded is part of the send buffer, and is not read again.
 */
public final class PairPacker {
  /** The most pairs that wait. Each holds a counter meanwhile. */
  public static final int CAPACITY = PairPack.MAX_REPORTS;

  /** Runs pack as well as about so many pairs would that were all sorted together. */
  public static final int SORTED_TOGETHER = 7_500;

  /** Of the pairs that wait. Their starts must fit a char. */
  private static final int MAX_WAITING_BYTES = 60_000;

  /** In a pack. Eight would save another 0.5%, for twice the sorting. */
  private static final int RUNS = 4;

  private static final int RUN = CAPACITY / RUNS;

  /**
   * A run is of IPv6 keys once more than this part of the pairs that wait have one. "Packing in
   * runs" in journal/distinct-counts.md has the gain, but no comparison with other values.
   */
  private static final double V6_PART = 0.42;

  /** In {@link #slotOf}, marks a pair that has been encoded or dropped. */
  private static final char WRITTEN = Character.MAX_VALUE;

  /** A band of fewer pairs would not repay a pack of its own. */
  private static final int MIN_BAND = 192;

  private static final int OCTAVES = PairSampling.MAX_LEVEL / PairSampling.LEVELS_PER_HALVING + 1;

  /** Enough to number {@link #CAPACITY} pairs. */
  private static final int INDEX_BITS = 12;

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

    /** Whether to use arithmetic coding, which saves 4% and takes twice as long to decode. */
    default boolean isUplinkShort() {
      return false;
    }
  }

  /** For each pair, the bytes that it sorts by: its kind, its key, and its coupon inverted. */
  private final ByteSink strings = new ByteSink();

  private final PairPackWriter pack = new PairPackWriter();
  private final RadixSort sorter = new RadixSort();

  /** By waiting pair: where it begins in {@link #strings}, and its measurement's slot. */
  private char[] starts = {};

  private char[] slotOf = {};

  /** The waiting pairs as they are sorted: a digit of the string, above the pair's index. */
  private long[] order = {};

  private int size;

  /** The pairs that are being encoded, in order. */
  private char[] run = {};

  /** For IPv4 and IPv6: the string of the last pair that a run took. */
  private final byte[][] sweptTo = {{}, {}};

  public boolean isEmpty() {
    return size + pack.reports() == 0;
  }

  /** How many pairs wait, and could still be dropped. */
  public int waiting() {
    return size;
  }

  /** Adds, by slot, how much of its room the waiting pairs take, times the factor. */
  public void addFillTo(double[] bySlot, double factor) {
    boolean byBytes = (double) strings.size() / MAX_WAITING_BYTES > (double) size / CAPACITY;
    for (int pair = 0; pair < size; pair++) {
      bySlot[slotOf[pair]] +=
          byBytes ? factor * length(starts[pair]) / MAX_WAITING_BYTES : factor / CAPACITY;
    }
  }

  /** Whether less than a quarter of its room is free. */
  public boolean isCrowded() {
    return size > CAPACITY - RUN || strings.size() > MAX_WAITING_BYTES - MAX_WAITING_BYTES / RUNS;
  }

  public boolean isFull() {
    return size == CAPACITY || strings.size() >= MAX_WAITING_BYTES;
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
    starts[size] = (char) strings.size();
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
      key.writeWide(strings, ingress, labels);
    }
    int couponBytes = PairPack.couponBytes(kind);
    strings.fixed(Long.reverseBytes(~coupon << (64 - 8 * couponBytes)), couponBytes);
  }

  /**
   * Makes room by encoding the next run of the pairs that wait.
   *
   * @return whether that has filled a pack, which must then be taken by {@link #take}
   */
  public boolean writeRun(Slots slots) {
    sortAll(slots);
    beginPack(slots);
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
    int before = pack.reports();
    int last = encode(from, next, to, RUN, PairPack.MAX_PLAIN_BYTES / RUNS);
    if (last >= 0) {
      sweptTo[family] = Arrays.copyOfRange(strings.array(), last, last + length(last));
    }
    dropWritten();
    return pack.reports() == before || !pack.hasRoomFor(RUN, PairPack.MAX_PLAIN_BYTES / RUNS);
  }

  /** Makes one pack: of the runs so far, or if there are none of as many waiting pairs as fit. */
  public EncodedPack take(Slots slots) {
    if (pack.reports() == 0) {
      sortAll(slots);
      beginPack(slots);
      encode(0, 0, size, CAPACITY, PairPack.MAX_PLAIN_BYTES);
      dropWritten();
    }
    return pack.finish(slots.isUplinkShort());
  }

  /**
   * Makes a pack of each {@link Band} that has enough pairs, and first of the runs so far. Other
   * pairs wait on.
   */
  public void takeBands(Slots slots, Consumer<EncodedPack> taker) {
    if (pack.reports() > 0) {
      taker.accept(take(slots));
    }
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
        run[count] = (char) pairAt((int) byBand[first + count] & CAPACITY - 1);
      }
      int slot = band / OCTAVES;
      int floorLevel = floorLevel(slots, slot, band % OCTAVES);
      if (count >= MIN_BAND && floorLevel <= PairSampling.MAX_LEVEL) {
        int[] expected = new int[slot + 1];
        expected[slot] = count;
        pack.begin(slots, expected, new Band(slot, band % OCTAVES, floorLevel));
        encodeRun(fitting(count));
        taker.accept(pack.finish(slots.isUplinkShort()));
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

  /** How many of the run's first pairs one pack holds. */
  private int fitting(int count) {
    for (int pairs = 0, bytes = 0; pairs < count; pairs++) {
      bytes += length(starts[run[pairs]]);
      if (bytes > PairPack.MAX_PLAIN_BYTES) {
        return pairs;
      }
    }
    return count;
  }

  /**
   * Appends what {@link #take} makes.
   *
   * @param reports by slot, to which each pair written adds one
   */
  public void writeTo(ByteSink sink, Slots slots, int[] reports) {
    EncodedPack taken = take(slots);
    taken.addReportsTo(reports);
    sink.append(taken.encoded, 0, taken.bytes());
  }

  private void sortAll(Slots slots) {
    dropAboveCuts(slots);
    for (int pair = 0; pair < size; pair++) {
      order[pair] = pair;
    }
    sort(0, size, 0);
  }

  /** Unless one is begun. It can hold the measurements that wait now. */
  private void beginPack(Slots slots) {
    if (pack.reports() == 0) {
      int[] waitingBySlot = new int[slots.count()];
      for (int pair = 0; pair < size; pair++) {
        waitingBySlot[slotOf[pair]]++;
      }
      pack.begin(slots, waitingBySlot, null);
    }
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

  /**
   * Encodes sorted pairs from {@code next} up to {@code to}, and on from {@code from}, within the
   * limits. It passes over those that the pack has no place for.
   *
   * @return the start of the last one's string; negative if there was none
   */
  private int encode(int from, int next, int to, int mostPairs, int mostBytes) {
    int count = 0;
    for (int step = 0, bytes = 0; step < to - from && count < mostPairs; step++) {
      int pair = pairAt(next + step < to ? next + step : next + step - to + from);
      int length = length(starts[pair]);
      if (bytes + length > mostBytes) {
        break;
      }
      if (pack.hasPlaceFor(slotOf[pair])) {
        run[count++] = (char) pair;
        bytes += length;
      }
    }
    encodeRun(count);
    return count == 0 ? -1 : starts[run[count - 1]];
  }

  private void encodeRun(int count) {
    for (int i = 0; i < count; ) {
      i = writeKey(i, count);
    }
    for (int i = 0; i < count; i++) {
      slotOf[run[i]] = WRITTEN;
    }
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
        starts[left] = (char) end;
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
  private int writeKey(int from, int end) {
    int start = starts[run[from]];
    pack.beginKey(strings.array(), start, from == 0 ? -1 : starts[run[from - 1]]);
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
