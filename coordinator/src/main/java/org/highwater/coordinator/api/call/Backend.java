package org.highwater.coordinator.api.call;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.highwater.admission.decision.Admission;
import org.highwater.aggregation.ingest.PlanDelivery;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.coordinator.access.DestinationSecrets;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.coordinator.history.HistoryKeeper;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.json.QueryJson;
import org.highwater.core.list.ListLimits;
import org.highwater.state.alert.RouteRules;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.machine.TokenState;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.KeepReply;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Token;
import org.highwater.state.model.RequestIds;
import org.highwater.state.submit.CommandSubmitter;
import org.highwater.state.submit.DeliveryConfirmer;
import org.highwater.state.submit.NoQuorumException;
import org.highwater.wire.link.PeerCertificates;

/** The rest of the coordinator, as the API uses it. */
public record Backend(
    CoordinatorConfig config,
    ClusterState state,
    ReplicatedLog log,
    CommandSubmitter submitter,
    DeliveryConfirmer confirmer,
    Fleet fleet,
    PeerCertificates switchCertificates,
    DestinationSecrets secrets,
    Admission admission,
    HistoryKeeper history,
    PrometheusMeterRegistry metrics) {

  private static final String LAST_CHANGE = "Highwater-Last-Change";

  /** The wire version that has kept replies, the overview's commands, and awaited series. */
  private static final int KEPT_REPLIES_VERSION = 10;

  /** Each lost race means that another change got in, at another coordinator or at a first try. */
  private static final int RACES = 200;

  /** Twice the time for which a switch is waited for, and a failover. */
  private static final Duration DELIVERY = Duration.ofSeconds(6);

  /** With the above, less than the time for which the API keeps a silent connection. */
  private static final Duration LONGEST_SENDING = Duration.ofSeconds(280);

  /**
   * How long a node that is cut off goes by the tokens that it knows. Reads then outlast elections,
   * restarts and short cuts, and a revocation holds everywhere within a minute. Chosen by
   * judgement.
   */
  private static final Duration TOKEN_LEASE = Duration.ofSeconds(50);

  /** A small fleet confirms a change within a few of the shortest. Chosen by hand. */
  private static final long SHORTEST_POLL_MS = 2;

  private static final long LONGEST_POLL_MS = 50;

  /**
   * Whether the replicated state has caught up since the start. It may have fallen behind again.
   */
  public boolean recovered() {
    return log.recovered() && state.isInService();
  }

  public boolean isReady() {
    return log.inTouch() && state.isInService() && state.writeError().isEmpty();
  }

  public Optional<String> waitingFor() {
    return state
        .writeError()
        .or(log::waitingFor)
        .or(
            () ->
                Optional.of("waiting for the cluster to be formed")
                    .filter(why -> !state.isFormed()))
        .or(
            () ->
                Optional.of(
                        "waiting for the voters' and the switches' clocks to agree on when this cluster begins. If half of the switches are gone, run \"highwater devices retire\" for those. New ones must be enrolled")
                    .filter(why -> !state.isInService())
                    .map(why -> why + clockThatHoldsUpTheBegin().map(". Now "::concat).orElse("")));
  }

  /** Why a sole voter's new cluster does not begin, if the switches that it hears contradict it. */
  public Optional<String> clockThatHoldsUpTheBegin() {
    long aheadMs = fleet.fewSwitchesAheadMs();
    return aheadMs == 0 || !state.awaitsBegin()
        ? Optional.empty()
        : Optional.of(
            "the few switches that are heard are %d ms ahead of the sole voter, so this cluster cannot begin: set the wrong clocks, or start most switches"
                .formatted(aheadMs));
  }

  /** Why a load balancer should pass this node over: it is behind, or can see nothing published. */
  public Optional<String> unfitBecause() {
    if (!isReady()) {
      return waitingFor().or(() -> Optional.of("it is catching up"));
    }
    if (state.isSealed()) {
      return Optional.of(
          "this cluster is sealed: stop it, and run \"highwater coordinator resize\"");
    }
    if (!fleet.hasMajority()) {
      return Optional.of("waiting for a majority of the voters to answer on their peer ports");
    }
    if (!fleet.hasClusterTimePassed() && !fleet.awaitsSwitchClocks()) {
      return Optional.of("waiting a few seconds to hear the switches' clocks");
    }
    // Or emptying the next disk could take the last copy.
    if (history.isCatchingUp()) {
      return Optional.of(
          "copying history: another coordinator may have steps that this one lacks, so start any that is down");
    }
    // Or the next restart of a rolling one could take the last copy.
    return fleet.awaitsReports()
        ? Optional.of("taking back the reports that revisions may need")
        : Optional.empty();
  }

  /** A time that has surely come, or a 503 while this node has too few clocks to go by. */
  public long knownTimeMs() {
    if (!fleet.hasClusterTimePassed()) {
      throw timeInDoubt();
    }
    return fleet.clusterTimeMs();
  }

  /** The cluster's time, or a 503 if it is in doubt whether that moment has come. */
  public long timeToCompareWith(long momentMs) {
    boolean mayBeFast = fleet.awaitsSwitchClocks();
    long nowMs = mayBeFast ? Math.max(fleet.clusterTimeMs(), state.timeMs()) : knownTimeMs();
    if ((mayBeFast || nowMs < momentMs)
        && momentMs <= nowMs + Math.abs(fleet.clockDisagreementMs())) {
      throw timeInDoubt();
    }
    return nowMs;
  }

  private static Problem timeInDoubt() {
    return new Problem(
        Problem.Kind.UNAVAILABLE,
        "a token's expiry needs the time: waiting to hear the clocks of a majority of the voters, on their peer ports, and for the switches' clocks to agree with them");
  }

  public Problem notReady() {
    return new Problem(
        Problem.Kind.UNAVAILABLE,
        "this coordinator may be behind: " + waitingFor().orElse("it is catching up"));
  }

  /** Blocks until the replicated state has all that was committed before the call, or says 503. */
  public void catchUp() {
    if (!isReady()) {
      throw notReady();
    }
    catchUpAnyway();
  }

  /** As {@link #catchUp}, even in a cluster that has yet to begin. */
  public void catchUpAnyway() {
    await(submitter.catchUp());
  }

  /** Says 503 while it is too soon to tell a client that something was never saved. */
  public void requireWholeLog() {
    Optional<Problem> doubt = doubtOfTheLog();
    if (doubt.isPresent()) {
      throw doubt.get();
    }
  }

  /** What {@link #requireWholeLog} would throw. */
  public Optional<Problem> doubtOfTheLog() {
    if (!fleet.mayKnowOfMore()) {
      return Optional.empty();
    }
    return Optional.of(
        isReady()
            ? new Problem(
                Problem.Kind.UNAVAILABLE,
                "this coordinator may be behind: waiting for the switches, which may know that more was saved")
            : notReady());
  }

  /** Holds back a request that gives envelopes, until admission knows the traffic. */
  public Reply onceTrafficIsKnown(Work work, Supplier<Reply> rest) {
    CompletableFuture<?> known = admission.whenTrafficIsKnown();
    return known.isDone() || !isReady() ? rest.get() : new Continued(work, rest, known);
  }

  /** Blocks until admission knows the traffic, or says 503. */
  public Admission admissionWithFreshStats() {
    if (!isReady() && !admission.hasSnapshot()) {
      throw notReady();
    }
    if (!admission.awaitSnapshot()) {
      throw new Problem(
          Problem.Kind.UNAVAILABLE,
          "nothing was saved: this coordinator has yet to hear what traffic the switches have");
    }
    return admission;
  }

  /**
   * The reply once a saved change has reached the switches, or a 503 if that takes longer than it
   * can in a healthy cluster.
   *
   * @param needsLists whether the change also waits for prefix lists to be sent
   * @param reply empty until then
   */
  public Reply onceSwitchesHave(boolean needsLists, Supplier<Optional<Reply>> reply) {
    long queriesMs =
        PlanDelivery.queriesSendingMs(state.catalog(), fleet.delivered().planVersion());
    return poll(System.nanoTime(), queriesMs, needsLists, reply);
  }

  private Reply poll(
      long startNanos, long sendingMs, boolean needsLists, Supplier<Optional<Reply>> reply) {
    Optional<Reply> done = reply.get();
    if (done.isPresent()) {
      return done.get();
    }
    long allowedMs = needsLists ? Math.max(sendingMs, listsSendingMs()) : sendingMs;
    long waitedMs = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    if (waitedMs > DELIVERY.toMillis() + Math.min(allowedMs, LONGEST_SENDING.toMillis())) {
      throw new Problem(
          Problem.Kind.UNAVAILABLE,
          "this was saved, but the switches have yet to confirm it: ask again with the same Idempotency-Key");
    }
    confirmer.run();
    return new Postponed(
        Math.min(LONGEST_POLL_MS, SHORTEST_POLL_MS + waitedMs / 32),
        () -> poll(startNanos, allowedMs, needsLists, reply));
  }

  /** How long it takes to send the lists that the switches have yet to confirm. */
  private long listsSendingMs() {
    Catalog catalog = state.catalog();
    return ListLimits.sendingMs(
        catalog.plan().bytesOfListsAfter(fleet.delivered().listsVersion()),
        catalog.plan().switches(),
        catalog.aggregators().size());
  }

  /**
   * What the replicated state has is true at once. That it lacks something is true only once caught
   * up.
   */
  public <T> Optional<T> lookUp(Supplier<Optional<T>> read) {
    return read.get()
        .or(
            () -> {
              catchUp();
              return read.get();
            });
  }

  /**
   * Blocks until the log has decided, or says 503. The command itself must hold the idempotency
   * key, as a submission does.
   */
  public Outcome request(Call call, Command.Builder command) {
    return send(call, command, Caller.newBuilder());
  }

  /**
   * As {@link #request}, even if the client has just given up. Its retry then finds the work done.
   */
  public Outcome requestAnyway(Call call, Command.Builder command) {
    return sendAnyway(call, command, Caller.newBuilder());
  }

  /**
   * As {@link #request}, with a refusal thrown as a problem. All requests with one idempotency key
   * have the first one's outcome.
   */
  public Outcome change(Call call, Command.Builder command) {
    return Problem.unlessDone(attempt(call, command));
  }

  /** Foretells, with a 409, what the log would refuse for the sake of a rule for routes. */
  public RouteRules routeRules() {
    return state.routeRules(why -> new Problem(Problem.Kind.CONFLICT, why));
  }

  /** As {@link #change}, but it returns a refusal too. */
  public Outcome attempt(Call call, Command.Builder command) {
    Caller.Builder caller = callerOf(call, command);
    Outcome outcome =
        state.outcomes().kept(caller.getRequest()).orElseGet(() -> inTurn(call, command, caller));
    if (outcome.getBodyDigest() != caller.getBodyDigest()) {
      throw new Problem(
          Problem.Kind.CONFLICT, "this Idempotency-Key was used for a different request");
    }
    return outcome;
  }

  /** Whether {@link #change} would only repeat the outcome of an earlier attempt. */
  public boolean isDecided(Call call, Command.Builder command) {
    return state.outcomes().kept(callerOf(call, command).getRequest()).isPresent();
  }

  /**
   * What a reply says of the state after a change. With an idempotency key, the log keeps the first
   * that any coordinator made, so every retry says the same. It must hold no secret.
   */
  public ObjectNode firstReply(Call call, Command.Builder command, Supplier<ObjectNode> present) {
    Optional<ObjectNode> earlier = earlierReply(call, command);
    if (earlier.isPresent() || call.idempotencyKey().isEmpty() || !isUpgradedFromWire9()) {
      return earlier.orElseGet(present);
    }
    ObjectNode reply = present.get();
    KeepReply.Builder offered =
        KeepReply.newBuilder()
            .setRequest(callerOf(call, command).getRequest())
            .setReply(ByteString.copyFrom(Zstd.compress(Json.bytes(reply))));
    ByteString kept = requestAnyway(call, Command.newBuilder().setKeepReply(offered)).getReply();
    return kept.isEmpty() ? reply : unpacked(kept);
  }

  /**
   * What {@link #firstReply} gave an earlier attempt at this very request, as far as is known here.
   */
  public Optional<ObjectNode> earlierReply(Call call, Command.Builder command) {
    Caller.Builder caller = callerOf(call, command);
    return state
        .outcomes()
        .kept(caller.getRequest())
        .filter(outcome -> outcome.getBodyDigest() == caller.getBodyDigest())
        .flatMap(_ -> state.outcomes().replyTo(caller.getRequest()))
        .map(Backend::unpacked);
  }

  /** Until then, some coordinator may not know what wire version 10 added to the log. */
  public boolean isUpgradedFromWire9() {
    return state.wireVersion() >= KEPT_REPLIES_VERSION;
  }

  public void requireUpgradeFromWire9() {
    catchUp();
    if (!isUpgradedFromWire9()) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          "the cluster is being upgraded: run \"highwater upgrade finalize\" first");
    }
  }

  private static ObjectNode unpacked(ByteString reply) {
    return (ObjectNode) QueryJson.readTree(Zstd.decompress(reply.toByteArray()));
  }

  private static Caller.Builder callerOf(Call call, Command.Builder command) {
    Caller.Builder caller = Caller.newBuilder();
    if (!call.idempotencyKey().isEmpty()) {
      caller
          .setBodyDigest(RequestIds.digestOf(call.body()))
          .setRequest(
              RequestIds.of(
                  call.token().getId(),
                  command.getKindCase().name(),
                  String.join("/", call.path().values()),
                  call.idempotencyKey()));
    }
    return caller;
  }

  /**
   * A client that names a stamp renews it by itself. For any other, the open connection shows that
   * it still waited when the stamp had been given out. {@link
   * org.highwater.state.machine.ChangeStamps} says why that matters.
   */
  private Outcome inTurn(Call call, Command.Builder command, Caller.Builder caller) {
    String named = call.headers().get(LAST_CHANGE);
    if (named != null) {
      return send(call, command, caller.setLastChange(Call.wholeNumber(LAST_CHANGE, named)));
    }
    Outcome first = send(call, command, caller.setLastChange(state.stamps().last()));
    return first.getCode() == Outcome.Code.SUPERSEDED
        ? submitter.oneAtATime(() -> raceAgain(call, command, caller, first))
        : first;
  }

  private Outcome raceAgain(
      Call call, Command.Builder command, Caller.Builder caller, Outcome lost) {
    Outcome outcome = lost;
    for (int race = 0; race < RACES; race++) {
      caller.setLastChange(Math.max(outcome.getLastChange(), state.stamps().last()));
      outcome = send(call, command, caller);
      if (outcome.getCode() != Outcome.Code.SUPERSEDED) {
        return outcome;
      }
    }
    throw new Problem(
        Problem.Kind.UNAVAILABLE, "other changes to the same thing kept coming first");
  }

  private Outcome send(Call call, Command.Builder command, Caller.Builder caller) {
    call.requireClient();
    return sendAnyway(call, command, caller);
  }

  private Outcome sendAnyway(Call call, Command.Builder command, Caller.Builder caller) {
    caller.setToken(call.token().getId()).setAddress(call.address());
    return await(submitter.request(command, caller));
  }

  private static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof NoQuorumException cause) {
        throw new Problem(Problem.Kind.UNAVAILABLE, cause.getMessage());
      }
      throw e;
    }
  }

  /**
   * Whether this node has been out of touch for so long that any token may have been revoked since.
   * The log's own time, which each epoch's tick advances, says how old its state is. It is 0 before
   * the first, when there is no answer to read.
   */
  public boolean mayHaveMissedRevocations() {
    return !log.inTouch()
        && state.timeMs() != 0
        && fleet.clusterTimeMs() - state.timeMs() > TOKEN_LEASE.toMillis();
  }

  /** By the state as it is now, since the token is as it was when its request came. */
  public boolean isStillValid(Token token) {
    return state
        .tokens()
        .withHash(token.getSha256())
        .filter(saved -> TokenState.isValid(saved, fleet.clusterTimeMs()))
        .isPresent();
  }
}
