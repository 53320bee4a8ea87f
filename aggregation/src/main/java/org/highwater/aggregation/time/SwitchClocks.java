package org.highwater.aggregation.time;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.ClockReadings;

/**
 * A histogram of switches' clocks, each as its Unix time less this node's monotonic time. The
 * histograms of all homes add up to the fleet's, and each takes a few bytes while clocks agree.
 */
final class SwitchClocks {
  /** A clock is rounded down to a multiple of this, which is small beside the error allowed. */
  private static final int BUCKET_MS = 20;

  private final NavigableMap<Long, Integer> counts = new TreeMap<>();

  private final BitSet switches = new BitSet();

  /** How many of the switches know that they are behind the voters. */
  private int slow;

  static SwitchClocks of(LongStream offsetsMs, BitSet switches, int slow) {
    SwitchClocks clocks = new SwitchClocks();
    clocks.slow = slow;
    clocks.switches.or(switches);
    Long2IntOpenHashMap buckets = new Long2IntOpenHashMap();
    offsetsMs.forEach(ms -> buckets.addTo(ms - Math.floorMod(ms, BUCKET_MS), 1));
    clocks.counts.putAll(buckets);
    return clocks;
  }

  static SwitchClocks read(ClockReadings readings, long nowMs) {
    SwitchClocks clocks = new SwitchClocks();
    clocks.slow = readings.getSlowSwitches();
    clocks.switches.or(SwitchSets.read(readings.getSwitches()));
    readings.getSwitchesByUnixMsMap().forEach((ms, count) -> clocks.add(ms - nowMs, count));
    return clocks;
  }

  ClockReadings.Builder write(long nowMs) {
    ClockReadings.Builder readings =
        ClockReadings.newBuilder().setSlowSwitches(slow).setSwitches(SwitchSets.write(switches));
    counts.forEach((ms, count) -> readings.putSwitchesByUnixMs(nowMs + ms, count));
    return readings;
  }

  void addAll(SwitchClocks others) {
    others.counts.forEach(this::add);
    slow += others.slow;
    switches.or(others.switches);
  }

  boolean areMostKnownToBeSlow() {
    return slow > size() / 2;
  }

  private void add(long offsetMs, int count) {
    counts.merge(offsetMs, count, Integer::sum);
  }

  int size() {
    return counts.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** How many readings are second ones, of a switch that has just moved or that runs twice. */
  int surplus() {
    return Math.max(0, size() - switches.cardinality());
  }

  int countNear(long offsetMs, int withinMs) {
    return counts.subMap(offsetMs - withinMs, offsetMs + withinMs).values().stream()
        .mapToInt(Integer::intValue)
        .sum();
  }

  /** Any time between the two middle clocks is a median. This is the one nearest to that given. */
  long medianNearest(long offsetMs) {
    int size = size();
    return Math.max(atRank((size - 1) / 2), Math.min(offsetMs, atRank(size / 2)));
  }

  /** The time that so many of the clocks have passed, or the least if there are not so many. */
  long passedBy(int count) {
    return count > size() ? Long.MIN_VALUE : atRank(size() - count);
  }

  private long atRank(int rank) {
    int passed = 0;
    for (Map.Entry<Long, Integer> bucket : counts.entrySet()) {
      passed += bucket.getValue();
      if (passed > rank) {
        return bucket.getKey();
      }
    }
    throw new IndexOutOfBoundsException(rank);
  }
}
