package org.highwater.wire.frame;

import java.util.Arrays;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.ByteSink;

/** Collects reports of one measurement and one scale, and writes them as a {@link Block}. */
public final class BlockBuilder {
  /** Write the block out once it has this many bytes, so that frames stay small. */
  public static final int FULL_BYTES = 8_000;

  private final ByteSink v4 = new ByteSink();
  private final ByteSink v6 = new ByteSink();
  private int v4Reports;

  /**
   * The last report of a distinct count: where it is, and where its key is in the caller's bytes.
   */
  private ByteSink lastSink;

  private int lastReportAt;
  private int lastKeyAt;

  /** Starts a report with an IPv4 key; the caller adds the count or the coupon. */
  public ByteSink reportV4(KeyLayout layout, long addresses, long header) {
    v4Reports++;
    layout.writeV4(v4, addresses, header);
    return v4;
  }

  public ByteSink reportV6(
      KeyLayout layout, long srcHigh, long srcLow, long dstHigh, long dstLow, long header) {
    layout.writeV6(v6, srcHigh, srcLow, dstHigh, dstLow, header);
    return v6;
  }

  /**
   * Adds a pair, whose packed key is in {@code keys}; the caller adds the coupon. A block's keys
   * must all be in that array, and it pays to give them in order.
   */
  public ByteSink reportPair(boolean isV6, byte[] keys, int at, int length) {
    ByteSink sink = isV6 ? v6 : v4;
    int shared = 0;
    if (sink == lastSink) {
      shared = Arrays.mismatch(keys, lastKeyAt, lastKeyAt + length, keys, at, at + length);
      if (shared < 0 && (sink.array()[lastReportAt] & Block.NIBBLE) < Block.NIBBLE) {
        sink.array()[lastReportAt]++;
        return sink;
      }
      shared = Math.min(Block.NIBBLE, shared < 0 ? length : shared);
    }
    v4Reports += isV6 ? 0 : 1;
    lastSink = sink;
    lastReportAt = sink.size();
    lastKeyAt = at;
    return sink.oneByte(shared << 4).append(keys, at + shared, length - shared);
  }

  public int size() {
    return v4.size() + v6.size();
  }

  /** Writes the block, and is then empty. {@code head} is scratch space. */
  void writeTo(ByteSink section, long measurement, long scale, Summary summary, ByteSink head) {
    head.clear();
    if (summary == null) {
      head.oneByte(0).varint(scale);
    } else {
      writeSummary(head, scale, summary);
    }
    head.varint(v4Reports);
    section.varint(measurement / Measurement.SHARDS).varint(head.size() + size());
    section.append(head).append(v4).append(v6);
    v4.clear();
    v6.clear();
    v4Reports = 0;
    lastSink = null;
  }

  private static void writeSummary(ByteSink head, long scale, Summary summary) {
    int flags = Block.MASS;
    if (summary.variance() > 0) {
      flags |=
          summary.variance() == Block.roundedOnce(scale) ? Block.ROUNDED_ONCE : Block.DEVIATION;
    }
    flags |= summary.slack() > 0 ? Block.SLACK : 0;
    flags |= summary.gateCode() > 0 ? Block.GATE : 0;
    flags |= summary.floorCode() > 0 ? Block.FLOOR : 0;
    flags |= summary.startLevel() > 0 ? Block.START_LEVEL : 0;
    head.oneByte(flags).varint(scale).varint(summary.mass());
    if ((flags & Block.SLACK) != 0) {
      head.varint(summary.slack());
    }
    if ((flags & Block.DEVIATION) != 0) {
      head.varint((long) Math.ceil(Math.sqrt(summary.variance())));
    }
    if ((flags & Block.GATE) != 0) {
      head.oneByte(summary.gateCode());
    }
    if ((flags & Block.FLOOR) != 0) {
      head.oneByte(summary.floorCode());
    }
    if ((flags & Block.START_LEVEL) != 0) {
      head.varint(summary.startLevel());
    }
  }
}
