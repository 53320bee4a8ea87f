package org.highwater.admission.traffic;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.highwater.core.catalog.Fleet.Forecast;
import org.highwater.core.flow.TrafficMix;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Filter;

/**
 * Decides whether a snapshot may stand for the epoch after it, so that a request need not wait for
 * that epoch's statistics. An envelope has headroom for ordinary change, and a switch sends a
 * forecast before the close if its traffic has changed by more.
 */
public final class UnchangedTraffic {
  /** In a large fleet some switch's records always change, which moves no envelope. */
  private static final double MOST_RESHAPED_PART = 0.02;

  /**
   * Large flows make a tenth of the light switches forecast more bytes in every epoch. While they
   * expect no more than this part of the traffic, the whole stays within the default headroom.
   */
  private static final double MOST_SURGING_PART = 0.25;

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
      List<Filter> filters, FilteredTrafficCache traffic, Plan plan, List<Forecast> forecasts) {
    return isNegligible(forecasts, Forecast::packets, traffic.snapshot.switchPackets)
        && isNegligible(forecasts, Forecast::bytes, traffic.snapshot.switchBytes)
        && filters.stream()
            .distinct()
            .allMatch(
                filter ->
                    traffic.sampledRecords(filter, plan) >= FEWEST_RECORDS
                        && !namesAny(filter, forecasts));
  }

  /** An envelope covers the total, and the busiest switch too. */
  private static boolean isNegligible(
      List<Forecast> forecasts, ToDoubleFunction<Forecast> figure, SwitchFigure known) {
    double total = Arrays.stream(known.sums).sum();
    double busiest = Arrays.stream(known.highest).max().orElse(0);
    DoubleSummaryStatistics all = forecasts.stream().mapToDouble(figure).summaryStatistics();
    double reshaped = forecasts.stream().filter(Forecast::reshaped).mapToDouble(figure).sum();
    return reshaped <= MOST_RESHAPED_PART * total
        && all.getSum() <= MOST_SURGING_PART * total
        && all.getMax() <= TrafficMix.NOTABLE_RISE * busiest;
  }

  private static boolean namesAny(Filter filter, List<Forecast> forecasts) {
    return !filter.device().isEmpty()
        && forecasts.stream().anyMatch(one -> filter.includesDevice(one.device()));
  }
}
