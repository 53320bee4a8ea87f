package org.highwater.admission.decision;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.DoubleFunction;
import java.util.stream.IntStream;
import org.highwater.admission.Shortage;
import org.highwater.admission.cost.ThresholdEnvelope;
import org.highwater.admission.decision.DeviceExclusion.Narrowed;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Offers;
import org.highwater.core.query.Query;
import org.highwater.core.query.Rates;
import org.highwater.core.query.Threshold;

/**
 * The nearest round epsilon, and the nearest round threshold, at which a refused query fits both
 * the budgets and its caller's quota. {@link DeviceExclusion} finds a third offer.
 *
 * <p>The search looks only at the few switches where the query was tightest. What it finds is then
 * tried everywhere, and if another switch is short, that one joins them and the search goes on.
 *
 * <p>An offer is submitted against another sample, which moves the estimates of the standing
 * queries as well as its own. So one that leaves a margin for both is preferred, and one with a
 * narrow margin is made only if there is no other.
 */
final class CounterOffers {

  /** An offer leaves some room, so that it still fits after the next epoch's sample. */
  private static final double OFFERED_PART = 0.9;

  /** How much more the standing queries may hold by another sample. Chosen by judgement. */
  private static final double STANDING_MARGIN = 0.2;

  /**
   * A budget of the whole network shows only in a full trial, so a search may have to be of those.
   */
  private static final int MAX_NARROW_SEARCHES = 2;

  private final Query query;
  private final AdmissionCheck refused;
  private final AdmissionCheck besideHigher;
  private final double maxShare;
  private int[] watched;

  private CounterOffers(AdmissionCheck refused, double maxShare) {
    query = refused.query;
    this.maxShare = maxShare;
    this.refused = refused;
    besideHigher = refused.besideHigher(STANDING_MARGIN);
    watched = refused.tightestPlaces().distinct().toArray();
  }

  /**
   * @param maxShare the largest part of any budget that an offer may take
   */
  static Offers to(AdmissionCheck refused, double maxShare, DeviceSet enrolled) {
    Query query = refused.query;
    CounterOffers search = new CounterOffers(refused, maxShare);
    OptionalDouble epsilon = search.epsilon();
    OptionalDouble threshold = search.threshold();
    List<String> phrases = new ArrayList<>();
    epsilon.ifPresent(value -> phrases.add(change(query, query.withEpsilon(value))));
    threshold.ifPresent(value -> phrases.add(change(query, query.withThresholdRaisedTo(value))));

    DeviceExclusion exclusion = new DeviceExclusion(refused, enrolled);
    Optional<Narrowed> narrowed =
        exclusion
            .least(check -> check.shortage(1) == null)
            .filter(each -> search.isWithinQuota(each.check()));
    Optional<Query> withoutDevices = narrowed.map(each -> each.check().query);
    narrowed.ifPresent(each -> phrases.add(leavingOut(each)));
    if (phrases.isEmpty()) {
      Narrowed served = exclusion.least(CounterOffers::isServedByItsInput).orElse(null);
      if (served != null) {
        withoutDevices = new CounterOffers(served.check(), maxShare).loosened();
        withoutDevices.ifPresent(
            other -> phrases.add(leavingOut(served) + " and " + change(query, other)));
      }
    }
    return new Offers(
        epsilon,
        threshold,
        withoutDevices,
        phrases.isEmpty()
            ? "No other epsilon or threshold would fit." + leastOfColumn(query)
            : "It would fit with "
                + String.join(", or with ", phrases)
                + "."
                + leastOfColumn(query));
  }

  /** A sentence for a query whose price a list decides; otherwise nothing. */
  private static String leastOfColumn(Query query) {
    Threshold threshold = query.threshold();
    return threshold.atLeast() < threshold.value() && threshold.value() < threshold.stated()
        ? " Its price follows the least value in %s, which is %s."
            .formatted(threshold.byLabel(), Rates.format(query, threshold.value()))
        : "";
  }

  private static boolean isServedByItsInput(AdmissionCheck check) {
    Shortage shortage = check.shortage(1);
    return shortage == null || shortage.budget() != Budget.ACCURACY;
  }

  private static String leavingOut(Narrowed narrowed) {
    return "a device filter that leaves out " + narrowed.leftOut();
  }

  private static String change(Query asked, Query offered) {
    if (offered.epsilon() != asked.epsilon()) {
      return "an epsilon of " + percent(offered.epsilon());
    }
    double value = offered.threshold().stated();
    return switch (offered.threshold()) {
      case Threshold.Absolute floored when floored.atLeast() > 0 ->
          "a floor (AT LEAST) of " + Rates.format(offered, floored.atLeast());
      case Threshold.Absolute _ -> "a threshold of " + Rates.format(offered, value);
      case Threshold.Share _ -> "a share of " + percent(value);
    };
  }

  private static String percent(double fraction) {
    return BigDecimal.valueOf(fraction).movePointRight(2).stripTrailingZeros().toPlainString()
        + "%";
  }

  private Optional<Query> loosened() {
    return epsilon().stream()
        .mapToObj(query::withEpsilon)
        .findAny()
        .or(() -> threshold().stream().mapToObj(query::withThresholdRaisedTo).findAny());
  }

  private OptionalDouble epsilon() {
    return least(
        RoundNumbers.between(query.epsilon(), RoundNumbers.LOOSEST_EPSILON), query::withEpsilon);
  }

  private OptionalDouble threshold() {
    double lowest = query.threshold().value();
    return switch (query.threshold()) {
      case Threshold.Absolute _ -> absoluteThreshold(Math.max(lowest, 1));
      case Threshold.Share _ ->
          least(
              RoundNumbers.between(lowest, RoundNumbers.LARGEST_SHARE),
              query::withThresholdRaisedTo);
    };
  }

  /**
   * A threshold that the links cannot reach in today's shape of traffic is cheap, and the next
   * sample's shape may make it the dearest of all. So such an offer is beyond them in any shape.
   */
  private OptionalDouble absoluteThreshold(double lowest) {
    OptionalDouble nearest = absoluteAbove(lowest);
    double most = ThresholdEnvelope.mostOfAllLinks(query, refused.switches());
    double value = nearest.orElse(0);
    if (value <= ThresholdEnvelope.mostOfAllLinks(query, 1) || value > most) {
      return nearest;
    }
    double total = refused.loosened(query.withThresholdRaisedTo(value)).envelope.total();
    return total > 0 && total * query.windowEpochs() < value ? absoluteAbove(most) : nearest;
  }

  private OptionalDouble absoluteAbove(double lowest) {
    return least(
        RoundNumbers.between(lowest, RoundNumbers.LARGEST_ABSOLUTE), query::withThresholdRaisedTo);
  }

  private OptionalDouble least(List<Double> candidates, DoubleFunction<Query> loosened) {
    OptionalDouble nearest = least(candidates, loosened, refused);
    if (nearest.isEmpty()) {
      return nearest;
    }
    List<Double> looser =
        candidates.subList(candidates.indexOf(nearest.getAsDouble()), candidates.size());
    OptionalDouble safer = least(looser, loosened, besideHigher);
    // More of the reserve can be open beside higher estimates, so this does not follow.
    boolean fitsNow =
        safer.isPresent()
            && (safer.equals(nearest)
                || fits(refused.loosened(loosened.apply(safer.getAsDouble()))));
    return fitsNow ? safer : nearest;
  }

  /** Whatever it returns has been tried and fits, even where cost does not fall steadily. */
  private OptionalDouble least(
      List<Double> whole, DoubleFunction<Query> loosened, AdmissionCheck base) {
    List<Double> candidates = whole;
    for (int round = 0; round < MAX_NARROW_SEARCHES; round++) {
      OptionalDouble found =
          RoundNumbers.firstThat(
              candidates, value -> fits(base.loosenedAt(loosened.apply(value), watched)));
      AdmissionCheck full =
          found.isEmpty() ? null : base.loosened(loosened.apply(found.getAsDouble()));
      if (full == null || fits(full)) {
        return found;
      }
      watched = IntStream.concat(IntStream.of(watched), full.tightestPlaces()).distinct().toArray();
      candidates =
          candidates.subList(candidates.indexOf(found.getAsDouble()) + 1, candidates.size());
    }
    return RoundNumbers.firstThat(candidates, value -> fits(base.loosened(loosened.apply(value))));
  }

  private boolean fits(AdmissionCheck fit) {
    return fit.shortage(OFFERED_PART) == null && isWithinQuota(fit);
  }

  private boolean isWithinQuota(AdmissionCheck fit) {
    return fit.share() <= OFFERED_PART * maxShare;
  }
}
