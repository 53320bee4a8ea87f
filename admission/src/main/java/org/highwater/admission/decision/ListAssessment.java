package org.highwater.admission.decision;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.highwater.admission.BudgetLimits;
import org.highwater.admission.Shortage;
import org.highwater.admission.cost.CostModel;
import org.highwater.admission.cost.Reservations;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.ListVerdict;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.Rates;

/**
 * Whether a prefix list may be given new content. More labels, prefixes that match other traffic,
 * and a lower least threshold can make the standing queries that use it cost more at the same
 * envelopes.
 */
final class ListAssessment {
  private final String name;
  private final Reservations before;
  private final Reservations after;
  private final CostModel model;
  private final BudgetLimits limits;
  private final List<PlannedQuery> users;

  ListAssessment(
      String name, PrefixList content, Reservations before, CostModel model, BudgetLimits limits) {
    this.name = name;
    this.before = before;
    this.model = model;
    this.limits = limits;
    after = before.with(before.plan.withNextList(name, content, before.snapshot.epoch + 1));
    users = after.plan.standing().stream().filter(query -> query.uses(name)).toList();
  }

  ListVerdict verdict() {
    if (users.isEmpty()) {
      return ListVerdict.CHEAP;
    }
    for (PlannedQuery user : users) {
      Optional<String> objection = objectionToThreshold(user).or(() -> objectionToKeys(user));
      if (objection.isPresent()) {
        return refused(user, objection.get());
      }
    }
    long[] room = new long[Budget.COSTED.size()];
    Arrays.fill(room, Long.MAX_VALUE);
    for (Budget budget : Budget.COSTED) {
      long limit = limits.of(budget);
      for (int place : after.promised.all().places(budget)) {
        double needed = after.promised.all().at(budget, place);
        double added = needed - before.promised.all().at(budget, place);
        // As for a new query, what is cheap may go ahead on a switch that is full.
        if (added <= BudgetLimits.CHEAP_PART * limit) {
          continue;
        }
        if (needed > limit) {
          PlannedQuery largest = largestUser(budget, place);
          return refused(
              largest,
              String.format(
                  Locale.ROOT,
                  "With these entries the queries that use %s would need %,.0f more %s, and %,.0f of %,d are free. Cancel or loosen those queries first, above all %s.",
                  name,
                  added,
                  budget.unit(),
                  Math.max(0, limit - needed + added),
                  limit,
                  QueryIds.of(largest.number())));
        }
        room[budget.ordinal()] = Math.min(room[budget.ordinal()], (long) (limit - needed));
      }
    }
    boolean cheap = Arrays.stream(room).allMatch(left -> left == Long.MAX_VALUE);
    return new ListVerdict(
        Optional.empty(),
        cheap ? Optional.empty() : Optional.of(Cost.of(room)),
        after.atCoordinators(query -> query.uses(name)));
  }

  private static ListVerdict refused(PlannedQuery broken, String detail) {
    return new ListVerdict(
        Optional.of(new ListVerdict.Objection(broken.number(), detail)),
        Optional.empty(),
        Map.of());
  }

  private PlannedQuery largestUser(Budget budget, int place) {
    return Collections.max(
        users,
        Comparator.comparingDouble(
            user ->
                after
                    .promisedAt(List.of(user), after.widestGrowth(List.of(user)))
                    .at(budget, place)));
  }

  private Optional<String> objectionToKeys(PlannedQuery user) {
    double keys = after.listedKeys(user);
    if (keys <= ListingCutoff.MAX_KEYS || keys <= before.listedKeys(asBefore(user))) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "With these entries the answers of %s would list about %,.0f keys, and one answer can list %,d. Cancel or loosen that query first.",
            QueryIds.of(user.number()),
            keys,
            ListingCutoff.MAX_KEYS));
  }

  /** A query whose least threshold falls must pass admission again, at the envelope that it has. */
  private Optional<String> objectionToThreshold(PlannedQuery user) {
    Query query = user.query();
    if (query.threshold().value() >= asBefore(user).query().threshold().value()) {
      return Optional.empty();
    }
    Reservations others = after.with(after.plan.asIfCancelled(user.number()));
    AdmissionCheck check = AdmissionCheck.ofRaised(user, others, model, limits);
    return Optional.ofNullable(check.inItself(1))
        .map(Shortage::sentence)
        .or(
            () ->
                check.matchesTraffic()
                        || WorstCaseEnvelope.ofPart(1, query, model, limits, others).total()
                            >= user.envelope().total()
                    ? Optional.empty()
                    : Optional.of(
                        "No switch could carry all the traffic that its envelope allows."))
        .map(
            why ->
                "The least value in %s would be %s, which is too low for %s. %s Raise that value, give the query a higher floor (AT LEAST), or cancel it first."
                    .formatted(
                        query.threshold().byLabel(),
                        Rates.format(query, query.threshold().value()),
                        QueryIds.of(user.number()),
                        why));
  }

  private PlannedQuery asBefore(PlannedQuery user) {
    return before.plan.atLeastThreshold(user, PlannedQuery.STANDING);
  }
}
