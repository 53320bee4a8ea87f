package org.highwater.admission.stats;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Budgets;

/**
 * Limits what the word of any one switch can do to admission. A query must fit at every switch, so
 * one false statistics message could otherwise have all queries refused.
 *
 * <p>A switch is <em>out of line</em> if one of its figures is large in itself and over four times
 * that of any other switch. Its statistics messages are then winsorised: each figure counts as at
 * most four times the next largest. Two switches that agree are believed, and so is the only switch
 * of a fleet, and any that the configuration trusts. An honest switch that is far busier than all
 * others looks the same as a liar, so the switch is named to the operators.
 *
 * <p>If some real switch could have its figures, it is <em>doubted</em>: queries that would run on
 * it are priced as if they were true, and all others as if they were not.
 */
public final class OutlierLimit {
  private static final int MAX_TIMES_THE_NEXT = 4;

  /** No switch has over so many times any ordinary figure: it would carry 51.2 Tbit/s. */
  private static final int MAX_TIMES_ORDINARY = 512;

  /**
   * Figures of a statistics message that raise the cost of queries, and what any switch may claim
   * of each.
   */
  private enum Figure {
    RECORDS("records", TrafficStats::records, 2_000_000),
    /** A link of 100 Gbit/s can carry so many packets and bytes in an epoch. */
    PACKETS("packets", TrafficStats::packets, 750_000_000),
    BYTES("bytes", TrafficStats::bytes, 62_500_000_000L),
    FLOWS("flows", TrafficStats::flows, 1_000_000),
    ADDRESS_PAIRS("address pairs", TrafficStats::addressPairs, 1_000_000),
    /** A switch that is behind makes more reports than its uplink can carry. */
    REPORT_BYTES("bytes of reports", TrafficStats::reportBytes, 2 * Budgets.REPORT_BYTES_PER_EPOCH);

    final String unit;

    @SuppressWarnings("ImmutableEnumChecker")
    final ToLongFunction<TrafficStats> claimed;

    final long ordinary;

    Figure(String unit, ToLongFunction<TrafficStats> claimed, long ordinary) {
      this.unit = unit;
      this.claimed = claimed;
      this.ordinary = ordinary;
    }
  }

  private final Map<Figure, Long> limits = new EnumMap<>(Figure.class);
  private final Map<Integer, String> implausible = new TreeMap<>();
  private final List<TrafficStats> believed = new ArrayList<>();
  private final List<TrafficStats> winsorised = new ArrayList<>();
  private final BitSet doubted = new BitSet();

  public OutlierLimit(List<TrafficStats> recentStats, DeviceSet enrolled, DeviceSet trusted) {
    for (Figure figure : Figure.values()) {
      limits.put(figure, limit(figure, recentStats));
    }
    Predicate<TrafficStats> isTrusted =
        stats -> enrolled.size() == 1 || trusted.contains(stats.device());
    recentStats.stream().filter(isTrusted.negate()).forEach(this::check);
    implausible.keySet().forEach(doubted::set);
    recentStats.stream()
        .filter(OutlierLimit::isImpossible)
        .forEach(stats -> doubted.clear(stats.device()));
    for (TrafficStats stats : recentStats) {
      TrafficStats capped =
          isTrusted.test(stats)
              ? stats
              : limited(stats, enrolled.size(), figure -> capped(figure, stats));
      winsorised.add(capped);
      believed.add(
          doubted.get(stats.device())
              ? limited(stats, enrolled.size(), figure -> figure.claimed.applyAsLong(stats))
              : capped);
    }
  }

  private static boolean isImpossible(TrafficStats stats) {
    for (Figure figure : Figure.values()) {
      if (figure.claimed.applyAsLong(stats) > MAX_TIMES_ORDINARY * figure.ordinary) {
        return true;
      }
    }
    return false;
  }

  public DeviceSet doubted() {
    return DeviceSet.copyOf(doubted);
  }

  /** With every switch that is out of line cut down. */
  public List<TrafficStats> winsorised() {
    return winsorised;
  }

  /** With the doubted switches' figures in full. */
  public List<TrafficStats> believed() {
    return believed;
  }

  /** For each switch that was not believed, a sentence that says why. */
  public Map<Integer, String> implausible() {
    return implausible;
  }

  private static long limit(Figure figure, List<TrafficStats> recentStats) {
    int leader = -1;
    long largest = 0;
    long largestOfOthers = 0;
    for (TrafficStats stats : recentStats) {
      long claim = figure.claimed.applyAsLong(stats);
      if (stats.device() != leader) {
        largestOfOthers = Math.max(largestOfOthers, Math.min(claim, largest));
      }
      if (claim > largest) {
        largest = claim;
        leader = stats.device();
      }
    }
    return (long) (MAX_TIMES_THE_NEXT * (double) largestOfOthers);
  }

  private static TrafficStats limited(
      TrafficStats stats, int switches, ToLongFunction<Figure> figures) {
    long records = figures.applyAsLong(Figure.RECORDS);
    long packets = figures.applyAsLong(Figure.PACKETS);
    long bytes = figures.applyAsLong(Figure.BYTES);
    // Rows of all switches are pooled, so a switch must not supply more than its part of them.
    int rows = Budgets.sampleSize(Long.MAX_VALUE, switches);
    return new TrafficStats(
        stats.device(),
        stats.epoch(),
        stats.planVersion(),
        records,
        packets,
        bytes,
        within(first(rows, stats.sample()), packets, bytes),
        first(rows, stats.flowSample()),
        first(Budgets.pairSampleSize(Long.MAX_VALUE, switches), stats.pairSample()),
        figures.applyAsLong(Figure.FLOWS),
        figures.applyAsLong(Figure.ADDRESS_PAIRS),
        stats.countersPeak(),
        stats.countersNeeded(),
        (int) figures.applyAsLong(Figure.REPORT_BYTES),
        stats.sampledPairs(),
        stats.throttled(),
        stats.input(),
        stats.helpers(),
        stats.forecast(),
        new TrafficStats.LargeRecords(
            within(first(Budgets.largeSampleSize(rows), stats.large().sample()), packets, bytes),
            Math.min(bytes, stats.large().thresholdBytes())));
  }

  private long capped(Figure figure, TrafficStats stats) {
    long claim = figure.claimed.applyAsLong(stats);
    return implausible.containsKey(stats.device())
        ? Math.min(claim, requireNonNull(limits.get(figure)))
        : claim;
  }

  private void check(TrafficStats stats) {
    for (Figure figure : Figure.values()) {
      long claim = figure.claimed.applyAsLong(stats);
      if (claim > Math.max(figure.ordinary, requireNonNull(limits.get(figure)))) {
        implausible.computeIfAbsent(
            stats.device(),
            device ->
                String.format(
                    Locale.ROOT,
                    "Switch %d claims %,d %s an epoch, far more than any other, and admission counts %,d"
                        + " for queries that leave it out, or for all if no switch could have so many."
                        + " If the claim is true, add the switch to admission.trusted_switches."
                        + " If not, revoke its certificate.",
                    device,
                    claim,
                    figure.unit,
                    limits.get(figure)));
      }
    }
  }

  private static List<SampledRecord> first(int rows, List<SampledRecord> sample) {
    return sample.size() <= rows ? sample : sample.subList(0, rows);
  }

  /** A sample cannot hold more traffic than the switch that it was drawn from. */
  private static List<SampledRecord> within(List<SampledRecord> sample, long packets, long bytes) {
    for (int row = 0; row < sample.size(); row++) {
      packets -= sample.get(row).packets();
      bytes -= sample.get(row).bytes();
      if (packets < 0 || bytes < 0) {
        return sample.subList(0, row);
      }
    }
    return sample;
  }
}
