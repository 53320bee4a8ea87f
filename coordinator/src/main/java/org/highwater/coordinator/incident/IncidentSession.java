package org.highwater.coordinator.incident;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.highwater.admission.decision.Admission;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Command;
import org.highwater.state.message.Incident;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.RecordIncidents;
import org.highwater.state.model.IncidentArchive;
import org.highwater.state.model.StoredQuery;

/**
 * One leader's work on incidents, from what was saved when it began. If a step throws, the session
 * is dropped, and the next reads the same answers again.
 */
final class IncidentSession {
  /** For each epoch. About a hundred incidents, and small beside that epoch's answers. */
  private static final int SAVE_BYTES = 128 << 10;

  private final ClusterState state;
  private final Function<Command.Builder, Outcome> log;
  private final IncidentTracker tracker;
  private final UnreadEpochs unread;
  private final FollowUpQueries followUps;
  private final RecentListings listings = new RecentListings();

  /** The one that was saved longest ago is first. */
  private final LinkedHashMap<Long, Incident> saved = new LinkedHashMap<>();

  private ListLabels labels = new ListLabels(Plan.NONE);
  private long version;
  private long savingEpoch;
  private int savedBytes;

  /**
   * @param log returns once the command has been applied here
   */
  IncidentSession(
      ClusterState state, Admission admission, Function<Command.Builder, Outcome> log, long nowMs) {
    this.state = state;
    this.log = log;
    IncidentArchive archive = state.incidents();
    version = archive.version();
    tracker = new IncidentTracker(List.of(), archive.lastNumber());
    recall(Epochs.at(nowMs));
    unread =
        new UnreadEpochs(
            state,
            saved.values().stream()
                .filter(incident -> incident.getClosedEpoch() == 0)
                .mapToLong(Incident::getLastEpoch)
                .min()
                .orElse(Long.MAX_VALUE),
            nowMs);
    followUps = new FollowUpQueries(state, admission, log);
  }

  /** Takes up every saved incident that this epoch or a later one may continue. */
  private void recall(long epoch) {
    state
        .incidents()
        .newestFirst()
        .filter(
            entry ->
                entry.isOpen()
                    || entry.hasRoutes()
                    || entry.closedEpoch() + IncidentTracker.REOPEN_EPOCHS >= epoch)
        .filter(entry -> !saved.containsKey(entry.number()))
        .map(IncidentArchive.Entry::incident)
        .forEach(
            incident -> {
              saved.put(incident.getNumber(), incident);
              tracker.add(incident);
            });
  }

  /** False once somebody else has changed the incidents, as a restore does. */
  boolean isCurrent() {
    return version == state.incidents().version();
  }

  /**
   * @param mayNameEpochs whether follow-up queries may begin and end
   */
  void step(KnownAlerts known, long nowMs, boolean mayNameEpochs) {
    long present = Epochs.at(nowMs);
    LongPredicate matters =
        query ->
            known.queries().contains(query)
                || state.queries().find(query).filter(StoredQuery::isFollowUp).isPresent();
    List<UnreadEpochs.Whole> ready = unread.take(known, matters, nowMs);
    if (!ready.isEmpty()) {
      recall(ready.getFirst().epoch());
    }
    for (UnreadEpochs.Whole whole : ready) {
      labels = labels.in(state.catalog().plan());
      Map<Long, Answer> answers = answersIn(whole, known);
      List<Sighting> sightings = sightingsIn(answers, known);
      AttackGrouping.Tails tails =
          listings.tailsIn(
              whole.epoch(),
              sightings,
              earlier ->
                  sightingsIn(answersIn(new UnreadEpochs.Whole(earlier, Map.of()), known), known));
      List<Attack> attacks = AttackGrouping.of(sightings, labels, tails);
      for (LiveIncident seen : tracker.accept(whole.epoch(), attacks, known)) {
        followUps.read(seen, whole.epoch());
      }
      for (LiveIncident incident : tracker.incidents()) {
        Answer lead = answers.get(incident.record.getLeadQuery());
        if (lead != null) {
          MissingSwitches.note(incident.record, whole.epoch(), lead.missingInLastEpoch().size());
        }
      }
    }
    tracker.incidents().forEach(incident -> incident.follow(known, nowMs));
    followUps.noteFilters(tracker.incidents());
    if (!mayNameEpochs) {
      save(present);
      return;
    }
    FollowUpSchedule.update(tracker.incidents(), present);
    save(present);
    followUps.reconcile(
        tracker.incidents().stream()
            .filter(incident -> incident.record.getRound().getRunning())
            .toList(),
        present);
  }

  /** The answer of every rule's query, by its number. There are none in an epoch without alerts. */
  private Map<Long, Answer> answersIn(UnreadEpochs.Whole whole, KnownAlerts known) {
    Map<Long, Answer> answers = new LinkedHashMap<>();
    if (known.queries().stream().allMatch(query -> known.of(query, whole.epoch()).isEmpty())) {
      return answers;
    }
    for (long number : known.queries()) {
      byte[] json = whole.read(state.answers(), number);
      if (json != null) {
        answers.put(number, AnswerJson.parse(json));
      }
    }
    return answers;
  }

  /** The keys of every rule's query count, so the order in which alerts fire decides nothing. */
  private List<Sighting> sightingsIn(Map<Long, Answer> answers, KnownAlerts known) {
    List<Sighting> sightings = new ArrayList<>();
    for (Answer answer : answers.values()) {
      state
          .queries()
          .find(answer.query())
          .map(query -> query.at(answer.epoch()).query())
          .map(query -> Sighting.allIn(answer, query, known.of(answer.query(), answer.epoch())))
          .ifPresent(sightings::addAll);
    }
    return sightings;
  }

  /** Those with follow-ups are always saved. The rest take turns, with new ones first. */
  private void save(long present) {
    if (present != savingEpoch) {
      savingEpoch = present;
      savedBytes = 0;
    }
    Map<Long, Incident> now = new LinkedHashMap<>();
    tracker.incidents().forEach(incident -> now.put(incident.number(), incident.record.build()));
    RecordIncidents.Builder command = RecordIncidents.newBuilder().setVersion(version);
    for (long number :
        Stream.concat(
                now.keySet().stream().filter(one -> !saved.containsKey(one)),
                saved.keySet().stream())
            .toList()) {
      Incident incident = requireNonNull(now.get(number));
      if (!incident.equals(saved.get(number))
          && (savedBytes < SAVE_BYTES || incident.getRound().getRunning())) {
        command.addIncidents(incident);
        savedBytes += incident.getSerializedSize();
      }
    }
    if (command.getIncidentsCount() > 0) {
      Outcome outcome = log.apply(Command.newBuilder().setRecordIncidents(command));
      if (outcome.getCode() != Outcome.Code.DONE) {
        throw new CompletionException("the log did not take them", null);
      }
      version++;
      command.getIncidentsList().forEach(incident -> saved.putLast(incident.getNumber(), incident));
    }
    tracker
        .incidents()
        .removeIf(
            incident ->
                IncidentTracker.isPast(incident, present)
                    && saved.remove(incident.number(), now.get(incident.number())));
  }
}
