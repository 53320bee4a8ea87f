package org.highwater.admission.traffic;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.DoubleStream;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Filter;

/**
 * Decides whether a snapshot may stand for the epoch after it, so that a request need not wait for
 * that epoch's statistics. An envelope has headroom for ordinary change, and a switch sends a
 * forecast before the close if its traffic has changed by more.
 */
public final class UnchangedTraffic {
  /** In a large fleet some light switch always has a burst, which changes no envelope. */
  private static final double NEGLIGIBLE_PART = 0.01;

  /**
   * A filter with fewer sampled records may be that of a flood which has just begun, and which is
   * too thinly spread for any one switch to notice.
   */
  private static final int FEWEST_RECORDS = 4;

  private UnchangedTraffic() {}

  /**
   * @param forecasts of the epoch after the snapshot's
   */
  public static boolean holdsFor(
      List<Filter> filters, FilteredTrafficCache traffic, Plan plan, List<TrafficStats> forecasts) {
    TrafficSnapshot snapshot = traffic.snapshot;
    return isNegligible(
            forecasts.stream().mapToDouble(TrafficStats::packets), snapshot.switchPackets)
        && isNegligible(forecasts.stream().mapToDouble(TrafficStats::bytes), snapshot.switchBytes)
        && filters.stream()
            .distinct()
            .allMatch(
                filter ->
                    traffic.sampledRecords(filter, plan) >= FEWEST_RECORDS
                        && !namesAny(filter, forecasts));
  }

  /** An envelope covers the total, and the busiest switch too. */
  private static boolean isNegligible(DoubleStream forecasts, SwitchFigure known) {
    DoubleSummaryStatistics changed = forecasts.summaryStatistics();
    return changed.getSum() <= NEGLIGIBLE_PART * Arrays.stream(known.sums).sum()
        && changed.getMax() <= Arrays.stream(known.highest).max().orElse(0);
  }

  private static boolean namesAny(Filter filter, List<TrafficStats> forecasts) {
    return !filter.device().isEmpty()
        && forecasts.stream().anyMatch(one -> filter.includesDevice(one.device()));
  }
}
