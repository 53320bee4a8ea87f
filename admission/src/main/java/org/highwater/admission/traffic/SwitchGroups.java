package org.highwater.admission.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.highwater.core.flow.TrafficStats;

/**
 * Divides a fleet into a few hundred <em>places</em>, so that costing a query takes about as long
 * for 20,000 switches as for 500. A place is one switch, or a group of switches of like size.
 *
 * <p>A query is costed once for each place, by the most traffic that it has at any member. The sum
 * of those costs is at least the load of every member. It is more than that where queries enter at
 * different members, so the switches that are likely to be the fullest have places of their own.
 */
final class SwitchGroups {
  /** A fleet of this size has about as many switches as a larger one has places. */
  private static final int MAX_UNGROUPED = 256;

  /**
   * So many switches lead in each figure. It covers the 40 busy ones of the {@code wide} workload.
   */
  private static final int LEADERS = 48;

  /** Members differ by no more than a switch does from one epoch to the next. */
  private static final double MAX_SIZE_RATIO = 1.05;

  /** No group has more than one part in so many of the fleet. It bounds the over-estimate. */
  private static final int MIN_GROUPS = 128;

  /**
   * Switches with this part of the busiest's records could seem fuller than it, in large groups.
   */
  private static final double NEARLY_BUSIEST_PART = 0.75;

  /** So their groups are so many times smaller. */
  private static final int FINER_NEAR_BUSIEST = 5;

  /** Groups are kept for a minute at most. */
  private static final int MAX_AGE_EPOCHS = 12;

  /** And only while no switch's traffic has moved by this part of the busiest's, nor the total. */
  private static final double MAX_CHANGE = 0.2;

  private final List<SwitchPeaks> switches;

  /** By place, its switches, as indexes into the list that was given. */
  final int[][] members;

  /** By switch. */
  final int[] placeOf;

  SwitchGroups(List<SwitchPeaks> switches) {
    this.switches = switches;
    placeOf = new int[switches.size()];
    BitSet alone = leaders(switches);
    List<int[]> places = new ArrayList<>();
    alone.stream().forEach(at -> places.add(new int[] {at}));
    int[] rest =
        IntStream.range(0, switches.size())
            .filter(at -> !alone.get(at))
            .boxed()
            .sorted(
                Comparator.<Integer>comparingInt(at -> switches.get(at).samplingRate())
                    .thenComparingDouble(at -> switches.get(at).records()))
            .mapToInt(Integer::intValue)
            .toArray();
    double mostRecords = switches.stream().mapToDouble(SwitchPeaks::records).max().orElse(1);
    for (int first = 0, end; first < rest.length; first = end) {
      SwitchPeaks smallest = switches.get(rest[first]);
      int limit = Math.min(rest.length, first + mostMembers(smallest.records() / mostRecords));
      end = first + 1;
      while (end < limit && isAlike(smallest, switches.get(rest[end]))) {
        end++;
      }
      places.add(Arrays.copyOfRange(rest, first, end));
    }
    members = places.toArray(int[][]::new);
    for (int place = 0; place < members.length; place++) {
      for (int at : members[place]) {
        placeOf[at] = place;
      }
    }
  }

  private int mostMembers(double partOfBusiest) {
    int usual = switches.size() / MIN_GROUPS;
    return partOfBusiest < NEARLY_BUSIEST_PART ? usual : Math.ceilDiv(usual, FINER_NEAR_BUSIEST);
  }

  /**
   * Whether a large fleet still has the switches and much the traffic that it was grouped by, and
   * none of them is short of anything.
   */
  boolean stillFits(List<SwitchPeaks> now) {
    if (switches.size() <= MAX_UNGROUPED || now.size() != switches.size()) {
      return false;
    }
    for (int at = 0; at < now.size(); at++) {
      TrafficStats was = switches.get(at).newest();
      TrafficStats is = now.get(at).newest();
      if (was == null
          || is == null
          || is.device() != was.device()
          || Math.abs(is.epoch() - was.epoch()) >= MAX_AGE_EPOCHS
          || is.throttled() + was.throttled() != 0
          || now.get(at).samplingRate() != switches.get(at).samplingRate()) {
        return false;
      }
    }
    return isSteady(now, SwitchPeaks::records) && isSteady(now, SwitchPeaks::addressPairs);
  }

  private boolean isSteady(List<SwitchPeaks> now, ToDoubleFunction<SwitchPeaks> figure) {
    DoubleSummaryStatistics before = switches.stream().mapToDouble(figure).summaryStatistics();
    DoubleSummaryStatistics change =
        IntStream.range(0, now.size())
            .mapToDouble(
                at -> figure.applyAsDouble(now.get(at)) - figure.applyAsDouble(switches.get(at)))
            .summaryStatistics();
    return Math.abs(change.getSum()) <= MAX_CHANGE * before.getSum()
        && Math.max(change.getMax(), -change.getMin()) <= MAX_CHANGE * before.getMax();
  }

  private static BitSet leaders(List<SwitchPeaks> switches) {
    BitSet leaders = new BitSet();
    if (switches.size() <= MAX_UNGROUPED) {
      leaders.set(0, switches.size());
      return leaders;
    }
    for (ToDoubleFunction<SwitchPeaks> figure :
        List.<ToDoubleFunction<SwitchPeaks>>of(
            SwitchPeaks::records,
            SwitchPeaks::addressPairs,
            SwitchPeaks::lastingReportBytes,
            SwitchPeaks::countersNeeded)) {
      double[] values = switches.stream().mapToDouble(figure).toArray();
      double[] sorted = values.clone();
      Arrays.sort(sorted);
      double runnerUp = sorted[sorted.length - 1 - LEADERS];
      IntStream.range(0, values.length).filter(at -> values[at] > runnerUp).forEach(leaders::set);
    }
    return leaders;
  }

  private static boolean isAlike(SwitchPeaks smaller, SwitchPeaks larger) {
    return smaller.samplingRate() == larger.samplingRate()
        && larger.records() <= MAX_SIZE_RATIO * smaller.records();
  }

  /** By place, the highest amount of any member. */
  double[] highest(double[] bySwitch) {
    double[] highest = new double[members.length];
    for (int at = 0; at < bySwitch.length; at++) {
      if (bySwitch[at] > highest[placeOf[at]]) {
        highest[placeOf[at]] = bySwitch[at];
      }
    }
    return highest;
  }

  /** By place, the amounts of all members together. */
  double[] sums(double[] bySwitch) {
    double[] sums = new double[members.length];
    for (int at = 0; at < bySwitch.length; at++) {
      sums[placeOf[at]] += bySwitch[at];
    }
    return sums;
  }
}
