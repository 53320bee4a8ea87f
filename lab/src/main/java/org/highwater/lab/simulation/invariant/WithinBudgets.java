package org.highwater.lab.simulation.invariant;

import org.highwater.core.plan.Budgets;
import org.highwater.lab.simulation.cluster.Uplinks;
import org.highwater.lab.simulation.world.Host;

/** No switch exceeds its counters or its uplink, with resends, handshakes and restarts. */
final class WithinBudgets implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    for (Host device : run.cluster.switches) {
      Uplinks.Use use = run.seen.uplinks.of(device);
      findings.require(
          use.peakBytesPerSecond() <= Budgets.UPLINK_BYTES_PER_SECOND,
          () -> device + " sent " + use.peakBytesPerSecond() + " bytes in a second");
      findings.require(
          use.countersPeak() <= Budgets.COUNTERS,
          () -> device + " used " + use.countersPeak() + " counters");
    }
  }
}
