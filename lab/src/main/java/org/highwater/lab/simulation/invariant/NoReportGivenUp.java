package org.highwater.lab.simulation.invariant;

import java.util.List;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.world.Host;

/**
 * Whatever befalls the coordinators, and for however long, each switch is in the last revision of
 * each epoch. Only these excuse it: its own death or long absence, or a query that it had not heard
 * of. It needs a run that has been calm for long enough to send every backlog.
 */
public final class NoReportGivenUp implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    for (Evidence.Expected expected : run.expected()) {
      for (Host device : run.cluster.switches) {
        if (!isExcused(run, expected, device)) {
          findings.require(
              expected.revisions().stream()
                  .anyMatch(each -> each.contributors().contains(device.identity().switchId())),
              () -> expected + " lacks " + device + " for good");
        }
      }
    }
  }

  private static boolean isExcused(Evidence run, Evidence.Expected expected, Host device) {
    long startMs = Epochs.startMs(expected.epoch());
    List<Fault> faults = run.faults.during(startMs, run.endMs);
    long backByMs = expected.closeMs() + LateNotLost.BACK_WITHIN_MS;
    return LateNotLost.wasKilled(run, device, startMs, faults)
        || run.faults.during(startMs, backByMs).stream()
            .filter(fault -> fault.kind() != FaultKind.CUT_MINORITY)
            .anyMatch(fault -> fault.impaired().contains(device) && fault.endMs() > backByMs)
        || LateNotLost.wasUninformed(run, expected, device);
  }
}
