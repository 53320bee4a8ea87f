package org.highwater.admission.decision;

import static org.highwater.core.query.QueryRequest.USEFUL_EPSILON;
import static org.highwater.core.query.QueryRequest.USEFUL_SHARE;

import java.util.List;
import java.util.Optional;
import java.util.function.DoubleFunction;
import org.highwater.admission.Shortage;
import org.highwater.core.budget.Budget;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.query.Rates;
import org.highwater.core.query.Threshold;

/**
 * Chooses the threshold or the epsilon that a request leaves out: the lowest round one that fits a
 * small part of the budgets. A useful one may take more than that part, wherever it fits.
 *
 * <p>A query's cost and its keys' errors both follow the product of the two. So if both are left
 * out, epsilon is the loosest useful one, and the threshold as low as that allows, which lists the
 * most keys. journal/chosen-thresholds.md has the other rules that were tried.
 */
final class QueryChoice {
  /**
   * The part of an empty budget that a choice may take. It falls with the square of what is free.
   */
  private static final double SMALL_PART = 0.02;

  /**
   * Where a useful threshold does not fit, it rises to at most so many times that: a tenth of the
   * traffic.
   */
  private static final double MOST_TIMES_USEFUL = 20;

  /** The part of its caller's remaining quota that a choice may take. */
  private static final double SMALL_PART_OF_QUOTA = 0.1;

  /** A choice leaves some room, so that it still fits after the next epoch's sample. */
  private static final double USABLE_PART = 0.9;

  /**
   * Near the lowest threshold that samples support, switches must count finely, which is expensive.
   */
  private static final double MOST_TIMES_LOWEST = 4;

  private static final double TIGHTEST_EPSILON = 0.05;

  /** In bits or packets a second. */
  private static final double HIGHEST_RATE = 1e15;

  private final Query draft;
  private final AdmissionCheck ofDraft;
  private final double maxShare;

  private QueryChoice(Query draft, AdmissionCheck ofDraft, double maxShare) {
    this.draft = draft;
    this.ofDraft = ofDraft;
    this.maxShare = maxShare;
  }

  /**
   * If nothing fits, returns a query whose refusal names what is short: mostly the request's draft.
   *
   * @param maxShare the largest part of any budget that the caller's quota has left
   */
  static Query of(QueryRequest request, AdmissionCheck ofDraft, double maxShare) {
    QueryChoice choice = new QueryChoice(request.draft(), ofDraft, maxShare);
    return (request.leavesThreshold() ? choice.threshold() : choice.epsilon())
        .orElse(request.draft());
  }

  private Optional<Query> epsilon() {
    Scale scale =
        new Scale(draft::withEpsilon, RoundNumbers.LOOSEST_EPSILON, RoundNumbers.LOOSEST_EPSILON);
    return scale.fitsAtAll(USEFUL_EPSILON)
        ? scale.lowestSmall(TIGHTEST_EPSILON, USEFUL_EPSILON)
        : scale.lowestFitting(USEFUL_EPSILON).map(draft::withEpsilon);
  }

  /**
   * A share needs no knowledge of the traffic. But where routers sample and a filter matches little
   * of their traffic, samples resolve only a number of bytes or packets.
   */
  private Optional<Query> threshold() {
    double useful = USEFUL_SHARE * ofDraft.leastMatchingTraffic() * draft.windowEpochs();
    boolean isSampled = !ofDraft.inputs.within(draft.filter()).isEmpty();
    if (useful == 0 && !isSampled) {
      return threshold(
          draft::withThreshold, USEFUL_SHARE, USEFUL_SHARE, MOST_TIMES_USEFUL * USEFUL_SHARE);
    }
    // Thresholds are shown as rates, so it is the rates that are round.
    double perRate = Rates.perEpoch(draft.measure().kind(), draft.windowEpochs());
    double oneAWindow = RoundNumbers.between(Math.nextDown(1 / perRate), HIGHEST_RATE).getFirst();
    useful = Math.max(oneAWindow, useful / perRate);
    return threshold(
        rate -> draft.withThreshold(Threshold.absolute(rate * perRate)),
        oneAWindow,
        useful,
        isSampled ? HIGHEST_RATE : MOST_TIMES_USEFUL * useful);
  }

  private Optional<Query> threshold(
      DoubleFunction<Query> with, double least, double useful, double most) {
    Scale scale =
        new Scale(
            with,
            most,
            switch (with.apply(most).threshold()) {
              case Threshold.Absolute _ -> HIGHEST_RATE;
              case Threshold.Share _ -> RoundNumbers.LARGEST_SHARE;
            });
    double round = RoundNumbers.between(Math.nextDown(least), useful).getLast();
    if (scale.fitsAtAll(round)) {
      return scale.lowestSmall(least, round);
    }
    // The traffic may be twice what was assumed, so a value up to twice as high may still be
    // useful.
    return scale
        .lowestFitting(round)
        .flatMap(
            lowest ->
                scale.lowestSmall(
                    lowest, lowest <= 2 * useful ? lowest : MOST_TIMES_LOWEST * lowest))
        .or(() -> scale.lowestResolved(round));
  }

  /**
   * The draft with each round value of one number, up to a highest. It costs less as that rises.
   */
  private final class Scale {
    private final DoubleFunction<Query> with;
    private final double most;

    /** What the query costs at any value, such as its filter's entries, is not held against it. */
    private final AdmissionCheck cheapest;

    Scale(DoubleFunction<Query> with, double most, double loosest) {
      this.with = with;
      this.most = most;
      cheapest = at(loosest);
    }

    private AdmissionCheck at(double value) {
      return ofDraft.loosened(with.apply(value));
    }

    /** A useful value is taken even if it only just fits. */
    boolean fitsAtAll(double value) {
      AdmissionCheck check = at(value);
      return check.shortage(1) == null && check.share() <= maxShare;
    }

    private boolean fits(double value) {
      return fits(at(value));
    }

    private boolean fits(AdmissionCheck check) {
      return check.shortage(USABLE_PART) == null && check.share() <= USABLE_PART * maxShare;
    }

    Optional<Double> lowestFitting(double above) {
      return RoundNumbers.firstThat(RoundNumbers.between(above, most), this::fits).stream()
          .boxed()
          .findAny();
    }

    /**
     * For a query that fits at no value. A refusal of the draft would blame routers' samples, which
     * a higher value satisfies, and not the budget that is short.
     */
    Optional<Query> lowestResolved(double above) {
      Shortage ofFirst = ofDraft.shortage(1);
      if (ofFirst == null || ofFirst.budget() != Budget.ACCURACY) {
        return Optional.empty();
      }
      return RoundNumbers.firstThat(
              RoundNumbers.between(above, most), value -> at(value).inItself(USABLE_PART) == null)
          .stream()
          .mapToObj(with)
          .findAny();
    }

    /** Returns the query at the highest of these values if it is small at none. */
    Optional<Query> lowestSmall(double from, double to) {
      List<Double> values = RoundNumbers.between(Math.nextDown(from), Math.min(most, to));
      return Optional.of(
          with.apply(RoundNumbers.firstThat(values, this::isSmall).orElse(values.getLast())));
    }

    private boolean isSmall(double value) {
      AdmissionCheck check = at(value);
      return Budget.COSTED.stream().allMatch(budget -> isSmall(check, budget)) && fits(check);
    }

    private boolean isSmall(AdmissionCheck check, Budget budget) {
      double free = check.freePart(budget);
      return check.share(budget) - cheapest.share(budget)
          <= Math.min(SMALL_PART * free * free, SMALL_PART_OF_QUOTA * maxShare);
    }
  }
}
