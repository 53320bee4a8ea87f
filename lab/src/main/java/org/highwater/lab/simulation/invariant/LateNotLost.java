package org.highwater.lab.simulation.invariant;

import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.world.Host;

/**
 * Pauses and cuts, however many, make a switch late and no more: if it was never killed, and could
 * report within 30 s of the close, it is in the last revision. Even a long outage of the
 * coordinators loses nothing that fits in its send buffer.
 */
final class LateNotLost implements Invariant {
  /** Leaves a switch time to reconnect before its report is 30 s late. */
  private static final int BACK_WITHIN_MS = Epochs.LATE_REPORT_MS - 2 * Fault.RECOVERY_MS;

  @Override
  public void check(Evidence run, Findings findings) {
    for (Evidence.Owed owed : run.owed()) {
      if (owed.revisions().isEmpty() || owed.closeMs() > run.endMs - 10_000) {
        continue;
      }
      Answer last = owed.revisions().get(owed.revisions().size() - 1).answer();
      for (Host device : run.cluster.switches) {
        if (!isExcused(run, owed, device)) {
          findings.require(
              last.contributors().contains(device.identity().switchId()),
              () -> owed + " lacks " + device + " for good");
        }
      }
    }
  }

  private static boolean isExcused(Evidence run, Evidence.Owed owed, Host device) {
    long startMs = Epochs.startMs(owed.epoch());
    List<Fault> faults = run.faults.during(startMs, owed.closeMs() + Epochs.LATE_REPORT_MS);
    List<Fault> kills = faults.stream().filter(fault -> fault.kind().kills()).toList();
    boolean keptAway =
        faults.stream().anyMatch(fault -> fault.endMs() > owed.closeMs() + BACK_WITHIN_MS);
    boolean alone = faults.size() == 1 && !Faults.impair(faults, device);
    boolean overflows =
        run.cluster.traffic.isBusy(device.identity().switchId()) && !faults.isEmpty();
    // It measures by the plan that it has, and cannot go back for a query that it hears of later.
    boolean uninformed =
        !run.faults.during(owed.asked().acknowledgedMs(), startMs).isEmpty()
            && run.seen.uplinks.arrivals.stream()
                .anyMatch(
                    arrival ->
                        arrival.from() == device
                            && arrival.epoch() == owed.epoch()
                            && arrival.planVersion() < owed.asked().planned().addedVersion());
    // With a wrong clock, the epochs that a restart costs it are others than the true time says.
    boolean restartedElsewhen =
        faults.stream().anyMatch(fault -> fault.kind() == FaultKind.SKEW_SWITCH)
            && run.faults.during(startMs - 10_000, startMs).stream()
                .anyMatch(fault -> fault.kind().kills() && fault.impaired().contains(device));
    return overflows
        || restartedElsewhen
        || uninformed
        || Faults.impair(kills, device)
        || (!alone && (keptAway || Faults.failures(kills) > 1));
  }
}
