package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.highwater.admission.decision.Capacity;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.NodeVersion;
import org.highwater.core.catalog.Site;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AlertState;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.machine.TokenState;
import org.highwater.wire.build.Build;
import org.highwater.wire.process.RepeatedFailures;
import org.jspecify.annotations.Nullable;

/** How this coordinator is doing. None of it needs a majority, since it matters most without. */
public final class Health {
  static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  /** Chosen, not measured: the status stays readable when every query is degraded. */
  private static final int MAX_QUERIES_NAMED = 20;

  private final Backend backend;
  private final CurrentAnswers current;

  Health(Backend backend, CurrentAnswers current) {
    this.backend = backend;
    this.current = current;
  }

  /** Once, though each event loop has its own endpoints. */
  public static void registerGauges(Backend backend) {
    CurrentAnswers current = new CurrentAnswers(backend);
    for (Answer.Status status : Answer.Status.values()) {
      Gauge.builder(
              "highwater.current.answers", () -> backend.isReady() ? current.count(status) : 0)
          .description("Standing queries, by the status of their answer after its revisions")
          .tag("status", Tokens.label(status))
          .register(backend.metrics());
    }
    Gauge.builder(
            "highwater.current.answers.missing.switches",
            () -> backend.isReady() ? enrolledAmong(current.missing(), backend).size() : 0)
        .description("Switches that any standing query's answer lacks after its revisions")
        .register(backend.metrics());
    Gauge.builder("highwater.tokens.expiring", () -> expiringTokens(backend))
        .description("Valid tokens that reach their default expiry within 30 days")
        .register(backend.metrics());
    FunctionCounter.builder(
            "highwater.work.failures",
            RepeatedFailures.OF_THIS_PROCESS,
            all -> (double) all.count())
        .description(
            "Attempts at periodic work, or at a node's message, that failed and are repeated")
        .register(backend.metrics());
    Gauge.builder("highwater.ready", () -> backend.unfitBecause().isEmpty() ? 1 : 0)
        .description("1 while caught up and in touch with a majority")
        .register(backend.metrics());
    Gauge.builder("highwater.unpublished.epochs", () -> unpublishedEpochs(backend))
        .description("Closed epochs since the oldest that any query lacks an answer for")
        .register(backend.metrics());
  }

  /** The switches that any standing query's answer lacks after its revisions. It reads the disk. */
  public static Supplier<DeviceSet> missingSwitches(Backend backend) {
    CurrentAnswers current = new CurrentAnswers(backend);
    return () -> backend.isReady() ? current.missing() : DeviceSet.EMPTY;
  }

  Reply ready(Call call) {
    if (!backend.isReady()) {
      return backend.notReady();
    }
    return backend
        .unfitBecause()
        .<Reply>map(why -> new Problem(Problem.Kind.UNAVAILABLE, why))
        .orElseGet(() -> Reply.json(Json.object().put("ready", true)));
  }

  Reply metrics(Call call) {
    return Reply.of(PROMETHEUS_TEXT, backend.metrics().scrape().getBytes(StandardCharsets.UTF_8));
  }

  Reply status(Call call) {
    Catalog catalog = backend.state().catalog();
    AnswerState answers = backend.state().answers();
    long nowMs = backend.fleet().clusterTimeMs();

    ObjectNode json =
        Json.object()
            .put("name", backend.config().name())
            .put("version", Build.version())
            .put("wire_version", backend.state().wireVersion())
            .put("cluster", backend.log().cluster().orElse(null))
            .put("ready", backend.unfitBecause().isEmpty())
            .put("waiting_for", backend.unfitBecause().orElse(null))
            .put("leader", backend.log().leader().orElse(null))
            .put("time_ms", nowMs)
            .put("sign_outs", call.token().getSignOuts())
            .put("clock_disagreement_ms", backend.fleet().clockDisagreementMs())
            .put("unsigned_revocations", backend.state().unsignedRevocations().size())
            .put("awaits_switch_clocks", backend.fleet().awaitsSwitchClocks())
            .put("epoch", Epochs.at(nowMs))
            .put("disk_room", Tokens.label(backend.fleet().diskRoom()))
            .put("oldest_epoch", answers.oldestEpoch())
            .put("first_revisable_epoch", answers.finalizedBelowEpoch())
            .put(
                "newest_published_epoch",
                answers.highestEpoch() == 0 ? null : Long.valueOf(answers.highestEpoch()))
            .put("unpublished_epochs", unpublishedEpochs(backend))
            .put("firing_alerts", backend.state().alerts().firingCount())
            .put("rules_without_early_notices", rulesWithoutEarlyNotices(backend))
            .put("plan_version", catalog.plan().version())
            .put("standing_queries", catalog.plan().activeIn(PlannedQuery.STANDING).size());
    List<Fleet.Device> devices = backend.fleet().devices();
    json.putObject("switches")
        .put("ids", catalog.enrolled().toString())
        .put("enrolled", catalog.enrolled().size())
        .put("connected", devices.stream().filter(Fleet.Device::connected).count())
        .put("slow", backend.fleet().slowSwitches().toString())
        .put(
            "declining",
            ids(devices, one -> one.connected() && !one.problem().isEmpty()).toString());
    ObjectNode implausible = json.withObjectProperty("switches").putObject("implausible");
    backend.admission().implausible().forEach((id, why) -> implausible.put(id.toString(), why));
    if (backend.isReady()) {
      addAnswers(json.putObject("answers"), ids(devices, Fleet.Device::waitsForExports));
    }
    json.putObject("history")
        .put("bytes", backend.history().bytes())
        .put("unchecked_files", backend.history().uncheckedFiles())
        .put("lacking_files", backend.history().lackingFiles());
    ArrayNode troubles = json.putArray("troubles");
    backend.clockThatHoldsUpTheBegin().ifPresent(troubles::add);
    backend.history().troubles().forEach(troubles::add);
    addCoordinators(json.putArray("coordinators"), catalog);
    addSites(json.putArray("sites"), Site.allOf(catalog, backend.fleet(), devices));
    return Reply.json(
        json.<ObjectNode>set("capacity", view(backend.admission().capacity(catalog))));
  }

  private static long expiringTokens(Backend backend) {
    long nowMs = backend.fleet().clusterTimeMs();
    return backend.state().tokens().all().stream()
        .filter(token -> token.getExpiresByDefault() && TokenState.isValid(token, nowMs))
        .filter(token -> token.getExpiresAtMs() - nowMs < Duration.ofDays(30).toMillis())
        .count();
  }

  private static long rulesWithoutEarlyNotices(Backend backend) {
    return backend.state().alerts().rules().stream()
        .filter(rule -> AlertState.isStanding(rule) && rule.getOnKeys())
        .filter(rule -> !Alerts.getsEarlyNotices(backend, rule))
        .count();
  }

  private static long unpublishedEpochs(Backend backend) {
    long epoch = Epochs.at(backend.fleet().clusterTimeMs());
    return Math.max(0, epoch - backend.state().firstUnpublishedEpoch());
  }

  private void addAnswers(ObjectNode json, DeviceSet waitingForExports) {
    for (Answer.Status status : Answer.Status.values()) {
      json.put(Tokens.label(status), current.count(status));
    }
    DeviceSet late = enrolledAmong(current.late(), backend);
    json.put("missing", enrolledAmong(current.missing(), backend).toString())
        .put("late", late.minus(waitingForExports).toString())
        .put("delayed_by_exports", late.intersect(waitingForExports).toString());
    addTrailing(json.putArray("trailing"));
    ArrayNode incomplete = json.putArray("incomplete");
    current.all().stream()
        .map(CurrentAnswers.Current::head)
        .filter(answer -> !enrolledAmong(answer.missingInLastEpoch(), backend).isEmpty())
        .limit(MAX_QUERIES_NAMED)
        .forEach(answer -> incomplete.add(QueryIds.of(answer.query())));
    ArrayNode notOk = json.putArray("not_ok");
    current.all().stream()
        .map(CurrentAnswers.Current::head)
        .filter(answer -> answer.status() != Answer.Status.OK)
        .limit(MAX_QUERIES_NAMED)
        .forEach(
            answer ->
                notOk
                    .addObject()
                    .put("query", QueryIds.of(answer.query()))
                    .put("status", Tokens.label(answer.status()))
                    .put("reason", answer.reason()));
  }

  /** A window goes on naming a switch that has been retired, but that one needs no attention. */
  private static DeviceSet enrolledAmong(DeviceSet switches, Backend backend) {
    return switches.intersect(backend.state().catalog().enrolled());
  }

  /** Grouped, since most queries wait for the same switches. */
  private void addTrailing(ArrayNode json) {
    Map<ObjectNode, ArrayNode> groups = new LinkedHashMap<>();
    for (CurrentAnswers.Current one : current.all()) {
      if (one.head().epoch() < one.newestEpoch() || !one.late().isEmpty()) {
        Answer head = one.head();
        groups
            .computeIfAbsent(
                Json.object().put("epoch", head.epoch()).put("revision", head.revision()),
                _ -> json.arrayNode())
            .add(QueryIds.of(head.query()));
      }
    }
    groups.forEach(
        (answer, queries) -> json.add(answer.deepCopy().<ObjectNode>set("queries", queries)));
  }

  private static DeviceSet ids(List<Fleet.Device> devices, Predicate<Fleet.Device> wanted) {
    BitSet ids = new BitSet();
    devices.stream().filter(wanted).forEach(device -> ids.set(device.id()));
    return DeviceSet.copyOf(ids);
  }

  private void addCoordinators(ArrayNode list, Catalog catalog) {
    List<Fleet.Peer> peers = backend.fleet().peers();
    for (Member member :
        catalog.members().isEmpty() ? backend.config().coordinators() : catalog.members()) {
      Optional<Fleet.Peer> peer =
          peers.stream().filter(one -> one.name().equals(member.name())).findAny();
      Optional<Fleet.Peer> reached = peer.filter(Fleet.Peer::reachable);
      list.add(
          Membership.view(member)
              .put(
                  "version",
                  backend
                      .fleet()
                      .versionOfCoordinator(member.name())
                      .map(NodeVersion::version)
                      .orElse(null))
              .put("leader", backend.log().leader().filter(member.name()::equals).isPresent())
              .put("reachable", reached.isPresent())
              .put("in_log", reached.map(Fleet.Peer::inLog).orElse(null))
              .put("disk_room", reached.map(one -> Tokens.label(one.diskRoom())).orElse(null))
              .put("clock_offset_ms", peer.map(Fleet.Peer::clockOffsetMs).orElse(null))
              .put("home_to_switches", peer.map(Fleet.Peer::switches).orElse(0)));
    }
  }

  private void addSites(ArrayNode list, List<Site> sites) {
    for (Site site : sites) {
      ObjectNode json = list.addObject().put("name", site.name());
      site.coordinators().forEach(json.putArray("coordinators")::add);
      json.put("switch_ids", site.switches().toString())
          .put("switches", site.switches().size())
          .put("connected", site.connected().size())
          .put("homed_elsewhere", site.homedElsewhere().size())
          .put(
              "missing",
              backend.isReady()
                  ? Integer.valueOf(current.missing().intersect(site.switches()).size())
                  : null);
      site.roundTripsMs().forEach(json.putObject("round_trips_ms")::put);
    }
  }

  private static ObjectNode view(Capacity capacity) {
    ObjectNode json =
        Json.object()
            .put("epoch", orNull(capacity.epoch()))
            .put("queries", capacity.queries())
            .put("measurements", capacity.measurements());
    ArrayNode budgets = json.putArray("budgets");
    for (Capacity.Use use : capacity.budgets()) {
      budgets
          .addObject()
          .put("budget", use.budget().label())
          .put("unit", use.budget().unit())
          .put("limit", use.limit())
          .put("reserved", use.reserved())
          .put("measured", orNull(use.measured()))
          .put("device", orNull(use.device()));
    }
    return json;
  }

  private static @Nullable Long orNull(long value) {
    return value < 0 ? null : value;
  }
}
