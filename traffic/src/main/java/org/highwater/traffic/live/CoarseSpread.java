package org.highwater.traffic.live;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;

/**
 * The least and the most of a flow that each epoch can have, if its start and end may each have
 * been later than they are given. A part moves one way with either time until that passes a close,
 * so its extremes lie at the ends of those ranges or beside a close.
 */
public final class CoarseSpread {
  /** A time in whole seconds may have been this much later than its stamp. */
  public static final int CUT_MS = 999;

  private final List<FlowSpread> extremes = new ArrayList<>();

  /** Either time may have been {@code laterMs} later. The rest is as for {@link FlowSpread#of}. */
  public CoarseSpread(
      long startMs,
      long endMs,
      long laterMs,
      long packets,
      boolean sampled,
      boolean startsWithPacket,
      long number) {
    for (long fromMs : extremesOf(startMs, laterMs)) {
      for (long untilMs : extremesOf(endMs, laterMs)) {
        if (fromMs <= untilMs) {
          extremes.add(
              FlowSpread.of(fromMs, untilMs + 1, packets, sampled, startsWithPacket, number));
        }
      }
    }
  }

  private static long[] extremesOf(long stampMs, long laterMs) {
    long closeMs = Epochs.closeMs(Epochs.at(stampMs));
    return LongStream.of(stampMs, stampMs + laterMs, closeMs - 1, closeMs)
        .filter(ms -> ms <= stampMs + laterMs)
        .toArray();
  }

  public LongSummaryStatistics parts(long count, long epoch) {
    return extremes.stream()
        .mapToLong(each -> each.part(count, Epochs.startMs(epoch), Epochs.closeMs(epoch)))
        .summaryStatistics();
  }
}
