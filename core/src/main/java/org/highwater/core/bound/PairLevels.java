package org.highwater.core.bound;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;

/**
 * Chooses the sampling level of distinct counts. The more pairs an epoch has, the more keys can lie
 * near the threshold, and the finer the sample must be. So a query gets a level that is
 * <em>ample</em> for any traffic while uplinks have room, and coarser ones as they fill. The last
 * is <em>thrifty</em>, and covers little more than its envelope. Admission reserves the thrifty
 * one. Safe for any thread.
 */
public final class PairLevels {
  /** An ample level is good for at least so many pairs in the network. */
  public static final double AMPLE_PAIRS = 0x1p30;

  /** Resent pairs count towards what the bound takes for the traffic. */
  private static final double RESEND_MARGIN = 1.15;

  /**
   * A level that covers so many times its envelope lasts through a storm of three times the
   * traffic.
   */
  private static final double STORM_MARGIN = 2;

  /** Beyond so many reports from one switch, such a storm would overflow its uplink anyway. */
  private static final double ROOM_FOR_STORMS = 160_000;

  /** It would then thin the counts with more reports than this, so those do without that margin. */
  private static final double THINNED_FIRST_REPORTS = 4_000;

  /**
   * A query that costs its busiest switch no more reports than this always gets an ample level,
   * which adds under 0.1% of an uplink.
   */
  private static final double FEW_REPORTS = 300;

  /**
   * Ample levels are given up once they could cost a switch more reports than this, about a sixth
   * of its uplink.
   */
  private static final double MANY_REPORTS = 40_000;

  /** Levels then still cover so many times the envelopes, for about a tenth more reports. */
  private static final double SURGE_MARGIN = 16;

  /** But only while that costs a switch no more reports than this, about half of its uplink. */
  private static final double ROOM_FOR_SURGES = 110_000;

  /** Several levels for each of 2,000 queries. */
  private static final int MAX_KEPT = 8_192;

  /** A query, with how its measurement runs. */
  private record Count(Query query, PairSampling sampling, int slack) {}

  private record Need(
      double threshold,
      double epsilon,
      double delta,
      int windowEpochs,
      PairSampling sampling,
      double pairs,
      int slack) {}

  /** Finding a level takes longer than all the rest of a query's cost. */
  private final Map<Need, Integer> known = new ConcurrentHashMap<>();

  /** The level of each distinct query among those that run together, on so many switches. */
  public ToIntFunction<PlannedQuery> within(List<PlannedQuery> active, int switches) {
    Map<Long, List<Query>> sharing = new HashMap<>();
    active.forEach(
        each ->
            sharing
                .computeIfAbsent(each.measurement().id(), id -> new ArrayList<>())
                .add(each.query()));
    Function<PlannedQuery, Count> countOf =
        each -> {
          Measurement measurement = each.measurement();
          int slack =
              measurement.lossyFilter()
                  ? SingletonSuppression.slack(
                      requireNonNull(sharing.get(measurement.id())), switches)
                  : 0;
          return new Count(each.query(), PairSampling.of(measurement), slack);
        };
    ToIntFunction<PlannedQuery> ample = each -> ample(countOf.apply(each), each.envelope());
    if (reports(active, ample) <= MANY_REPORTS) {
      return ample;
    }
    ToIntFunction<PlannedQuery> forStorms = each -> forStorms(countOf.apply(each), each.envelope());
    ToIntFunction<PlannedQuery> forSurges =
        each -> {
          int level = level(countOf.apply(each), covering(SURGE_MARGIN, each.envelope()));
          return Math.min(level, forStorms.applyAsInt(each));
        };
    if (reports(active, forSurges) <= ROOM_FOR_SURGES) {
      return forSurges;
    }
    return reports(active, forStorms) <= ROOM_FOR_STORMS
        ? forStorms
        : each -> thrifty(countOf.apply(each), each.envelope());
  }

  /** What the distinct counts would cost the busiest switch at their envelopes. */
  private static double reports(List<PlannedQuery> active, ToIntFunction<PlannedQuery> levelOf) {
    Map<Long, Double> reports = new HashMap<>();
    for (PlannedQuery each : active) {
      if (each.query().measure().isDistinct()) {
        double part = PairSampling.of(each.measurement()).reportedPart(levelOf.applyAsInt(each));
        reports.merge(
            each.measurement().id(), part * each.envelope().usualBusiestSwitch(), Math::max);
      }
    }
    return reports.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /**
   * @param slack see {@link SingletonSuppression#slack}
   */
  public int ample(Query query, Envelope envelope, int slack) {
    return ample(new Count(query, PairSampling.neededBy(query), slack), envelope);
  }

  public int thrifty(Query query, Envelope envelope, int slack) {
    return thrifty(new Count(query, PairSampling.neededBy(query), slack), envelope);
  }

  private int ample(Count count, Envelope envelope) {
    return level(count, Math.max(AMPLE_PAIRS, covering(STORM_MARGIN, envelope)));
  }

  private int thrifty(Count count, Envelope envelope) {
    int forStorms = forStorms(count, envelope);
    return count.sampling.reportedPart(forStorms) * envelope.usualBusiestSwitch()
            <= THINNED_FIRST_REPORTS
        ? forStorms
        : level(count, RESEND_MARGIN * envelope.total());
  }

  private int forStorms(Count count, Envelope envelope) {
    int ample = ample(count, envelope);
    return count.sampling.reportedPart(ample) * envelope.usualBusiestSwitch() <= FEW_REPORTS
        ? ample
        : level(count, covering(STORM_MARGIN, envelope));
  }

  /** Rounded up to half an octave, so that like envelopes share a level that is known already. */
  private static double covering(double margin, Envelope envelope) {
    double octaves = Math.log(Math.max(1, margin * envelope.total())) / Math.log(2);
    return Math.pow(2, Math.ceil(2 * octaves) / 2);
  }

  private int level(Count count, double pairs) {
    Query query = count.query;
    Need need =
        new Need(
            query.threshold().value(),
            query.epsilon(),
            query.delta(),
            query.windowEpochs(),
            count.sampling,
            pairs,
            count.slack);
    Integer level = known.get(need);
    if (level == null) {
      level = DistinctBound.levelFor(query, count.sampling, pairs, count.slack);
      if (known.size() >= MAX_KEPT) {
        known.clear();
      }
      known.put(need, level);
    }
    return level;
  }
}
