package org.highwater.admission.decision;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.admission.BudgetLimits;
import org.highwater.admission.cost.CostModel;
import org.highwater.admission.cost.Reservations;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.early.EarlySettings;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

/**
 * Turns early notices on for the queries whose alerts they would speed up, and off when the rules
 * have gone. They take room that is plentiful or that a new query could have, and no quota. They
 * are part of the envelope, so the query keeps its version.
 */
final class EarlyForAlerts {

  /** For all such queries together. Chosen by judgement. */
  private static final int MAX_COUNTERS = Budgets.COUNTERS / 5;

  private EarlyForAlerts() {}

  /**
   * The older queries come first.
   *
   * @param alerting the numbers of the queries that have a rule which fires at a key's first epoch
   */
  static Optional<EnvelopeIncrease> propose(
      Set<Long> alerting, Reservations before, CostModel model, BudgetLimits limits) {
    Map<Long, Envelope> changed = new TreeMap<>();
    Reservations standing = before;
    int counters =
        before.plan.standing().stream()
            .filter(planned -> planned.envelope().earlyForAlerts())
            .mapToInt(EarlyForAlerts::countersOf)
            .sum();
    for (PlannedQuery planned : before.plan.standing()) {
      boolean wanted = alerting.contains(planned.number()) && wouldGain(planned.query());
      if (wanted == planned.envelope().earlyForAlerts()
          || (wanted && counters + countersOf(planned) > MAX_COUNTERS)) {
        continue;
      }
      Envelope envelope =
          standing.repriced(
              planned.withEnvelope(
                  planned.envelope().withEarlyForAlerts(wanted), planned.changedVersion()));
      Reservations after = standing.with(EnvelopeGrowth.replaced(standing.plan, planned, envelope));
      if (!wanted
          || EnvelopeGrowth.takesOnlyPlentifulRoom(standing, after, limits)
          || EnvelopeGrowth.wouldBeAdmitted(planned, envelope, standing, model, limits)) {
        changed.put(planned.number(), envelope);
        standing = after;
        counters += wanted ? countersOf(planned) : -countersOf(planned);
      }
    }
    return changed.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new EnvelopeIncrease(changed, EnvelopeGrowth.claim(before, standing, limits)));
  }

  /**
   * A window's threshold is seldom passed in one epoch, and no notice shows a key to be in a top N,
   * or to be the narrowest of a range.
   */
  private static boolean wouldGain(Query query) {
    return !query.early()
        && !query.measure().isDistinct()
        && query.threshold() instanceof Threshold.Absolute
        && !query.hasWindow()
        && !query.hasLimit()
        && !query.isRange();
  }

  private static int countersOf(PlannedQuery planned) {
    return EarlySettings.of(planned.query(), planned.envelope()).counters();
  }
}
