package org.highwater.lab.simulation.invariant;

import org.highwater.core.time.Epochs;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Floods;
import org.highwater.lab.simulation.cluster.Question;
import org.highwater.lab.simulation.world.Host;

/** Between faults, every coordinator has each flood's notice in time for an alert within 2 s. */
final class FloodsAreNoticed implements Invariant {

  private static final int WITHIN_MS = 1_900;

  @Override
  public void check(Evidence run, Findings findings) {
    for (Evidence.Expected expected : run.expected()) {
      long startMs = run.cluster.traffic.floods.startMs(expected.epoch());
      // A switch that has restarted measures again from the next epoch.
      long calmFromMs = Epochs.startMs(expected.epoch());
      if (expected.asked().question() == Question.FLOODED
          && run.faults.during(calmFromMs, startMs + WITHIN_MS).isEmpty()) {
        for (Host coordinator : run.cluster.coordinatorHosts()) {
          long waitMs =
              run.seen.noticedMs(coordinator, Floods.victimOf(expected.epoch())) - startMs;
          findings.check(
              Promise.NOTICE_COMES,
              waitMs <= WITHIN_MS,
              "%s took %d ms for the flood of %s",
              coordinator,
              waitMs,
              expected);
        }
      }
    }
  }
}
