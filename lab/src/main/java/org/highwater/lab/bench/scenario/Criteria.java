package org.highwater.lab.bench.scenario;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Coverage;
import org.highwater.lab.bench.score.ExpectedAnswer;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/** What several scenarios ask. */
final class Criteria {
  /** The target for answers that are {@code ok}, and for contributors (docs/reference/bench.md). */
  static final double NEARLY_ALL = 0.999;

  /**
   * The target for answers that are {@code ok} under ten times the traffic, or a botnet's flood.
   */
  static final double OK_IN_THE_WORST_STORMS = 0.7;

  private Criteria() {}

  static Check allAdmitted(Figures figures) {
    int offered = figures.mix().offered() + figures.churn().offered();
    int admitted = figures.mix().admitted() + figures.churn().admitted();
    return Check.of("the whole mix admitted", admitted == offered, "%d of %d", admitted, offered);
  }

  static Check nearlyAllOk(Figures figures) {
    double share = figures.answers().shareOk();
    return Check.of("99.9% of answers ok", share >= NEARLY_ALL, "%.3f%%", 100 * share);
  }

  static Check nearlyAllContribute(Figures figures) {
    Coverage share = figures.contributing();
    double least = Math.min(share.switches(), Math.min(share.traffic(), share.busiest()));
    return Check.of(
        "99.9% of switches, of traffic and of the busiest contributing",
        least >= NEARLY_ALL, "%.3f%% at the least", 100 * least);
  }

  /** Only slow switches may be lacking, and so never over 0.1% of the switches or the traffic. */
  static Check onlySlowSwitchesAreLeftOut(Outcome outcome) {
    Map<Long, DeviceSet> owed = new HashMap<>();
    Map<Long, DeviceSet> lacking = new TreeMap<>();
    for (ExpectedAnswer due : outcome.measured()) {
      DeviceSet counted =
          due.isMissing() ? DeviceSet.EMPTY : due.answer().contributorsOfLastEpoch();
      DeviceSet absent = owed.computeIfAbsent(due.epoch(), outcome::owedIn).minus(counted);
      if (!absent.isEmpty()) {
        lacking.merge(due.epoch(), absent, DeviceSet::plus);
      }
    }
    return Check.of(
        "every switch in every revision 0, but for 0.1% that are slow",
        lacking.isEmpty() && !owed.isEmpty(),
        "%d of %d epochs lack others, %,d at the most",
        lacking.size(),
        owed.size(),
        lacking.values().stream().mapToInt(DeviceSet::size).max().orElse(0));
  }

  static Check okInEveryEpoch(Figures figures, double share) {
    double least = figures.leastInAnEpoch(Figures.Epoch::shareOk);
    return Check.of(
        Math.round(100 * share) + "% ok in every epoch",
        least >= share,
        "%.2f%% at the least",
        100 * least);
  }

  static Check onTime(Figures figures) {
    double slowest = figures.readMs().max();
    return Check.of(
        "every answer read within 3 s",
        slowest <= Epochs.DEADLINE_MS,
        "the slowest in %,.0f ms",
        slowest);
  }

  static Event eventOf(Workload workload, Event.Kind kind) {
    return workload.events().stream()
        .filter(event -> event.kind() == kind)
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("the workload " + workload + " has no " + kind));
  }
}
