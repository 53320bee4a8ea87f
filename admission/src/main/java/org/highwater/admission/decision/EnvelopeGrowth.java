package org.highwater.admission.decision;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.highwater.admission.BudgetLimits;
import org.highwater.admission.cost.CostModel;
import org.highwater.admission.cost.Reservations;
import org.highwater.admission.cost.SwitchLoads;
import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.admission.traffic.MatchedTraffic;
import org.highwater.core.answer.Answer;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.CapacityClaim;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;

/**
 * Follows each query's matching traffic, as its answers state it, and finds the envelopes that
 * should grow and can. Safe for any thread.
 *
 * <p>An envelope never shrinks, so whatever a storm added would be held long after it. A query that
 * has never had its headroom was admitted on a low estimate, and gets its larger envelope if it
 * would be admitted with that. One whose traffic has grown since gets only room that is plentiful.
 * Pairs that shared a report cost nothing, so no envelope grows for them.
 */
final class EnvelopeGrowth {
  /**
   * Traffic that has grown may fill this part of a budget. The rest is left for new queries. The
   * figure was chosen by judgement.
   */
  private static final double PLENTIFUL_PART = 0.75;

  /** A reservation may grow by this part of a budget however full that is. */
  private static final double NEGLIGIBLE_PART = 1e-5;

  /**
   * One switch can declare any traffic, so an envelope grows to no more than so many times the one
   * that a new query would get.
   */
  private static final double MAX_TIMES_ESTIMATED = 2;

  /** Trying costs as much as an admission, so a query that did not fit waits for a minute. */
  private static final int RETRY_EPOCHS = 12;

  /** A revision comes at most this long after its epoch. */
  private static final int REVISION_EPOCHS = Epochs.MAX_REVISABLE_EPOCHS;

  private record Heard(MatchedTraffic seen, boolean revision, int contributors) {
    /** Switches that wait for flow exports are only in revisions, and their traffic counts too. */
    boolean outranks(Heard other) {
      return revision
          && contributors > other.contributors
          && seen.epoch() + REVISION_EPOCHS >= other.seen.epoch();
    }
  }

  /** Each version of a query has its own envelope, and may match other traffic. */
  private record Subject(long query, int version) {
    static Subject of(PlannedQuery planned) {
      return new Subject(planned.number(), planned.queryVersion());
    }
  }

  private final double headroom;
  private final Map<Subject, Heard> latest = new ConcurrentHashMap<>();

  /**
   * Guarded by this, as is the next. The most switches over whose traffic each query has had its
   * headroom.
   */
  private final Map<Subject, Integer> confirmedOver = new HashMap<>();

  private final Map<Subject, Long> retryAtEpoch = new HashMap<>();

  EnvelopeGrowth(double headroom) {
    this.headroom = headroom;
  }

  void hear(Answer answer) {
    if (answer.traffic() != null && answer.status() != Answer.Status.NO_DATA) {
      MatchedTraffic seen = new MatchedTraffic(answer.epoch(), answer.traffic());
      latest.merge(
          new Subject(answer.query(), answer.version()),
          new Heard(seen, answer.revision() > 0, answer.contributors().size()),
          (before, now) ->
              before.outranks(now) || (!now.outranks(before) && before.seen.epoch() > seen.epoch())
                  ? before
                  : now);
    }
  }

  Optional<MatchedTraffic> trafficOf(PlannedQuery version) {
    return Optional.ofNullable(latest.get(Subject.of(version))).map(Heard::seen);
  }

  /** Drops what it knows of the queries that have left the plan. */
  synchronized void retain(Plan plan) {
    Set<Subject> subjects = plan.queries().stream().map(Subject::of).collect(Collectors.toSet());
    latest.keySet().retainAll(subjects);
    confirmedOver.keySet().retainAll(subjects);
    retryAtEpoch.keySet().retainAll(subjects);
    for (PlannedQuery planned : plan.queries()) {
      Heard heard = latest.get(Subject.of(planned));
      if (heard != null
          && heard.seen.traffic().pricedTotal() > 0
          && !isTight(planned, heard.seen)) {
        confirmedOver.merge(Subject.of(planned), heard.contributors, Math::max);
      }
    }
  }

  /** The older queries come first. */
  synchronized Optional<EnvelopeIncrease> propose(
      Reservations before, CostModel model, BudgetLimits limits) {
    Map<Long, Envelope> raised = new TreeMap<>();
    Reservations standing = before;

    for (PlannedQuery planned : before.plan.standing()) {
      MatchedTraffic seen = trafficOf(planned).orElse(null);
      if (seen == null
          || before.snapshot.isIdle()
          || !isTight(planned, seen)
          || seen.epoch() < retryAtEpoch.getOrDefault(Subject.of(planned), 0L)) {
        continue;
      }
      Envelope wanted = wanted(planned, seen, standing, model);
      if (wanted.total() <= planned.envelope().total()
          && wanted.busiestSwitch() <= planned.envelope().busiestSwitch()) {
        // The estimate may only be an epoch behind the answer.
        continue;
      }
      Reservations after = standing.with(replaced(standing.plan, planned, wanted));
      FilteredTraffic matching = standing.matching(planned.measurement());
      if (matching.mostListedKeys(planned.query(), wanted) <= ListingCutoff.MAX_KEYS
          && standing.snapshot.sampledInputs.allowGrowth(
              planned.query(), matching, planned.envelope(), wanted)
          && (takesOnlyPlentifulRoom(standing, after, limits)
              || (!isConfirmed(Subject.of(planned))
                  && wouldBeAdmitted(planned, wanted, standing, model, limits)))) {
        raised.put(planned.number(), wanted);
        standing = after;
      } else {
        retryAtEpoch.put(Subject.of(planned), seen.epoch() + RETRY_EPOCHS);
      }
    }
    return raised.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new EnvelopeIncrease(
                raised,
                claim(before, standing, limits),
                standing.atCoordinators(query -> raised.containsKey(query.number()))));
  }

  /** An answer that lacked switches says nothing of an envelope for all of them. */
  private boolean isConfirmed(Subject subject) {
    Heard heard = latest.get(subject);
    return heard != null && confirmedOver.getOrDefault(subject, 0) >= heard.contributors;
  }

  /** Whether half of the headroom is used up, on a logarithmic scale. */
  private boolean isTight(PlannedQuery planned, MatchedTraffic seen) {
    return seen.priced().partOf(planned.envelope()) * Math.sqrt(headroom) > 1;
  }

  private Envelope wanted(
      PlannedQuery planned, MatchedTraffic seen, Reservations standing, CostModel model) {
    Envelope estimated =
        standing.matching(planned.measurement()).envelope(planned.query().threshold(), headroom);
    double total = withHeadroom(seen.traffic().pricedTotal(), estimated.total());
    double busiest = withHeadroom(seen.traffic().pricedBusiest(), estimated.busiestSwitch());
    Envelope raised =
        planned
            .envelope()
            .raisedTo(
                model.withinAccuracy(
                    planned.query(), new Envelope(total, busiest).withSpread(estimated.spread())));
    return standing.repriced(planned.withEnvelope(raised, planned.changedVersion()));
  }

  private double withHeadroom(double traffic, double estimated) {
    return Math.ceil(Math.min(headroom * traffic, MAX_TIMES_ESTIMATED * estimated));
  }

  static boolean takesOnlyPlentifulRoom(
      Reservations before, Reservations after, BudgetLimits limits) {
    SwitchLoads was = before.promised.all();
    for (Budget budget : Budget.COSTED) {
      double limit = limits.of(budget);
      for (int place : was.places(budget)) {
        double more = after.promised.all().at(budget, place) - was.at(budget, place);
        if (more > Math.max(1, NEGLIGIBLE_PART * limit)
            && after.held.all().at(budget, place) > PLENTIFUL_PART * limit) {
          return false;
        }
      }
    }
    return true;
  }

  static boolean wouldBeAdmitted(
      PlannedQuery planned,
      Envelope wanted,
      Reservations standing,
      CostModel model,
      BudgetLimits limits) {
    Reservations others = standing.with(standing.plan.asIfCancelled(planned.number()));
    AdmissionCheck check =
        AdmissionCheck.ofRaised(
            planned.withEnvelope(wanted, planned.changedVersion()), others, model, limits);
    return check.shortage(1) == null && check.reservesNeeded() == 0;
  }

  static Plan replaced(Plan plan, PlannedQuery planned, Envelope envelope) {
    return plan.withQueries(
        plan.queries().stream()
            .map(
                each ->
                    each.entryId() == planned.entryId()
                        ? each.withEnvelope(envelope, each.changedVersion())
                        : each)
            .toList());
  }

  static CapacityClaim claim(Reservations before, Reservations after, BudgetLimits limits) {
    long[] room = after.promised.all().highest().toArray();
    for (Budget budget : Budget.COSTED) {
      room[budget.ordinal()] = Math.max(0, limits.of(budget) - room[budget.ordinal()]);
    }
    SwitchLoads added = after.promised.all().copy().add(before.promised.all(), -1);
    return new CapacityClaim(before.plan.version(), added.highest(), Cost.of(room));
  }
}
