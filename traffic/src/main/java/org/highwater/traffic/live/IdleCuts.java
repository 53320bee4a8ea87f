package org.highwater.traffic.live;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Refutes that an exporter checks its active timeout only when a packet comes. That takes a record
 * which was exported at that timeout, long after its last packet, and which nothing else explains:
 *
 * <ul>
 *   <li>No packet ended it. That packet would be in a later record of the same flow, which both
 *       timeouts in turn can hold back. So the record waits that long, with no export lost.
 *   <li>No shorter idle timeout ended it. It says so, or a record of its kind has idled for longer.
 * </ul>
 *
 * <p>Its owner guards it.
 */
public final class IdleCuts {
  /** Chosen, not measured: any one is enough, and most flows have no later record. */
  private static final int MAX_WAITING = 256;

  /**
   * @param kind the same for records that share an idle timeout
   * @param neededIdleMs a record of its kind must have idled for this long
   */
  public record Cut(int kind, long exportedMs, long neededIdleMs) {}

  private final SequencedMap<Long, Cut> byFlow = new LinkedHashMap<>();

  /** Of the kinds that wait. */
  private final Map<Integer, Long> longestIdleMs = new HashMap<>();

  private long provenMs = Long.MIN_VALUE;

  public boolean isEmpty() {
    return byFlow.isEmpty();
  }

  /** Takes every record, unless it is empty. */
  public void saw(long flow, int kind, long idleMs) {
    byFlow.remove(flow);
    longestIdleMs.computeIfPresent(kind, (unused, longestMs) -> Math.max(longestMs, idleMs));
  }

  /** Takes one of those that seems to have been cut while idle. */
  public void suspect(long flow, Cut cut, long idleMs) {
    if (byFlow.size() < MAX_WAITING) {
      byFlow.putLast(flow, cut);
      longestIdleMs.putIfAbsent(cut.kind(), idleMs);
    }
  }

  /**
   * Says that all exports up to this time have been seen.
   *
   * @param lostMs when one may last have been lost
   * @param holdMs the longest that both timeouts can hold a packet
   */
  public void passed(long passedMs, long lostMs, long holdMs) {
    while (!byFlow.isEmpty()) {
      Cut oldest = byFlow.firstEntry().getValue();
      if (oldest.exportedMs() >= lostMs) {
        if (passedMs < oldest.exportedMs() + holdMs) {
          break;
        }
        if (longestIdleMs.getOrDefault(oldest.kind(), 0L) >= oldest.neededIdleMs()) {
          provenMs = passedMs;
        }
      }
      byFlow.pollFirstEntry();
    }
    if (byFlow.isEmpty() || longestIdleMs.size() > MAX_WAITING) {
      longestIdleMs.clear();
    }
  }

  /** When a record last proved it, or a time long past. */
  public long provenMs() {
    return provenMs;
  }
}
