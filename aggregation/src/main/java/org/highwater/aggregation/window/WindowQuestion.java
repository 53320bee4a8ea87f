package org.highwater.aggregation.window;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.AnswerBuilder.Basis;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.aggregation.answer.AnswerBuilder.Wanted;
import org.highwater.aggregation.answer.Contributor;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.aggregation.answer.KeyListing;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.answer.PrefixSums;
import org.highwater.aggregation.window.RunningTotals.Total;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.StoredKey;
import org.highwater.core.bound.DistinctBound;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.wire.message.Pane;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The bound of one window, and its keys' observations. A report of one switch for one epoch is to a
 * window what a switch's report is to an epoch, so the panes' declarations add up, and the bounds
 * of a single epoch apply to the sum. docs/windows.md has the proof.
 */
final class WindowQuestion implements KeyListing.Observations {
  private record Ranked(Total total, long observed) {}

  final Question question;
  private final SortedMap<Long, Pane> panes;
  private final RunningTotals totals;
  private final PlannedQuery planned;
  private final ErrorSummary declared = new ErrorSummary();
  private final PairSampling sampling;
  private final long secrets;
  private @Nullable ThinnedBound thinned;

  /** Null unless the key is a range of prefixes. */
  private final @Nullable PrefixSums range;

  /**
   * @param panes by epoch
   * @param totals over exactly those
   * @param isUpgrading whether switches may still plan their levels as wire version 9 did, too
   *     coarsely for a bound that holds at any level
   */
  WindowQuestion(
      Wanted wanted,
      DeviceSet contributors,
      SortedMap<Long, Pane> panes,
      RunningTotals totals,
      boolean isUpgrading) {
    this.panes = panes;
    this.totals = totals;
    planned = wanted.query();
    sampling = PairSampling.of(planned.measurement());
    range = planned.query().isRange() ? totals.asRange(planned.query().key().getFirst()) : null;
    List<Contributor> seals = new ArrayList<>();
    for (Pane pane : panes.values()) {
      declared.addPane(
          ErrorSummary.parse(pane.getDeclared()),
          pane.getFloor(),
          pane.getLevel(),
          planned.query().measure().isDistinct());
      pane.getSealsList().forEach(seal -> seals.add(PooledSeals.read(seal)));
    }
    if (planned.query().measure().isDistinct() && !isUpgrading) {
      declared.allowAnyStartLevel();
    }
    secrets =
        panes.values().stream()
            .filter(pane -> !pane.getContributors().isEmpty())
            .flatMap(
                pane ->
                    pane.getSecretDigestsCount() == 0
                        ? Stream.of(pane.getTerms().getSecretDigest())
                        : pane.getSecretDigestsList().stream())
            .distinct()
            .count();
    Basis pooled = Basis.of(seals);
    question =
        ask(
            wanted,
            new Basis(
                    contributors,
                    pooled.bytes(),
                    pooled.packets(),
                    pooled.sampled(),
                    pooled.withLosses())
                .with(Panes.outdatedIn(panes.values())));
  }

  private Question ask(Wanted wanted, Basis basis) {
    if (declared.mass() >= KeyTable.MAX_SUM || !panes.values().stream().allMatch(Pane::hasCounts)) {
      return AnswerBuilder.unanswerable(wanted, basis, declared);
    }
    try {
      Question plain = AnswerBuilder.ask(wanted, basis, declared);
      if (!(plain.bound() instanceof DistinctBound atLevel)) {
        return plain;
      }
      thinned = thinnedBound(atLevel);
      return (thinned == null ? plain : plain.boundedBy(thinned)).hashedIn(secrets);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(WindowQuestion.class)
          .error("No bound could be computed for query {}", planned.number(), e);
      return AnswerBuilder.unanswerable(wanted, basis, declared);
    }
  }

  /** Null if every key is counted at the window's level. */
  private @Nullable ThinnedBound thinnedBound(DistinctBound atLevel) {
    List<Total> keys = totals.thinnedBeyond(declared.level());
    if (keys.isEmpty()) {
      return null;
    }
    ThinnedBound bound =
        new ThinnedBound(declared.level(), atLevel::thinnedTo, planned.query().epsilon());
    long junction =
        bound.joinBelow(
            keys.stream()
                .mapToDouble(key -> bound.estimateAt(levelOf(key), couponsOf(key)))
                .min()
                .orElseThrow());
    totals.reaching(junction).forEach(key -> bound.cover(levelOf(key), couponsOf(key)));
    return bound;
  }

  private int levelOf(Total key) {
    return Math.max(declared.level(), key.level());
  }

  private int couponsOf(Total key) {
    return key.coupons().countBelow(sampling.cut(levelOf(key)));
  }

  private long observation(Total key) {
    if (!planned.query().measure().isDistinct()) {
      return key.amount();
    }
    return thinned == null ? couponsOf(key) : thinned.observation(levelOf(key), couponsOf(key));
  }

  /** How many keys reach the question's cutoff. */
  int candidates() {
    if (!question.needsKeys()) {
      return 0;
    }
    return range == null
        ? (int) reaching(question.cutoff()).count()
        : range.listedFrom(question.cutoff());
  }

  private Stream<Ranked> reaching(long cutoff) {
    return totals.reaching(thinned == null ? cutoff : Math.min(cutoff, thinned.junction())).stream()
        .map(key -> new Ranked(key, observation(key)))
        .filter(key -> key.observed() >= cutoff);
  }

  @Override
  public KeyTable.Top top(long cutoff, int maxKeys) {
    if (range != null) {
      return range.top(cutoff, maxKeys);
    }
    List<Ranked> ranked =
        reaching(cutoff)
            .sorted(
                Comparator.comparingLong(Ranked::observed)
                    .reversed()
                    .thenComparing(key -> key.total().text))
            .toList();
    return new KeyTable.Top(
        ranked.size() > maxKeys ? ranked.get(maxKeys).observed() + 1 : cutoff,
        ranked.stream()
            .limit(maxKeys)
            .map(
                key ->
                    new KeyTable.Observed(
                        StoredKey.read(key.total().text), key.observed(), key.total()::sampled))
            .toList());
  }

  /** Puts what only a window can lack ahead of the usual reason for a degraded answer. */
  String explain(String reason) {
    if (secrets > 1) {
      return "the hash secret was replaced inside this window, as a node that knew it was dismissed, so a pair may have been counted "
          + secrets
          + " times";
    }
    for (Map.Entry<Long, Pane> each : panes.reversed().entrySet()) {
      Pane pane = each.getValue();
      if (pane.getTrimmed()) {
        return String.format(
            Locale.ROOT,
            "the coordinators' memory for windows was exceeded: epoch %d was cut down to %d bytes, with traffic of %d against an envelope of %.0f",
            each.getKey(),
            pane.getMemoryBytes(),
            trafficIn(each.getKey()),
            planned.envelope().total());
      }
    }
    if (!planned.query().hasWindow()) {
      return reason;
    }
    long busiest = Collections.max(panes.keySet(), Comparator.comparingLong(this::trafficIn));
    return String.format(
        Locale.ROOT,
        "%s; the window has %d of its %d epochs, and the busiest, %d, had traffic of %d against an envelope of %.0f",
        reason,
        panes.size(),
        planned.query().windowEpochs(),
        busiest,
        trafficIn(busiest),
        planned.envelope().total());
  }

  private long trafficIn(long epoch) {
    return requireNonNull(panes.get(epoch)).getTraffic();
  }
}
