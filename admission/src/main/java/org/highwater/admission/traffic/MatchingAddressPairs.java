package org.highwater.admission.traffic;

import static org.highwater.core.flow.HeaderVariety.values;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.highwater.admission.traffic.FilterSelectivity.Matches;
import org.highwater.core.flow.HeaderVariety;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Filter;

/**
 * Estimates the address pairs that have any packet that passes a filter, from {@link
 * TrafficStats#pairSample}. A row has one flow of its pair, picked at random. So where the fields
 * that the filter reads took k values, a matching row stands for up to k pairs.
 */
final class MatchingAddressPairs {
  private MatchingAddressPairs() {}

  /** Empty unless every switch has sampled its pairs, and the filter reads only the header. */
  static Optional<Matches> of(TrafficSnapshot snapshot, Filter filter) {
    if (!snapshot.pairSamples.recent().coversEverySwitch() || !readsOnlyHeader(filter)) {
      return Optional.empty();
    }
    FilterSelectivity selectivity = snapshot.pairSamples.forFilter(filter, Map.of());
    int[] rows = selectivity.sample.select(filter);
    double pairsEach =
        IntStream.of(rows)
            .map(row -> valuesRead(filter, (int) selectivity.sample.packets[row]))
            .average()
            .orElse(1);
    SwitchFigure all = snapshot.onlyAt(filter, snapshot.switchAddressPairs);
    Matches ofRows = selectivity.of(rows, all);
    return Optional.of(
        new Matches(
            times(ofRows.highest(), pairsEach, all.highest),
            times(ofRows.sums(), pairsEach, all.sums),
            Arrays.stream(ofRows.variances()).map(each -> pairsEach * pairsEach * each).toArray()));
  }

  private static boolean readsOnlyHeader(Filter filter) {
    return filter
        .onAnyDevice()
        .equals(
            new Filter(
                List.of(),
                List.of(),
                filter.srcPort(),
                filter.dstPort(),
                filter.proto(),
                filter.flagMask(),
                filter.flagValue()));
  }

  private static int valuesRead(Filter filter, int variety) {
    int ports =
        Math.max(
            filter.srcPort().isEmpty() ? 1 : values(variety, HeaderVariety.SRC_PORT),
            filter.dstPort().isEmpty() ? 1 : values(variety, HeaderVariety.DST_PORT));
    int protocols = filter.proto().isEmpty() ? 1 : values(variety, HeaderVariety.PROTO);
    // Both ports and the protocol change together, with the connection.
    return Math.max(ports, protocols)
        * (filter.flagMask() == 0 ? 1 : values(variety, HeaderVariety.FLAGS));
  }

  private static double[] times(double[] amounts, double factor, double[] most) {
    double[] products = new double[amounts.length];
    Arrays.setAll(products, at -> Math.min(most[at], factor * amounts[at]));
    return products;
  }
}
