package org.highwater.aggregation.tune;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.LoadShedding;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.SamplingLevel;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * Follows the network's traffic through the current epoch, and tells every switch. Each turns that
 * into its own local thresholds and probabilities, so one small message re-tunes the whole fleet.
 * Each coordinator adds up its own switches and passes the sums to its peers.
 *
 * <p>No one switch decides anything. Lower bounds leave the largest switch out, by this class's own
 * count of what each has told. In a forecast it counts for no more than all the others, or than the
 * envelope. A distinct count is sampled less only if two switches ask for that, or if the others
 * would overload the coordinators without the largest. Sampling levels last until the epoch's end.
 *
 * <p>One thread owns it. Only {@link #implausible} and {@link #setMergeCapacity} are for any
 * thread.
 */
public final class Tuner implements TrafficSoFar {
  private static final int EPOCHS_AHEAD = 9;

  /** Switches tell their progress only now and then, so a forecast may fall only this fast. */
  private static final double FORECAST_KEPT = 0.97;

  /** What is known of one epoch. */
  private static final class Epoch {
    final EpochProgress own = new EpochProgress();
    final Map<String, Progress> peers = new HashMap<>();

    /** The keys of the plan for which {@link #own} last got volumes. */
    List<Long> openedKeys = List.of();

    /** By key, the last forecast of the whole epoch. */
    final Long2DoubleMap forecasts = new Long2DoubleOpenHashMap();

    /** By distinct count, the levels above the plan that switches have been told. */
    final Map<Long, Integer> levels = new TreeMap<>();
  }

  private final NavigableMap<Long, Epoch> epochs = new TreeMap<>();
  private final Int2ObjectMap<SwitchProgress> bySwitch = new Int2ObjectOpenHashMap<>();
  private final Forecasts forecasts = new Forecasts();
  private final Map<Integer, String> ownImplausible = new TreeMap<>();
  private final Set<Long> toldLate = new TreeSet<>();

  /** By rising measurement, the widest envelope of its queries, for the whole network. */
  private final Long2DoubleMap sums = new Long2DoubleLinkedOpenHashMap();

  private final Long2DoubleMap distinctCounts = new Long2DoubleLinkedOpenHashMap();

  /** Of the quantities that switches tell of those, rising. A new object means a new plan. */
  private List<Long> plannedKeys = List.of();

  private volatile long mergeCapacity = Long.MAX_VALUE;
  private volatile Map<Integer, String> implausible = Map.of();
  private EpochProgress fleet = new EpochProgress();
  private EpochProgress lastEpoch = fleet;
  private Progress ownAtTuning = Progress.getDefaultInstance();
  private long epoch;

  /** Other measurements are ignored, or one switch could swell what every switch is sent. */
  public void setPlan(Plan plan) {
    sums.clear();
    distinctCounts.clear();
    List<Long> keys = new ArrayList<>();
    List<PlannedQuery> queries = new ArrayList<>(plan.queries());
    queries.sort(Comparator.comparingLong(each -> each.measurement().id()));
    for (PlannedQuery each : queries) {
      boolean distinct = each.query().measure().isDistinct();
      long id = each.measurement().id();
      Long2DoubleMap kind = distinct ? distinctCounts : sums;
      kind.mergeDouble(id, each.envelope().total(), Math::max);
      keys.addAll(
          distinct
              ? List.of(Quantity.DEMAND.key(id), Quantity.PAIRS.key(id))
              : List.of(Quantity.MATCHED.key(id)));
    }
    plannedKeys = keys;
  }

  /** How many reports an epoch the coordinators can merge in time. Unlimited until it is set. */
  public void setMergeCapacity(long reports) {
    mergeCapacity = reports;
  }

  /** The switches, at any coordinator, whose progress is ignored, and why. */
  public Map<Integer, String> implausible() {
    return implausible;
  }

  public void hearSwitch(int device, Progress progress) {
    long told = progress.getEpoch();
    SwitchProgress ofSwitch = bySwitch.computeIfAbsent(device, unused -> new SwitchProgress());
    if (!isKept(told) || told < ofSwitch.epoch()) {
      return;
    }
    if (told > ofSwitch.epoch()) {
      ofSwitch.open(told);
    }
    if (told < epoch) {
      toldLate.add(told);
    }
    if (ofSwitch.implausible() == null) {
      forecasts.put(device, progress);
      ownImplausible.remove(device);
    } else {
      forecasts.forget(device);
      ownImplausible.put(
          device, "Switch " + device + " " + ofSwitch.implausible() + ". Its progress is ignored.");
    }
    ofSwitch.noteTraffic(progress.getBytes(), progress.getPackets());
    ofSwitch.notePace(progress.getPaceBytes(), progress.getPacePackets());
    EpochProgress own = openForPlan(at(told));
    add(device, ofSwitch, own.volume(Quantity.BYTES.key()), progress.getBytes());
    add(device, ofSwitch, own.volume(Quantity.PACKETS.key()), progress.getPackets());
    add(device, ofSwitch, own.volume(Quantity.REPORTS.key()), progress.getReports());
    VolumeList.read(
        progress.getMeasurements(),
        (id, more, unused) -> {
          Volume matched = own.find(Quantity.MATCHED, id);
          if (matched != null) {
            ofSwitch.noteMatched(add(device, ofSwitch, matched, LogScale.value(more)));
          }
        });
    VolumeList.read(
        progress.getDistinctCounts(),
        (id, demand, pairs) -> {
          Volume demanded = own.find(Quantity.DEMAND, id);
          Volume different = own.find(Quantity.PAIRS, id);
          if (demanded != null && different != null) {
            add(device, ofSwitch, demanded, LogScale.value(demand));
            add(device, ofSwitch, different, LogScale.value(pairs));
          }
        });
    ofSwitch.compareWith(
        lastEpoch.get(Quantity.BYTES.key()).others, lastEpoch.get(Quantity.PACKETS.key()).others);
    for (SamplingLevel level : progress.getLevelsList()) {
      if (distinctCounts.containsKey(level.getMeasurement()) && ofSwitch.implausible() == null) {
        own.addLevel(
            SamplingLevel.newBuilder()
                .setMeasurement(level.getMeasurement())
                .setAbovePlan(Math.max(0, level.getAbovePlan()))
                .setDevice(device)
                .build());
      }
    }
  }

  /**
   * Makes all the plan's volumes at once. They then lie in memory in the order in which switches
   * tell of them, as do each switch's parts, and one lookup also tells whether an id is planned.
   */
  @SuppressWarnings("ReferenceEquality")
  private EpochProgress openForPlan(Epoch known) {
    if (known.openedKeys != plannedKeys) {
      known.openedKeys = plannedKeys;
      plannedKeys.forEach(known.own::volume);
    }
    return known.own;
  }

  /** Returns the switch's part so far. */
  private static long add(int device, SwitchProgress ofSwitch, Volume volume, long more) {
    long before = ofSwitch.add(volume.place, more);
    if (ofSwitch.implausible() == null) {
      volume.add(device, before, more);
    }
    return Volume.plus(before, more);
  }

  @Override
  public @Nullable Traffic forecastOf(int device, long some) {
    SwitchProgress ofSwitch = bySwitch.get(device);
    return ofSwitch == null ? Traffic.NONE : ofSwitch.forecast(some);
  }

  @Override
  public Traffic networkSoFar(long some) {
    if (some != epoch && some != epoch - 1) {
      return Traffic.NONE;
    }
    EpochProgress told = some == epoch ? fleet : lastEpoch;
    return new Traffic(
        (long) told.get(Quantity.BYTES.key()).limitedSum(0),
        (long) told.get(Quantity.PACKETS.key()).limitedSum(0));
  }

  /** A statistics message confirms what the switch has told of that epoch, or contradicts it. */
  public void onStats(int device, StatsMessage stats) {
    SwitchProgress ofSwitch = bySwitch.get(device);
    if (ofSwitch != null) {
      ofSwitch.hear(stats);
    }
  }

  /** Takes back what a revoked switch has told of its latest epoch. */
  public void forget(int device) {
    SwitchProgress ofSwitch = bySwitch.remove(device);
    forecasts.forget(device);
    ownImplausible.remove(device);
    if (ofSwitch != null
        && ofSwitch.implausible() == null
        && epochs.containsKey(ofSwitch.epoch())) {
      at(ofSwitch.epoch()).own.remove(device, ofSwitch.parts);
    }
  }

  /** Replaces what that peer said before. */
  public void hearPeer(String name, Progress sums) {
    if (isKept(sums.getEpoch())) {
      at(sums.getEpoch()).peers.put(name, sums);
    }
  }

  private boolean isKept(long some) {
    return some >= epoch - Epochs.MAX_REVISABLE_EPOCHS && some < epoch + EPOCHS_AHEAD;
  }

  private Epoch at(long some) {
    return epochs.computeIfAbsent(some, unused -> new Epoch());
  }

  /** {@link #ownSums} of the closed epochs that switches have told more of since the last call. */
  public List<Progress> takeLateSums() {
    List<Progress> late = toldLate.stream().map(this::ownSums).toList();
    toldLate.clear();
    return late;
  }

  /** What this coordinator's switches have told, for its peers. */
  public Progress ownSums(long forEpoch) {
    Progress.Builder own = Progress.newBuilder().setEpoch(forEpoch);

    own.putAllImplausible(ownImplausible);
    forecasts.addUp(forEpoch, at(forEpoch).own);
    at(forEpoch).own.addTo(own);
    return own.build();
  }

  /** The {@link #ownSums} that went into the last {@link #tuning}. */
  public Progress ownSumsOfLastTuning() {
    return ownAtTuning;
  }

  /** What switches should be told now. */
  public Tuning tuning(long unixMs) {
    if (Epochs.at(unixMs) != epoch) {
      epoch = Epochs.at(unixMs);
      epochs.headMap(epoch - Epochs.MAX_REVISABLE_EPOCHS - 1).clear();
      bySwitch.values().removeIf(ofSwitch -> !isKept(ofSwitch.epoch()));
      ownImplausible.keySet().retainAll(bySwitch.keySet());
      lastEpoch = fleet;
    }
    List<Progress> coordinators = toldOf(epoch);
    ownAtTuning = coordinators.get(0);
    fleet = EpochProgress.of(coordinators);
    Map<Integer, String> named = new TreeMap<>(coordinators.get(0).getImplausibleMap());
    Map<String, Progress> peers = new HashMap<>(at(epoch - 1).peers);
    peers.putAll(at(epoch).peers);
    peers.values().forEach(peer -> named.putAll(peer.getImplausibleMap()));
    implausible = Map.copyOf(named);
    return tuningFrom(unixMs, fleet, lastEpoch, at(epoch));
  }

  /**
   * For a switch that has measured only up to this moment of a closed epoch. Left without, it would
   * count every record and report finely, and so fall further behind.
   */
  public Tuning lateTuning(long unixMs) {
    long past = Epochs.at(unixMs);
    Epoch known = new Epoch();
    known.levels.putAll(at(past).levels);
    return tuningFrom(
        unixMs, EpochProgress.of(toldOf(past)), EpochProgress.of(toldOf(past - 1)), known);
  }

  /** By each coordinator, this one first. */
  private List<Progress> toldOf(long some) {
    List<Progress> coordinators = new ArrayList<>(List.of(ownSums(some)));
    coordinators.addAll(at(some).peers.values());
    return coordinators;
  }

  private Tuning tuningFrom(long unixMs, EpochProgress now, EpochProgress before, Epoch known) {
    int elapsedMs = Math.floorMod(unixMs, Epochs.LENGTH_MS);
    double factor = Epochs.forecastFactor(elapsedMs);
    VolumeList list = new VolumeList();
    sums.forEach(
        (id, envelope) -> {
          long key = Quantity.MATCHED.key(id);
          double soFar = now.get(key).limitedSum(envelope / factor);
          if (soFar > 0) {
            double forecast = steadied(known, key, factor * soFar);
            long guess = (long) Math.max(forecast, before.get(key).limitedSum(envelope));
            list.add(id, LogScale.floor(now.get(key).others), LogScale.floor(guess) + 1);
          }
        });
    raiseLevels(now, known, factor);
    long light = now.get(Quantity.LIGHT_BYTES.key()).others;
    Tuning.Builder tuning =
        Tuning.newBuilder()
            .setEpoch(Epochs.at(unixMs))
            .setElapsedMs(elapsedMs)
            .setLightBytes(light)
            .setBusyBytes((long) now.get(Quantity.BUSY_BYTES.key()).limitedSum(light))
            .setShortBytes((long) now.get(Quantity.SHORT_BYTES.key()).limitedSum(light))
            .setBytesAtLeast(now.get(Quantity.BYTES.key()).others)
            .setPacketsAtLeast(now.get(Quantity.PACKETS.key()).others)
            .setMeasurements(list.build());
    known.levels.forEach(
        (id, level) ->
            tuning.addLevels(SamplingLevel.newBuilder().setMeasurement(id).setAbovePlan(level)));
    return tuning.build();
  }

  private static double steadied(Epoch known, long key, double forecast) {
    return known.forecasts.mergeDouble(
        key, forecast, (last, next) -> Math.max(FORECAST_KEPT * last, next));
  }

  /**
   * Coordinators use the highest level of any switch, so the fleet loses nothing by following it.
   * Beyond that, counts that are beyond their envelope are sampled less, the largest first, until
   * the whole epoch's reports below the cuts fit what the coordinators can merge. What was sent
   * above the cuts does not count, or a late cut would have to be far deeper.
   */
  private void raiseLevels(EpochProgress now, Epoch known, double factor) {
    double spent = now.get(Quantity.REPORTS.key()).others;
    long[] ids = distinctCounts.keySet().toLongArray();
    double[] beyond = new double[ids.length];
    for (int at = 0; at < ids.length; at++) {
      long id = ids[at];
      int agreed = now.agreedLevel(id);
      if (agreed > 0) {
        known.levels.merge(id, Math.min(PairSampling.MAX_LEVEL, agreed), Math::max);
      }
      double kept = PairSampling.keptPart(known.levels.getOrDefault(id, 0));
      double reports = factor * now.get(Quantity.DEMAND.key(id)).others * kept;
      if (agreed >= 0 || now.get(Quantity.PAIRS.key(id)).others > distinctCounts.get(id)) {
        beyond[at] = reports;
      } else {
        spent += reports;
      }
    }
    double allowed = Math.max(mergeCapacity - spent, LoadShedding.MIN_PART * mergeCapacity);
    while (Arrays.stream(beyond).sum() > allowed) {
      int next =
          LoadShedding.next(ids.length, at -> beyond[at], at -> known.levels.containsKey(ids[at]));
      beyond[next] *= PairSampling.keptPart(PairSampling.LEVELS_PER_STEP);
      known.levels.merge(ids[next], PairSampling.LEVELS_PER_STEP, Integer::sum);
    }
  }
}
