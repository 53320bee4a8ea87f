package org.highwater.core.catalog;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.time.Epochs;

/**
 * When switches were enrolled or retired, or certificates revoked. No two changes have the same
 * time, so a time names a state of the fleet. For each epoch that can still get an answer, it keeps
 * the last change before the close.
 *
 * @param timesMs rising, and at most one in an epoch
 */
public record FleetChanges(List<Long> timesMs) {
  public static final FleetChanges NONE = new FleetChanges(List.of());

  public FleetChanges {
    timesMs = List.copyOf(timesMs);
  }

  /** 0 if there has been none. */
  public long newestMs() {
    return timesMs.isEmpty() ? 0 : timesMs.get(timesMs.size() - 1);
  }

  /**
   * The last change that the epoch's answers must know of; 0 if there is none. Later ones are not
   * insisted on, or a series of enrolments could hold up the answers for as long as it lasted.
   */
  public long lastBeforeCloseMs(long epoch) {
    return timesMs.stream().filter(ms -> ms < Epochs.closeMs(epoch)).reduce(0L, Math::max);
  }

  /**
   * With one more change.
   *
   * @param oldestEpoch earlier epochs get no more answers
   */
  public FleetChanges plus(long nowMs, long oldestEpoch) {
    long changedMs = Math.max(newestMs() + 1, nowMs);
    long neededFromMs = lastBeforeCloseMs(oldestEpoch);
    List<Long> next = new ArrayList<>(timesMs);
    next.removeIf(ms -> ms < neededFromMs || Epochs.at(ms) == Epochs.at(changedMs));
    next.add(changedMs);
    return new FleetChanges(next);
  }

  public FleetChanges onlyNewest() {
    return new FleetChanges(List.of(newestMs()));
  }
}
