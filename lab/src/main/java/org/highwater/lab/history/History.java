package org.highwater.lab.history;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Attack;
import org.highwater.lab.history.Entry.Backlog;
import org.highwater.lab.history.Entry.Body;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Entry.Crash;
import org.highwater.lab.history.Entry.Delivery;
import org.highwater.lab.history.Entry.ForcedStart;
import org.highwater.lab.history.Entry.Heartbeat;
import org.highwater.lab.history.Entry.Load;
import org.highwater.lab.history.Entry.Sighting;
import org.highwater.lab.history.Entry.Uplink;
import org.jspecify.annotations.Nullable;

/** All that the clients of real processes recorded, sorted for the checks. */
public final class History extends AnswerHistory {
  public final Run run;
  public final List<Fault> faults;
  public final ForcedStarts forcedStarts;
  public final Map<String, List<Sighting>> streams = new TreeMap<>();
  public final Map<String, NavigableSet<Long>> heartbeats = new HashMap<>();
  public final List<Delivery> deliveries = new ArrayList<>();
  public final List<Crash> crashes = new ArrayList<>();
  public final List<Attack> attacks = new ArrayList<>();
  public final List<Uplink> uplinks = new ArrayList<>();
  public final List<Backlog> backlogs = new ArrayList<>();
  public final List<Load> loads = new ArrayList<>();
  public final List<String> unreadable = new ArrayList<>();

  /** By query and number, how each version after the first was first shown. */
  private final Map<String, Map<Integer, Change>> laterVersions = new HashMap<>();

  private final Map<Long, PublishedAnswer> byDigest = new HashMap<>();
  private final Map<Ask, List<Call>> calls = new EnumMap<>(Ask.class);

  /** A reply that shows a version, and the fields that its request changed. */
  private record Change(JsonNode shown, JsonNode fields) {}

  public History(RecordFiles files) throws IOException {
    this(files, files.readRun());
  }

  private History(RecordFiles files, Run run) throws IOException {
    super(run.endMs());
    this.run = run;
    faults = files.readFaults().stream().sorted(Comparator.comparingLong(Fault::startMs)).toList();
    forcedStarts = new ForcedStarts(faults);
    files.readEntries(this::take);
    calls.values().forEach(list -> list.sort(Comparator.comparingLong(Call::sentMs)));
    timeAnswers();
    findQueries();
  }

  /** In the order in which they were sent. */
  public List<Call> calls(Ask ask) {
    return calls.getOrDefault(ask, List.of());
  }

  /** Those that succeeded, in the order in which they were sent. */
  public List<Call> replied(Ask ask) {
    return calls(ask).stream().filter(call -> call.status() / 100 == 2).toList();
  }

  public Map<String, List<Call>> attempts(Ask ask) {
    return calls(ask).stream()
        .collect(Collectors.groupingBy(Call::subject, LinkedHashMap::new, Collectors.toList()));
  }

  /** Null if the text was no answer. */
  public @Nullable PublishedAnswer answer(long digest) {
    return byDigest.get(digest);
  }

  @Override
  boolean wasGivenUp(AcknowledgedQuery query, long epoch) {
    return forcedStarts.mayBeClosed(epoch) || forcedStarts.mayBeLost(query, Epochs.closeMs(epoch));
  }

  /** Whether a forced start had founded a cluster of which the reader had yet to see an answer. */
  public boolean mayHaveLostItsPlace(String reader, long atMs) {
    Set<String> known =
        streams.getOrDefault(reader, List.of()).stream()
            .filter(seen -> seen.atMs() < atMs)
            .flatMap(seen -> Stream.ofNullable(answer(seen.digest())))
            .map(answer -> answer.cluster)
            .collect(Collectors.toSet());
    return forcedStarts.all.stream()
        .filter(start -> start.atMs() <= atMs)
        .reduce((earlier, later) -> later)
        .filter(start -> !known.contains(start.cluster()))
        .isPresent();
  }

  public static Optional<Call> firstReply(List<Call> attempts, int status) {
    return attempts.stream()
        .filter(call -> call.status() == status)
        .min(Comparator.comparingLong(Call::receivedMs));
  }

  public static Envelope envelopeOf(JsonNode query) {
    return new Envelope(
        query.at("/envelope/total").asDouble(), query.at("/envelope/busiest_switch").asDouble());
  }

  private void take(Entry entry) {
    if (entry instanceof Call call) {
      calls.computeIfAbsent(call.ask(), none -> new ArrayList<>()).add(call);
    } else if (entry instanceof Sighting seen) {
      streams
          .computeIfAbsent(seen.reader(), none -> new ArrayList<>())
          .add(
              new Sighting(
                  seen.reader().intern(),
                  seen.coordinator().intern(),
                  seen.atMs(),
                  seen.eventId().intern(),
                  seen.digest()));
    } else if (entry instanceof Heartbeat beat) {
      heartbeats.computeIfAbsent(beat.coordinator(), none -> new TreeSet<>()).add(beat.atMs());
    } else if (entry instanceof Body body) {
      take(body);
    } else if (entry instanceof Delivery delivery) {
      deliveries.add(delivery);
    } else if (entry instanceof Crash crash) {
      crashes.add(crash);
    } else if (entry instanceof ForcedStart start) {
      forcedStarts.all.add(start);
    } else if (entry instanceof Attack attack) {
      attacks.add(attack);
    } else if (entry instanceof Uplink uplink) {
      uplinks.add(uplink);
    } else if (entry instanceof Backlog reading) {
      backlogs.add(reading);
    } else if (entry instanceof Load load) {
      loads.add(load);
    }
  }

  private void take(Body body) {
    try {
      PublishedAnswer answer = new PublishedAnswer(body);
      byDigest.put(body.digest(), answer);
      add(answer);
    } catch (IOException | IllegalArgumentException malformed) {
      unreadable.add(body.text());
    }
  }

  private void timeAnswers() {
    for (List<Sighting> stream : streams.values()) {
      for (Sighting seen : stream) {
        PublishedAnswer answer = answer(seen.digest());
        if (answer != null) {
          answer.position = Long.parseLong(seen.eventId());
          answer.firstReadMs = Math.min(answer.firstReadMs, seen.atMs());
          if (seen.reader().equals(seen.coordinator())) {
            answer.readAtMs.putIfAbsent(seen.coordinator(), seen.atMs());
          }
        }
      }
    }
  }

  private void findQueries() {
    for (Call edit : replied(Ask.EDIT)) {
      noteVersion(edit.requiredReply(), requireNonNull(edit.request()));
    }
    for (Call list : replied(Ask.LIST)) {
      list.requiredReply()
          .path("queries")
          .forEach(query -> noteVersion(query, RecordFiles.JSON.createObjectNode()));
    }
    Map<String, List<Call>> cancels = attempts(Ask.CANCEL);
    for (List<Call> attempts : attempts(Ask.SUBMIT).values()) {
      Call first = attempts.get(0);
      Call saved = firstReply(attempts, 201).orElse(null);
      if (saved == null) {
        continue;
      }
      String id = saved.requiredReply().path("id").asText();
      Optional<Call> cancel = firstReply(cancels.getOrDefault(id, List.of()), 200);
      // If two submissions got one id, the second shows as lost in the lists.
      queries.putIfAbsent(
          id,
          new AcknowledgedQuery(
              id,
              first.subject(),
              versionsOf(first, saved.requiredReply()),
              cancel
                  .map(call -> call.requiredReply().path("last_epoch").asLong())
                  .orElse(Long.MAX_VALUE),
              first.sentMs(),
              saved.receivedMs(),
              cancel.map(Call::receivedMs).orElse(Long.MAX_VALUE)));
    }
  }

  /** A version that the leader made by itself changes no field. */
  private void noteVersion(JsonNode shown, JsonNode fields) {
    int number = shown.path("version").asInt();
    if (number > 1) {
      laterVersions
          .computeIfAbsent(shown.path("id").asText(), none -> new TreeMap<>())
          .putIfAbsent(number, new Change(shown, fields));
    }
  }

  /** Each asks what the client sent, with the threshold and epsilon that it left to admission. */
  private List<AcknowledgedQuery.Version> versionsOf(Call submission, JsonNode saved) {
    ObjectNode asked = requireNonNull(submission.request()).deepCopy();
    for (String field : List.of("threshold", "epsilon")) {
      asked.putIfAbsent(field, saved.path(field));
    }
    List<AcknowledgedQuery.Version> versions = new ArrayList<>();
    versions.add(
        new AcknowledgedQuery.Version(
            1, saved.path("first_epoch").asLong(), QueryJson.parse(asked), envelopeOf(saved)));
    laterVersions
        .getOrDefault(saved.path("id").asText(), Map.of())
        .forEach(
            (number, change) -> {
              asked.setAll((ObjectNode) change.fields());
              long fromEpoch = change.shown().path("from_epoch").asLong();
              versions.add(
                  new AcknowledgedQuery.Version(
                      number, fromEpoch, QueryJson.parse(asked), envelopeOf(change.shown())));
            });
    return versions;
  }
}
