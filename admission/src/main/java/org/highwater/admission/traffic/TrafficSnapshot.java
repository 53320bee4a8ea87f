package org.highwater.admission.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.AdmissionSettings.ExpectedLoad;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.TransferRates;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.time.Epochs;

/**
 * The last few epochs' traffic: exact totals of each switch's busiest recent epoch, and samples.
 * Arrays are indexed by a switch's place among those that had traffic.
 */
public final class TrafficSnapshot {
  /** Keeps one pass over a sample to a fraction of a millisecond. */
  private static final int MAX_ROWS = 1 << 17;

  /** The shape of traffic that is expected but has not been seen: that of a backbone link. */
  private static final double TYPICAL_PACKET_BYTES = 800;

  private static final double TYPICAL_FLOW_BYTES = 50_000;

  /** Two standard errors of a switch's count of its flows or pairs. */
  private static final double SKETCH_ERROR = 1.06;

  /** Of the newest statistics message; -1 if the network is idle. */
  public final long epoch;

  /** Each switch's newest statistics message; null where the traffic is only expected. */
  public final TrafficStats[] newest;

  /** What a switch has sent in each of its last two epochs, at least. */
  public final int[] lastingReportBytes;

  /** Whether a switch has helper threads. */
  public final int[] helpers;

  public final double[] records;
  final double[] packets;
  final double[] bytes;
  public final double[] flows;
  public final double[] addressPairs;
  public final double allRecords;
  final double allPackets;
  final double allBytes;

  /** Every place, in order. */
  public final int[] places;

  /** How much of its duplicate filter each switch goes without. */
  final TrafficSample recordSample;

  final TrafficSample flowSample;

  /**
   * A switch's own count of its address pairs, over what the flow sample makes of them; at least 1.
   * The sample is mostly of light switches, and falls short for a busy one.
   */
  final double[] pairCorrection;

  /** The switches whose input is itself a sample. */
  public final SampledInputs sampledInputs;

  /** What all of this is multiplied by to give the traffic that admission assumes. */
  public final double growth;

  public final KeyCompressionEstimate packing;

  private final Map<Double, TransferRates> lendings = new ConcurrentHashMap<>();

  public TrafficSnapshot(
      List<TrafficStats> recent, DeviceSet enrolled, AdmissionSettings settings) {
    List<List<TrafficStats>> bySwitch = newestFirst(recent, enrolled);
    sampledInputs = new SampledInputs(bySwitch);
    bySwitch.removeIf(all -> all.stream().allMatch(one -> one.records() == 0));
    ExpectedLoad expected = settings.expectedLoad();
    boolean imagined = bySwitch.isEmpty() && expected.totalBitsPerSecond() > 0;
    int size = imagined ? Math.max(1, enrolled.size()) : bySwitch.size();
    newest = new TrafficStats[size];
    lastingReportBytes = new int[size];
    helpers = new int[size];
    records = new double[size];
    packets = new double[size];
    bytes = new double[size];
    flows = new double[size];
    addressPairs = new double[size];
    if (imagined) {
      imagine(expected);
    }
    for (int at = 0; at < bySwitch.size(); at++) {
      newest[at] = bySwitch.get(at).get(0);
      lastingReportBytes[at] =
          bySwitch.get(at).stream()
              .filter(one -> !one.forecast())
              .limit(2)
              .mapToInt(TrafficStats::reportBytes)
              .min()
              .orElse(0);
      takePeaks(at, bySwitch.get(at));
      helpers[at] = records[at] >= TrafficStats.HELPED_RECORDS ? newest[at].helpers() : 0;
    }
    allRecords = Arrays.stream(records).sum();
    allPackets = Arrays.stream(packets).sum();
    allBytes = Arrays.stream(bytes).sum();
    places = IntStream.range(0, size).toArray();
    epoch =
        bySwitch.stream()
            .mapToLong(all -> all.get(0).epoch() - (all.get(0).forecast() ? 1 : 0))
            .max()
            .orElse(-1);
    recordSample = pool(bySwitch, TrafficStats::sample, false);
    flowSample = pool(bySwitch, TrafficStats::flowSample, true);
    pairCorrection = pairCorrection();
    packing = new KeyCompressionEstimate(bySwitch);
    growth = imagined ? 1 : Math.max(settings.headroom(), growthTo(expected));
  }

  public int switches() {
    return records.length;
  }

  public boolean isIdle() {
    return switches() == 0;
  }

  /** The terms that switches would come to, if every busy one were short of counters. */
  public TransferRates lending(double times) {
    return lendings.computeIfAbsent(times, this::workOutLending);
  }

  private TransferRates workOutLending(double times) {
    double light = 0;
    double busy = 0;
    for (int at = 0; at < switches(); at++) {
      boolean lends = records[at] * times < TransferRates.LIGHT_RECORDS;
      light += lends ? bytes[at] : 0;
      busy += lends ? 0 : bytes[at];
    }
    return TransferRates.between(light, busy);
  }

  /** The id of a switch; -1 if it stands for expected traffic. */
  public int device(int at) {
    return at < 0 || newest[at] == null ? -1 : newest[at].device();
  }

  /** How many of the switches that have traffic the filter includes. */
  int switchesIn(Filter filter) {
    return filter.device().isEmpty()
        ? switches()
        : (int) Arrays.stream(places).filter(at -> includes(filter, at)).count();
  }

  /** Amounts by switch, with 0 at those that the filter leaves out. */
  double[] onlyAt(Filter filter, double[] amounts) {
    return filter.device().isEmpty()
        ? amounts
        : Arrays.stream(places).mapToDouble(at -> includes(filter, at) ? amounts[at] : 0).toArray();
  }

  /** Traffic that is only expected could be at any switch. */
  public boolean includes(Filter filter, int at) {
    return newest[at] == null || filter.includesDevice(newest[at].device());
  }

  private static List<List<TrafficStats>> newestFirst(
      List<TrafficStats> recent, DeviceSet enrolled) {
    Map<Integer, List<TrafficStats>> byDevice = new TreeMap<>();
    for (TrafficStats stats : recent) {
      if (enrolled.contains(stats.device())) {
        byDevice.computeIfAbsent(stats.device(), device -> new ArrayList<>()).add(stats);
      }
    }
    byDevice
        .values()
        .forEach(all -> all.sort(Comparator.comparingLong(TrafficStats::epoch).reversed()));
    return new ArrayList<>(byDevice.values());
  }

  private void takePeaks(int at, List<TrafficStats> recentStats) {
    for (TrafficStats stats : recentStats) {
      records[at] = Math.max(records[at], stats.records());
      packets[at] = Math.max(packets[at], stats.packets());
      bytes[at] = Math.max(bytes[at], stats.bytes());
    }
    flows[at] = sketchedPeak(recentStats, TrafficStats::flows, records[at]);
    addressPairs[at] = sketchedPeak(recentStats, TrafficStats::addressPairs, records[at]);
  }

  /**
   * The highest of many sketched counts is mostly the one with the largest error. So a peak is
   * drawn towards what the exact count of records suggests, by no more than a sketch can be off.
   */
  private static double sketchedPeak(
      List<TrafficStats> recentStats, ToLongFunction<TrafficStats> count, double mostRecords) {
    LongSummaryStatistics counts = recentStats.stream().mapToLong(count).summaryStatistics();
    double allRecords = recentStats.stream().mapToDouble(TrafficStats::records).sum();
    double suggested = counts.getSum() * mostRecords / allRecords;
    return Math.min(counts.getMax(), Math.max(suggested, counts.getMax() / SKETCH_ERROR));
  }

  private double[] pairCorrection() {
    KeyFields pair =
        new KeyFields(List.of(KeyPart.whole(Field.SRC_IP), KeyPart.whole(Field.DST_IP)));
    DistinctKeyCurve sampled =
        new DistinctKeyCurve(flowSample, flowSample.select(Filter.ALL), pair, 1);
    double[] corrections = new double[switches()];
    Arrays.setAll(
        corrections, at -> Math.max(1, addressPairs[at] / Math.max(1, sampled.keysIn(flows[at]))));
    return corrections;
  }

  private void imagine(ExpectedLoad expected) {
    double total = bytesPerEpoch(expected.totalBitsPerSecond());
    double busiest = Math.max(total / switches(), bytesPerEpoch(expected.busiestBitsPerSecond()));
    for (int at = 0; at < switches(); at++) {
      bytes[at] = at == 0 ? busiest : Math.max(1, (total - busiest) / (switches() - 1));
      packets[at] = records[at] = Math.ceil(bytes[at] / TYPICAL_PACKET_BYTES);
      flows[at] = addressPairs[at] = Math.ceil(bytes[at] / TYPICAL_FLOW_BYTES);
    }
  }

  private double growthTo(ExpectedLoad expected) {
    double total = Math.max(1, allBytes);
    double busiest = Math.max(1, Arrays.stream(bytes).max().orElse(0));
    return Math.max(
        bytesPerEpoch(expected.totalBitsPerSecond()) / total,
        bytesPerEpoch(expected.busiestBitsPerSecond()) / busiest);
  }

  private static double bytesPerEpoch(double bitsPerSecond) {
    return bitsPerSecond / Byte.SIZE * Epochs.LENGTH_MS / 1000;
  }

  /** Each switch's rows, newest first, cut alike everywhere if there are too many. */
  private TrafficSample pool(
      List<List<TrafficStats>> bySwitch,
      Function<TrafficStats, List<SampledRecord>> sampleOf,
      boolean onceEach) {
    long offered =
        bySwitch.stream().flatMap(List::stream).mapToLong(one -> sampleOf.apply(one).size()).sum();
    double kept = Math.min(1, (double) MAX_ROWS / Math.max(1, offered));
    List<List<SampledRecord>> pooled = new ArrayList<>();
    for (List<TrafficStats> all : bySwitch) {
      List<SampledRecord> rows = new ArrayList<>();
      all.forEach(stats -> rows.addAll(sampleOf.apply(stats)));
      List<SampledRecord> taken = rows.subList(0, (int) Math.ceil(kept * rows.size()));
      pooled.add(onceEach ? List.copyOf(new LinkedHashSet<>(taken)) : taken);
    }
    while (pooled.size() < switches()) {
      pooled.add(List.of());
    }
    return new TrafficSample(pooled);
  }
}
