package org.highwater.traffic.live;

import org.highwater.core.time.Epochs;

/**
 * How a flow record's counts are shared among the epochs that it spans. Its packets flow evenly,
 * but for those that are counted at its start or its end.
 *
 * @param atStart the part of the counts that belongs to its start, as {@code atEnd} does to its end
 * @param dither from 0 to 1, and different for each flow, so that their roundings cancel
 */
public record FlowSpread(long startMs, long endMs, double atStart, double atEnd, double dither) {
  /** The golden ratio's fraction of 2⁶⁴, whose multiples are spread most evenly. */
  private static final long GOLDEN = 0x9e3779b97f4a7c15L;

  /**
   * A record's times are those of its first and last packets. Spreading those two as well would
   * move a sample's worth of every flow inwards, or leave an epoch less than the packet that it has
   * had.
   *
   * @param packets as they were exported
   * @param startsWithPacket false if the start is only the end of the flow's record before
   * @param number counts the flows
   */
  public static FlowSpread of(
      long startMs,
      long endMs,
      long packets,
      boolean sampled,
      boolean startsWithPacket,
      long number) {
    long firstPartMs = Epochs.closeMs(Epochs.at(startMs)) - startMs;
    long lastPartMs = endMs - Epochs.startMs(Epochs.at(endMs - 1));
    boolean sparse = (double) packets * Math.min(firstPartMs, lastPartMs) < endMs - startMs;
    double each = packets > 1 && (sampled || sparse) ? 1.0 / packets : 0;
    double dither = (((number * GOLDEN) >>> 48) + 0.5) * 0x1p-16;
    return new FlowSpread(startMs, endMs, startsWithPacket ? each : 0, each, dither);
  }

  /** What flowed between two times. The parts are whole numbers that add up exactly. */
  public long part(long count, long fromMs, long toMs) {
    return before(count, toMs) - before(count, fromMs);
  }

  private long before(long count, long timeMs) {
    if (timeMs <= startMs || timeMs >= endMs) {
      return timeMs <= startMs ? 0 : count;
    }
    double elapsed = (double) (timeMs - startMs) / (endMs - startMs);
    return (long) (count * (atStart + (1 - atStart - atEnd) * elapsed) + dither);
  }
}
