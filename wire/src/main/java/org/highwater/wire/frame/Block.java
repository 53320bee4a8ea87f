package org.highwater.wire.frame;

import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.Messages;
import org.jspecify.annotations.Nullable;

/**
 * Reads blocks, and owns their layout. A block is some of one measurement's reports:
 *
 * <pre>
 * varint  measurement id / shards       varint  length of the rest
 * byte    flags                         varint  scale: a sum's quantum, or a sampling level
 * [varint mass] [varint slack] [varint deviation] [byte record threshold]
 * [byte eviction threshold] [varint start level + 1,024 × unmatched jumbo bytes]
 * varint  how many reports have IPv4 keys; the others, which follow, have IPv6 keys
 * [varint the first report that has no count, and varint how many in a row have none]
 * for each report, a packed key, then a varint count of quanta. Most counts are 1, and are left out
 * </pre>
 *
 * A distinct count's block has only a summary. Its pairs are in {@link PairPack}s.
 */
public final class Block {
  static final int MASS = 1;
  static final int SLACK = 2;
  static final int DEVIATION = 4;

  /** The variance is that of one rounding to this block's quantum: by far the commonest case. */
  static final int ROUNDED_ONCE = 8;

  static final int RECORD_THRESHOLD = 16;
  static final int START_LEVEL = 32;
  static final int EVICTION_THRESHOLD = 64;
  static final int ONES = 128;

  /** The flags are used up, so from wire version 10 on, a second figure follows a level's bits. */
  static final int LEVEL_BITS = 10;

  private final ByteSource section = new ByteSource(new byte[0]);
  private final ByteSource body = new ByteSource(new byte[0]);
  private int shard;
  private long measurement;
  private long scale;
  private int v4Reports;
  private int firstOne;
  private int ones;
  private @Nullable Summary summary;

  /** Starts on one shard's section of a frame. */
  public void open(Frame frame, int shard) {
    this.shard = shard;
    frame.section(shard, section);
  }

  /** Moves to the next block; false at the section's end. */
  public boolean next() {
    if (!skipToNext()) {
      return false;
    }
    readHead();
    return true;
  }

  /** The same, but only {@link #measurement} is known until {@link #readHead}. */
  public boolean skipToNext() {
    if (section.remaining() == 0) {
      return false;
    }
    long index = section.varint();
    if (index >= Long.MAX_VALUE / Measurement.SHARDS) {
      throw new BadFrameException("a measurement's id is too large");
    }
    measurement = index * Measurement.SHARDS + shard;
    int length = section.varintUpTo(Messages.MAX_UPSTREAM_BYTES);
    int start = section.skip(length);
    body.reset(section.array(), start, start + length);
    return true;
  }

  /** Returns to a block, by the bounds that its {@link #reports} had before {@link #readHead}. */
  public void reopen(byte[] bytes, int from, int to) {
    body.reset(bytes, from, to);
  }

  public void readHead() {
    int length = body.remaining();
    int flags = body.oneByte();
    scale = body.varint();
    summary = (flags & MASS) == 0 ? null : readSummary(flags);
    v4Reports = body.varintUpTo(length);
    firstOne = (flags & ONES) == 0 ? 0 : body.varintUpTo(length);
    ones = (flags & ONES) == 0 ? 0 : body.varintUpTo(length);
  }

  private Summary readSummary(int flags) {
    long mass = body.varint();
    long slack = (flags & SLACK) != 0 ? body.varint() : 0;
    double deviation = (flags & DEVIATION) != 0 ? body.varint() : 0;
    double variance = (flags & ROUNDED_ONCE) != 0 ? roundedOnce(scale) : deviation * deviation;
    int recordThresholdCode = (flags & RECORD_THRESHOLD) != 0 ? body.oneByte() : 0;
    int evictionThresholdCode = (flags & EVICTION_THRESHOLD) != 0 ? body.oneByte() : 0;
    long both = (flags & START_LEVEL) != 0 ? body.varint() : 0;
    int startLevel = (int) (both & ((1 << LEVEL_BITS) - 1));
    if (startLevel > PairSampling.MAX_LEVEL) {
      throw new BadFrameException("a start level is too high");
    }
    return new Summary(
        mass,
        slack,
        variance,
        recordThresholdCode,
        evictionThresholdCode,
        startLevel,
        both >>> LEVEL_BITS);
  }

  /** Hoeffding's variance for rounding a count up or down to a multiple of the quantum. */
  public static double roundedOnce(long quantum) {
    return (double) quantum * quantum / 4;
  }

  public long measurement() {
    return measurement;
  }

  public long scale() {
    return scale;
  }

  /** Null unless this is the measurement's last block. */
  public @Nullable Summary summary() {
    return summary;
  }

  public int v4Reports() {
    return v4Reports;
  }

  /** Reads the count of a sum's report, whose key has just been read. The first report is 0. */
  public long count(int report) {
    return report >= firstOne && report - firstOne < ones ? 1 : body.varint();
  }

  /** How many reports in a row, from this one on, have a count of 1 that is left out. */
  public int onesFrom(int report) {
    return report < firstOne ? 0 : Math.max(0, firstOne + ones - report);
  }

  /** How many reports in a row, from this one on, have a count if there are so many. */
  public int countsFrom(int report) {
    return report >= firstOne + ones ? Integer.MAX_VALUE : Math.max(0, firstOne - report);
  }

  /** Positioned at the first report. */
  public ByteSource reports() {
    return body;
  }
}
