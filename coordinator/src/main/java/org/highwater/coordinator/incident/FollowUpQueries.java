package org.highwater.coordinator.incident;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.admission.decision.Admission;
import org.highwater.core.answer.Answer;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.Verdict;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Breakdown;
import org.highwater.state.message.Command;
import org.highwater.state.message.EndFollowUps;
import org.highwater.state.message.IncidentAlert;
import org.highwater.state.message.IncidentRule;
import org.highwater.state.message.Outcome;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.IncidentArchive;
import org.highwater.state.model.StoredQuery;

/**
 * Makes the standing follow-up queries match the rounds that are running, and reads their answers.
 * It compares the two afresh each time, so a new leader finishes whatever the last one began.
 */
final class FollowUpQueries {
  private static final String OWNER = IncidentArchive.FOLLOW_UP_OWNER;

  private final ClusterState state;
  private final Admission admission;
  private final Function<Command.Builder, Outcome> log;

  /** By idempotency key, the queries that have been refused in this epoch. */
  private final Set<String> refused = new HashSet<>();

  private long refusedEpoch;

  /**
   * @param log returns once the command has been applied here
   */
  FollowUpQueries(ClusterState state, Admission admission, Function<Command.Builder, Outcome> log) {
    this.state = state;
    this.admission = admission;
    this.log = log;
  }

  /** So that an edit of a filter, or an alert with another, starts another round. */
  void noteFilters(Collection<LiveIncident> incidents) {
    incidents.stream()
        .filter(LiveIncident::isOpen)
        .collect(Collectors.groupingBy(this::filterOf))
        .forEach((filter, alike) -> FollowUpSchedule.noteFilter(alike, filter));
  }

  /** The one that its rules share. If those differ, none of them has all of the attack. */
  private Filter filterOf(LiveIncident incident) {
    Set<Long> rules =
        incident.record.getAlertsList().stream()
            .filter(alert -> !alert.getIndirect())
            .map(IncidentAlert::getRule)
            .collect(Collectors.toSet());
    List<Filter> filters =
        Stream.concat(
                Stream.of(incident.record.getLeadQuery()),
                incident.record.getRulesList().stream()
                    .filter(rule -> rules.contains(rule.getNumber()))
                    .map(IncidentRule::getQuery))
            .flatMap(number -> state.queries().find(number).stream())
            .map(query -> query.newest().query().filter())
            .distinct()
            .toList();
    return filters.size() == 1 ? filters.getFirst() : Filter.ALL;
  }

  /** Call it only with rounds that are saved. */
  void reconcile(List<LiveIncident> running, long epoch) {
    Set<Long> wanted =
        running.stream()
            .flatMap(incident -> queriesOf(incident).values().stream())
            .map(StoredQuery::number)
            .collect(Collectors.toSet());
    if (state.queries().quotaUseOf(OWNER).queries() > 0) {
      List<Long> over =
          standing().map(StoredQuery::number).filter(number -> !wanted.contains(number)).toList();
      if (!over.isEmpty()) {
        var unused =
            log.apply(
                Command.newBuilder()
                    .setEndFollowUps(EndFollowUps.newBuilder().addAllQueries(over)));
      }
    }
    if (epoch != refusedEpoch) {
      refusedEpoch = epoch;
      refused.clear();
    }
    if (admission.hasSnapshot()) {
      running.stream()
          .filter(incident -> !FollowUpSchedule.hasMoved(incident))
          .sorted(Comparator.comparingDouble(incident -> -incident.record.getExcess()))
          .forEach(this::submitMissing);
    }
  }

  private Stream<StoredQuery> standing() {
    return state.catalog().plan().standing().stream()
        .flatMap(planned -> state.queries().find(planned.number()).stream())
        .filter(StoredQuery::isFollowUp);
  }

  private void submitMissing(LiveIncident incident) {
    Optional<StoredQuery> lead =
        state.queries().find(incident.record.getLeadQuery()).filter(StoredQuery::isStanding);
    for (FollowUp followUp : FollowUp.allFor(incident.target())) {
      String key = followUp.idempotencyKey(incident);
      if (lead.isPresent()
          && !refused.contains(key)
          && state.queries().submittedWith(OWNER, key).isEmpty()) {
        Query asked = lead.get().newest().query().withFilter(filterOf(incident));
        String trouble = trySubmit(followUp, asked, incident, key);
        if (!trouble.isEmpty()) {
          refused.add(key);
          incident.record.setRound(incident.record.getRound().toBuilder().setTrouble(trouble));
        }
      }
    }
  }

  private String trySubmit(FollowUp followUp, Query lead, LiveIncident incident, String key) {
    try {
      return submit(followUp.query(incident, lead), incident, key);
    } catch (InvalidQueryException e) {
      return "the rule's filter cannot be narrowed to this target: " + e.getMessage();
    }
  }

  /** Returns why it was refused, or nothing. In an attack a coarser answer is better than none. */
  private String submit(Query asked, LiveIncident incident, String key) {
    Query query = asked;
    Cost taken = standing().map(other -> other.newest().cost()).reduce(Cost.NONE, Cost::plus);
    Verdict verdict = admission.assessFollowUp(query, taken, state.catalog());
    if (verdict instanceof Verdict.Refused refusal && refusal.budget() == Budget.ACCURACY) {
      // Routers' samples resolve a rate far better than a share, whose total is itself an estimate.
      double part =
          asked.threshold().value() * incident.record.getSeries(0).getPeak().getEstimate();
      query = asked.withThreshold(Threshold.absolute(Math.ceil(part)));
      verdict = admission.assessFollowUp(query, taken, state.catalog());
    }
    if (verdict instanceof Verdict.Refused refusal && refusal.offers().threshold().isPresent()) {
      query = query.withThreshold(refusal.offers().threshold().getAsDouble());
      verdict = admission.assessFollowUp(query, taken, state.catalog());
    }
    return switch (verdict) {
      case Verdict.Refused refusal -> refusal.detail();
      case Verdict.Admitted admitted -> {
        Outcome outcome =
            log.apply(
                Command.newBuilder()
                    .setAwaitsSwitches(true)
                    .setFollowUp(AdmissionCodec.submit(query, admitted, key, 0).getSubmit()));
        yield outcome.getCode() == Outcome.Code.CAPACITY_CHANGED ? "" : outcome.getDetail();
      }
    };
  }

  /** Those of the incident's newest round, which may have been cancelled. */
  Map<FollowUp, StoredQuery> queriesOf(LiveIncident incident) {
    Map<FollowUp, StoredQuery> queries = new LinkedHashMap<>();
    if (incident.record.hasRound()) {
      for (FollowUp followUp : FollowUp.allFor(incident.target())) {
        state
            .queries()
            .submittedWith(OWNER, followUp.idempotencyKey(incident))
            .ifPresent(query -> queries.put(followUp, query));
      }
    }
    return queries;
  }

  /** Reads the answers for an epoch in which the attack was seen. */
  void read(LiveIncident incident, long epoch) {
    Map<FollowUp, StoredQuery> queries = queriesOf(incident);
    Map<Breakdown.Kind, List<Answer>> answers = new EnumMap<>(Breakdown.Kind.class);
    queries.forEach(
        (followUp, query) ->
            Optional.ofNullable(state.answers().readLatest(query.number(), epoch))
                .map(AnswerJson::parse)
                .filter(answer -> Breakdowns.totalOf(answer) > 0)
                .ifPresent(
                    answer ->
                        answers
                            .computeIfAbsent(followUp.kind(), kind -> new ArrayList<>())
                            .add(answer)));
    answers.forEach(
        (kind, own) -> {
          // The lengths of addresses are read together, though they may not all begin in one epoch.
          if (own.size() == queries.keySet().stream().filter(one -> one.kind() == kind).count()) {
            Measure measure = queries.values().iterator().next().newest().query().measure();
            Breakdowns.add(incident.record, Breakdowns.of(kind, measure.kind(), own));
          }
        });
  }
}
