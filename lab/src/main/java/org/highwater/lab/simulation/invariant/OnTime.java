package org.highwater.lab.simulation.invariant;

import java.util.List;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.world.Host;

/**
 * While a majority is healthy, each of its coordinators shows every answer within 3 s of the close,
 * by the true time. That holds through an election too.
 */
final class OnTime implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    for (Evidence.Expected expected : run.expected()) {
      long deadlineMs = expected.closeMs() + Epochs.DEADLINE_MS;
      List<Fault> faults = run.faults.during(expected.closeMs(), deadlineMs);
      boolean majority = Faults.failures(faults) <= run.cluster.coordinators.size() / 2;
      if (expected.revisions().isEmpty() || !majority) {
        continue;
      }
      for (Host host : run.cluster.coordinatorHosts()) {
        long readMs = expected.revisions().get(0).readMs().getOrDefault(host, run.endMs);
        if (!Faults.impair(faults, host)) {
          findings.require(
              readMs <= deadlineMs,
              () -> expected + " took " + (readMs - expected.closeMs()) + " ms to show on " + host);
        }
      }
    }
  }
}
