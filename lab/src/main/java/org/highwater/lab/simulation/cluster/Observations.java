package org.highwater.lab.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.AnswerHistory;
import org.highwater.lab.history.PublishedAnswer;
import org.highwater.lab.oracle.CountedReports;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.model.StreamEvent;

/** What could be seen of a run from outside. The invariants read nothing else of the system. */
public final class Observations {
  /** A query, as the operator was last told of it. */
  public record Asked(Question question, PlannedQuery planned, long acknowledgedMs) {}

  /** All revisions of one answer. */
  public record Slot(long query, long epoch) {
    @Override
    public String toString() {
      return "q-" + query + " " + Timeline.epochLabel(epoch);
    }
  }

  /** One revision, with when the log took it and when each coordinator could first show it. */
  public record Revision(Answer answer, byte[] json, long committedMs, Map<Host, Long> readMs) {
    /** The switches that count in its own epoch, whatever the rest of its window has. */
    public DeviceSet contributors() {
      return CountedReports.of(answer).in(answer.epoch());
    }
  }

  /** An early notice that a coordinator gave. */
  public record Noticed(Host coordinator, EarlyNotice notice, long atMs) {}

  public final List<Noticed> notices = new ArrayList<>();
  public final Map<Long, Asked> queries = new TreeMap<>();
  public final Map<Slot, List<Revision>> answers = new LinkedHashMap<>();

  /** Coordinators that showed something other than what the log first took at that position. */
  public final List<String> disagreements = new ArrayList<>();

  /** Moments, a few milliseconds apart, at which the log had no leader. */
  public final TreeSet<Long> leaderless = new TreeSet<>();

  /** One for each start of a coordinator. */
  public final List<MeterRegistry> metrics = new ArrayList<>();

  public final Uplinks uplinks;
  private final Timeline timeline;
  private final ClusterState committed =
      new ClusterState(new NoTables(), new SimpleMeterRegistry());
  private final Map<Long, Revision> byPosition = new HashMap<>();
  private final NavigableMap<Long, ListVersion> lists = new TreeMap<>();
  private final NavigableMap<Long, PlannedQuery> edits = new TreeMap<>();
  private long position;

  Observations(Timeline timeline) {
    this.timeline = timeline;
    uplinks = new Uplinks(timeline);
  }

  public List<Revision> revisions(long query, long epoch) {
    return answers.getOrDefault(new Slot(query, epoch), List.of());
  }

  /** When that coordinator first gave a notice of the key; {@link Long#MAX_VALUE} if never. */
  public long noticedMs(Host coordinator, long key) {
    return notices.stream()
        .filter(
            each -> each.coordinator() == coordinator && Question.keyOf(each.notice().key()) == key)
        .mapToLong(Noticed::atMs)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  void noticed(Host coordinator, EarlyNotice notice) {
    timeline.tell(() -> coordinator + " gives " + notice);
    notices.add(new Noticed(coordinator, notice, timeline.nowMs()));
  }

  /** The queries and answers so far, in the form that the checker takes. */
  public AnswerHistory history() {
    AnswerHistory history = new AnswerHistory(timeline.nowMs());
    for (Asked asked : queries.values()) {
      String id = "q-" + asked.planned().number();
      long lastEpoch = asked.planned().lastEpoch();
      long savedMs = asked.acknowledgedMs();
      history.queries.put(
          id,
          new AcknowledgedQuery(
              id, id, versionsOf(asked.planned()), lastEpoch, savedMs, savedMs, Long.MAX_VALUE));
    }
    for (List<Revision> revisions : answers.values()) {
      for (Revision revision : revisions) {
        PublishedAnswer answer = new PublishedAnswer(revision.answer(), revision.committedMs());
        revision.readMs().forEach((host, atMs) -> answer.readAtMs.put(host.toString(), atMs));
        history.add(answer);
      }
    }
    return history;
  }

  private List<AcknowledgedQuery.Version> versionsOf(PlannedQuery first) {
    return Stream.concat(
            Stream.of(first),
            edits.values().stream()
                .filter(edit -> edit.number() == first.number() && !edit.isPendingEdit())
                .sorted(Comparator.comparingInt(PlannedQuery::queryVersion)))
        .map(
            each ->
                new AcknowledgedQuery.Version(
                    each.queryVersion(), each.firstEpoch(), each.query(), each.envelope()))
        .toList();
  }

  /** By source, its label in this epoch. */
  public Map<Long, String> labelsIn(long epoch) {
    return lists.descendingMap().values().stream()
        .filter(list -> list.firstEpoch() <= epoch)
        .limit(1)
        .flatMap(list -> requireNonNull(list.content()).entries().entrySet().stream())
        .collect(Collectors.toMap(entry -> entry.getKey().low(), Map.Entry::getValue));
  }

  /** As the log has it. */
  public long firstRevisableEpoch() {
    return committed.answers().finalizedBelowEpoch();
  }

  ClusterState state() {
    return committed;
  }

  Plan plan() {
    return committed.catalog().plan();
  }

  boolean isSealed() {
    return committed.isSealed();
  }

  String tokenId() {
    return committed.tokens().all().iterator().next().getId();
  }

  void acknowledged(Question question, PlannedQuery planned) {
    timeline.tell(
        () ->
            "q-"
                + planned.number()
                + " is saved, from "
                + Timeline.epochLabel(planned.firstEpoch()));
    queries.put(planned.number(), new Asked(question, planned, timeline.nowMs()));
  }

  void cancelled(PlannedQuery planned) {
    Asked before = queries.get(planned.number());
    queries.put(
        planned.number(),
        new Asked(requireNonNull(before).question(), planned, before.acknowledgedMs()));
  }

  byte[] commit(long index, byte[] command) {
    byte[] reply = ConsensusModel.apply(committed, index, command);
    plan().lists().forEach(list -> lists.put(list.id(), list));
    plan().queries().stream()
        .filter(entry -> entry.queryVersion() > 1)
        .forEach(entry -> edits.put(entry.entryId(), entry));
    position = NoTables.readOn(committed, position, this::published);
    return reply;
  }

  private void published(StreamEvent event) {
    Answer answer = AnswerJson.parse(event.json());
    Slot slot = new Slot(answer.query(), answer.epoch());
    Revision revision = new Revision(answer, event.json(), timeline.nowMs(), new HashMap<>());
    answers.computeIfAbsent(slot, unused -> new ArrayList<>()).add(revision);
    byPosition.put(event.position(), revision);
    timeline.tell(
        () ->
            slot + " has revision " + answer.revision() + " over [" + answer.contributors() + "]");
  }

  void read(Host coordinator, StreamEvent event) {
    Revision revision = byPosition.get(event.position());
    if (revision == null || !Arrays.equals(revision.json(), event.json())) {
      disagreements.add(coordinator + " on " + new Slot(event.query(), event.epoch()));
    } else {
      revision.readMs().putIfAbsent(coordinator, timeline.nowMs());
    }
  }
}
