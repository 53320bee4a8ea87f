package org.highwater.traffic.export;

import static org.highwater.traffic.export.StatedTimeouts.LONGEST_INTERVAL_MS;
import static org.highwater.traffic.export.StatedTimeouts.SHORTEST_INTERVAL_MS;

import java.util.ArrayList;
import java.util.List;

/** What one stream's options have said of one scope's sampling rate, and how often. */
final class RateStatement {
  /** Chosen, not measured: more monitors than share a scope. */
  private static final int MAX_RATES = 8;

  /** When one rate was last stated, and how long after the time before. */
  private static final class Cadence {
    final int rate;
    long statedMs;
    long intervalMs = LONGEST_INTERVAL_MS;

    Cadence(int rate, long statedMs) {
      this.rate = rate;
      this.statedMs = statedMs;
    }

    boolean hasMissedNoRound(long nowMs) {
      return intervalMs < LONGEST_INTERVAL_MS && nowMs - statedMs < intervalMs + intervalMs / 2;
    }
  }

  final RateScope scope;

  /** Whether the exporter cannot change it without announcing a new run. */
  final boolean isFixed;

  /** Unstated if the options have a place for a rate, and none in it. */
  int rate;

  long statedMs;
  long intervalMs = LONGEST_INTERVAL_MS;

  /** Whether the router has stopped repeating it, while it repeats others. */
  boolean hasLapsed;

  long usedMs = Long.MIN_VALUE;

  /** Whether it has scaled a record that no statement surely covers. */
  boolean wasAssumed;

  /** Whether two monitors share the scope: a rate came on time, though another came between. */
  boolean hasRival;

  private final List<Cadence> cadences = new ArrayList<>(1);

  RateStatement(RateScope scope, boolean isFixed, int rate, long nowMs) {
    this.scope = scope;
    this.isFixed = isFixed;
    this.rate = rate;
    statedMs = nowMs;
    cadences.add(new Cadence(rate, nowMs));
  }

  /** Returns whether that changes anything but its times. */
  boolean restate(int next, long nowMs) {
    boolean changes = next != rate || hasLapsed;
    Cadence cadence = cadenceOf(next, nowMs);
    hasRival |= next != rate && cadence.hasMissedNoRound(nowMs);
    cadence.intervalMs = intervalAfter(cadence.intervalMs, nowMs - cadence.statedMs);
    cadence.statedMs = nowMs;
    intervalMs = intervalAfter(intervalMs, nowMs - statedMs);
    rate = next;
    statedMs = nowMs;
    hasLapsed = false;
    return changes;
  }

  private static long intervalAfter(long intervalMs, long gapMs) {
    return gapMs >= SHORTEST_INTERVAL_MS ? gapMs : intervalMs;
  }

  private Cadence cadenceOf(int stated, long nowMs) {
    for (Cadence each : cadences) {
      if (each.rate == stated) {
        return each;
      }
    }
    if (cadences.size() == MAX_RATES) {
      cadences.removeFirst();
    }
    cadences.add(new Cadence(stated, nowMs));
    return cadences.getLast();
  }

  /** Takes a time at which other options came, and returns whether it or its rival has lapsed. */
  boolean lapse(long nowMs) {
    boolean lapses = !hasLapsed && isOverdue(nowMs);
    boolean rivalLapses = hasRival && !isAnyOtherRateRepeated(nowMs);
    hasLapsed |= lapses;
    hasRival &= !rivalLapses;
    return lapses || rivalLapses;
  }

  private boolean isAnyOtherRateRepeated(long nowMs) {
    return cadences.stream()
        .anyMatch(
            each ->
                each.rate != rate
                    && !StatedTimeouts.hasLapsed(nowMs - each.statedMs, each.intervalMs));
  }

  boolean isOverdue(long nowMs) {
    return StatedTimeouts.hasLapsed(nowMs - statedMs, intervalMs);
  }

  /**
   * Whether it used to come often, and has not for longer than options can be apart. Until then its
   * options may only have become rarer.
   */
  boolean isWithdrawn(long nowMs) {
    return intervalMs < LONGEST_INTERVAL_MS / 3 && nowMs - statedMs > LONGEST_INTERVAL_MS;
  }
}
