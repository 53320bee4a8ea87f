package org.highwater.wire.frame;

import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.ByteSink;
import org.jspecify.annotations.Nullable;

/** Collects reports of one measurement and one scale, and writes them as a {@link Block}. */
public final class BlockBuilder {

  /** Write the block out once it has this many bytes, so that frames stay small. Chosen by hand. */
  public static final int FULL_BYTES = 8_000;

  /** A summary is decoded into five words, and the rows of each family begin with one. */
  private static final int HEAD_WORDS = 7;

  private final ByteSink v4 = new ByteSink();
  private final ByteSink v6 = new ByteSink();

  /** A sum's keys whose count is 1. They go between the others, so that they are in one row. */
  private final ByteSink v4Ones = new ByteSink();

  private final ByteSink v6Ones = new ByteSink();
  private int v4Reports;
  private int firstOne;
  private int ones;

  /** What its reports are decoded into if no amount has over 32 bits, and if any may. */
  private int narrowWords;

  private int wideWords;
  private long largestCount;

  /** Adds a count of quanta for an IPv4 key. */
  public void addV4(KeyLayout layout, long addresses, long header, long count) {
    note(layout, false, count);
    v4Reports++;
    boolean bare = isBare(layout, false, count);
    layout.writeV4(bare ? v4Ones : v4, addresses, header);
    if (bare) {
      ones++;
    } else {
      firstOne++;
      v4.varint(count);
    }
  }

  public void addV6(
      KeyLayout layout,
      long srcHigh,
      long srcLow,
      long dstHigh,
      long dstLow,
      long header,
      long count) {
    note(layout, true, count);
    boolean bare = isBare(layout, true, count);
    layout.writeV6(bare ? v6Ones : v6, srcHigh, srcLow, dstHigh, dstLow, header);
    if (bare) {
      ones++;
    } else {
      v6.varint(count);
    }
  }

  /**
   * Ends the key with its wide parts. An IPv4 key's addresses are given in {@code srcHigh}, as
   * {@link #addV4} takes them.
   */
  public void addWide(
      KeyLayout layout,
      boolean isV6,
      long srcHigh,
      long srcLow,
      long dstHigh,
      long dstLow,
      long header,
      long ingress,
      long labels,
      long networks,
      long egress,
      long count) {
    note(layout, isV6, count);
    boolean bare = count == 1;
    ByteSink sink = isV6 ? (bare ? v6Ones : v6) : (bare ? v4Ones : v4);
    if (isV6) {
      layout.writeV6(sink, srcHigh, srcLow, dstHigh, dstLow, header);
    } else {
      layout.writeV4(sink, srcHigh, header);
      v4Reports++;
      firstOne += bare ? 0 : 1;
    }
    layout.writeWide(sink, ingress, labels, networks, egress);
    if (bare) {
      ones++;
    } else {
      sink.varint(count);
    }
  }

  private void note(KeyLayout layout, boolean isV6, long count) {
    narrowWords += Budgets.wordsOfReport(layout.bytes(isV6), isV6, false);
    wideWords += Budgets.wordsOfReport(layout.bytes(isV6), isV6, true);
    largestCount = Math.max(largestCount, count);
  }

  /** The most words that the block is decoded into. */
  int words(long scale) {
    return HEAD_WORDS + ((double) largestCount * scale < 0x1p32 ? narrowWords : wideWords);
  }

  /** Whether the count is left out. Every report must take a byte, and a key of /0 has none. */
  private static boolean isBare(KeyLayout layout, boolean isV6, long count) {
    return count == 1 && layout.bytes(isV6) > 0;
  }

  public int size() {
    return v4.size() + v4Ones.size() + v6Ones.size() + v6.size();
  }

  /** Writes the block, and is then empty. {@code head} is scratch space. */
  void writeTo(
      ByteSink section, long measurement, long scale, @Nullable Summary summary, ByteSink head) {
    head.clear();
    int flags = ones > 0 ? Block.ONES : 0;
    if (summary == null) {
      head.oneByte(flags).varint(scale);
    } else {
      writeSummary(head, flags, scale, summary);
    }
    head.varint(v4Reports);
    if (ones > 0) {
      head.varint(firstOne).varint(ones);
    }
    section.varint(measurement / Measurement.SHARDS).varint(head.size() + size());
    section.append(head).append(v4);
    if (ones > 0) {
      section.append(v4Ones).append(v6Ones);
      v4Ones.clear();
      v6Ones.clear();
    }
    section.append(v6);
    v4.clear();
    v6.clear();
    v4Reports = 0;
    firstOne = 0;
    ones = 0;
    narrowWords = 0;
    wideWords = 0;
    largestCount = 0;
  }

  private static void writeSummary(ByteSink head, int flags, long scale, Summary summary) {
    flags |= Block.MASS;
    if (summary.variance() > 0) {
      flags |=
          summary.variance() == Block.roundedOnce(scale) ? Block.ROUNDED_ONCE : Block.DEVIATION;
    }
    flags |= summary.slack() > 0 ? Block.SLACK : 0;
    flags |= summary.recordThresholdCode() > 0 ? Block.RECORD_THRESHOLD : 0;
    flags |= summary.evictionThresholdCode() > 0 ? Block.EVICTION_THRESHOLD : 0;
    long both = summary.startLevel() | summary.unmatchedJumboBytes() << Block.LEVEL_BITS;
    flags |= both > 0 ? Block.START_LEVEL : 0;
    head.oneByte(flags).varint(scale).varint(summary.mass());
    if ((flags & Block.SLACK) != 0) {
      head.varint(summary.slack());
    }
    if ((flags & Block.DEVIATION) != 0) {
      head.varint((long) Math.ceil(Math.sqrt(summary.variance())));
    }
    if ((flags & Block.RECORD_THRESHOLD) != 0) {
      head.oneByte(summary.recordThresholdCode());
    }
    if ((flags & Block.EVICTION_THRESHOLD) != 0) {
      head.oneByte(summary.evictionThresholdCode());
    }
    if ((flags & Block.START_LEVEL) != 0) {
      head.varint(both);
    }
  }
}
