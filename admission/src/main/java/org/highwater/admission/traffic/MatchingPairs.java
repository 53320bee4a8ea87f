package org.highwater.admission.traffic;

import static org.highwater.core.flow.HeaderVariety.values;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.highwater.admission.traffic.FilterSelectivity.Matches;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.HeaderVariety;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Filter;
import org.jspecify.annotations.Nullable;

/**
 * How many distinct pairs pass a filter at each switch: the likely number, and the most that the
 * samples leave possible.
 *
 * <p>No sample of flows can tell a pair that has one flow from a pair that has a few, and a mixture
 * of traffic has both kinds in any proportion (Charikar, Chaudhuri, Motwani and Narasayya 2000). So
 * the likely number, which supposes that all traffic is alike, can be many times too low. The
 * ceiling supposes nothing: each sampled flow whose pair is seen only once stands for as many pairs
 * as flows.
 */
final class MatchingPairs {
  /**
   * A pair can have many flows, but a filter can pick those that have one. So the switch's mean is
   * believed only up to this, which the default headroom makes up for.
   */
  private static final double MAX_FLOWS_A_PAIR = 2;

  /** The ceiling allows for so many standard errors of the sampled flows, or address pairs. */
  private static final double CEILING_ERRORS = 2.5;

  /** The relative standard error of a switch's own count of its flows or address pairs. */
  private static final double SKETCH_ERROR = 0.028;

  /** So many rows give a part to within 1%. */
  private static final int ENOUGH_ROWS = 4_096;

  /** Those that pass the filter, if the switches' samples of address pairs can tell. */
  final Optional<Matches> addressPairs;

  private final TrafficSnapshot snapshot;
  private final Filter filter;
  private final KeyFields pair;
  private final FilterSelectivity selectivity;
  private final int[] rows;
  private final Matches flows;
  private final double v6Share;
  private final DistinctKeyCurve curve;

  /** Only a new envelope needs it. */
  private volatile EpochSample.@Nullable Amount ceiling;

  /**
   * @param pair the fields of the key and the items
   * @param rows the sampled flows that pass the filter
   * @param flows how many those stand for
   */
  MatchingPairs(
      TrafficSnapshot snapshot,
      Filter filter,
      KeyFields pair,
      FilterSelectivity selectivity,
      int[] rows,
      Matches flows,
      double v6Share) {
    this.snapshot = snapshot;
    this.filter = filter;
    this.pair = pair;
    this.selectivity = selectivity;
    this.rows = rows;
    this.flows = flows;
    this.v6Share = v6Share;
    curve = new DistinctKeyCurve(selectivity.sample, rows, pair, v6Share);
    addressPairs =
        filter.onAnyDevice().equals(Filter.ALL) || !pair.isAddressesOnly()
            ? Optional.empty()
            : sampledAddressPairs(snapshot, filter);
  }

  /** By place, the highest of its switches. */
  double[] likely() {
    return addressPairs.map(this::likelyAmong).orElseGet(this::likelyOfFlows);
  }

  /** Prefixes of the addresses make fewer pairs. */
  private double[] likelyAmong(Matches known) {
    DistinctKeyCurve ofAddresses =
        new DistinctKeyCurve(selectivity.sample, rows, KeyFields.ADDRESS_PAIR, v6Share);
    double[] pairs = new double[snapshot.places.length];
    for (int at : snapshot.places) {
      double flowsAt = Math.max(1, flows.highest()[at]);
      pairs[at] =
          known.highest()[at] * Math.min(1, curve.keysIn(flowsAt) / ofAddresses.keysIn(flowsAt));
    }
    return pairs;
  }

  private double[] likelyOfFlows() {
    // A pair's flows differ in ports and in flags, which are taken to count alike.
    double alike = (pair.isAddressesOnly() ? 0.5 : 0) + (filter.flagMask() == 0 ? 0.5 : 0);
    double lone = partWithoutOwnPort();
    double[] pairs = new double[snapshot.places.length];
    for (int at : snapshot.places) {
      double draws = flows.highest()[at];
      double estimate = curve.keysIn(draws) * snapshot.pairCorrection[at];
      double flowsAPair = snapshot.flows[at] / Math.max(1, snapshot.addressPairs[at]);
      double repeats = Math.pow(Math.clamp(flowsAPair, 1, MAX_FLOWS_A_PAIR), alike);
      double aFlow = lone + (1 - lone) / repeats;
      pairs[at] = Math.min(counted().highest[at], Math.min(draws * aFlow, estimate));
    }
    return pairs;
  }

  /** As in ICMP or a tunnel. The pair of such a flow has no other like it. */
  private double partWithoutOwnPort() {
    int stride = 1 + rows.length / ENOUGH_ROWS;
    double passing = 0;
    double looked = 0;
    for (int i = 0; i < rows.length; i += stride, looked++) {
      long header = selectivity.sample.header[rows[i]];
      passing += Header.srcPort(header) == Header.dstPort(header) ? 1 : 0;
    }
    return passing / Math.max(1, looked);
  }

  /** What each switch has counted of all its traffic, which its pairs cannot outnumber. */
  private SwitchFigure counted() {
    return pair.isAddressesOnly() ? snapshot.switchAddressPairs : snapshot.switchFlows;
  }

  /** What the pairs are unlikely to be above, however the flows are spread over them. */
  EpochSample.Amount ceiling() {
    EpochSample.Amount known = ceiling;
    if (known == null) {
      known = findCeiling();
      ceiling = known;
    }
    return known;
  }

  private EpochSample.Amount findCeiling() {
    Matches once = selectivity.of(rowsSeenOnce(), snapshot.onlyAt(filter, snapshot.switchFlows));
    Matches among = addressPairs.orElse(flows);
    double onceMargin = margin(once.error());
    double amongMargin = margin(among.error());
    double countedMargin = margin(0);
    double domain = pair.domainWithin(filter);
    double total = 0;
    double busiest = 0;
    for (int at : snapshot.places) {
      // The pairs that repeat in the sample are few, and the curve knows them well.
      double repeating = curve.keysIn(flows.highest()[at]);
      int switches = snapshot.groups.members[at].length;
      busiest =
          Math.max(
              busiest,
              least(
                  onceMargin * once.highest()[at] + repeating,
                  amongMargin * among.highest()[at],
                  countedMargin * counted().highest[at],
                  domain));
      total +=
          least(
              onceMargin * once.sums()[at] + repeating * switches,
              amongMargin * among.sums()[at],
              countedMargin * counted().sums[at],
              domain * switches);
    }
    return new EpochSample.Amount(total, busiest);
  }

  private static double least(double... limits) {
    return Arrays.stream(limits).min().orElseThrow();
  }

  /** The upper end of the score interval of a Poisson count, over that count. */
  private static double margin(double samplingError) {
    double half = CEILING_ERRORS * Math.hypot(samplingError, SKETCH_ERROR) / 2;
    return Math.pow(half + Math.hypot(1, half), 2);
  }

  /** The matching rows whose pair no other has. */
  private int[] rowsSeenOnce() {
    long[] pairs = new long[rows.length];
    Arrays.setAll(pairs, i -> pair.fingerprint(selectivity.sample, rows[i]));
    Long2IntOpenHashMap times = new Long2IntOpenHashMap(pairs.length);
    for (long each : pairs) {
      times.addTo(each, 1);
    }
    return IntStream.range(0, rows.length)
        .filter(i -> times.get(pairs[i]) == 1)
        .map(i -> rows[i])
        .toArray();
  }

  /**
   * The address pairs that have any packet that passes the filter, from {@link
   * TrafficStats#pairSample}. A row has one flow of its pair, picked at random. So where the fields
   * that the filter reads took k values, a matching row stands for up to k pairs. Empty unless
   * every switch has sampled its pairs, and the filter reads only the header.
   */
  private static Optional<Matches> sampledAddressPairs(TrafficSnapshot snapshot, Filter filter) {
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
