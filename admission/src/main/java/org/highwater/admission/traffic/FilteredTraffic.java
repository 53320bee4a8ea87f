package org.highwater.admission.traffic;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.admission.traffic.FilterSelectivity.Matches;
import org.highwater.core.flow.Header;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot's traffic as one measurement would see it. Arrays are indexed by place, and hold the
 * highest figure of its switches.
 */
public final class FilteredTraffic {
  /**
   * At least this part of the keys is taken to repeat, and more if the rows are too few to show a
   * key twice. All four were fitted in journal/shares-over-windows.md.
   */
  private static final double LEAST_REPEATING_PART = 0.16;

  private static final double DOUBTFUL_PART = 0.25;
  private static final int FEW_ROWS = 100;
  private static final double REPEATS_MARGIN = 1.2;

  // The next six were chosen so that under 1% of the mix's envelopes are below the next epoch's
  // traffic on each of six workloads. `lab study coverage` measures that, and
  // journal/envelope-coverage.md has the other choices.

  /**
   * A count of pairs is taken to be low by at most so many standard errors of its sampled flows.
   */
  private static final double ERRORS_OF_FLOWS = 5;

  /** Sampled address pairs need less, since no guess at the flows of a pair comes in. */
  private static final double ERRORS_OF_PAIRS = 2.5;

  /** The same for bytes or packets, whose flows' sizes have a heavy tail. */
  private static final double SUM_ERRORS = 10;

  /** A fast link's packets have no such tail. */
  private static final double ERRORS_OF_PACKETS = 4;

  /**
   * Even an exact sum says little of the next epoch if it has few flows, since one new flow can
   * outweigh them all. It may grow by so many times one over the root of their number.
   */
  private static final double FLOW_ERRORS = 100;

  /** However many rows match, the flows that they missed may carry this part of the traffic. */
  private static final double MIN_MISSED = 0.6;

  /**
   * A low estimate is so many standard errors below the sample's. Up to four heavy records that the
   * sample has by chance then count for nothing.
   */
  private static final double LOW_ERRORS = 2;

  /** So many rows give a part to within 1%. */
  private static final int ENOUGH_ROWS = 4_096;

  /** So many rows of like sizes give a part to within a seventh. */
  private static final int TELLING_ROWS = 50;

  /** A bare TCP segment over IPv4. */
  static final double FLOOD_PACKET_BYTES = 40;

  public final TrafficSnapshot snapshot;

  /** The records, flows or address pairs that the mass rests on. */
  private final Matches estimated;

  /** By how many of their standard errors they may be too few. */
  private final double standardErrors;

  /** Null for a sum. */
  private final @Nullable MatchingPairs pairs;

  final TrafficSample sample;

  /** Whether any sampled row passes the filter. */
  public final boolean seen;

  /** How many do. */
  public final int rows;

  /** Which do, in order; null for a measurement that takes every record of its switches. */
  final int @Nullable [] matchingRows;

  /** Records for a sum, flows for a distinct count. */
  public final double[] draws;

  /** In the measure: bytes, packets or distinct pairs. */
  public final double[] mass;

  /** How many times {@link #draws} all of a place's switches have together; 1 for a lone switch. */
  public final double[] multiplicity;

  /** {@link #mass} and {@link #whole}, added up over a place's switches. */
  final double[] massSums;

  final double @Nullable [] wholeSums;

  /** The switch's whole traffic in the measure; null for a distinct count. */
  public final double @Nullable [] whole;

  public final double total;
  public final double wholeTotal;
  public final double busiest;
  public final double wholeBusiest;

  /** Matching flows in the network. */
  public final double flows;

  /** Null for a distinct count. */
  public final @Nullable RecordWeights weights;

  /** At one switch. */
  public final DistinctKeyCurve keys;

  /** The same, unless the device is part of the key. */
  public final DistinctKeyCurve networkKeys;

  public final double keyBytes;

  /** How many different keys one switch could see. */
  public final double keyDomain;

  private final double networkKeyDomain;

  /** What the smallest packet of a flood adds to the measure. */
  public final double floodPacket;

  /** The part of its records that are IPv6. */
  public final double v6Share;

  /** What a switch's keys cannot outnumber: its address pairs or its flows. */
  private final double[] distinctAt;

  /** How many times more flows its records have than as many of all records would; at least 1. */
  private final double shortFlowFactor;

  /** Some of the heavier records: their keys, and how many the network has at most. */
  private record HeavyRecords(DistinctKeyCurve keys, double records) {}

  /** Only windows need them. */
  private final Supplier<List<HeavyRecords>> findHeavyRecords;

  private volatile @Nullable List<HeavyRecords> heavyRecords;

  /** What a filter has matched in one of the last epochs, at least. */
  private final EpochSample.Amount shown;

  /** A sum in the last whole epoch: exact without a filter, and otherwise a low estimate. */
  private final double inLastEpoch;

  /** The size of one more record that it may well have matched. */
  private final double unseenRecord;

  private final boolean isInBytes;

  /** No number until a window has needed it. */
  private volatile double heaviestSample = Double.NaN;

  /** Null until sampled input has needed it. */
  private volatile SampledInputs.@Nullable Matches sampledMatches;

  FilteredTraffic(
      TrafficSnapshot snapshot, Measurement measurement, Map<String, PrefixList> lists) {
    this.snapshot = snapshot;
    boolean distinct = measurement.measure().isDistinct();
    Filter filter = measurement.filter();
    boolean unfiltered = filter.onAnyDevice().equals(Filter.ALL);
    FilterSelectivity selectivity =
        (distinct ? snapshot.flowSamples : snapshot.recordSamples).forFilter(filter, lists);
    sample = selectivity.sample;
    SwitchFigure population =
        snapshot.onlyAt(filter, distinct ? snapshot.switchFlows : snapshot.switchRecords);
    int[] rows = sample.select(filter, lists);
    this.rows = rows.length;
    matchingRows = unfiltered ? null : rows;
    seen = (rows.length > 0 || unfiltered) && snapshot.switchesIn(filter) > 0;
    Matches matches =
        unfiltered
            ? new Matches(population.highest, population.sums, new double[population.sums.length])
            : selectivity.of(rows, population);
    draws = matches.highest();
    shortFlowFactor =
        distinct || unfiltered
            ? 1
            : shortFlowFactor(
                snapshot, snapshot.flowSample.select(filter, lists).length, rows.length);
    v6Share = v6Share(sample, rows);
    KeyFields key = new KeyFields(measurement.key(), lists, 1);
    keys = new DistinctKeyCurve(sample, rows, key, v6Share);
    networkKeys =
        measurement.key().contains(KeyPart.whole(Field.DEVICE))
            ? new DistinctKeyCurve(
                sample,
                rows,
                new KeyFields(measurement.key(), lists, snapshot.switchesIn(filter)),
                v6Share)
            : keys;
    double[] sizes =
        measurement.measure().kind() == Measure.Kind.BYTES ? sample.bytes : sample.packets;
    boolean inBytes = measurement.measure().kind() == Measure.Kind.BYTES;
    isInBytes = inBytes;
    IntPredicate includesSwitch = at -> snapshot.includesSwitch(filter, at);
    EpochSample.Amount atLeast = EpochSample.Amount.NONE;
    double unseen = 0;
    EpochSample lastWhole = snapshot.lastEpochs.getFirst();
    double inLastWhole = unfiltered ? lastWhole.total(includesSwitch, inBytes) : 0;
    for (EpochSample epoch :
        distinct || unfiltered ? List.<EpochSample>of() : snapshot.lastEpochs) {
      EpochSample.Matching inEpoch = epoch.new Matching(filter, lists, includesSwitch);
      if (epoch == lastWhole) {
        inLastWhole = inEpoch.atLeast(inBytes, LOW_ERRORS).total();
      }
      atLeast = atLeast.max(inEpoch.atLeast(inBytes, 1));
      unseen =
          Math.max(unseen, epoch.largestUnseen(at -> partOfRecords(matches.sums(), at), inBytes));
    }
    unseenRecord = unseen;
    inLastEpoch = inLastWhole;
    findHeavyRecords =
        () ->
            List.of(
                aboveMean(sizes, key),
                asHeavy(
                    snapshot.lastEpochs.getFirst().new Matching(filter, lists, includesSwitch),
                    key));
    keyBytes = key.bytes(v6Share);
    keyDomain = key.domainWithin(filter);
    networkKeyDomain =
        new KeyFields(measurement.key(), lists, snapshot.switchesIn(filter)).domainWithin(filter);
    floodPacket = measurement.measure().kind() == Measure.Kind.BYTES ? FLOOD_PACKET_BYTES : 1;
    distinctAt = key.isAddressesOnly() ? snapshot.addressPairs : snapshot.flows;
    double[] drawSums = matches.sums();
    multiplicity = new double[draws.length];
    Arrays.setAll(multiplicity, at -> draws[at] > 0 ? drawSums[at] / draws[at] : 1);
    double errors = SUM_ERRORS;
    if (distinct) {
      whole = null;
      wholeSums = null;
      weights = null;
      KeyFields pair =
          new KeyFields(
              Stream.concat(measurement.key().stream(), measurement.measure().items().stream())
                  .toList(),
              lists,
              1);
      pairs = new MatchingPairs(snapshot, filter, pair, selectivity, rows, matches, v6Share);
      mass = pairs.likely();
      estimated = pairs.addressPairs.orElse(matches);
      errors = pairs.addressPairs.isPresent() ? ERRORS_OF_PAIRS : ERRORS_OF_FLOWS;
      massSums = new double[mass.length];
      Arrays.setAll(massSums, at -> mass[at] * multiplicity[at]);
    } else {
      pairs = null;
      estimated = matches;
      weights = new RecordWeights(inBytes ? sample.bytes : sample.packets, rows);
      SwitchFigure everywhere = inBytes ? snapshot.switchBytes : snapshot.switchPackets;
      whole = everywhere.highest;
      wholeSums = everywhere.sums;
      SwitchFigure included = snapshot.onlyAt(filter, everywhere);
      double[] meanWeights = unfiltered ? null : meanWeights(rows, inBytes);
      if (meanWeights == null) {
        mass = included.highest;
        massSums = included.sums;
      } else {
        SwitchFigure most =
            isMostOf(included, volumes(drawSums, included.sums, meanWeights))
                ? lessUnmatched(included, filter, lists, inBytes)
                : included;
        mass = volumes(draws, most.highest, meanWeights);
        massSums = volumes(drawSums, most.sums, meanWeights);
      }
    }
    standardErrors = errors;
    double sum = 0;
    double wholeSum = 0;
    double most = 0;
    double wholeMost = 0;
    double flowSum = 0;
    for (int at : snapshot.places) {
      sum += massSums[at];
      wholeSum += wholeSums == null ? 0 : wholeSums[at];
      most = Math.max(most, mass[at]);
      wholeMost = Math.max(wholeMost, whole == null || mass[at] == 0 ? 0 : whole[at]);
      flowSum +=
          drawSums[at] * (distinct ? 1 : snapshot.flows[at] / Math.max(1, snapshot.records[at]));
    }
    total = sum;
    wholeTotal = wholeSum;
    busiest = most;
    wholeBusiest = wholeMost;
    flows = flowSum;
    for (EpochSample epoch :
        distinct && !unfiltered ? snapshot.lastEpochs : List.<EpochSample>of()) {
      double times =
          epoch.new Matching(filter, lists, includesSwitch).busiestFlows()
              / Math.max(1, Arrays.stream(draws).max().orElse(0));
      atLeast = atLeast.max(new EpochSample.Amount(total + (times - 1) * busiest, times * busiest));
    }
    shown = atLeast;
  }

  /**
   * About how many of a sum's keys have this much traffic, once that has grown so many times. Keys
   * are counted among the heavier records too, since a mass of small flows to one key hides them.
   */
  public double keysWith(double least, double growth) {
    double most = total * growth / least;
    double found = networkKeys.keysIn(Math.min(flows * growth, most));
    List<HeavyRecords> heavy = heavyRecords;
    if (heavy == null) {
      heavy = findHeavyRecords.get();
      heavyRecords = heavy;
    }
    for (HeavyRecords each : heavy) {
      found =
          Math.max(found, each.keys.keysIn(Math.min(Math.min(flows, each.records) * growth, most)));
    }
    return found;
  }

  /**
   * As {@link #keysWith}, for the keys that one epoch's records show to be above a floor. A packet
   * that a router picked has a bounded weight, so above that only keys which repeat can pass.
   */
  public double keysAboveFloor(double floor, double growth) {
    double most = total * growth / floor;
    double leastPart = LEAST_REPEATING_PART + DOUBTFUL_PART * FEW_ROWS / (FEW_ROWS + rows);
    if (Double.isNaN(heaviestSample)) {
      heaviestSample = snapshot.sampledInputs.heaviestSample(this, isInBytes);
    }
    return floor > heaviestSample
        ? Math.max(
            REPEATS_MARGIN * networkKeys.keysAbove(1 / most), leastPart * networkKeys.keysIn(most))
        : keysWith(floor, growth);
  }

  private double partOfRecords(double[] sums, int atSwitch) {
    int place = snapshot.groups.placeOf[atSwitch];
    return sums[place] / Math.max(1, snapshot.switchRecords.sums[place]);
  }

  private HeavyRecords asHeavy(EpochSample.Matching large, KeyFields key) {
    return new HeavyRecords(large.largeKeys(key, v6Share), large.largeRecords());
  }

  private HeavyRecords aboveMean(double[] sizes, KeyFields key) {
    int[] all = matchingRows == null ? IntStream.range(0, sample.size).toArray() : matchingRows;
    double mean = IntStream.of(all).mapToDouble(row -> sizes[row]).average().orElse(0);
    int[] heavy = IntStream.of(all).filter(row -> sizes[row] > mean).toArray();
    double records =
        IntStream.of(snapshot.places).mapToDouble(at -> draws[at] * multiplicity[at]).sum();
    return new HeavyRecords(
        new DistinctKeyCurve(sample, heavy, key, v6Share),
        records * Math.min(1, withCountingError(heavy.length) / Math.max(1, all.length)));
  }

  /**
   * A flow's records repeat its key, which a few rows a switch cannot show. The lower limit is for
   * filters that pick short flows out of long ones.
   */
  public double keysARecord(int at) {
    return Math.min(
        1, Math.max(0.2, shortFlowFactor * distinctAt[at] / Math.max(1, snapshot.records[at])));
  }

  /**
   * So many times the estimate, or the estimate with its error if that is more. For a sum that
   * error is a few large flows that the sample missed, which may all be at one switch.
   *
   * <p>Only a share also allows for the turnover of flows. The local thresholds of an absolute one
   * fall as its envelope grows, so it would pay for that allowance in every epoch.
   */
  public Envelope envelope(Threshold threshold, double growth) {
    double most = growth * total;
    double mostAtOne = growth * busiest;
    double error = standardErrors * estimated.error();
    if (error > 0 && whole == null) {
      most = Math.max(most, withCountingError(total * (1 + error)));
      mostAtOne = Math.max(mostAtOne, withCountingError(busiest * (1 + error)));
    } else if (error > 0) {
      double missed = Math.max(missedOfSum(threshold), growth * unseenRecord);
      most = Math.min(growth * wholeTotal, Math.max(most, total + missed));
      mostAtOne = Math.min(growth * wholeBusiest, Math.max(mostAtOne, busiest + missed));
    }
    if (pairs != null) {
      EpochSample.Amount ceiling = pairs.ceiling();
      most = Math.max(most, ceiling.total());
      mostAtOne = Math.max(mostAtOne, ceiling.busiest());
    }
    most = Math.max(most, growth * shown.total());
    mostAtOne = Math.max(mostAtOne, growth * shown.busiest());
    return new Envelope(Math.ceil(most), Math.ceil(Math.min(most, mostAtOne)))
        .withSpread(busiest > 0 ? total / busiest : 1);
  }

  /**
   * A fast link's packets are sampled one by one, so no large flow can hide from its sample. A
   * share of the matching traffic is not held to that, since a wider envelope costs it next to
   * nothing.
   */
  private double missedOfSum(Threshold threshold) {
    IntPredicate wellKnown =
        at -> snapshot.isFastLink(at) && !(threshold instanceof Threshold.ShareOfMatched);
    double known =
        IntStream.of(snapshot.places).filter(wellKnown).mapToDouble(at -> massSums[at]).sum();
    double turnover = FLOW_ERRORS / Math.sqrt(Math.max(1, flows));
    double ofThreshold =
        switch (threshold) {
          case Threshold.Absolute _ -> 0;
          case Threshold.Share _ -> turnover;
        };
    double ofRecords = standardErrors * estimated.errorAt(wellKnown.negate());
    double ofPackets = ERRORS_OF_PACKETS * estimated.errorAt(wellKnown);
    return Math.hypot(
        Math.max(MIN_MISSED, Math.hypot(ofRecords, ofThreshold)) * (total - known),
        Math.hypot(ofPackets, turnover) * known);
  }

  /**
   * The most keys that traffic inside the envelope can have an answer list, or 0 where that is not
   * reserved. Ordinary distinct counts have room for more than an answer lists.
   */
  public double mostListedKeys(Query query, Envelope envelope) {
    return query.measure().isDistinct() || isShareOfOtherTraffic(query) || total <= 0
        ? 0
        : Math.min(networkKeyDomain, envelope.mostKeys(query));
  }

  SampledInputs.Matches sampledMatches() {
    SampledInputs.Matches known = sampledMatches;
    if (known == null) {
      known = SampledInputs.Matches.of(this, isInBytes);
      sampledMatches = known;
    }
    return known;
  }

  /**
   * What a sum's matching traffic in the last epoch is unlikely to be below. {@link #total} cannot
   * tell, since it follows the busiest recent epoch, and errs high. It is 0 if too few rows match.
   */
  public double atLeast() {
    if (matchingRows == null) {
      return seen ? 0.8 * inLastEpoch : 0;
    }
    return rows >= TELLING_ROWS ? Math.min(total / 2, inLastEpoch / 1.5) : 0;
  }

  /**
   * Such a query's threshold falls with traffic that its envelope says nothing of. So its worst
   * case is far beyond any switch, even for an ordinary alarm on rare traffic, and refuses nothing.
   */
  public static boolean isShareOfOtherTraffic(Query query) {
    return query.threshold() instanceof Threshold.ShareOfTotal
        && !query.effectiveFilter().equals(Filter.ALL);
  }

  /** A filter that picks one-packet flows has more of the sampled flows than of the records. */
  private static double shortFlowFactor(TrafficSnapshot snapshot, int flowRows, int recordRows) {
    double ofFlows = (flowRows - 2 * Math.sqrt(flowRows)) / Math.max(1, snapshot.flowSample.size);
    return Math.max(1, ofFlows * snapshot.recordSample.size / (recordRows + 1));
  }

  /** The highest of thousands of Poisson counts with this mean is seldom more. */
  private static double withCountingError(double mean) {
    return mean + ERRORS_OF_FLOWS * Math.sqrt(mean);
  }

  /** How far this traffic could grow, keeping its shape, and stay inside the envelope. */
  public double growthWithin(Envelope envelope) {
    return total > 0 ? Math.min(envelope.total() / total, envelope.busiestSwitch() / busiest) : 1;
  }

  private static boolean isMostOf(SwitchFigure whole, double[] parts) {
    return 2 * Arrays.stream(parts).sum() > Arrays.stream(whole.sums).sum();
  }

  /**
   * The most that a filter can have matched: each switch's exact total, less what its sample shows
   * not to match. For a filter that passes most of the traffic, that is far closer to the truth
   * than an estimate from the matching rows.
   */
  private SwitchFigure lessUnmatched(
      SwitchFigure whole, Filter filter, Map<String, PrefixList> lists, boolean inBytes) {
    double[] most = new double[whole.bySwitch.length];
    for (EpochSample epoch : snapshot.lastEpochs) {
      double[] unmatched = epoch.new Matching(filter, lists, _ -> true).unmatchedAtLeast(inBytes);
      // Traffic that is only expected has no sample.
      Arrays.setAll(
          most,
          at ->
              Math.max(most[at], whole.bySwitch[at] - (at < unmatched.length ? unmatched[at] : 0)));
    }
    return new SwitchFigure(most, snapshot.groups);
  }

  private static double[] volumes(double[] draws, double[] whole, double[] meanWeights) {
    double[] volumes = new double[draws.length];
    for (int at = 0; at < volumes.length; at++) {
      volumes[at] = Math.min(draws[at] * meanWeights[at], whole[at]);
    }
    return volumes;
  }

  /**
   * By place. The sample mixes all switches' records, and a flow's record is far heavier than any
   * at a switch that sees packets one by one.
   */
  private double[] meanWeights(int[] rows, boolean inBytes) {
    double ofRecords = meanWeight(rows, inBytes);
    double[] weights = new double[draws.length];
    Arrays.fill(weights, ofRecords);
    if (snapshot.allPackets > snapshot.allRecords
        && IntStream.of(snapshot.places).anyMatch(snapshot::hasSinglePackets)) {
      double ofPackets = Math.min(ofRecords, inBytes ? meanPacketBytes(rows) : 1);
      Arrays.setAll(weights, at -> snapshot.hasSinglePackets(at) ? ofPackets : ofRecords);
    }
    return weights;
  }

  /** One made-up packet of the usual size decides when there are no others. */
  private double meanPacketBytes(int[] rows) {
    double bytes = snapshot.allBytes / snapshot.allPackets;
    double packets = 1;
    for (int row : rows) {
      bytes += sample.bytes[row];
      packets += sample.packets[row];
    }
    return bytes / packets;
  }

  /**
   * Record sizes have a heavy tail, so a sample's mean is usually too low and now and then far too
   * high. One standard error covers the first case, and the switch's exact total caps the second.
   */
  private double meanWeight(int[] rows, boolean inBytes) {
    double meanOfAll =
        (inBytes ? snapshot.allBytes : snapshot.allPackets) / Math.max(1, snapshot.allRecords);
    double sum = meanOfAll;
    double squares = meanOfAll * meanOfAll;
    for (int row : rows) {
      double weight = inBytes ? sample.bytes[row] : sample.packets[row];
      sum += weight;
      squares += weight * weight;
    }
    // A few rows that happen to be alike do not show that all records are.
    double deviations = squares - sum * sum / (rows.length + 1 + TELLING_ROWS);
    return (sum + Math.sqrt(deviations)) / (rows.length + 1);
  }

  private static double v6Share(TrafficSample sample, int[] rows) {
    int stride = 1 + rows.length / ENOUGH_ROWS;
    // One made-up row, a quarter IPv6, decides when there are no others.
    double v6 = 0.25;
    double looked = 1;
    for (int i = 0; i < rows.length; i += stride, looked++) {
      v6 += Header.isV6(sample.header[rows[i]]) ? 1 : 0;
    }
    return v6 / looked;
  }
}
