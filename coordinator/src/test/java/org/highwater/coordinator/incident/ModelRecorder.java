package org.highwater.coordinator.incident;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.coordinator.alert.FollowedRule;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.SavedPane;
import org.highwater.core.json.Prefixes;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.Replica;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.Incident;
import org.highwater.state.model.IncidentArchive;
import org.jspecify.annotations.Nullable;

/**
 * Exact answers about floods, which go through the real state, the real decisions on alerts and a
 * real session into saved incidents. It runs in virtual time, and submits no follow-up queries.
 */
final class ModelRecorder implements AutoCloseable {
  static final int ANY_PORT = 0;

  /** The amounts are for one epoch, and spread evenly over the target's addresses. */
  record Flood(String target, int sourcePort, double bytes, double packets) {
    Flood(String target, double bytes) {
      this(target, 123, bytes, 1);
    }
  }

  private record Rule(AlertRule saved, Query query, int sourcePort, FollowedRule alerts) {}

  private final Replica replica;
  private final List<Rule> rules = new ArrayList<>();
  private final NavigableMap<Long, List<Flood>> traffic = new TreeMap<>();
  private final List<Long> unpublished = new ArrayList<>();
  private IncidentSession session;
  private long nextEpoch;
  private @Nullable Rule stalled;

  ModelRecorder(Path directory) throws IOException {
    replica = new Replica(directory).formed(1);
    changeLeader();
  }

  /** Add all rules before the first epoch. */
  void addRule(String key, int sourcePort, String having, int holdDownEpochs) {
    String where = sourcePort == ANY_PORT ? "" : "WHERE src_port = " + sourcePort;
    PlannedQuery planned =
        replica.submit("SELECT %s %s HAVING %s WITHIN 10%%".formatted(key, where, having));
    nextEpoch = planned.firstEpoch();
    AlertRule rule =
        AlertRule.newBuilder()
            .setNumber(planned.number())
            .setQuery(planned.number())
            .setOnKeys(true)
            .setForEpochs(1)
            .setHoldDownEpochs(holdDownEpochs)
            .setFirstEpoch(nextEpoch)
            .setLastEpoch(PlannedQuery.STANDING)
            .build();
    rules.add(new Rule(rule, planned.query(), sourcePort, new FollowedRule(rule, planned.query())));
  }

  /** Each epoch is published and recorded as it closes. */
  void run(int epochs, Flood... floods) {
    for (int i = 0; i < epochs; i++) {
      runWithoutMajority(1, floods);
      publishBacklog();
    }
  }

  void runWithoutMajority(int epochs, Flood... floods) {
    for (int i = 0; i < epochs; i++, nextEpoch++) {
      traffic.put(nextEpoch, List.of(floods));
      unpublished.add(nextEpoch);
      replica.nowMs = Epochs.closeMs(nextEpoch) + 100;
    }
  }

  /** Its destination has yet to reply, so it reads no further answer. */
  void stallNewestRule() {
    stalled = rules.getLast();
  }

  void changeLeader() {
    session = new IncidentSession(replica.state, null, replica::apply, replica.nowMs);
  }

  void publishNewestEpoch() {
    publish(unpublished.removeLast());
    record();
  }

  /** All of it is published, oldest first, between two of the recorder's polls. */
  void publishBacklog() {
    publishBacklogUnrecorded();
    record();
  }

  void publishBacklogUnrecorded() {
    unpublished.forEach(this::publish);
    unpublished.clear();
  }

  /** One poll of the recorder. */
  void record() {
    KnownAlerts known = new KnownAlerts();
    rules.forEach(rule -> known.add(rule.saved(), "", rule.alerts().progress(), List.of()));
    session.step(known, replica.nowMs, false);
  }

  void recordAfter(long delayMs) {
    replica.nowMs += delayMs;
    record();
  }

  /** As they are saved, oldest first. */
  List<Incident> incidents() {
    return replica
        .state
        .incidents()
        .newestFirst()
        .map(IncidentArchive.Entry::incident)
        .filter(incident -> incident.getMergedInto() == 0)
        .toList()
        .reversed();
  }

  private void publish(long epoch) {
    for (Rule rule : rules) {
      Answer answer = answer(rule, epoch);
      replica.publish(answer);
      if (!rule.equals(stalled)) {
        rule.alerts().accept(answer);
      }
    }
  }

  private Answer answer(Rule rule, long epoch) {
    Query query = rule.query();
    long start = Math.max(traffic.firstKey(), epoch - query.windowEpochs() + 1);
    Map<String, Double> amounts = new TreeMap<>();
    traffic.subMap(start, true, epoch, true).values().stream()
        .flatMap(List::stream)
        .filter(flood -> rule.sourcePort() == ANY_PORT || rule.sourcePort() == flood.sourcePort())
        .forEach(flood -> count(flood, query, amounts));
    double threshold = query.threshold().value();
    List<ListedKey> keys =
        amounts.entrySet().stream()
            .filter(key -> key.getValue() > threshold)
            .map(
                key ->
                    new ListedKey(
                        List.of(key.getKey()), key.getValue(), key.getValue(), key.getValue()))
            .sorted(Comparator.comparingDouble(ListedKey::estimate).reversed())
            .toList();
    Answer answer =
        new Answer(
            rule.saved().getQuery(),
            epoch,
            0,
            Answer.Status.OK,
            null,
            replica.nowMs,
            replica.nowMs > Epochs.closeMs(epoch) + Epochs.DEADLINE_MS,
            DeviceSet.parse("0-15"),
            DeviceSet.EMPTY,
            null,
            threshold,
            0.1,
            1e-6,
            keys);
    if (!query.hasWindow()) {
      return answer;
    }
    SavedPane pane = new SavedPane(new byte[1], Collections.nCopies((int) (epoch - start), 0));
    return answer
        .withWindow(start, Map.of())
        .withPane(pane, null, new Answer.Traffic(0, 0), DeviceSet.EMPTY);
  }

  private static void count(Flood flood, Query query, Map<String, Double> into) {
    Prefix target = Prefixes.parse(flood.target()).orElseThrow();
    double amount = query.measure().kind() == Measure.Kind.BYTES ? flood.bytes() : flood.packets();
    long hosts = 1L << (32 - target.length());
    for (long i = 0; i < hosts; i++) {
      Prefix key = new Prefix(false, 0, target.low() + i, query.key().getFirst().v4Length());
      into.merge(key.toString(), amount / hosts, Double::sum);
    }
  }

  @Override
  public void close() throws IOException {
    replica.close();
  }
}
