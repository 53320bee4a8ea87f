package org.highwater.lab.simulation.invariant;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;

/** Honest nodes never refuse each other, or find each other's reports unreadable. */
final class NothingDamaged implements Invariant {
  private static final List<String> ALARMS =
      List.of("highwater.contributions.damaged", "highwater.switches.refused");

  @Override
  public void check(Evidence run, Findings findings) {
    for (MeterRegistry metrics : run.seen.metrics) {
      for (String alarm : ALARMS) {
        findings.check(
            Promise.UNDAMAGED,
            metrics.find(alarm).counters().stream().allMatch(counter -> counter.count() == 0),
            "%s is not 0",
            alarm);
      }
    }
  }
}
