package org.highwater.lab.simulation.invariant;

import java.util.List;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Observations;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.world.Host;

/**
 * Pauses and cuts, however many, make a switch late and no more: if it was never killed, and could
 * report within 30 s of the close, it is in the last revision. Even a long outage of the
 * coordinators loses nothing.
 */
final class LateNotLost implements Invariant {
  /** Leaves a switch time to reconnect before its report is 30 s late. */
  static final int BACK_WITHIN_MS = Epochs.LATE_REPORT_MS - 2 * Fault.RECOVERY_MS;

  @Override
  public void check(Evidence run, Findings findings) {
    for (Evidence.Expected expected : run.expected()) {
      if (expected.revisions().isEmpty() || expected.closeMs() > run.endMs - 10_000) {
        continue;
      }
      Observations.Revision last = expected.revisions().getLast();
      for (Host device : run.cluster.switches) {
        if (!isExcused(run, expected, device)) {
          findings.require(
              last.contributors().contains(device.identity().switchId()),
              () -> expected + " lacks " + device + " for good");
        }
      }
    }
  }

  private boolean isExcused(Evidence run, Evidence.Expected expected, Host device) {
    long startMs = Epochs.startMs(expected.epoch());
    List<Fault> faults = run.faults.during(startMs, expected.closeMs() + Epochs.LATE_REPORT_MS);
    if (wasKilled(run, device, startMs, faults) || wasUninformed(run, expected, device)) {
      return true;
    }
    if (faults.size() == 1 && !Faults.impair(faults, device)) {
      return false;
    }
    return faults.stream().anyMatch(fault -> fault.endMs() > expected.closeMs() + BACK_WITHIN_MS);
  }

  /** A restart costs more epochs if it then cannot get a plan, or if its clock is wrong. */
  static boolean wasKilled(Evidence run, Host device, long startMs, List<Fault> faults) {
    for (Fault kill : run.faults.all()) {
      if (kill.kind().kills() && kill.impaired().contains(device) && kill.startMs() < startMs) {
        List<Fault> atRestart =
            faults.stream()
                .filter(other -> other.overlaps(kill.endMs(), kill.endMs() + 2_000))
                .toList();
        if (Faults.impair(atRestart, device)
            || Faults.failures(atRestart) > run.cluster.coordinators.size() / 2) {
          return true;
        }
      }
    }
    return Faults.impair(faults.stream().filter(fault -> fault.kind().kills()).toList(), device);
  }

  /** One that was itself cut off cannot go back for a query that it hears of later. */
  static boolean wasUninformed(Evidence run, Evidence.Expected expected, Host device) {
    Observations.Asked asked = expected.asked();
    long startMs = Epochs.startMs(expected.epoch());
    return Faults.impair(
            run.faults.during(Math.min(asked.acknowledgedMs(), startMs), startMs), device)
        && run.seen.uplinks.arrivals.stream()
            .anyMatch(
                arrival ->
                    arrival.from() == device
                        && arrival.epoch() == expected.epoch()
                        && arrival.planVersion() < asked.planned().addedVersion());
  }
}
