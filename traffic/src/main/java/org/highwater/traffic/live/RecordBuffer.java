package org.highwater.traffic.live;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.query.Field;
import org.jspecify.annotations.Nullable;

/**
 * Holds records for an exporter's delay, and gives them back in time order to within a quarter of a
 * second: a calendar queue (Brown 1988) whose buckets are lists of blocks. Its owner guards it.
 *
 * <p>An IPv4 record takes about 23 bytes and an IPv6 record 47, or some 7 more with routing fields.
 * Blocks are taken as the rate calls for them, up to a limit, and are then kept. They lie outside
 * the heap, so that collecting garbage never keeps the listener from its socket.
 *
 * <p>Numbers take only the bytes that they need, and a byte before them holds their lengths, as in
 * group varint (Dean 2009). So no branch depends on a number's size.
 */
final class RecordBuffer {
  /** Divides an epoch, and fits a byte. */
  private static final int BUCKET_MS = 250;

  /** 256 s, a power of two that holds twice the age at which unread records are dropped. */
  private static final int BUCKETS = 1_024;

  /** The times of all records that are held at once must lie within this. */
  static final int SPAN_MS = (BUCKETS - 1) * BUCKET_MS;

  /** Chosen, not measured: a block for each of the 360 buckets of 90 s takes 3 MB. */
  private static final int BLOCK_BYTES = 8_192;

  /** With room for the last number to be written as a whole word. */
  private static final int LONGEST_RECORD = 8 + 2 + 32 + 8 + 8 + 4 + 1 + 4 + 4 + 8;

  /** The routing fields that a record has are kept in bits that a {@link Header} leaves free. */
  private static final int ROUTING_SHIFT = 56;

  private static final int SRC_AS = UnknownFields.bitOf(Field.SRC_AS);
  private static final int DST_AS = UnknownFields.bitOf(Field.DST_AS);
  private static final int OUT_IF = UnknownFields.bitOf(Field.OUT_IF);

  private static final VarHandle WORD =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final class Block {
    final ByteBuffer bytes = ByteBuffer.allocateDirect(BLOCK_BYTES);
    int readAt;
    int writeAt;
    @Nullable Block next;
  }

  // Each bucket's list of blocks.
  private final @Nullable Block[] firsts = new Block[BUCKETS];
  private final @Nullable Block[] lasts = new Block[BUCKETS];

  private @Nullable Block spare;
  private long mostBlocks;
  private long usedBlocks;

  /** The number of the earliest bucket that is not empty, if any. */
  private long earliest;

  RecordBuffer(long limitBytes) {
    mostBlocks = limitBytes / BLOCK_BYTES;
  }

  long usedBytes() {
    return usedBlocks * BLOCK_BYTES;
  }

  long limitBytes() {
    return mostBlocks * BLOCK_BYTES;
  }

  /** No record that is held is earlier. {@link Long#MAX_VALUE} if none is. */
  long earliestMs() {
    return usedBlocks == 0 ? Long.MAX_VALUE : earliest * BUCKET_MS;
  }

  /**
   * Adds the batch's first record with another time and counts, or returns false if it is full.
   *
   * @param held the record cannot be read yet, so must leave room for those that can
   */
  boolean offer(RecordBatch one, long timeMs, long packets, long bytes, boolean held) {
    long number = Math.floorDiv(timeMs, BUCKET_MS);
    Block block = lasts[bucket(number)];
    if (block == null || block.writeAt > BLOCK_BYTES - LONGEST_RECORD) {
      block = addBlock(number, held);
      if (block == null) {
        return false;
      }
    }
    ByteBuffer into = block.bytes;
    long header = one.header[0];
    int shown = one.routingShown[0];
    int at = put(into, block.writeAt, header | (long) shown << ROUTING_SHIFT, Long.BYTES);
    if (Header.isV6(header)) {
      at = put(into, put(into, at, one.srcHigh[0], Long.BYTES), one.srcLow[0], Long.BYTES);
      at = put(into, put(into, at, one.dstHigh[0], Long.BYTES), one.dstLow[0], Long.BYTES);
    } else {
      at = put(into, at, one.srcLow[0] << 32 | one.dstLow[0], Long.BYTES);
    }
    long input = Integer.toUnsignedLong(one.inIf[0]);
    int lengths = lastByte(packets) | lastByte(bytes) << 3 | lastByte(input) << 6;
    at = put(into, at, lengths | (timeMs - number * BUCKET_MS) << 8, 2);
    at = put(into, at, packets, lastByte(packets) + 1);
    at = put(into, at, bytes, lastByte(bytes) + 1);
    at = put(into, at, input, lastByte(input) + 1);
    block.writeAt = shown == UnknownFields.NONE ? at : putRouting(one, shown, into, at);
    return true;
  }

  private static int putRouting(RecordBatch one, int shown, ByteBuffer into, int start) {
    long srcAs = (shown & SRC_AS) == 0 ? 0 : Integer.toUnsignedLong(one.srcAs[0]);
    long dstAs = (shown & DST_AS) == 0 ? 0 : Integer.toUnsignedLong(one.dstAs[0]);
    long output = (shown & OUT_IF) == 0 ? 0 : Integer.toUnsignedLong(one.outIf[0]);
    int at = put(into, start, lastByte(srcAs) | lastByte(dstAs) << 2 | lastByte(output) << 4, 1);
    at = put(into, at, srcAs, lastByte(srcAs) + 1);
    at = put(into, at, dstAs, lastByte(dstAs) + 1);
    return put(into, at, output, lastByte(output) + 1);
  }

  /** Replaces the batch's contents with the earliest records before an epoch's close. */
  void poll(long closeMs, RecordBatch into) {
    into.size = 0;
    while (!into.isFull() && earliestMs() < closeMs) {
      Block block = requireNonNull(firsts[bucket(earliest)]);
      read(block, earliest * BUCKET_MS, into);
      if (block.readAt == block.writeAt) {
        freeEarliestBlock();
      }
    }
  }

  /** Drops the records before an epoch's start. */
  void dropBefore(long startMs) {
    while (earliestMs() < startMs) {
      freeEarliestBlock();
    }
  }

  private static void read(Block block, long bucketMs, RecordBatch into) {
    ByteBuffer from = block.bytes;
    int at = block.readAt;
    int row = into.size;
    for (int end = block.writeAt; at < end && row < RecordBatch.CAPACITY; row++) {
      long stored = word(from, at);
      long shown = stored >>> ROUTING_SHIFT & UnknownFields.ROUTING;
      long first = word(from, at + 8);
      boolean v6 = Header.isV6(stored);
      into.header[row] = stored ^ shown << ROUTING_SHIFT;
      into.routingShown[row] = (byte) shown;
      into.srcHigh[row] = v6 ? first : 0;
      into.srcLow[row] = v6 ? word(from, at + 16) : first >>> 32;
      into.dstHigh[row] = v6 ? word(from, at + 24) : 0;
      into.dstLow[row] = v6 ? word(from, at + 32) : first & 0xffffffffL;
      at += v6 ? 40 : 16;
      int lengths = (int) word(from, at);
      into.timeMs[row] = bucketMs + (lengths >>> 8 & 0xff);
      into.packets[row] = number(from, at += 2, lengths & 7);
      into.bytes[row] = number(from, at += (lengths & 7) + 1, lengths >>> 3 & 7);
      into.inIf[row] = (int) number(from, at += (lengths >>> 3 & 7) + 1, lengths >>> 6 & 3);
      at += (lengths >>> 6 & 3) + 1;
      if (shown != UnknownFields.NONE) {
        lengths = (int) word(from, at);
        into.srcAs[row] = (int) number(from, at += 1, lengths & 3);
        into.dstAs[row] = (int) number(from, at += (lengths & 3) + 1, lengths >>> 2 & 3);
        into.outIf[row] = (int) number(from, at += (lengths >>> 2 & 3) + 1, lengths >>> 4 & 3);
        at += (lengths >>> 4 & 3) + 1;
      }
    }
    block.readAt = at;
    into.size = row;
  }

  /** Null if there is no room. */
  private @Nullable Block addBlock(long number, boolean held) {
    Block block = usedBlocks < mostBlocks - (held ? (mostBlocks + 15) / 16 : 0) ? take() : null;
    if (block != null) {
      earliest = usedBlocks++ == 0 ? number : Math.min(earliest, number);
      Block last = lasts[bucket(number)];
      if (last == null) {
        firsts[bucket(number)] = block;
      } else {
        last.next = block;
      }
      lasts[bucket(number)] = block;
    }
    return block;
  }

  private void freeEarliestBlock() {
    Block block = requireNonNull(firsts[bucket(earliest)]);
    firsts[bucket(earliest)] = block.next;
    if (block.next == null) {
      lasts[bucket(earliest)] = null;
    }
    block.readAt = 0;
    block.writeAt = 0;
    block.next = spare;
    spare = block;
    usedBlocks--;
    while (usedBlocks > 0 && firsts[bucket(earliest)] == null) {
      earliest++;
    }
  }

  private static int bucket(long number) {
    return (int) number & BUCKETS - 1;
  }

  /** Null if the JVM allows no more memory outside the heap, which then becomes the limit. */
  private @Nullable Block take() {
    try {
      Block block = spare == null ? new Block() : spare;
      spare = block.next;
      block.next = null;
      return block;
    } catch (OutOfMemoryError e) {
      mostBlocks = usedBlocks;
      return null;
    }
  }

  /** The place, from 0 to 7, of the highest byte that is not 0. */
  private static int lastByte(long value) {
    return (Long.numberOfLeadingZeros(value | 1) ^ 63) >>> 3;
  }

  /** Writes a whole word, of which the next write replaces all but so many bytes. */
  private static int put(ByteBuffer into, int at, long value, int length) {
    WORD.set(into, at, value);
    return at + length;
  }

  private static long word(ByteBuffer from, int at) {
    return (long) WORD.get(from, at);
  }

  private static long number(ByteBuffer from, int at, int lastByte) {
    return word(from, at) & (-1L >>> (56 - 8 * lastByte));
  }
}
