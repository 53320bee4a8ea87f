package org.highwater.admission.cost;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Cost;
import org.highwater.core.plan.Reservation;
import org.jspecify.annotations.Nullable;

/** An amount of each budget, switch by switch. Arrays are indexed as the snapshot's. */
public final class SwitchLoads {
  private static final int[] ONE_PLACE = {0};

  /** The switches that it was worked out for. At any others it says 0. */
  final int[] costed;

  public final double[] counters;
  public final double[] uplinkBytes;
  final double[] closingBytes;

  /** Of each of a switch's threads, if they share the work evenly. */
  final double[] processorMicros;

  /** The work that only a switch's own thread can do. Both must fit one core. */
  final double[] serialMicros;

  /** Taken on every switch whatever its traffic, on top of {@link #counters}. */
  double fixedCounters;

  double mergeReports;
  public double answerKeys;
  public double windowBytes;
  public double historyBytes;
  double planEntries;

  /** Of one query's load: the most that a flood of its own traffic takes at any switch. */
  public double floodCounters;

  public double floodBytes;

  /** Of one measurement's load: the part that its queries do not share. It is never changed. */
  private @Nullable SwitchLoads unshared;

  private boolean priced = true;

  SwitchLoads(TrafficSnapshot snapshot) {
    this(snapshot.places.length, snapshot.places);
  }

  SwitchLoads(int switches, int[] costed) {
    this.costed = costed;
    counters = new double[switches];
    uplinkBytes = new double[switches];
    closingBytes = new double[switches];
    processorMicros = new double[switches];
    serialMicros = new double[switches];
  }

  /**
   * Sets to 0 each amount that is not finite. In an account such an amount would stay for good, and
   * no comparison with it would mean anything.
   */
  void dropNonFinite() {
    for (double[] amounts :
        List.of(counters, uplinkBytes, closingBytes, processorMicros, serialMicros)) {
      Arrays.setAll(amounts, at -> finite(amounts[at]));
    }
    mergeReports = finite(mergeReports);
    answerKeys = finite(answerKeys);
    windowBytes = finite(windowBytes);
    historyBytes = finite(historyBytes);
  }

  private double finite(double amount) {
    priced &= Double.isFinite(amount);
    return Double.isFinite(amount) ? amount : 0;
  }

  /** Of one query's load: false if an amount had to be dropped, so that it must be refused. */
  public boolean isPriced() {
    return priced;
  }

  public SwitchLoads copy() {
    SwitchLoads copy = new SwitchLoads(counters.length, costed).add(this, 1);
    copy.unshared = unshared;
    return copy;
  }

  /**
   * Takes the memory and the disk of panes from another price of the same query. Switches protect a
   * shared measurement up to its widest envelope, but a query's panes only need to hold its own.
   */
  public SwitchLoads withPanesOf(SwitchLoads other) {
    windowBytes = other.windowBytes;
    historyBytes = other.historyBytes;
    return this;
  }

  /** A copy with nothing of the other budgets. */
  SwitchLoads only(Predicate<Budget> kept) {
    SwitchLoads copy = copy();
    Budget.COSTED.stream().filter(kept.negate()).forEach(copy::clear);
    return copy;
  }

  private void clear(Budget budget) {
    switch (budget) {
      case COUNTERS -> {
        Arrays.fill(counters, 0);
        fixedCounters = 0;
      }
      case UPLINK -> Arrays.fill(uplinkBytes, 0);
      case CLOSING_BURST -> Arrays.fill(closingBytes, 0);
      case PROCESSOR -> {
        Arrays.fill(processorMicros, 0);
        Arrays.fill(serialMicros, 0);
      }
      case MERGE -> mergeReports = 0;
      case ANSWER_KEYS -> answerKeys = 0;
      case PLAN_ENTRIES -> planEntries = 0;
      case WINDOW_MEMORY -> windowBytes = 0;
      case HISTORY -> historyBytes = 0;
      case ACCURACY -> {}
    }
  }

  /** Adds what a query takes even if it shares its measurement. */
  SwitchLoads addUnshared(@Nullable SwitchLoads own) {
    if (own != null) {
      unshared = unshared == null ? own : unshared.copy().add(own, 1);
      add(own, 1);
    }
    return this;
  }

  private SwitchLoads removeUnshared() {
    if (unshared != null) {
      add(unshared, -1);
      unshared = null;
    }
    return this;
  }

  public SwitchLoads add(SwitchLoads other, double times) {
    for (int at = 0; at < counters.length; at++) {
      counters[at] += times * other.counters[at];
      uplinkBytes[at] += times * other.uplinkBytes[at];
      closingBytes[at] += times * other.closingBytes[at];
      processorMicros[at] += times * other.processorMicros[at];
      serialMicros[at] += times * other.serialMicros[at];
    }
    fixedCounters += times * other.fixedCounters;
    mergeReports += times * other.mergeReports;
    answerKeys += times * other.answerKeys;
    windowBytes += times * other.windowBytes;
    historyBytes += times * other.historyBytes;
    planEntries += times * other.planEntries;
    return this;
  }

  /** Adds a query of the same measurement: it is run once, as the stricter needs it. */
  public SwitchLoads share(SwitchLoads other) {
    if (unshared != null || other.unshared != null) {
      SwitchLoads own = unshared;
      return removeUnshared()
          .share(other.copy().removeUnshared())
          .addUnshared(own)
          .addUnshared(other.unshared);
    }
    for (int at = 0; at < counters.length; at++) {
      counters[at] = Math.max(counters[at], other.counters[at]);
      uplinkBytes[at] = Math.max(uplinkBytes[at], other.uplinkBytes[at]);
      closingBytes[at] = Math.max(closingBytes[at], other.closingBytes[at]);
      processorMicros[at] = Math.max(processorMicros[at], other.processorMicros[at]);
      serialMicros[at] = Math.max(serialMicros[at], other.serialMicros[at]);
    }
    fixedCounters = Math.max(fixedCounters, other.fixedCounters);
    mergeReports = Math.max(mergeReports, other.mergeReports);
    answerKeys += other.answerKeys;
    windowBytes += other.windowBytes;
    historyBytes += other.historyBytes;
    planEntries += other.planEntries;
    return this;
  }

  /**
   * Lowers what any switch takes to so many times the reservation, if that was made for traffic
   * that was seen.
   */
  void limitTo(Reservation reserved, double times) {
    for (int at = 0; reserved.uplinkBytes() > 0 && at < counters.length; at++) {
      counters[at] =
          Math.min(counters[at], times * Math.max(0, reserved.counters() - fixedCounters));
      uplinkBytes[at] = Math.min(uplinkBytes[at], times * reserved.uplinkBytes());
    }
  }

  /**
   * Scales the load so that its most expensive switch takes what was reserved, if that was for
   * traffic that was seen.
   *
   * @param leastTimes no amount is multiplied by less than this
   * @param mostTimes nor by more than this
   */
  void scaleTo(Reservation reserved, double leastTimes, double mostTimes) {
    if (reserved.uplinkBytes() > 0) {
      double ofCounters =
          factor(counters, reserved.counters() - fixedCounters, leastTimes, mostTimes);
      double ofBytes = factor(uplinkBytes, (double) reserved.uplinkBytes(), leastTimes, mostTimes);
      for (int at = 0; at < counters.length; at++) {
        counters[at] *= ofCounters;
        uplinkBytes[at] *= ofBytes;
        closingBytes[at] *= ofBytes;
      }
    }
  }

  private static double factor(
      double[] amounts, double wanted, double leastTimes, double mostTimes) {
    double most = Arrays.stream(amounts).max().orElse(0);
    return most > 0 ? Math.clamp(wanted / most, leastTimes, mostTimes) : 1;
  }

  /** The places that have their own amount of a budget: each switch, or only the network. */
  public int[] places(Budget budget) {
    return budget.isPerSwitch() && costed.length > 0 ? costed : ONE_PLACE;
  }

  public double at(Budget budget, int place) {
    boolean idle = counters.length == 0;
    return switch (budget) {
      case COUNTERS -> fixedCounters + (idle ? 0 : counters[place]);
      case UPLINK -> idle ? 0 : uplinkBytes[place];
      case CLOSING_BURST -> idle ? 0 : closingBytes[place];
      case PROCESSOR -> idle ? 0 : Math.max(processorMicros[place], serialMicros[place]);
      case MERGE -> mergeReports;
      case ANSWER_KEYS -> answerKeys;
      case PLAN_ENTRIES -> planEntries;
      case WINDOW_MEMORY -> windowBytes;
      case HISTORY -> historyBytes;
      case ACCURACY -> 0;
    };
  }

  public int fullestPlace(Budget budget) {
    int fullest = 0;
    double most = Double.NEGATIVE_INFINITY;
    for (int place : places(budget)) {
      if (at(budget, place) > most) {
        most = at(budget, place);
        fullest = place;
      }
    }
    return fullest;
  }

  public Cost highest() {
    long[] amounts = new long[Budget.COSTED.size()];
    for (Budget budget : Budget.COSTED) {
      amounts[budget.ordinal()] = (long) Math.ceil(at(budget, fullestPlace(budget)));
    }
    return Cost.of(amounts);
  }
}
