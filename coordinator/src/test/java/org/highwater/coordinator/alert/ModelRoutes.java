package org.highwater.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.SavedPane;
import org.highwater.core.json.Prefixes;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.state.alert.Destination;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.machine.Replica;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.ChangeAlertRule;
import org.highwater.state.message.Command;
import org.highwater.state.message.Delivered;
import org.highwater.state.message.RosterChange;
import org.highwater.state.message.RosterEntry;
import org.highwater.state.message.RouteReport;
import org.highwater.state.message.Tick;
import org.highwater.state.model.AdmissionCodec;

/**
 * Plays floods at three switches through the real state and outboxes, in virtual time, to a model
 * of {@code mitigate}. Answers err at random within their bounds, and come in any order. Epochs are
 * counted from the queries' first, and rates are in Gbit/s.
 */
final class ModelRoutes implements AutoCloseable {
  /** The switch that may be late, and the one that may die. Switch 0 is always prompt. */
  static final int ROUTER = 1;

  static final int MORTAL = 2;

  static final double EPOCH_BYTES_AT_1_GBPS = 625e6;

  private static final DeviceSet ALL = DeviceSet.parse("0-2");

  private static final AlertDestination BGP =
      AlertDestination.newBuilder()
          .setName("bgp")
          .setKind(AlertDestination.Kind.FLOWSPEC)
          .setUrl("http://127.0.0.1:1")
          .build();

  private record Flow(Prefix host, double gbps, int device, int from, int until) {}

  private record Lease(String key, long endMs) {}

  /** A route, with the epoch after whose close it was announced. */
  record Announcement(Prefix prefix, AlertRule rule, int epoch) {}

  final List<Announcement> announcements = new ArrayList<>();

  /** The most that an estimate is off, as a share of the threshold. */
  double epsilon = 0.05;

  long retentionMs = 3_600_000;
  int revisableEpochs = 1_000;
  int routerDelayEpochs;
  int deathEpoch = Integer.MAX_VALUE;
  IntPredicate isOutage = epoch -> false;
  IntPredicate isMitigateDown = epoch -> false;
  IntPredicate isSessionDown = epoch -> false;
  IntPredicate isDryRun = epoch -> false;
  IntPredicate changesLeader = epoch -> false;

  private final Replica replica;
  private final ClusterState state;
  private final Random random;
  private final List<Flow> flows = new ArrayList<>();
  private final List<PlannedQuery> queries = new ArrayList<>();
  private final Map<Integer, DeviceSet> reported = new HashMap<>();
  private final Map<Integer, Integer> revisions = new HashMap<>();
  private final Map<Long, RuleOutbox> outboxes = new HashMap<>();
  private final Map<String, Lease> leases = new HashMap<>();
  private int now = -1;

  ModelRoutes(Path directory, long seed) throws IOException {
    random = new Random(seed);
    replica = new Replica(directory).formed(1);
    state = replica.state;
    replica.request(Command.newBuilder().setPutDestination(BGP));
  }

  static Prefix prefix(String text) {
    return Prefixes.parse(text).orElseThrow();
  }

  PlannedQuery query(String selection, double gbps, int windowEpochs) {
    queries.add(
        replica.submit(
            "SELECT %s HAVING SUM(bytes) > %s Gbps OVER %ds WITHIN 10%%"
                .formatted(selection, gbps, 5 * windowEpochs)));
    return queries.getLast();
  }

  AlertRule rule(PlannedQuery query, int forEpochs, int holdDownEpochs) {
    AlertRule.Builder rule =
        AlertRule.newBuilder()
            .setQuery(query.number())
            .setDestination(BGP.getName())
            .setOnKeys(true)
            .setForEpochs(forEpochs)
            .setHoldDownEpochs(holdDownEpochs);
    AlertRule saved = replica.request(Command.newBuilder().setAddAlertRule(rule)).getAlertRule();
    assertThat(saved.getNumber()).isPositive();
    return saved;
  }

  void remove(AlertRule rule) {
    replica.request(Command.newBuilder().setRemoveAlertRule(rule.getNumber()));
  }

  void setPaused(AlertRule rule, boolean isPaused) {
    replica.request(
        Command.newBuilder()
            .setChangeAlertRule(ChangeAlertRule.newBuilder().setRule(rule).setPaused(isPaused)));
  }

  /** Edits the query to have the filter of another, which it cancels. */
  void moveFilter(PlannedQuery from, PlannedQuery to) {
    Query edited = to.query().withFilter(from.query().filter());
    replica.request(
        AdmissionCodec.editKeepingReservation(to, edited, state.catalog().plan().version()));
    assertThat(state.queries().find(to.number()).orElseThrow().newest().query()).isEqualTo(edited);
    cancel(from);
    long version = state.catalog().plan().version();
    replica.apply(
        Command.newBuilder().setDelivered(Delivered.newBuilder().setPlanVersion(version)));
  }

  /** Removes its rules too, since no query of this model is ever past its last revision. */
  void cancel(PlannedQuery query) {
    queries.set(queries.indexOf(query), replica.cancel(query.number()));
    state.alerts().rules().stream()
        .filter(rule -> rule.getQuery() == query.number())
        .forEach(this::remove);
  }

  /** Spreads a rate evenly over a prefix, on at most 64 of its addresses. */
  void flood(String target, double gbps, int device, int from, int until) {
    Prefix all = prefix(target);
    long size = 1L << (32 - all.length());
    long first =
        Stream.of(all.addressText().split("\\.", -1))
            .mapToLong(Long::parseLong)
            .reduce(0, (high, octet) -> high << 8 | octet);
    long hosts = Math.min(size, 64);
    for (long address = first; address < first + size; address += size / hosts) {
      String text =
          "%d.%d.%d.%d"
              .formatted(address >> 24, address >> 16 & 255, address >> 8 & 255, address & 255);
      flows.add(new Flow(prefix(text), gbps / hosts, device, from, until));
    }
  }

  /** Bytes by host, in the window that ends with this epoch, at every switch that ever reports. */
  Map<Prefix, Double> truth(int epoch, int windowEpochs) {
    Map<Integer, DeviceSet> all = new HashMap<>();
    for (int each = Math.max(0, epoch - windowEpochs + 1); each <= epoch; each++) {
      all.put(each, aliveIn(each));
    }
    return bytesOf(all);
  }

  /** The routes that stand. */
  List<Prefix> routes() {
    return leases.values().stream().map(lease -> prefix(lease.key())).toList();
  }

  /** Plays on until that epoch has closed. */
  void runThrough(int last) {
    while (now < last) {
      now++;
      replica.nowMs = Epochs.closeMs(firstEpoch() + now) + 100;
      leases.values().removeIf(lease -> lease.endMs() <= replica.nowMs || isMitigateDown.test(now));
      if (isOutage.test(now)) {
        continue;
      }
      if (changesLeader.test(now)) {
        outboxes.clear();
      }
      tick();
      if (queries.stream().noneMatch(query -> query.query().hasWindow())) {
        // After an outage the newest epoch is published first, unless a window needs the others.
        report(now);
      }
      for (int epoch = 0; epoch <= now; epoch++) {
        report(epoch);
      }
      if (random.nextInt(3) > 0) {
        save();
      }
    }
  }

  private long firstEpoch() {
    return queries.getFirst().firstEpoch();
  }

  private DeviceSet aliveIn(int epoch) {
    return epoch < deathEpoch ? ALL : ALL.minus(DeviceSet.parse("" + MORTAL));
  }

  private void tick() {
    RosterChange.Builder roster = RosterChange.newBuilder();
    for (int device : ALL.stream().toArray()) {
      RosterEntry.Builder entry = RosterEntry.newBuilder().setDevice(device);
      if (device == ROUTER && routerDelayEpochs > 0) {
        entry.setState(RosterEntry.State.LATE).setWaitsForExports(true);
      } else if (device == MORTAL && now > deathEpoch) {
        entry.setState(RosterEntry.State.GONE);
      }
      roster.addEntries(entry);
    }
    replica.apply(
        Command.newBuilder()
            .setTick(
                Tick.newBuilder()
                    .setRetentionMs(retentionMs)
                    .setFirstRevisableEpoch(firstEpoch() + Math.max(0, now - revisableEpochs))
                    .setRoster(roster)));
  }

  private void report(int epoch) {
    DeviceSet switches =
        epoch + routerDelayEpochs <= now
            ? aliveIn(epoch)
            : aliveIn(epoch).minus(DeviceSet.parse("" + ROUTER));
    if (switches.equals(reported.put(epoch, switches))) {
      return;
    }
    int revision = revisions.merge(epoch, 1, Integer::sum) - 1;
    List<PlannedQuery> shuffled = new ArrayList<>(queries);
    shuffled.removeIf(query -> !query.isActiveIn(firstEpoch() + epoch));
    Collections.shuffle(shuffled, random);
    for (PlannedQuery query : shuffled) {
      replica.publish(answer(query, epoch, revision));
      assertThat(state.answers().read(query.number(), firstEpoch() + epoch, revision)).isNotNull();
      deliver();
    }
  }

  private Map<Prefix, Double> bytesOf(Map<Integer, DeviceSet> reports) {
    Map<Prefix, Double> bytes = new TreeMap<>(Prefix.WIDEST_FIRST_BY_ADDRESS);
    for (Flow flow : flows) {
      reports.forEach(
          (epoch, switches) -> {
            if (epoch >= flow.from() && epoch < flow.until() && switches.contains(flow.device())) {
              bytes.merge(flow.host(), flow.gbps() * EPOCH_BYTES_AT_1_GBPS, Double::sum);
            }
          });
    }
    return bytes;
  }

  private Answer answer(PlannedQuery planned, int epoch, int revision) {
    Query query =
        state.queries().find(planned.number()).orElseThrow().at(firstEpoch() + epoch).query();
    int start = Math.max(0, epoch - query.windowEpochs() + 1);
    Map<Integer, DeviceSet> reports = new HashMap<>();
    for (int each = start; each <= epoch; each++) {
      reports.put(each, reported.getOrDefault(each, DeviceSet.EMPTY));
    }
    DeviceSet contributors = reports.values().stream().reduce(DeviceSet.EMPTY, DeviceSet::plus);
    Map<Long, DeviceSet> gaps = new HashMap<>();
    reports.forEach((each, some) -> gaps.put(firstEpoch() + each, contributors.minus(some)));
    gaps.values().removeIf(DeviceSet::isEmpty);
    return new Answer(
            planned.number(),
            firstEpoch() + epoch,
            revision,
            Answer.Status.OK,
            null,
            replica.nowMs,
            revision == 0 && epoch < now,
            contributors,
            ALL.minus(contributors),
            null,
            query.threshold().value(),
            epsilon,
            1e-6,
            keysOf(query, bytesOf(reports)))
        .withWindow(firstEpoch() + start, gaps)
        .withPane(
            new SavedPane(new byte[1], List.of()), null, new Answer.Traffic(0, 0), DeviceSet.EMPTY);
  }

  /** The narrowest prefixes whose estimates pass. A key's second part is a port of 123. */
  private List<ListedKey> keysOf(Query query, Map<Prefix, Double> bytes) {
    bytes
        .keySet()
        .removeIf(
            host -> query.filter().not().dstIp().stream().anyMatch(spared -> spared.covers(host)));
    KeyPart part = query.key().getFirst();
    double threshold = query.threshold().value();
    double error = epsilon * threshold;
    Map<Prefix, ListedKey> listed = new LinkedHashMap<>();
    Map<Prefix, Double> parts = new HashMap<>();
    bytes.forEach(
        (host, sum) -> parts.merge(host.withLength(part.longest(false)), sum, Double::sum));
    for (int length = part.longest(false); length >= part.shortest(false); length--) {
      Map<Prefix, Double> sums = new LinkedHashMap<>();
      for (Map.Entry<Prefix, Double> host : bytes.entrySet()) {
        sums.merge(host.getKey().withLength(length), host.getValue(), Double::sum);
      }
      sums.forEach(
          (prefix, sum) -> {
            double estimate = sum + random.nextDouble(-error, error);
            if (estimate > threshold && listed.keySet().stream().noneMatch(prefix::covers)) {
              Object text = part.asPrefix() ? prefix.toString() : prefix.addressText();
              List<Object> key = query.key().size() == 1 ? List.of(text) : List.of(text, 123);
              ListedKey entry = new ListedKey(key, estimate, estimate - error, estimate + error);
              listed.put(
                  prefix,
                  prefix.length() < part.longest(false)
                      ? entry.withPartUpper(largestInside(prefix, parts) + 2 * error)
                      : entry);
            }
          });
    }
    return listed.values().stream()
        .sorted(Comparator.comparingDouble(ListedKey::estimate).reversed())
        .toList();
  }

  private static double largestInside(Prefix whole, Map<Prefix, Double> parts) {
    return parts.entrySet().stream()
        .filter(part -> whole.covers(part.getKey()))
        .mapToDouble(Map.Entry::getValue)
        .max()
        .orElseThrow();
  }

  /** As {@link LeaseDelivery} does, with a request for each rule. */
  private void deliver() {
    Set<Long> numbers = queries.stream().map(PlannedQuery::number).collect(Collectors.toSet());
    AnswerReader reader =
        new AnswerReader(state.answers(), state.queries(), new Notices(), numbers);
    for (AlertRule rule : state.alerts().rules()) {
      RuleOutbox outbox =
          outboxes.computeIfAbsent(rule.getNumber(), _ -> new RuleOutbox(state, _ -> {}));
      outbox.readLeases(rule, Destination.of(BGP), reader, replica.nowMs);
      if (outbox.alerts().isEmpty()) {
        outbox.accepted();
      } else if (!isMitigateDown.test(now)) {
        outbox.noteRoutes(mitigate(rule, outbox.alerts()));
        outbox.accepted();
      }
    }
  }

  /** It heeds only {@code unsafe_for_routes}, so the coordinator alone must be safe. */
  private WebhookClient.Result mitigate(AlertRule rule, List<Alert> alerts) {
    Map<String, RouteReport> reports = new HashMap<>();
    for (JsonNode alert :
        Payloads.alertmanager(alerts, Map.of(), "", false, _ -> List.of(), replica.nowMs)) {
      String key = alert.at("/labels/dst_ip").asText();
      if (key.isEmpty()) {
        continue;
      }
      long endMs = Instant.parse(alert.path("endsAt").asText()).toEpochMilli();
      String objection = alert.at("/annotations/unsafe_for_routes").asText();
      Lease before = leases.remove(rule.getNumber() + " " + key);
      if (endMs <= replica.nowMs) {
        continue;
      }
      RouteReport.Builder report = RouteReport.newBuilder().addRoutes(key);
      if (objection.isEmpty() && isDryRun.test(now)) {
        report.setState(RouteReport.State.DRY_RUN);
      } else if (objection.isEmpty()) {
        assertThat(prefix(key).length() == 32 || alert.path("annotations").has("proved_epoch"))
            .isTrue();
        leases.put(rule.getNumber() + " " + key, new Lease(key, endMs));
        if (isSessionDown.test(now)) {
          report.setState(RouteReport.State.UNCONFIRMED);
        }
        if (before == null) {
          announcements.add(new Announcement(prefix(key), rule, now));
        }
      } else {
        report.setState(RouteReport.State.AWAITING_APPROVAL);
      }
      reports.put(alert.at("/annotations/incident").asText(), report.build());
    }
    return new WebhookClient.Result("", false, Map.of(), reports);
  }

  /** Why the rule's key awaits approval by now, as operators are shown it. */
  String reasonFor(AlertRule rule, String key) {
    return outboxes.get(rule.getNumber()).delivered(rule).getTracksList().stream()
        .filter(track -> track.getKey().equals(key))
        .findAny()
        .orElseThrow()
        .getUnproved();
  }

  private void save() {
    AlertsDelivered.Builder saved = AlertsDelivered.newBuilder();
    for (AlertRule rule : state.alerts().rules()) {
      saved.addProgress(outboxes.get(rule.getNumber()).delivered(rule));
    }
    replica.apply(Command.newBuilder().setAlertsDelivered(saved));
  }

  @Override
  public void close() throws IOException {
    replica.close();
  }
}
