package org.highwater.lab.simulation.invariant;

import java.util.List;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Uplinks;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.Faults;

/**
 * A healthy switch measures a query from its first epoch. Only a query that was saved in the very
 * moment of a fault may be unknown to it, and then only for epochs that begin in an outage.
 */
final class PlanArrives implements Invariant {
  /** For the commit to reach a follower, and the plan its switches, on the slowest network here. */
  private static final int MOMENT_MS = 120;

  /** The longest election in the model of the log. */
  private static final int ELECTION_MS = 800;

  @Override
  public void check(Evidence run, Findings findings) {
    for (Evidence.Expected expected : run.expected()) {
      long savedMs = expected.asked().acknowledgedMs();
      long startMs = Epochs.startMs(expected.epoch());
      if (!run.faults.during(savedMs, savedMs + MOMENT_MS).isEmpty() && isOutage(run, startMs)) {
        continue;
      }
      List<Fault> faults = run.faults.during(Math.min(savedMs, startMs), startMs);
      for (Uplinks.Arrival arrival : run.seen.uplinks.arrivals) {
        if (arrival.epoch() == expected.epoch() && !Faults.impair(faults, arrival.from())) {
          findings.require(
              arrival.planVersion() >= expected.asked().planned().addedVersion(),
              () -> expected + " was not in the plan of " + arrival.from());
        }
      }
    }
  }

  /** The log has no leader as the epoch begins, or two faults keep a switch from it. */
  private static boolean isOutage(Evidence run, long startMs) {
    return !run.seen.leaderless.subSet(startMs, startMs + ELECTION_MS).isEmpty()
        || run.faults.during(startMs, startMs).size() > 1;
  }
}
