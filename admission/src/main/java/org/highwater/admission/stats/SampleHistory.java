package org.highwater.admission.stats;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.highwater.core.flow.TrafficStats;

/**
 * Keeps fast links' statistics for longer than coordinators otherwise do, for the sake of their
 * samples. On a few full links one sampled flow stands for a thousand, so the envelope of a rare
 * filter would be mostly sampling error, and cost several times its traffic. A large fleet has rows
 * enough without this. Safe for any thread.
 */
public final class SampleHistory {
  /** Two minutes. */
  private static final int MAX_EPOCHS = 24;

  /** The fleet's, recent ones included. With 400 records each, they are about 58,000 rows. */
  private static final int MAX_MESSAGES = 144;

  /** A switch with so many flows an epoch samples under a thousandth of them. */
  private static final long MANY_FLOWS = 500_000;

  /** An epoch whose flows differ from the newest's by more than this part had other traffic. */
  private static final double MAX_CHANGE = 0.15;

  private List<TrafficStats> kept = List.of();

  /** Takes note of the recent statistics, and returns earlier ones of the same kind of traffic. */
  public synchronized List<TrafficStats> before(List<TrafficStats> recent) {
    if (recent.size() >= MAX_MESSAGES) {
      kept = List.of();
      return kept;
    }
    Map<Integer, TrafficStats> newest = new HashMap<>();
    Map<Integer, Long> firstRecent = new HashMap<>();
    for (TrafficStats stats : recent) {
      newest.merge(
          stats.device(), stats, (one, other) -> other.epoch() > one.epoch() ? other : one);
      firstRecent.merge(stats.device(), stats.epoch(), Math::min);
    }
    List<TrafficStats> earlier =
        kept.stream()
            .filter(one -> one.epoch() < firstRecent.getOrDefault(one.device(), Long.MIN_VALUE))
            .filter(one -> isLike(one, newest.getOrDefault(one.device(), one)))
            .sorted(Comparator.comparingLong(TrafficStats::epoch).reversed())
            .limit(MAX_MESSAGES - recent.size())
            .toList();
    kept =
        Stream.concat(
                recent.stream().filter(one -> !one.forecast() && one.flows() >= MANY_FLOWS),
                earlier.stream())
            .toList();
    return earlier;
  }

  private static boolean isLike(TrafficStats old, TrafficStats newest) {
    return old.epoch() > newest.epoch() - MAX_EPOCHS
        && Math.abs(old.flows() - newest.flows()) <= MAX_CHANGE * (double) newest.flows();
  }
}
