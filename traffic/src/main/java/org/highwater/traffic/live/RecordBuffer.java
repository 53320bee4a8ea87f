package org.highwater.traffic.live;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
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

  private static final int LONGEST_RECORD = 1 + 8 + 32 + 5 * Field.COLUMNS.size() + 9 + 9;

  /** The routing fields that a record has are kept in bits that a {@link Header} leaves free. */
  private static final int ROUTING_SHIFT = 56;

  private static final class Bucket {
    /** Each is filled up to its position. */
    final ArrayDeque<ByteBuffer> blocks = new ArrayDeque<>(2);

    /** In the first block. */
    int readAt;
  }

  private final Bucket[] buckets = new Bucket[BUCKETS];
  private final ArrayDeque<ByteBuffer> spare = new ArrayDeque<>();
  private long mostBlocks;
  private long usedBlocks;

  /** The number of the earliest bucket that is not empty, if any. */
  private long earliest;

  RecordBuffer(long limitBytes) {
    mostBlocks = limitBytes / BLOCK_BYTES;
    Arrays.setAll(buckets, unused -> new Bucket());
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
    ArrayDeque<ByteBuffer> blocks = bucket(number).blocks;
    ByteBuffer block = blocks.peekLast();
    if (block == null || block.remaining() < LONGEST_RECORD) {
      block = usedBlocks < mostBlocks - (held ? (mostBlocks + 15) / 16 : 0) ? take() : null;
      if (block == null) {
        return false;
      }
      earliest = usedBlocks++ == 0 ? number : Math.min(earliest, number);
      blocks.addLast(block);
    }
    block.put((byte) (timeMs - number * BUCKET_MS));
    block.putLong(one.header[0] | (long) one.routingShown[0] << ROUTING_SHIFT);
    if (Header.isV6(one.header[0])) {
      block.putLong(one.srcHigh[0]).putLong(one.srcLow[0]);
      block.putLong(one.dstHigh[0]).putLong(one.dstLow[0]);
    } else {
      block.putLong(one.srcLow[0] << 32 | one.dstLow[0]);
    }
    putVarint(block, Integer.toUnsignedLong(one.inIf[0]));
    putVarint(block, packets);
    putVarint(block, bytes);
    if (one.routingShown[0] != UnknownFields.NONE) {
      for (Field field : Field.ROUTING) {
        if (one.shows(field, 0)) {
          putVarint(block, Integer.toUnsignedLong(one.column(field)[0]));
        }
      }
    }
    return true;
  }

  /** Replaces the batch's contents with the earliest records before an epoch's close. */
  void poll(long closeMs, RecordBatch into) {
    into.size = 0;
    while (!into.isFull() && earliestMs() < closeMs) {
      Bucket bucket = bucket(earliest);
      ByteBuffer block = bucket.blocks.getFirst();
      int end = block.position();
      block.position(bucket.readAt);
      while (!into.isFull() && block.position() < end) {
        read(block, into);
      }
      bucket.readAt = block.position();
      block.position(end);
      if (bucket.readAt == end) {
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

  private void read(ByteBuffer block, RecordBatch into) {
    long timeMs = earliest * BUCKET_MS + (block.get() & 0xff);
    long stored = block.getLong();
    long shown = stored >>> ROUTING_SHIFT & UnknownFields.ROUTING;
    long header = stored ^ shown << ROUTING_SHIFT;
    boolean v6 = Header.isV6(header);
    long first = block.getLong();
    long srcLow = v6 ? block.getLong() : first >>> 32;
    long dstHigh = v6 ? block.getLong() : 0;
    long dstLow = v6 ? block.getLong() : first & 0xffffffffL;
    long inIf = varint(block);
    into.add(timeMs, v6 ? first : 0, srcLow, dstHigh, dstLow, header, varint(block), varint(block));
    into.setLastInIf(inIf);
    if (shown != UnknownFields.NONE) {
      for (Field field : Field.ROUTING) {
        if ((shown & UnknownFields.bitOf(field)) != 0) {
          into.setLast(field, varint(block));
        }
      }
    }
  }

  private void freeEarliestBlock() {
    Bucket bucket = bucket(earliest);
    spare.push(bucket.blocks.removeFirst().clear());
    bucket.readAt = 0;
    usedBlocks--;
    while (usedBlocks > 0 && bucket(earliest).blocks.isEmpty()) {
      earliest++;
    }
  }

  private Bucket bucket(long number) {
    return buckets[(int) number & BUCKETS - 1];
  }

  /** Null if the JVM allows no more memory outside the heap, which then becomes the limit. */
  private @Nullable ByteBuffer take() {
    try {
      return spare.isEmpty() ? ByteBuffer.allocateDirect(BLOCK_BYTES) : spare.pop();
    } catch (OutOfMemoryError e) {
      mostBlocks = usedBlocks;
      return null;
    }
  }

  private static void putVarint(ByteBuffer block, long value) {
    for (; value >= 0x80; value >>>= 7) {
      block.put((byte) (value | 0x80));
    }
    block.put((byte) value);
  }

  private static long varint(ByteBuffer block) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = block.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
