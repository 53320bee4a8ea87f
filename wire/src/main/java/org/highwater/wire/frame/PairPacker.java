package org.highwater.wire.frame;

import java.util.Arrays;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;

/**
 * Collects a switch's sampled pairs, and compresses them into {@link PairPack}s by sorting them and
 * writing each key as its difference from the last. Call {@link #add} until it {@link #isFull},
 * then {@link #writeRun} to make room, and {@link #writeTo} to take a pack.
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

  /** Keeps a pack of long keys within one message. */
  private static final int FULL_BYTES = 38_000;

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

  /** In {@link #slotOf}, marks a pair that has been encoded. */
  private static final char WRITTEN = Character.MAX_VALUE;

  /** Enough to number {@link #CAPACITY} pairs. */
  private static final int INDEX_BITS = 12;

  /** As many bytes of a string as fit in one word beside a pair's index. */
  private static final int DIGIT_BYTES = 6;

  private static final int COMPACT_BYTES = PairSampling.COMPACT.couponBytes(0);

  /** The distinct counts that pairs belong to, by slot. Ids rise with the slot. */
  public interface Slots {
    int count();

    long id(int slot);

    PairSampling sampling(int slot);

    /** No pair that waits has a coupon above this level's cut. */
    int level(int slot);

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

  /** Of the pack that is begun: its pairs, and their strings' bytes. */
  private int written;

  private int writtenBytes;
  private int[] writtenBySlot = {};

  /** By slot, the kind of its last key in that pack. */
  private byte[] lastKinds = {};

  /** The most words that the pack that is begun, or else the last one, is decoded into. */
  private int words;

  public boolean isEmpty() {
    return size + written == 0;
  }

  /** Whether the next pack needs a frame to itself. */
  boolean isLarge() {
    return written > 0 || size > CAPACITY - RUN || strings.size() >= FULL_BYTES;
  }

  /** How many pairs the next pack would have. */
  public int pairs() {
    return size + written;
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
    int couponBytes = couponBytes(kind);
    strings.fixed(Long.reverseBytes(~coupon << (64 - 8 * couponBytes)), couponBytes);
  }

  /**
   * Makes room by encoding the next run of the pairs that wait.
   *
   * @return whether that has filled a pack, which must then be taken by {@link #writeTo}
   */
  public boolean writeRun(Slots slots) {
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
    int before = written;
    int last = encode(slots, from, next, to, RUN, FULL_BYTES / RUNS);
    if (last >= 0) {
      sweptTo[family] = Arrays.copyOfRange(strings.array(), last, last + length(last));
    }
    dropWritten();
    return written == before
        || written > CAPACITY - RUN
        || writtenBytes > FULL_BYTES - FULL_BYTES / RUNS;
  }

  /**
   * Writes one pack: the runs so far, or if there are none as many of the pairs that wait as fit.
   * It must not be {@linkplain #isEmpty empty}.
   *
   * @param reports by slot, to which each pair written adds one
   */
  public void writeTo(ByteSink sink, Slots slots, int[] reports) {
    if (written == 0) {
      sortAll(slots);
      encode(slots, 0, 0, size, CAPACITY, FULL_BYTES);
      dropWritten();
    }
    Arrays.setAll(reports, slot -> reports[slot] + writtenBySlot[slot]);
    pack.finish(sink, written, slots.isUplinkShort());
    written = 0;
    writtenBytes = 0;
  }

  /** Also begins a pack if none is begun, which can then hold the measurements that wait now. */
  private void sortAll(Slots slots) {
    for (int pair = 0; pair < size; pair++) {
      order[pair] = pair;
    }
    sort(0, size, 0);
    if (written == 0) {
      writtenBySlot = new int[slots.count()];
      lastKinds = new byte[slots.count()];
      words = 0;
      int[] waitingBySlot = new int[slots.count()];
      for (int pair = 0; pair < size; pair++) {
        waitingBySlot[slotOf[pair]]++;
      }
      pack.begin(slots, waitingBySlot);
    }
  }

  /**
   * Encodes sorted pairs from {@code next} up to {@code to}, and on from {@code from}, within the
   * limits. It passes over those that the pack has no place for.
   *
   * @return the start of the last one's string; negative if there was none
   */
  private int encode(Slots slots, int from, int next, int to, int mostPairs, int mostBytes) {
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
        writtenBytes += length;
      }
    }
    for (int i = 0; i < count; ) {
      i = writeKey(i, count, slots);
    }
    for (int i = 0; i < count; i++) {
      noteWritten(slotOf[run[i]], strings.array()[starts[run[i]]]);
      slotOf[run[i]] = WRITTEN;
    }
    written += count;
    return count == 0 ? -1 : starts[run[count - 1]];
  }

  private void noteWritten(int slot, byte kind) {
    // A measurement's level takes a word, and so does the header of each run of one family's rows.
    words += writtenBySlot[slot] == 0 ? 2 : lastKinds[slot] == kind ? 0 : 1;
    words +=
        Budgets.wordsOfReport(
            kind & PairPack.LENGTH, (kind & PairPack.V6) != 0, (kind & PairPack.EXACT) != 0);
    lastKinds[slot] = kind;
    writtenBySlot[slot]++;
  }

  /** The most words that the last pack is decoded into. */
  int words() {
    return words;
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
  private int writeKey(int from, int end, Slots slots) {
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
    pack.endKey(slots);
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
    int count = couponBytes(strings.array()[start]);
    long inverted = ByteSource.fixedAt(strings.array(), start + length(start) - count, count);
    return ~Long.reverseBytes(inverted) >>> (64 - 8 * count);
  }

  private int length(int start) {
    int kind = strings.array()[start];
    return 1 + (kind & PairPack.LENGTH) + couponBytes(kind);
  }

  private static int couponBytes(int kind) {
    return (kind & PairPack.EXACT) != 0 ? Long.BYTES : COMPACT_BYTES;
  }

  private int pairAt(int place) {
    return (int) order[place] & (1 << INDEX_BITS) - 1;
  }
}
