package org.highwater.aggregation.rows;

import org.highwater.core.plan.ListReading;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.KeyLayout;

/**
 * The reports of one sum and one family of keys, between their blocks and their rows. A closing
 * block has about ten, and each short loop costs a mispredicted branch. So it only notes where they
 * lie, and makes the rows of many blocks at once. Used by one thread.
 */
final class SumColumns {
  /** So many of the longest rows fit a buffer. */
  private static final int CAPACITY = 1 << 12;

  private final FrameBatch batch;
  private final RowBuffers buffers;

  /** By report: where its key is in the frames, its amount, and its sender. */
  private final int[] keysAt = new int[CAPACITY];

  private final long[] amounts = new long[CAPACITY];
  private final int[] senders = new int[CAPACITY];

  /** The reports that fit the usual shape, and the others. */
  private final char[] usual = new char[CAPACITY];

  private final char[] wider = new char[CAPACITY];

  private int size;

  @SuppressWarnings("NullAway.Init")
  private RowFormat usualFormat;

  @SuppressWarnings("NullAway.Init")
  private RowFormat widerFormat;

  /**
   * @param batch has all the blocks
   * @param buffers take the rows
   */
  SumColumns(FrameBatch batch, RowBuffers buffers) {
    this.batch = batch;
    this.buffers = buffers;
  }

  /** Starts on a measurement, once the last one's rows are written. */
  void open(Schema schema, int measurement, boolean v6) {
    usualFormat = schema.usualFormat(measurement, v6);
    widerFormat = schema.format(measurement, usualFormat.widerShape());
  }

  /** What so many rows take, if none needs the wider shape. */
  long usualWords(int rows) {
    return (long) usualFormat.stride * rows;
  }

  /**
   * Takes from 1 to {@code most} of a block's reports, and returns how many.
   *
   * @param report the number of the block's next
   */
  int add(Block block, int report, int most, int sender) {
    int keyBytes = usualFormat.keyBytes;
    if (keyBytes == Schema.NO_SUCH_KEY) {
      throw new BadFrameException("IPv6 reports for a key without addresses");
    }
    if (size == CAPACITY) {
      writeRows();
    }
    int limit = Math.min(most, CAPACITY - size);
    int ones = Math.min(limit, block.onesFrom(report));
    if (ones == 0) {
      return addCounted(block, keyBytes, Math.min(limit, block.countsFrom(report)), sender);
    }
    addOnes(block, keyBytes, ones, sender);
    return ones;
  }

  /**
   * Renumbers the labels of the last so many reports. One whose label is gone counts as nothing.
   */
  void relabel(int reports, KeyLayout key, ListReading lists) {
    for (int report = size - reports; report < size; report++) {
      if (!key.relabel(batch.bytes(), keysAt[report] + usualFormat.keyBytes, lists)) {
        amounts[report] = 0;
      }
    }
  }

  /** Takes so many reports whose count of 1 is left out. */
  private void addOnes(Block block, int keyBytes, int reports, int sender) {
    int keyAt = block.reports().skip(reports * keyBytes);
    checkAmount(1, block.scale());
    int end = size + reports;
    for (int report = size; report != end; report++, keyAt += keyBytes) {
      keysAt[report] = keyAt;
      amounts[report] = block.scale();
      senders[report] = sender;
    }
    size = end;
  }

  /**
   * Takes from 1 to so many reports that have a count, as far as the block goes, and returns their
   * number.
   */
  private int addCounted(Block block, int keyBytes, int most, int sender) {
    ByteSource source = block.reports();
    int first = size;
    int report = first;
    long largest = 0;
    do {
      keysAt[report] = source.skip(keyBytes);
      long count = source.varint();
      largest = Math.max(largest, count);
      amounts[report] = count * block.scale();
      senders[report++] = sender;
    } while (report - first < most && source.remaining() > 0);
    checkAmount(largest, block.scale());
    size = report;
    return report - first;
  }

  /** One that wrapped around would take from what other switches reported for the key. */
  private static void checkAmount(long count, long scale) {
    if ((Math.multiplyHigh(count, scale) | ((count * scale) >>> 62)) != 0) {
      throw new BadFrameException("a report of 2^62 or more");
    }
  }

  /** Turns all that it has into rows. */
  void writeRows() {
    int misfits = 0;
    for (int report = 0; report < size; report++) {
      usual[report - misfits] = (char) report;
      wider[misfits] = (char) report;
      misfits += usualFormat.misfit(amounts[report], senders[report]);
    }
    write(usualFormat, usual, size - misfits);
    write(widerFormat, wider, misfits);
    size = 0;
  }

  private void write(RowFormat format, char[] reports, int count) {
    if (count == 0) {
      return;
    }
    int start = buffers.extend(format, count);
    long[] rows = buffers.wordsOf(format);
    byte[] frames = batch.bytes();
    int firstBytes = Math.min(Long.BYTES, format.keyBytes);
    for (int i = 0, at = start; i < count; i++, at += format.stride) {
      int report = reports[i];
      format.write(
          rows,
          at,
          ByteSource.fixedAt(frames, keysAt[report], firstBytes),
          amounts[report],
          senders[report]);
    }
    for (int word = 1; word < format.keyWords; word++) {
      int done = word * Long.BYTES;
      int bytes = Math.min(Long.BYTES, format.keyBytes - done);
      for (int i = 0, at = start + word; i < count; i++, at += format.stride) {
        rows[at] = ByteSource.fixedAt(frames, keysAt[reports[i]] + done, bytes);
      }
    }
  }
}
