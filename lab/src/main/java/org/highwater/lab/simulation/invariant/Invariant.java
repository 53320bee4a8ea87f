package org.highwater.lab.simulation.invariant;

import java.util.List;
import java.util.Set;
import org.highwater.lab.simulation.cluster.Scenario;

/** One promise of the contract, checked against a finished run. */
public interface Invariant {
  void check(Evidence run, Findings findings);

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
