package org.highwater.lab.simulation.invariant;

import java.util.List;
import java.util.stream.Stream;
import org.highwater.lab.simulation.cluster.Scenario;

/** One promise of the contract, checked against a finished run. */
public interface Invariant {
  void check(Evidence run, Findings findings);

  /** Those that no fault may ever break. */
  static List<Invariant> ofTruth() {
    return List.of(new Final(), new Accurate(), new CountedOnce());
  }

  static List<Invariant> ofLateReports() {
    return List.of(new LateReportsRevised(), new LateNotLost());
  }

  static Invariant ofRevisionTimes() {
    return new LateReportsRevised();
  }

  static Invariant ofLostReports() {
    return new LateNotLost();
  }

  /** Those of every run, and those that only this scenario puts to the test. */
  static List<Invariant> of(Scenario scenario) {
    return scenario.hasFloods()
        ? Stream.concat(all().stream(), Stream.of(new NoticesAreTrue(), new FloodsAreNoticed()))
            .toList()
        : all();
  }

  static List<Invariant> all() {
    return List.of(
        new Saved(),
        new OnTime(),
        new Final(),
        new Accurate(),
        new CountedOnce(),
        new OkInsideEnvelope(),
        new WithinBudgets(),
        new PlanArrives(),
        new HealthySwitchesContribute(),
        new LateReportsRevised(),
        new LateNotLost(),
        new NothingDamaged());
  }
}
