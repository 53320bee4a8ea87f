package org.highwater.aggregation.rows;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.highwater.aggregation.store.StoredFrame;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.Frame;

/**
 * Copies of a task's frames, with an index of their blocks by measurement. A closing frame has a
 * small block for each of hundreds of measurements. Reading those of many frames a measurement at a
 * time keeps one set of buffers in the first-level cache, and its branches predictable. Used by one
 * thread.
 */
final class FrameBatch {
  /** A task's usual size, and a switch's worth more. */
  private static final int CAPACITY = Decoder.FULL_BATCH_BYTES + (1 << 18);

  private static final int CACHE_LINE_BYTES = 64;

  /** A block's entry has its input, its length and its position, in fields of this size. */
  private static final int POSITION_BITS = 23;

  private static final int LENGTH_BITS = 17;

  /** With room for reading a whole word at the last byte. */
  private byte[] bytes = {};

  private int size;

  /** By measurement, the entries of its blocks. */
  private final List<LongArrayList> blocks = new ArrayList<>();

  /** Is never read. It keeps the compiler from dropping the reads of {@link #blocksOf}. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  void clear(int measurements) {
    size = 0;

    blocks.forEach(LongArrayList::clear);
    while (blocks.size() < measurements) {
      blocks.add(new LongArrayList());
    }
  }

  /** The size of its index's arrays. */
  long capacityWords() {
    return blocks.stream().mapToLong(entries -> entries.elements().length).sum();
  }

  /** The array that all its blocks lie in. */
  byte[] bytes() {
    return bytes;
  }

  boolean hasRoomFor(StoredFrame frame) {
    return frame.length() <= CAPACITY - size;
  }

  /** Copies a frame, and indexes the blocks that the schema knows. */
  Frame add(StoredFrame stored, int input, Schema schema, Schema.Reading reading, Block block) {
    bytes = ByteArrays.grow(bytes, size + stored.length() + Long.BYTES, size);
    stored.copyTo(bytes, size);
    size += stored.length();
    Frame frame = Frame.fromSwitch(bytes, size - stored.length(), size);
    for (long shards = frame.sections(); shards != 0; shards &= shards - 1) {
      block.open(frame, Long.numberOfTrailingZeros(shards));
      while (block.skipToNext()) {
        int measurement = schema.indexOf(block.measurement(), reading);
        if (measurement >= 0) {
          ByteSource body = block.reports();
          blocks
              .get(measurement)
              .add(
                  ((long) input << LENGTH_BITS | body.remaining()) << POSITION_BITS
                      | body.position());
        }
      }
    }
    return frame;
  }

  private static int positionOf(long entry) {
    return (int) entry & ((1 << POSITION_BITS) - 1);
  }

  private static int lengthOf(long entry) {
    return (int) (entry >>> POSITION_BITS) & ((1 << LENGTH_BITS) - 1);
  }

  /**
   * The entries of a measurement's blocks. It first reads a few bytes of each, so that their cache
   * misses overlap. In the loop that decodes them, each would be waited for by itself.
   */
  LongArrayList blocksOf(int measurement) {
    LongArrayList entries = blocks.get(measurement);
    int sum = 0;
    for (int i = 0; i < entries.size(); i++) {
      int from = positionOf(entries.getLong(i));
      int length = lengthOf(entries.getLong(i));
      sum +=
          bytes[from]
              + bytes[from + Math.min(length, CACHE_LINE_BYTES)]
              + bytes[from + Math.min(length, 2 * CACHE_LINE_BYTES)]
              + bytes[from + Math.min(length, 3 * CACHE_LINE_BYTES)];
    }
    touched = sum;
    return entries;
  }

  /** Opens an entry's block, and returns the number of the input that it came from. */
  int open(long entry, Block block) {
    block.reopen(bytes, positionOf(entry), positionOf(entry) + lengthOf(entry));
    return (int) (entry >>> (POSITION_BITS + LENGTH_BITS));
  }
}
