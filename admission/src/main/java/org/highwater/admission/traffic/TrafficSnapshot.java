package org.highwater.admission.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.AdmissionSettings.ExpectedLoad;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.TransferRates;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Filter;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * The last few epochs' traffic: exact totals of each switch's busiest recent epoch, and samples.
 * Public arrays are indexed by place ({@link SwitchGroups}), and hold the highest figure of its
 * switches.
 */
public final class TrafficSnapshot {
  /** Keeps one pass over a sample to a fraction of a millisecond. */
  private static final int MAX_ROWS = 1 << 17;

  /** Five seconds of a 100 Gbps link. */
  public static final double LINK_BYTES = 62.5e9;

  /** Of the newest statistics message; -1 if the network is idle. */
  public final long epoch;

  /** The newest message of the place's switch that sends most; null for expected traffic. */
  public final TrafficStats[] newest;

  /** What that switch has sent in each of its last two epochs, at least. */
  public final int[] lastingReportBytes;

  /** How many helper threads a switch has. */
  public final int[] helpers;

  /** How many it would start in a flood. */
  public final int[] mostHelpers;

  /** How many records may wait for it before any is lost. Only a capture has a limit. */
  public final double[] backlogRecords;

  /** Its records, if today's bytes came in the smallest packets. */
  public final double[] floodRecords;

  public final double[] records;

  public final double[] flows;
  public final double[] addressPairs;
  public final double allRecords;
  final double allPackets;
  final double allBytes;

  /** Every place, in order. */
  public final int[] places;

  final SwitchGroups groups;

  final SwitchFigure switchRecords;
  final SwitchFigure switchPackets;
  final SwitchFigure switchBytes;
  final SwitchFigure switchFlows;
  final SwitchFigure switchAddressPairs;

  private final List<SwitchPeaks> peaks;

  final TrafficSample recordSample;

  /** Of each switch's last whole epoch, and then of the open one if any has forecast that. */
  final List<EpochSample> lastEpochs;

  final TrafficSample flowSample;
  final PooledSample recordSamples;
  final PooledSample flowSamples;
  final PooledSample pairSamples;

  /**
   * A switch's own count of its address pairs, over what the flow sample makes of them; at least 1.
   * The sample is mostly of light switches, and falls short for a busy one.
   */
  final double[] pairCorrection;

  /** The switches whose input is itself a sample. */
  public final SampledInputs sampledInputs;

  /** What all of this is multiplied by to give the traffic that admission assumes. */
  public final double growth;

  /** The headroom, as far as the place's traffic can grow before it fills a link. */
  private final double[] mostRecordGrowth;

  public final KeyCompressionEstimate packing;

  private final Map<Double, TransferRates> transferRatesByGrowth = new ConcurrentHashMap<>();

  /**
   * @param earlier older statistics of the same switches, of which only the samples are used
   * @param previous lends its places, if the fleet is large and its traffic steady
   */
  public TrafficSnapshot(
      List<TrafficStats> recent,
      List<TrafficStats> earlier,
      DeviceSet enrolled,
      AdmissionSettings settings,
      @Nullable TrafficSnapshot previous) {
    List<List<TrafficStats>> bySwitch = newestFirst(recent, enrolled);
    sampledInputs = new SampledInputs(bySwitch);
    bySwitch.removeIf(all -> all.stream().allMatch(one -> one.records() == 0));
    ExpectedLoad expected = settings.expectedLoad();
    boolean onlyExpected = bySwitch.isEmpty() && expected.totalBitsPerSecond() > 0;
    peaks =
        onlyExpected
            ? expectedPeaks(expected, Math.max(1, enrolled.size()))
            : bySwitch.stream().map(SwitchPeaks::of).toList();
    groups =
        previous != null && previous.groups.stillFits(peaks)
            ? previous.groups
            : new SwitchGroups(peaks);
    switchRecords = bySwitch(SwitchPeaks::records);
    switchPackets = bySwitch(SwitchPeaks::packets);
    switchBytes = bySwitch(SwitchPeaks::bytes);
    switchFlows = bySwitch(SwitchPeaks::flows);
    records = switchRecords.highest;
    flows = switchFlows.highest;
    switchAddressPairs = bySwitch(SwitchPeaks::addressPairs);
    addressPairs = switchAddressPairs.highest;
    places = IntStream.range(0, records.length).toArray();
    newest = new TrafficStats[places.length];
    lastingReportBytes = new int[places.length];
    helpers = new int[places.length];
    mostHelpers = new int[places.length];
    backlogRecords = new double[places.length];
    floodRecords = bySwitch(SwitchPeaks::floodRecords).highest;
    for (int place : places) {
      SwitchPeaks fullest =
          membersOf(place)
              .max(Comparator.comparingInt(SwitchPeaks::lastingReportBytes))
              .orElseThrow();
      newest[place] = fullest.newest();
      lastingReportBytes[place] = fullest.lastingReportBytes();
      helpers[place] = membersOf(place).mapToInt(SwitchPeaks::helpers).min().orElseThrow();
      mostHelpers[place] = membersOf(place).mapToInt(SwitchPeaks::mostHelpers).min().orElseThrow();
      backlogRecords[place] =
          membersOf(place).mapToDouble(SwitchPeaks::backlogRecords).min().orElseThrow();
    }
    allRecords = Arrays.stream(switchRecords.sums).sum();
    allPackets = Arrays.stream(switchPackets.sums).sum();
    allBytes = Arrays.stream(switchBytes.sums).sum();
    epoch =
        bySwitch.stream()
            .mapToLong(all -> all.get(0).epoch() - (all.get(0).forecast() ? 1 : 0))
            .max()
            .orElse(-1);
    List<List<TrafficStats>> longer =
        earlier.isEmpty()
            ? List.of()
            : bySwitch.stream().map(own -> followedBy(own, earlier)).toList();
    var ofRecords = fork(() -> pool(bySwitch, longer, TrafficStats::sample, false));
    var ofFlows = fork(() -> pool(bySwitch, longer, TrafficStats::flowSample, true));
    var ofPairs = fork(() -> pool(bySwitch, longer, TrafficStats::pairSample, false));
    boolean hasForecasts = bySwitch.stream().flatMap(List::stream).anyMatch(TrafficStats::forecast);
    lastEpochs =
        (hasForecasts ? Stream.of(false, true) : Stream.of(false))
            .parallel()
            .map(orForecast -> newestSample(bySwitch, orForecast))
            .toList();
    recordSamples = ofRecords.join();
    flowSamples = ofFlows.join();
    pairSamples = ofPairs.join();
    recordSample = recordSamples.recent().sample;
    flowSample = flowSamples.recent().sample;
    pairCorrection = pairCorrection();
    packing = new KeyCompressionEstimate(bySwitch, groups.placeOf);
    growth = onlyExpected ? 1 : Math.max(settings.headroom(), growthTo(expected));
    mostRecordGrowth =
        Arrays.stream(switchBytes.highest)
            .map(bytes -> Math.min(settings.headroom(), LINK_BYTES / Math.max(1, bytes)))
            .toArray();
  }

  private static ForkJoinTask<PooledSample> fork(Callable<PooledSample> task) {
    return ForkJoinTask.adapt(task).fork();
  }

  private static EpochSample newestSample(List<List<TrafficStats>> bySwitch, boolean orForecast) {
    return new EpochSample(
        bySwitch.stream()
            .map(
                own ->
                    own.stream()
                        .filter(one -> !one.sample().isEmpty() && (orForecast || !one.forecast()))
                        .findFirst()
                        .orElse(own.getFirst()))
            .toList());
  }

  private static List<TrafficStats> followedBy(List<TrafficStats> own, List<TrafficStats> earlier) {
    return Stream.concat(
            own.stream(), earlier.stream().filter(one -> one.device() == own.get(0).device()))
        .toList();
  }

  /** How many times today's records a switch must have time for, if traffic grows so many times. */
  public double recordGrowth(int place, double times) {
    return Math.max(1, Math.min(times, mostRecordGrowth[place]));
  }

  private SwitchFigure bySwitch(ToDoubleFunction<SwitchPeaks> figure) {
    return new SwitchFigure(peaks.stream().mapToDouble(figure).toArray(), groups);
  }

  private Stream<SwitchPeaks> membersOf(int place) {
    return Arrays.stream(groups.members[place]).mapToObj(peaks::get);
  }

  /** Whether the traffic has been so steady since the other that its places were kept. */
  public boolean hasPlacesOf(TrafficSnapshot other) {
    return groups == other.groups;
  }

  /** How many switches have traffic. */
  public int switches() {
    return peaks.size();
  }

  /** The ids of a place's switches; none if they stand for expected traffic. */
  public IntStream devices(int place) {
    return membersOf(place)
        .map(SwitchPeaks::newest)
        .filter(Objects::nonNull)
        .mapToInt(TrafficStats::device);
  }

  /** Whether nearly each record of the place's switches is one packet. */
  boolean hasSinglePackets(int place) {
    return TrafficStats.areSinglePackets(switchRecords.sums[place], switchPackets.sums[place]);
  }

  /**
   * Whether they also come so fast that most are sampled, and so weigh the same. Traffic that is
   * only expected may come as flow records.
   */
  public boolean isFastLink(int place) {
    return newest[place] != null
        && records[place] >= TrafficStats.HELPED_RECORDS
        && hasSinglePackets(place);
  }

  public boolean isIdle() {
    return switches() == 0;
  }

  /** The terms that switches would come to, if every busy one were short of counters. */
  public TransferRates transferRates(double times) {
    return transferRatesByGrowth.computeIfAbsent(times, this::computeTransferRates);
  }

  private TransferRates computeTransferRates(double times) {
    double light = 0;
    double busy = 0;
    for (int at = 0; at < switches(); at++) {
      boolean isLight = switchRecords.bySwitch[at] * times < TransferRates.LIGHT_RECORDS;
      light += isLight ? switchBytes.bySwitch[at] : 0;
      busy += isLight ? 0 : switchBytes.bySwitch[at];
    }
    return TransferRates.between(light, busy);
  }

  /** The id of the switch that sends most at a place; -1 if it stands for expected traffic. */
  public int device(int at) {
    return at < 0 || newest[at] == null ? -1 : newest[at].device();
  }

  /** The id of the switch with this index in the samples; -1 if its traffic is only expected. */
  int deviceInSamples(int index) {
    TrafficStats stats = peaks.get(index).newest();
    return stats == null ? -1 : stats.device();
  }

  /** Whether the switch with this index in the samples is one of these. */
  boolean isAmong(DeviceSet devices, int index) {
    TrafficStats stats = peaks.get(index).newest();
    return stats != null && devices.contains(stats.device());
  }

  /** How many of the switches that have traffic the filter includes. */
  public int switchesIn(Filter filter) {
    return filter.device().isEmpty()
        ? switches()
        : (int) peaks.stream().filter(each -> includes(filter, each)).count();
  }

  /** With 0 at the switches that the filter leaves out. */
  SwitchFigure onlyAt(Filter filter, SwitchFigure figure) {
    return filter.device().isEmpty()
        ? figure
        : figure.onlyAt(at -> includes(filter, peaks.get(at)));
  }

  /** Whether the filter includes any switch of a place. */
  public boolean includes(Filter filter, int place) {
    return filter.device().isEmpty() || membersOf(place).anyMatch(each -> includes(filter, each));
  }

  /** Whether the filter includes the switch with this index in the samples. */
  boolean includesSwitch(Filter filter, int index) {
    return filter.device().isEmpty() || includes(filter, peaks.get(index));
  }

  /** Traffic that is only expected could be at any switch. */
  private static boolean includes(Filter filter, SwitchPeaks one) {
    return one.newest() == null || filter.includesDevice(one.newest().device());
  }

  static List<List<TrafficStats>> newestFirst(List<TrafficStats> recent, DeviceSet enrolled) {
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

  private double[] pairCorrection() {
    DistinctKeyCurve sampled =
        new DistinctKeyCurve(flowSample, flowSample.select(Filter.ALL), KeyFields.ADDRESS_PAIR, 1);
    double[] corrections = new double[places.length];
    Arrays.setAll(
        corrections, at -> Math.max(1, addressPairs[at] / Math.max(1, sampled.keysIn(flows[at]))));
    return corrections;
  }

  private static List<SwitchPeaks> expectedPeaks(ExpectedLoad expected, int switches) {
    double total = bytesPerEpoch(expected.totalBitsPerSecond());
    double busiest = Math.max(total / switches, bytesPerEpoch(expected.busiestBitsPerSecond()));
    return IntStream.range(0, switches)
        .mapToDouble(at -> at == 0 ? busiest : Math.max(1, (total - busiest) / (switches - 1)))
        .mapToObj(SwitchPeaks::expected)
        .toList();
  }

  private double growthTo(ExpectedLoad expected) {
    double total = Math.max(1, allBytes);
    double busiest = Math.max(1, Arrays.stream(switchBytes.highest).max().orElse(0));
    return Math.max(
        bytesPerEpoch(expected.totalBitsPerSecond()) / total,
        bytesPerEpoch(expected.busiestBitsPerSecond()) / busiest);
  }

  private static double bytesPerEpoch(double bitsPerSecond) {
    return bitsPerSecond / Byte.SIZE * Epochs.LENGTH_MS / 1000;
  }

  /**
   * @param longer empty if there are no earlier statistics
   */
  private PooledSample pool(
      List<List<TrafficStats>> recent,
      List<List<TrafficStats>> longer,
      Function<TrafficStats, List<SampledRecord>> sampleOf,
      boolean onceEach) {
    FilterSelectivity ofRecent = new FilterSelectivity(pool(recent, sampleOf, onceEach), groups);
    List<List<TrafficStats>> newest =
        recent.stream()
            .map(
                own -> own.stream().filter(one -> !sampleOf.apply(one).isEmpty()).limit(1).toList())
            .toList();
    return new PooledSample(
        new FilterSelectivity(pool(newest, sampleOf, onceEach), groups),
        ofRecent,
        longer.isEmpty()
            ? ofRecent
            : new FilterSelectivity(pool(longer, sampleOf, onceEach), groups));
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
      int wanted =
          (int) Math.ceil(kept * all.stream().mapToInt(one -> sampleOf.apply(one).size()).sum());
      List<SampledRecord> taken = new ArrayList<>(wanted);
      for (TrafficStats stats : all) {
        List<SampledRecord> rows = sampleOf.apply(stats);
        taken.addAll(rows.subList(0, Math.min(rows.size(), wanted - taken.size())));
      }
      pooled.add(onceEach ? List.copyOf(new LinkedHashSet<>(taken)) : taken);
    }
    while (pooled.size() < switches()) {
      pooled.add(List.of());
    }
    return new TrafficSample(pooled);
  }
}
