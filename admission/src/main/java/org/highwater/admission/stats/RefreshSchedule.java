package org.highwater.admission.stats;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.highwater.core.flow.TrafficMix;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Epochs;

/**
 * When to refresh the snapshot. That is each epoch where it is cheap. Thousands of switches times
 * hundreds of queries are refreshed less often, unless the traffic changes or a switch samples more
 * coarsely.
 */
public final class RefreshSchedule {
  /** A snapshot has each switch's last three epochs, so none goes unseen. */
  private static final int MAX_ROUNDS_APART = 3;

  /** A minute, for a coordinator that stands by. */
  private static final int STANDBY_ROUNDS_APART = 12;

  /** Routine refreshes aim at a fortieth of a core. */
  private static final int ROUTINE_REST_TIMES_WORK = 40;

  /** Traffic that has changed by this part is not left waiting for a routine refresh. */
  private static final double NOTABLE_CHANGE = 0.2;

  /** Such extra refreshes take at most a quarter of a core, however the traffic swings. */
  private static final int MIN_REST_TIMES_WORK = 3;

  /** A refresh that takes less than this delays no merge. */
  private static final int BRIEF_MS = 50;

  private static final int MIX_BUCKETS = 4_096;

  /** Of the whole network's sampled records. */
  private static final double LEAST_SHIFT = 0.02;

  private long lastRound = -1;
  private long refreshedRound = -1;
  private double[] refreshedWeights = {};
  private long endedMs;
  private long tookMs;

  /** By switch, for those that sample: the rate now, and the one that the snapshot has. */
  private Map<Integer, Integer> rates = Map.of();

  private Map<Integer, Integer> refreshedRates = Map.of();

  private TrafficMix mix = new TrafficMix(MIX_BUCKETS);
  private TrafficMix refreshedMix = mix;

  /** Of the messages that the mix was taken from. Most looks find the same ones. */
  private long mixedDigest;

  /** Takes the mix of traffic from each switch's newest sample. */
  public void noteMix(List<TrafficStats> recentStats) {
    long digest = recentStats.stream().mapToLong(System::identityHashCode).sum();
    if (digest == mixedDigest) {
      return;
    }
    mixedDigest = digest;
    // Samples are unpacked on their first use, which is here.
    mix =
        newestOf(recentStats.parallelStream().filter(stats -> !stats.sample().isEmpty()).toList())
            .parallelStream()
            .collect(
                () -> new TrafficMix(MIX_BUCKETS),
                (part, stats) -> stats.sample().forEach(part::add),
                TrafficMix::addAll);
  }

  private static Collection<TrafficStats> newestOf(List<TrafficStats> all) {
    Map<Integer, TrafficStats> byDevice = new HashMap<>();
    for (TrafficStats stats : all) {
      byDevice.merge(
          stats.device(), stats, (one, other) -> other.epoch() > one.epoch() ? other : one);
    }
    return byDevice.values();
  }

  /** Takes the sampling rates from the statistics that a refresh would now use. */
  public void noteSampling(List<TrafficStats> recentStats) {
    if (recentStats.stream().noneMatch(stats -> stats.input().sampling().isSampled())) {
      rates = Map.of();
      return;
    }
    rates = new HashMap<>();
    for (TrafficStats stats : newestOf(recentStats)) {
      if (stats.input().sampling().isSampled()) {
        rates.put(stats.device(), stats.input().sampling().rate());
      }
    }
  }

  /**
   * @param round rises at the moment of each epoch that suits a refresh
   * @param weights any measures of the traffic
   * @param merging whether an epoch's answers are being made, which only a brief refresh may
   *     overlap
   */
  public boolean isDue(long round, double[] weights, boolean merging, long nowMs) {
    if (yieldsTo(merging)) {
      return false;
    }
    boolean suits = round != lastRound;
    lastRound = round;
    long restedMs = nowMs - endedMs;
    boolean urgent =
        isAnyLarger(weights, refreshedWeights)
            || isAnyCoarser()
            || mix.hasRisenFrom(refreshedMix, LEAST_SHIFT);
    // Too large an envelope breaks no promise, so a fall is not worth a core during a merge.
    boolean fallen = isAnyLarger(refreshedWeights, weights);
    boolean changed = urgent || (fallen && (suits || tookMs < BRIEF_MS));
    return refreshedRound < 0
        || Math.abs(round - refreshedRound) >= MAX_ROUNDS_APART
        || (suits && restedMs >= ROUTINE_REST_TIMES_WORK * tookMs)
        || (changed && restedMs >= MIN_REST_TIMES_WORK * tookMs);
  }

  /** Whether no refresh is due whatever the traffic, since it would delay an epoch's answers. */
  public boolean yieldsTo(boolean merging) {
    return merging && tookMs >= BRIEF_MS;
  }

  /** As {@link #isDue}, while nothing needs the snapshot. */
  public boolean isDueOnStandby(long round, boolean merging) {
    lastRound = round;
    return !merging && Math.abs(round - refreshedRound) >= STANDBY_ROUNDS_APART;
  }

  /** Whether a refresh that began now, and took as long as the last, would be over by the close. */
  public boolean endsBeforeClose(long clusterTimeMs) {
    return clusterTimeMs + tookMs < Epochs.closeMs(Epochs.at(clusterTimeMs));
  }

  private static boolean isAnyLarger(double[] these, double[] those) {
    return IntStream.range(0, Math.min(these.length, those.length))
        .anyMatch(i -> these[i] > (1 + NOTABLE_CHANGE) * those[i]);
  }

  private boolean isAnyCoarser() {
    return rates.entrySet().stream()
        .anyMatch(
            now ->
                now.getValue()
                    > (1 + NOTABLE_CHANGE) * refreshedRates.getOrDefault(now.getKey(), 1));
  }

  public void refreshed(double[] weights, long startMs, long endMs) {
    refreshedRound = lastRound;
    refreshedWeights = weights;
    refreshedRates = rates;
    refreshedMix = mix;
    endedMs = endMs;
    tookMs = endMs - startMs;
  }

  /** Makes the next refresh due at once. */
  public void forget() {
    refreshedRound = -1;
  }
}
