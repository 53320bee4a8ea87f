package org.highwater.lab.bench.score;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.oracle.CountedReports;

/**
 * How much of the healthy network is in revision 0, averaged over answers. Nothing is in a missing
 * one.
 *
 * @param traffic the contributors' share of the records
 * @param busiest the share of the busiest hundredth of the switches
 */
public record Coverage(double switches, double traffic, double busiest) {
  static Coverage of(Outcome outcome, List<ExpectedAnswer> dues) {
    Map<Scope, Long> scopes =
        dues.stream()
            .filter(due -> !due.isMissing())
            .collect(
                Collectors.groupingBy(
                    due -> new Scope(due.epoch(), CountedReports.of(due.answer()).in(due.epoch())),
                    Collectors.counting()));
    double switches = 0;
    double traffic = 0;
    double busiest = 0;
    for (Map.Entry<Scope, Long> scope : scopes.entrySet()) {
      Coverage one = of(outcome, scope.getKey().epoch(), scope.getKey().contributors());
      switches += one.switches * scope.getValue();
      traffic += one.traffic * scope.getValue();
      busiest += one.busiest * scope.getValue();
    }
    return new Coverage(switches / dues.size(), traffic / dues.size(), busiest / dues.size());
  }

  private static Coverage of(Outcome outcome, long epoch, DeviceSet contributors) {
    DeviceSet expected = outcome.expectedIn(epoch);
    if (contributors.containsAll(expected)) {
      return new Coverage(1, 1, 1);
    }
    long[] all = records(outcome, epoch, expected);
    long[] present = records(outcome, epoch, expected.intersect(contributors));
    long busyFrom = all[all.length - Math.max(1, all.length / 100)];
    return new Coverage(
        (double) present.length / all.length,
        (Arrays.stream(present).sum() + 1.0) / (Arrays.stream(all).sum() + 1.0),
        (double) Arrays.stream(present).filter(records -> records >= busyFrom).count()
            / Arrays.stream(all).filter(records -> records >= busyFrom).count());
  }

  private static long[] records(Outcome outcome, long epoch, DeviceSet devices) {
    return devices.stream()
        .mapToLong(id -> outcome.workload().records(id, outcome.trafficEpoch().applyAsLong(epoch)))
        .sorted()
        .toArray();
  }

  private record Scope(long epoch, DeviceSet contributors) {}
}
