package org.highwater.lab.history;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Attack;
import org.highwater.lab.history.Entry.Body;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Entry.Crash;
import org.highwater.lab.history.Entry.ForcedStart;
import org.highwater.lab.history.Entry.Heartbeat;
import org.highwater.lab.history.Entry.Load;
import org.highwater.lab.history.Entry.Sighting;
import org.highwater.lab.history.Entry.Uplink;
import org.jspecify.annotations.Nullable;

/** A record, sorted for the checks. It passes no judgement itself. */
public final class History {
  /** Answers and revisions that would be due later than this before the end are not demanded. */
  private static final long LAST_WAIT_MS = Epochs.DEADLINE_MS;

  public final Run run;
  public final List<Fault> faults;
  public final ForcedStarts forcedStarts;
  public final Map<String, AcknowledgedQuery> queries = new LinkedHashMap<>();
  public final Map<String, List<Sighting>> streams = new TreeMap<>();
  public final Map<String, NavigableSet<Long>> heartbeats = new HashMap<>();
  public final List<Crash> crashes = new ArrayList<>();
  public final List<Attack> attacks = new ArrayList<>();
  public final List<Uplink> uplinks = new ArrayList<>();
  public final List<Load> loads = new ArrayList<>();
  public final List<String> unreadable = new ArrayList<>();

  /** Every text that was read under each name. There should be one. */
  public final Map<AnswerName, List<PublishedAnswer>> texts = new LinkedHashMap<>();

  private final Map<Long, PublishedAnswer> byDigest = new HashMap<>();
  private final Map<Ask, List<Call>> calls = new EnumMap<>(Ask.class);

  public History(RecordFiles files) throws IOException {
    run = files.readRun();
    faults = files.readFaults();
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

  public Map<String, List<Call>> attempts(Ask ask) {
    return calls(ask).stream()
        .collect(Collectors.groupingBy(Call::subject, LinkedHashMap::new, Collectors.toList()));
  }

  /** Gives the action each epoch's due answers that were read, if there are any. */
  public void forEachAnsweredEpoch(BiConsumer<Long, List<PublishedAnswer>> action) {
    due()
        .forEach(
            (epoch, names) -> {
              List<PublishedAnswer> answers =
                  names.stream().map(this::answer).filter(Objects::nonNull).toList();
              if (!answers.isEmpty()) {
                action.accept(epoch, answers);
              }
            });
  }

  /** Null if it was never read. */
  public @Nullable PublishedAnswer answer(AnswerName name) {
    List<PublishedAnswer> read = texts.get(name);
    return read == null ? null : read.get(0);
  }

  /** Null if the text was no answer. */
  public @Nullable PublishedAnswer answer(long digest) {
    return byDigest.get(digest);
  }

  /** Every text of every revision of the acknowledged queries. */
  public Stream<PublishedAnswer> answers() {
    return texts.values().stream()
        .flatMap(List::stream)
        .filter(answer -> queries.containsKey(answer.name.query()));
  }

  /** The revisions 0 that are owed, by epoch. */
  public NavigableMap<Long, List<AnswerName>> due() {
    NavigableMap<Long, List<AnswerName>> due = new TreeMap<>();
    for (AcknowledgedQuery query : queries.values()) {
      for (long e = query.firstEpoch(); e <= Math.min(query.lastEpoch(), lastEpoch()); e++) {
        if (!forcedStarts.mayBeClosed(e) && !forcedStarts.mayBeLost(query, Epochs.closeMs(e))) {
          due.computeIfAbsent(e, none -> new ArrayList<>()).add(new AnswerName(query.id(), e, 0));
        }
      }
    }
    return due;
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

  long lastEpoch() {
    return Epochs.at(run.endMs() - LAST_WAIT_MS) - 1;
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
    } else if (entry instanceof Crash crash) {
      crashes.add(crash);
    } else if (entry instanceof ForcedStart start) {
      forcedStarts.all.add(start);
    } else if (entry instanceof Attack attack) {
      attacks.add(attack);
    } else if (entry instanceof Uplink uplink) {
      uplinks.add(uplink);
    } else if (entry instanceof Load load) {
      loads.add(load);
    }
  }

  private void take(Body body) {
    try {
      PublishedAnswer answer = new PublishedAnswer(body);
      byDigest.put(body.digest(), answer);
      texts.computeIfAbsent(answer.name, none -> new ArrayList<>(1)).add(answer);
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
              QueryJson.parse(requireNonNull(first.request())),
              envelopeOf(requireNonNull(saved.reply())),
              saved.requiredReply().path("first_epoch").asLong(),
              cancel
                  .map(call -> call.requiredReply().path("last_epoch").asLong())
                  .orElse(lastEpoch()),
              first.sentMs(),
              saved.receivedMs(),
              cancel.map(Call::receivedMs).orElse(Long.MAX_VALUE)));
    }
  }
}
