package org.highwater.admission.traffic;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.highwater.admission.Shortage;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.bound.PaneFloor;
import org.highwater.core.bound.SampledSumBound;
import org.highwater.core.bound.SampledVolume;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.highwater.core.bound.SumNoise;
import org.highwater.core.budget.Budget;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.jspecify.annotations.Nullable;

/**
 * The switches that see only a router's packet samples, and what that does to a query. The routers'
 * sampling takes its error first, and the switches count within what it leaves of the epsilon.
 */
public final class SampledInputs {
  /** The parts of a query's epsilon that switches can be left, from the cheapest down. */
  private static final double[] PARTS = {0.9, 0.7, 0.5, 0.35, 0.25, 0.15, 0.1, 0.05};

  /**
   * A switch with a few samples of a query reports them all however much error it may add, so that
   * error buys more as a higher floor. journal/shares-over-windows.md has the measurements.
   */
  private static final double HIGH_FLOOR_PART = 0.8;

  /** The chosen part keeps the predicted epsilon within this part of the asked one. */
  private static final double PLANNED_PART = 0.95;

  /** A share loses accuracy as traffic falls. It is planned for this part of the recent traffic. */
  public static final double SHARE_TRAFFIC = 0.75;

  /** A filter's traffic is lower than a share was planned for about once in a thousand times. */
  private static final double TRAFFIC_ERRORS = 3.1;

  /** Room is left for this many times the recent losses, and for two lost datagrams besides. */
  private static final double LOSS_HEADROOM = 1.5;

  /** A switch that should have shown so many matches shows none by chance once in 150 times. */
  private static final int MIN_EXPECTED_MATCHES = 5;

  /** What else those inputs, and unsampled ones, cannot serve. */
  public final LackingFields lackingFields;

  /** By device: its rate now, and the worst that it has lately lost and seen. */
  private final Map<Integer, InputSampling> byDevice = new TreeMap<>();

  /**
   * @param bySwitch each switch's statistics messages, newest first
   */
  SampledInputs(List<List<TrafficStats>> bySwitch) {
    lackingFields = new LackingFields(bySwitch);
    for (List<TrafficStats> all : bySwitch) {
      List<InputSampling> recent = all.stream().map(one -> one.input().sampling()).toList();
      if (!recent.isEmpty() && recent.get(0).isSampled()) {
        long lost = recent.stream().mapToLong(InputSampling::lostPackets).max().orElse(0);
        byDevice.put(
            all.get(0).device(),
            new InputSampling(
                recent.get(0).rate(),
                recent.get(0).largestPacketBytes(),
                recent.stream().mapToLong(InputSampling::jumboBytes).max().orElse(0),
                (long) (LOSS_HEADROOM * lost)));
      }
    }
  }

  /** By these statistics alone, with no snapshot to wait for. */
  public static SampledInputs of(List<TrafficStats> recent) {
    BitSet sampled = new BitSet();
    recent.stream()
        .filter(
            one ->
                one.input().sampling().isSampled()
                    || one.input().lackingFields() != UnknownFields.NONE)
        .forEach(one -> sampled.set(one.device()));
    return new SampledInputs(TrafficSnapshot.newestFirst(recent, DeviceSet.copyOf(sampled)));
  }

  /**
   * These, but as in {@code newer} for the enrolled switches that sample more coarsely there, or
   * lack more fields.
   */
  public SampledInputs orCoarser(SampledInputs newer, DeviceSet enrolled) {
    SampledInputs both = new SampledInputs(List.of());
    both.lackingFields.addAll(lackingFields, enrolled);
    both.lackingFields.addAll(newer.lackingFields, enrolled);
    both.byDevice.putAll(byDevice);
    newer.byDevice.forEach(
        (device, now) -> {
          if (enrolled.contains(device)) {
            both.byDevice.merge(device, now, (old, one) -> one.rate() > old.rate() ? one : old);
          }
        });
    return both;
  }

  /**
   * The most that one record adds to a sum, if each of the traffic's sampled records is one packet
   * that a router picked, and otherwise infinity. Jumbo frames are taken to be rare.
   */
  double heaviestSample(FilteredTraffic matching, boolean inBytes) {
    TrafficSample sample = matching.sample;
    int coarsest = 0;
    for (int at = 0; at < matching.rows; at++) {
      int row = matching.matchingRows == null ? at : matching.matchingRows[at];
      InputSampling input = byDevice.get(matching.snapshot.deviceInSamples(sample.switchOf[row]));
      if (input == null || sample.packets[row] > input.rate()) {
        return Double.POSITIVE_INFINITY;
      }
      coarsest = Math.max(coarsest, input.rate());
    }
    return coarsest == 0
        ? Double.POSITIVE_INFINITY
        : (double) coarsest * (inBytes ? InputSampling.STANDARD_PACKET_BYTES : 1);
  }

  /** Those whose traffic can pass the filter. */
  public DeviceSet within(Filter filter) {
    BitSet ids = new BitSet();
    byDevice.keySet().stream().filter(filter::includesDevice).forEach(ids::set);
    return DeviceSet.copyOf(ids);
  }

  /** Those whose traffic can pass the filter, in groups of like rates, the coarsest first. */
  public List<DeviceSet> coarsestFirst(Filter filter) {
    Map<Integer, BitSet> byRate = new TreeMap<>(Comparator.reverseOrder());
    byDevice.forEach(
        (device, input) -> {
          if (filter.includesDevice(device)) {
            byRate
                .computeIfAbsent(Stratum.numberOf(input.rate()), rate -> new BitSet())
                .set(device);
          }
        });
    return byRate.values().stream().map(DeviceSet::copyOf).toList();
  }

  /**
   * The ways to divide the query's epsilon, as envelopes. Each leaves as much to counting as
   * samples allow. Only a window has several: its floors may take more of that, and a share may be
   * promised from its first epoch on, or for its full window alone. If samples cannot serve the
   * query, there is one, which shows by how much.
   */
  public List<Envelope> divisions(Query query, FilteredTraffic matching, Envelope envelope) {
    if (query.measure().isDistinct() || !affects(query)) {
      return List.of(envelope);
    }
    if (entersElsewhere(query, matching) && best(query, matching, envelope) > query.epsilon()) {
      return List.of(envelope);
    }
    // A share's threshold grows as its window fills, so its first answer has the fewest samples.
    boolean grows = query.hasWindow() && query.threshold() instanceof Threshold.Share;
    List<Envelope> ways = new ArrayList<>(List.of(envelope.withFullWindowNeeded(grows)));
    if (grows) {
      ways.add(envelope);
    }
    if (query.hasWindow()) {
      List.copyOf(ways).forEach(way -> ways.add(way.withFloorPart(HIGH_FLOOR_PART)));
    }
    List<Envelope> served = new ArrayList<>();
    for (Envelope way : ways) {
      int epochs = grows && !way.needsFullWindow() ? 1 : query.windowEpochs();
      if (best(query, matching, way, epochs) <= query.epsilon()) {
        served.add(withMostForCounting(query, matching, way, epochs));
      }
    }
    return served.isEmpty() ? List.of(finest(ways.getFirst())) : served;
  }

  private Envelope withMostForCounting(
      Query query, FilteredTraffic matching, Envelope envelope, int epochs) {
    int at = 0;
    while (at < PARTS.length - 1
        && predicted(query, matching, envelope.withEpsilonPart(PARTS[at]), epochs)
            > PLANNED_PART * query.epsilon()) {
      at++;
    }
    return envelope.withEpsilonPart(PARTS[at]);
  }

  /**
   * Why samples cannot give what the query asks; null if they can.
   *
   * @param usable the part of its epsilon that may be taken
   */
  public @Nullable Shortage shortage(
      Query query, FilteredTraffic matching, Envelope envelope, double usable) {
    if (!affects(query)) {
      return null;
    }
    if (query.measure().isDistinct()) {
      String sentence = who(query) + ", which gives no bound on a distinct count.";
      return new Shortage(Budget.ACCURACY, query.epsilon(), 1, sentence);
    }
    double best = best(query, matching, envelope);
    if (best <= usable * query.epsilon() || entersElsewhere(query, matching)) {
      return null;
    }
    if (query.threshold() instanceof Threshold.Share
        && matching.snapshot.switchesIn(query.filter()) == 0) {
      String sentence =
          who(query)
              + ", and has no traffic. A share needs enough samples of its total, so give an absolute threshold.";
      return new Shortage(Budget.ACCURACY, query.epsilon(), 1, sentence);
    }
    String ofSeries =
        query.isKept()
            ? " A series adds up minutes of samples, and is far finer than its answers, so try leaving out the threshold and epsilon."
            : "";
    String sentence =
        best < 1
            ? String.format(
                Locale.ROOT,
                "%s, which allows an epsilon of %.2g for this threshold, not %.2g.",
                who(query),
                best,
                query.epsilon())
            : who(query) + ", which is too few to tell keys at this threshold.";
    return new Shortage(
        Budget.ACCURACY,
        query.epsilon(),
        Math.min(best, 1),
        sentence + lossesWithin(query) + ofSeries);
  }

  /** Whether samples serve a standing query as well at a larger envelope, or as well as it asks. */
  public boolean allowGrowth(Query query, FilteredTraffic matching, Envelope from, Envelope to) {
    if (query.measure().isDistinct() || !from.leavesRoomForSampling() || !affects(query)) {
      return true;
    }
    int epochs = query.windowEpochs();
    return predicted(query, matching, to, epochs)
        <= Math.max(query.epsilon(), predicted(query, matching, from, epochs));
  }

  /** Unlike a sampling rate, these may pass by themselves. */
  private String lossesWithin(Query query) {
    DeviceSet sampled = within(query.filter());
    long losing =
        byDevice.entrySet().stream()
            .filter(each -> sampled.contains(each.getKey()) && each.getValue().lostPackets() > 0)
            .count();
    return losing == 0
        ? ""
        : " That allows for samples which were lately lost or held up, at "
            + losing
            + (losing == 1 ? " switch." : " switches.");
  }

  private double best(Query query, FilteredTraffic matching, Envelope envelope) {
    return best(query, matching, envelope, query.windowEpochs());
  }

  private double best(Query query, FilteredTraffic matching, Envelope envelope, int epochs) {
    return predicted(query, matching, finest(envelope), epochs);
  }

  private static Envelope finest(Envelope envelope) {
    return envelope.withEpsilonPart(PARTS[PARTS.length - 1]);
  }

  /**
   * Whether the query's traffic enters only at switches that see every packet. The merge leaves out
   * a sampled switch that would degrade an answer to which it adds nothing, so such a query can be
   * served. Traffic that no switch has shown yet could enter anywhere.
   */
  private boolean entersElsewhere(Query query, FilteredTraffic matching) {
    DeviceSet sampled = within(query.filter());
    // A pane leaves no switch out.
    if (sampled.isEmpty()
        || query.hasPanes()
        || matching.matchingRows == null
        || matching.rows == 0) {
      return sampled.isEmpty();
    }
    TrafficSnapshot snapshot = matching.snapshot;
    TrafficSample sample = matching.sample;
    for (int row : matching.matchingRows) {
      if (snapshot.isAmong(sampled, sample.switchOf[row])) {
        return false;
      }
    }
    double sampledRows =
        IntStream.range(0, snapshot.switches())
            .filter(at -> snapshot.isAmong(sampled, at))
            .map(at -> sample.rowsAt[at])
            .sum();
    double matchingPart = matching.rows / Math.max(1, sample.size - sampledRows);
    return sampledRows * matchingPart >= MIN_EXPECTED_MATCHES;
  }

  /** A share of the total has every switch in its threshold, whatever its filter. */
  private boolean affects(Query query) {
    return query.threshold() instanceof Threshold.ShareOfTotal
        ? !byDevice.isEmpty()
        : byDevice.keySet().stream().anyMatch(query.filter()::includesDevice);
  }

  private String who(Query query) {
    DeviceSet inside = within(query.filter());
    DeviceSet named = inside.isEmpty() ? within(Filter.ALL) : inside;
    Map.Entry<Integer, InputSampling> coarsest =
        byDevice.entrySet().stream()
            .filter(entry -> named.contains(entry.getKey()))
            .max(Comparator.comparingInt(entry -> entry.getValue().rate()))
            .orElseThrow();
    return String.format(
        Locale.ROOT,
        "Switch %d%s sees only 1 packet in %,d",
        coarsest.getKey(),
        named.size() > 1 ? ", one of " + named.size() + " with sampled input," : "",
        coarsest.getValue().rate());
  }

  /**
   * The epsilon of an answer over so many epochs, if switches spend all that they are allowed, and
   * the traffic enters where its envelope lets it do most harm.
   */
  private double predicted(Query query, FilteredTraffic matching, Envelope envelope, int epochs) {
    double wholeMass = SHARE_TRAFFIC * matching.wholeTotal;
    // An alarm must be accurate when it fires, even if its envelope ends below its threshold.
    double mass =
        switch (query.threshold()) {
          case Threshold.Absolute _ ->
              Math.max(
                  envelope.total(),
                  (1 + query.epsilon()) * query.threshold().value() / query.windowEpochs());
          case Threshold.ShareOfMatched _ -> plannedForShare(matching);
          case Threshold.ShareOfTotal _ -> Math.min(envelope.total(), wholeMass);
        };
    double mostAtOne =
        envelope.total() > 0
            ? envelope.busiestSwitch() * Math.max(1, mass / envelope.total())
            : mass;
    double[] masses = atCoarsest(query.filter(), mass, mostAtOne);
    double[] wholes = masses.clone();
    double[] today = requireNonNull(matching.wholeSums);
    for (int at = 0; wholeMass > mass && at < today.length; at++) {
      int rate = byDevice.getOrDefault(matching.snapshot.device(at), InputSampling.NONE).rate();
      wholes[Stratum.numberOf(rate)] += (wholeMass - mass) * today[at] / matching.wholeTotal;
    }
    double growth = query.threshold() instanceof Threshold.Absolute ? matching.snapshot.growth : 1;
    double jumboBytes = mass * matching.sampledMatches().jumboPart();
    SampledVolume matched = volume(query, query.filter(), masses, growth, jumboBytes, epochs);
    SampledVolume whole = volume(query, Filter.ALL, wholes, growth, jumboBytes, epochs);
    ErrorBudgetAllocator allocator = new ErrorBudgetAllocator(query, envelope);
    double threshold =
        allocator.thresholdAtLeast(matched.estimate() / epochs, whole.estimate() / epochs);
    SumNoise noise =
        allocator
            .mostNoise(threshold)
            .overWindow(epochs, PaneFloor.ofSum(query, envelope, threshold));
    SampledSumBound bound = new SampledSumBound(query, noise, matched, whole);
    return bound.epsilonAt(bound.cutoff());
  }

  /** The least matching traffic for which a share must have enough samples. */
  private static double plannedForShare(FilteredTraffic matching) {
    if (matching.matchingRows == null) {
      return SHARE_TRAFFIC * matching.total;
    }
    Matches shown = matching.sampledMatches();
    return Math.min(SHARE_TRAFFIC * Math.min(matching.total, shown.mass()), shown.atLeast());
  }

  /**
   * What a filter's rows of the statistics stand for. Unlike {@link FilteredTraffic#total}, which
   * prices budgets and so errs high, it is an unbiased estimate (Horvitz and Thompson 1952).
   *
   * @param rows as many rows of equal weight would have the same relative error
   * @param jumboPart of the mass, if that is in bytes
   */
  record Matches(double mass, double rows, double jumboPart) {
    static Matches of(FilteredTraffic matching, boolean inBytes) {
      TrafficSample sample = matching.sample;
      double mass = 0;
      double squares = 0;
      double jumbos = 0;
      for (int at = 0; at < matching.rows; at++) {
        int row = matching.matchingRows == null ? at : matching.matchingRows[at];
        int from = sample.switchOf[row];
        double weight =
            (inBytes ? sample.bytes[row] : sample.packets[row])
                * matching.snapshot.switchRecords.bySwitch[from]
                / sample.rowsAt[from];
        mass += weight;
        squares += weight * weight;
        jumbos +=
            InputSampling.showsJumbo((long) sample.packets[row], (long) sample.bytes[row])
                ? weight
                : 0;
      }
      return mass > 0
          ? new Matches(mass, mass * mass / squares, jumbos / mass)
          : new Matches(0, 0, 0);
    }

    /**
     * The gamma interval's lower end for a weighted Poisson count (Fay and Feuer 1997), by Wilson
     * and Hilferty's approximation.
     */
    double atLeast() {
      double root = 1 - 1 / (9 * rows) - TRAFFIC_ERRORS / (3 * Math.sqrt(rows));
      return root > 0 ? mass * root * root * root : 0;
    }
  }

  /** By stratum, so much traffic if the coarsest switches take all that each may. */
  private double[] atCoarsest(Filter filter, double mass, double mostAtOne) {
    double[] masses = new double[Stratum.LIMIT];
    byDevice.forEach(
        (device, input) ->
            masses[Stratum.numberOf(input.rate())] +=
                filter.includesDevice(device) ? mostAtOne : 0);
    double left = mass;
    for (int number = Stratum.LIMIT - 1; number > 0; number--) {
      masses[number] = Math.min(masses[number], left);
      left -= masses[number];
    }
    masses[0] = left;
    return masses;
  }

  /**
   * @param masses of one epoch, by stratum
   * @param growth of the switches' recent jumbo bytes, any of which may come to pass the filter
   * @param ownJumboBytes the filter's, if those are more
   */
  private SampledVolume volume(
      Query query,
      Filter filter,
      double[] masses,
      double growth,
      double ownJumboBytes,
      int epochs) {
    InputSampling all = InputSampling.NONE;
    int[] rates = new int[Stratum.LIMIT];
    for (Map.Entry<Integer, InputSampling> each : byDevice.entrySet()) {
      if (filter.includesDevice(each.getKey())) {
        int rate = each.getValue().rate();
        all = all.plus(each.getValue());
        rates[Stratum.numberOf(rate)] = Math.max(rates[Stratum.numberOf(rate)], rate);
      }
    }
    List<Stratum> strata = new ArrayList<>();
    for (int number = 1; number < Stratum.LIMIT; number++) {
      if (rates[number] > 0) {
        strata.add(new Stratum(rates[number], epochs * masses[number]));
      }
    }
    double jumboBytes = Math.max(growth * (double) all.jumboBytes(), ownJumboBytes);
    InputSampling inWindow =
        new InputSampling(
            all.rate(),
            all.largestPacketBytes(),
            (long) (epochs * jumboBytes),
            (long)
                (epochs * (double) all.lostPackets()
                    + (double) InputSampling.SPARE_SAMPLES * all.rate()));
    return new SampledVolume(
        query.measure().kind() == Measure.Kind.BYTES, epochs * masses[0], strata, inWindow);
  }
}
