package org.highwater.traffic.collector;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the time that a record really covers, for a router that gives a flow's first start in all
 * its records: a record begins where the flow's last one ended. So a timeout that is longer than
 * was stated shows as a long record, as it does for other routers.
 *
 * <p>It remembers flows for a timeout and the longest idleness, in two generations of at most 10 MB
 * each. When those fill, it leaves out short records first, and knows that it has.
 */
final class RepeatedStarts {
  /** What {@link #spanMs} gives if the flow's last record may have been missed. */
  static final long UNKNOWN = -1;

  private static final int SHORTEST_USUAL_GAP_MS = 30_000;

  private static final int GENERATION_FLOWS = 1 << 17;

  /** An exporter notices a timeout at its next scan, and then has to send the record. */
  private static final int SCAN_MS = 3_000;

  /** Both are counted from the flow's start. No later packet is earlier than the second. */
  private record Last(int endMs, int exportedMs) {}

  private final int timeoutMs;

  /** A busy flow's records are no further apart. */
  private final int usualGapMs;

  /** Nor are any flow's, since it may idle for as long as can be waited for. */
  private final int generationMs;

  private Map<Long, Last> present = new HashMap<>();
  private Map<Long, Last> earlier = new HashMap<>();
  private long presentFromMs;
  private long missedAnyMs;
  private long missedShortMs;

  RepeatedStarts(int timeoutMs, long startMs) {
    this.timeoutMs = timeoutMs;
    usualGapMs = Math.max(SHORTEST_USUAL_GAP_MS, 2 * timeoutMs + SCAN_MS);
    generationMs = Math.max(usualGapMs, timeoutMs + CollectorSettings.MAX_DELAY_MS);
    presentFromMs = startMs;
    missed(startMs);
  }

  /** Records that were exported up to this time may not have been seen. */
  void missed(long timeMs) {
    missedAnyMs = timeMs;
    missedShortMs = timeMs;
  }

  /**
   * @param flow stands for the flow's key and its start
   * @param durationMs from that start to the record's end
   */
  long spanMs(long flow, long endMs, long durationMs, long nowMs) {
    Last last = present.containsKey(flow) ? present.get(flow) : earlier.get(flow);
    remember(flow, durationMs, nowMs - endMs, nowMs);
    long startMs = endMs - durationMs;
    long previousMs = Math.max(startMs, nowMs - usualGapMs);
    if (last != null && last.endMs() <= durationMs) {
      long spanMs = durationMs - last.endMs();
      boolean mayHaveMissedOne = spanMs > timeoutMs + SCAN_MS && endMs - spanMs < missedAnyMs;
      return mayHaveMissedOne
          ? UNKNOWN
          : Math.max(Math.min(spanMs, timeoutMs), durationMs - last.exportedMs());
    }
    if (durationMs <= timeoutMs || previousMs >= missedShortMs) {
      return durationMs;
    }
    // Only a flow's first record can be short, and it was exported one timeout after the start.
    boolean second = previousMs >= missedAnyMs && durationMs <= 2L * timeoutMs + SCAN_MS;
    if (second) {
      return durationMs > timeoutMs + SCAN_MS ? durationMs - timeoutMs : durationMs;
    }
    return UNKNOWN;
  }

  private void remember(long flow, long durationMs, long idleMs, long nowMs) {
    if (present.size() >= GENERATION_FLOWS || Math.abs(nowMs - presentFromMs) >= generationMs) {
      if (!earlier.isEmpty()) {
        missedAnyMs = Math.max(missedAnyMs, presentFromMs);
        missedShortMs = Math.max(missedShortMs, presentFromMs);
      }
      earlier = present;
      present = new HashMap<>();
      presentFromMs = nowMs;
    }
    if (durationMs + idleMs < timeoutMs / 2) {
      // It was exported long before the timeout, so its flow has ended.
      return;
    }
    if (durationMs < timeoutMs / 2 && present.size() >= GENERATION_FLOWS / 4) {
      missedShortMs = nowMs;
    } else if (durationMs < Integer.MAX_VALUE - generationMs) {
      long knownIdleMs = Math.max(0, Math.min(idleMs - SCAN_MS, generationMs));
      present.put(flow, new Last((int) durationMs, (int) (durationMs + knownIdleMs)));
    }
  }
}
