package org.highwater.lab.simulation.invariant;

import java.util.List;
import org.highwater.core.time.Epochs;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Uplinks;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.Faults;

/** A healthy switch measures an acknowledged query from its first epoch, in an outage too. */
final class PlanArrives implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    for (Evidence.Expected expected : run.expected()) {
      long savedMs = expected.asked().acknowledgedMs();
      long startMs = Epochs.startMs(expected.epoch());
      List<Fault> faults = run.faults.during(Math.min(savedMs, startMs), startMs);
      for (Uplinks.Arrival arrival : run.seen.uplinks.arrivals) {
        if (arrival.epoch() == expected.epoch() && !Faults.impair(faults, arrival.from())) {
          findings.check(
              Promise.NEW_QUERY,
              arrival.planVersion() >= expected.asked().planned().addedVersion(),
              "%s was not in the plan of %s",
              expected,
              arrival.from());
        }
      }
    }
  }
}
