package org.highwater.coordinator.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.history.HistoryCost;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.model.StoredQuery;

/**
 * How one moment's series share the disk's budget. A standing query's reservation is spread evenly
 * over the steps of its full series. What a series takes beyond the part for its steps so far, and
 * all that a cancelled one takes, comes out of what nobody has reserved. So the files stay within
 * the budget even when every series is full. One thread uses it.
 */
public final class HistoryBudget {
  private final long diskBytes;

  /** By standing query, what its files take beyond their part. It is negative if they take less. */
  private final Map<Long, Long> excess = new HashMap<>();

  private long unreservedBytes;
  private long reservedBytes;

  /**
   * @param usedBytes by query
   */
  public HistoryBudget(long diskBytes, ClusterState state, Map<Long, Long> usedBytes) {
    this.diskBytes = diskBytes;
    for (StoredQuery stored : state.queries().all()) {
      if (stored.isStanding() && stored.newest().query().isKept()) {
        long minutes =
            state.history().find(stored.number()).stream()
                .flatMap(series -> series.runs().stream())
                .mapToLong(run -> run.getEndMinute() - run.getFirstMinute())
                .sum();
        long part = bytesAStep(stored) * HistoryCost.steps(stored.newest().query(), minutes);
        excess.put(stored.number(), usedBytes.getOrDefault(stored.number(), 0L) - part);
        reservedBytes += stored.newest().reserved().historyBytes();
      }
    }
    usedBytes.forEach(
        (query, bytes) -> unreservedBytes += Math.max(0, excess.getOrDefault(query, bytes)));
  }

  private static long bytesAStep(StoredQuery stored) {
    return stored.newest().reserved().historyBytes() / HistoryCost.steps(stored.newest().query());
  }

  /** What admission may promise to the standing queries' series. */
  long promisableBytes() {
    return diskBytes - unreservedBytes;
  }

  private long spareBytes() {
    return Math.max(0, promisableBytes() - reservedBytes);
  }

  /** The most that the query's next step may take. It leaves half of what is spare to others. */
  long roomForAStepOf(StoredQuery stored) {
    long saved = Math.max(0, -excess.getOrDefault(stored.number(), 0L));
    return bytesAStep(stored) + saved + spareBytes() / 2;
  }

  void addStep(StoredQuery stored, long bytes) {
    long before = excess.getOrDefault(stored.number(), 0L);
    long after = before + bytes - bytesAStep(stored);
    excess.put(stored.number(), after);
    unreservedBytes += Math.max(0, after) - Math.max(0, before);
  }

  /** The standing queries that are beyond their parts, while next to nothing is spare. */
  List<Long> cramped() {
    return spareBytes() > Math.min(diskBytes / 100, 2L * HistoryCost.MAX_STEP_BYTES)
        ? List.of()
        : excess.entrySet().stream()
            .filter(each -> each.getValue() > 0)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
  }
}
