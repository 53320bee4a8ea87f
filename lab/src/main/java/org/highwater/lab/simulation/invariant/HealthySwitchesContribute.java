package org.highwater.lab.simulation.invariant;

import java.util.List;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.world.Host;

/** Wherever the deadline holds, revision 0 has every switch that was not hit. */
final class HealthySwitchesContribute implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    for (Evidence.Expected expected : run.expected()) {
      List<Fault> faults =
          run.faults.during(
              Epochs.startMs(expected.epoch()), expected.closeMs() + Epochs.DEADLINE_MS);
      if (expected.revisions().isEmpty() || !isPromised(run, expected.closeMs())) {
        continue;
      }
      DeviceSet contributors = expected.revisions().get(0).contributors();
      for (Host device : run.cluster.switches) {
        if (!Faults.impair(faults, device)) {
          findings.require(
              contributors.contains(device.identity().switchId()),
              () -> expected + " lacks " + device + " in revision 0");
        }
      }
    }
  }

  private static boolean isPromised(Evidence run, long closeMs) {
    List<Fault> faults = run.faults.during(closeMs, closeMs + Epochs.DEADLINE_MS);
    return Faults.failures(faults) <= run.cluster.coordinators.size() / 2;
  }
}
