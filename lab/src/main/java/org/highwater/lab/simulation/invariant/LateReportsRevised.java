package org.highwater.lab.simulation.invariant;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.highwater.core.time.Epochs;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Uplinks;
import org.highwater.lab.simulation.fault.Fault;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.world.Host;

/**
 * A report that arrives up to 30 s after the close is in a revision within 10 s, or within 10 s of
 * the majority's return.
 */
final class LateReportsRevised implements Invariant {
  /**
   * From the guarantees. The checker keeps its own copy, so that a change to the product cannot
   * loosen it.
   */
  private static final int WITHIN_MS = 10_000;

  @Override
  public void check(Evidence run, Findings findings) {
    Map<Long, List<Evidence.Expected>> byEpoch =
        run.expected().stream().collect(Collectors.groupingBy(Evidence.Expected::epoch));
    for (Uplinks.Arrival arrival : run.seen.uplinks.arrivals) {
      long closeMs = Epochs.closeMs(arrival.epoch());
      long dueMs = dueMs(run, Math.max(closeMs, arrival.atMs()));
      if (arrival.atMs() > closeMs + Epochs.LATE_REPORT_MS
          || dueMs > run.endMs
          || isExcused(run, arrival, dueMs)) {
        continue;
      }
      for (Evidence.Expected expected : byEpoch.getOrDefault(arrival.epoch(), List.of())) {
        // A switch that had not heard of a query has no report for it.
        if (arrival.planVersion() >= expected.asked().planned().addedVersion()) {
          findings.check(
              Promise.LATE_REPORTS,
              includes(expected, arrival.from(), dueMs),
              "%s lacks %s, which arrived %d ms after the close",
              expected,
              arrival.from(),
              arrival.atMs() - closeMs);
        }
      }
    }
  }

  /** Nothing can be published without a majority, so the time begins again when that is back. */
  private static long dueMs(Evidence run, long fromMs) {
    List<Fault> faults = run.faults.during(fromMs, fromMs + WITHIN_MS);
    if (run.leaveAMajority(faults)) {
      return fromMs + WITHIN_MS;
    }
    long endMs =
        faults.stream().filter(f -> f.failures() > 0).mapToLong(Fault::endMs).min().orElseThrow();
    return dueMs(run, endMs + Fault.RECOVERY_MS + 1);
  }

  /** If the coordinator that read it fails, only the switch itself can send it again. */
  private boolean isExcused(Evidence run, Uplinks.Arrival arrival, long dueMs) {
    long fromMs = Math.min(arrival.atMs(), Epochs.startMs(arrival.epoch()));
    int failures = Faults.failures(run.faults.during(fromMs, dueMs));
    boolean switchFails =
        run.faults.during(arrival.atMs(), dueMs).stream()
            .anyMatch(
                fault ->
                    fault.endMs() > arrival.atMs() && fault.impaired().contains(arrival.from()));
    return failures > 0 && switchFails;
  }

  private static boolean includes(Evidence.Expected expected, Host device, long byMs) {
    return expected.revisions().stream()
        .anyMatch(
            revision ->
                revision.committedMs() <= byMs
                    && revision.contributors().contains(device.identity().switchId()));
  }
}
