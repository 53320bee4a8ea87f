package org.highwater.aggregation.merge;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.aggregation.answer.Exclusions;
import org.highwater.aggregation.kept.KeptCounts;
import org.highwater.aggregation.kept.SetsAhead;
import org.highwater.aggregation.rows.Decoder;
import org.highwater.aggregation.sketch.ScanGuesses;
import org.highwater.aggregation.window.Windows;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.MergeRequest;
import org.highwater.wire.message.Scans;

/**
 * The merges that one coordinator takes part in. It passes each message to the role that it is for.
 * A merge has no retries of its own: if anything is lost it fails, and its initiator starts
 * another.
 */
public final class MergeDispatcher {
  /** A merge that has not ended after this long is given up, by its initiator and by all others. */
  public static final int TIMEOUT_MS = 20_000;

  /**
   * More groups than participants keep all workers busy, and let small answers go first. Each group
   * shares out spare keys by itself, so their number must not depend on that of the participants.
   */
  public static final int GROUPS = 12;

  /**
   * Fewer switches than one in so many are not worth the risk of a later proposal. By judgement.
   */
  private static final int MANY_ONE_IN = 20;

  /** Delivers messages in order, to this coordinator too, and never within the call. */
  public interface Transport {
    /** Returns false if there is no connection. */
    boolean send(String to, MergeMessage message);
  }

  /**
   * What merges run on.
   *
   * @param name this coordinator's
   * @param owner the thread that calls {@link MergeDispatcher}
   */
  public record Host(
      String name,
      AnswerLog log,
      Decoder decoder,
      Workers workers,
      Transport transport,
      Executor owner,
      Clock clock,
      LongSupplier clusterTimeMs,
      Meters meters,
      Windows windows) {
    /** With windows of its own. */
    public Host(
        String name,
        AnswerLog log,
        Decoder decoder,
        Workers workers,
        Transport transport,
        Executor owner,
        Clock clock,
        LongSupplier clusterTimeMs,
        Meters meters) {
      this(
          name,
          log,
          decoder,
          workers,
          transport,
          owner,
          clock,
          clusterTimeMs,
          meters,
          new Windows(log));
    }
  }

  /** What merges count. */
  public static final class Meters {
    final Counter reports;
    final Counter deferred;
    final Counter unbounded;
    final Exclusions exclusions;

    public Meters(MeterRegistry metrics) {
      exclusions = new Exclusions(metrics);
      unbounded =
          Counter.builder("highwater.answers.unbounded")
              .description("Answers that could not be computed, and were proposed without a bound")
              .register(metrics);
      reports =
          Counter.builder("highwater.reports.merged")
              .description("Reports merged here")
              .register(metrics);
      deferred =
          Counter.builder("highwater.contributions.deferred")
              .description("Switches left to a revision, for lack of time or memory to merge them")
              .register(metrics);
    }
  }

  private final class Roles {
    final Merge merge;
    final Scanner scanner;
    final Map<Integer, Assembler> assemblers = new HashMap<>();
    final Map<Shard, Reducer> reducers = new HashMap<>();

    /** Whether other participants may be waiting for their switches. */
    boolean isStanding;

    /** Whether the initiator has released it. */
    boolean isToPropose;

    boolean hasAdmittedSlowness;

    Roles(Merge merge, Precombiner precombiner) {
      this.merge = merge;
      scanner = new Scanner(merge, precombiner, kept);
      isStanding = merge.request.hasAwaited();
    }

    Assembler assembler(int group) {
      return assemblers.computeIfAbsent(
          group,
          unused ->
              new Assembler(
                  merge, group, query -> windowQueues.computeIfAbsent(query, WindowQueue::new)));
    }

    Reducer reducer(int group, int shard) {
      return reducers.computeIfAbsent(
          new Shard(group, shard), unused -> new Reducer(merge, group, shard, kept, setsAhead));
    }
  }

  private record Shard(int group, int index) {}

  final Precombiner precombiner;
  final SetsAhead setsAhead = new SetsAhead();

  final KeptCounts kept = new KeptCounts();
  private final ScanGuesses guesses = new ScanGuesses();
  private final Host host;
  private final LongPredicate awaitsCopies;
  private final Map<Long, WindowQueue> windowQueues = new LinkedHashMap<>();
  private final Map<Long, PendingMerge> pending = new LinkedHashMap<>();
  private final Map<Long, Roles> running = new LinkedHashMap<>();

  /** When each merge was first heard of. It outlives the merge, so late messages start nothing. */
  private final Map<Long, Long> startedMs = new LinkedHashMap<>();

  public MergeDispatcher(Host host) {
    this(host, _ -> false);
  }

  /**
   * @param awaitsCopies by epoch, whether its reports' copies have yet to catch up with its merge
   */
  public MergeDispatcher(Host host, LongPredicate awaitsCopies) {
    this.host = host;
    this.awaitsCopies = awaitsCopies;
    precombiner = new Precombiner(host);
    host.decoder().setListener(this::pollScanners);
  }

  /** Takes any step but those that go to the initiator. */
  public void onMessage(MergeMessage message) {
    if (message.hasSetAhead()) {
      setsAhead.add(message.getSetAhead());
      return;
    }
    long id = message.getMerge();
    if (startedMs.putIfAbsent(id, host.clock().monotonicMs()) == null) {
      pending.put(id, new PendingMerge(host));
    }
    PendingMerge waiting = pending.get(id);
    Roles roles = running.get(id);
    if (waiting != null && message.hasEnd()) {
      pending.remove(id);
    } else if (waiting != null) {
      waiting.add(message);
      joinIfReady(id, waiting);
    } else if (roles != null) {
      pass(roles, message);
    }
  }

  private void pass(Roles roles, MergeMessage message) {
    if (roles.merge.isStopped()) {
      return;
    }
    int group = message.getGroup();
    int shard = message.getShard();
    switch (message.getStepCase()) {
      case DECLARATIONS -> roles.assembler(group).onDeclarations(message.getDeclarations());
      case SCANS -> onScans(roles, group, message.getScans());
      case SKETCHES -> roles.reducer(group, shard).onParts(message.getSketches());
      case CANDIDATES -> roles.scanner.onCandidates(group, shard, message.getCandidates());
      case EARLY_COUNTS -> roles.reducer(group, shard).onEarlyCounts(message.getEarlyCounts());
      case COUNTS -> roles.reducer(group, shard).onParts(message.getCounts());
      case TOTALS -> roles.assembler(group).onTotals(message.getTotals());
      case RELEASE -> {
        roles.isStanding = false;
        roles.isToPropose = true;
        proposeIfDue(roles);
        roles.scanner.decodeWithin(message.getRelease().getWithinMs());
      }
      case END -> roles.merge.stop();
      default -> {}
    }
  }

  private void joinIfReady(long id, PendingMerge waiting) {
    MergeRequest request = waiting.request();
    if (request != null && waiting.hasFailed()) {
      pending.remove(id);
      MergeMessage failed = MergeMessage.newBuilder().setMerge(id).setFailed(true).build();
      host.transport().send(request.getInitiator(), failed);
    } else if (request != null && waiting.isReady()) {
      pending.remove(id);
      join(id, request, waiting.messages());
    }
  }

  private void join(long id, MergeRequest request, List<MergeMessage> waiting) {
    Merge merge = new Merge(id, request, host, awaitsCopies);
    if (merge.queries.size() < request.getQueriesCount()) {
      // A query has been cancelled since the request, or one of the two logs is far behind.
      merge.fail();
      return;
    }
    Roles roles = new Roles(merge, precombiner);
    running.put(id, roles);
    host.decoder().startTasks();
    waiting.forEach(message -> pass(roles, message));
    poll(roles);
  }

  private void poll(Roles roles) {
    roles.scanner.poll();
    roles.merge.resumeIfCopied();
  }

  /** By group, the scans that a merge of these first answers is likely to need. */
  public List<Scans> guessScans(long epoch, List<PlannedQuery> queries) {
    List<PlannedQuery> before = host.log().catalog().plan().activeIn(epoch - 1);
    guesses.followPlan(epoch, before, queries, host.decoder().decoded(epoch));
    Map<Integer, List<PlannedQuery>> byGroup =
        queries.stream().collect(Collectors.groupingBy(query -> Merge.groupOf(query, GROUPS)));
    return IntStream.range(0, GROUPS)
        .mapToObj(group -> guesses.guess(group, byGroup.getOrDefault(group, List.of())))
        .toList();
  }

  private void onScans(Roles roles, int group, Scans scans) {
    if (!roles.merge.request.getRevision()) {
      guesses.learn(roles.merge.request.getEpoch(), group, scans);
    }
    roles.scanner.onScans(group, scans);
    for (int shard = 0; shard < scans.getShards(); shard++) {
      if (roles.merge.reducerOf(group, shard).equals(host.name())) {
        roles.reducer(group, shard).onScans(scans);
      }
    }
  }

  /** Messages to or from that peer may have been lost. */
  public void onReset(String peer) {
    pending.values().forEach(waiting -> waiting.onReset(peer));
    for (Roles roles : running.values()) {
      if (roles.merge.participants().contains(peer)) {
        roles.merge.fail();
      }
    }
  }

  public void tick() {
    long now = host.clock().monotonicMs();
    running.forEach(
        (id, roles) -> {
          if (now - requireNonNull(startedMs.get(id)) > TIMEOUT_MS
              || host.decoder().isEvicted(roles.merge.rows)) {
            roles.merge.fail();
          }
        });
    running.values().removeIf(roles -> roles.merge.isStopped());
    running.values().forEach(this::proposeIfDue);
    if (host.workers().urgentForMs(now) >= TimeBudget.SILENCE_MS) {
      running.values().forEach(this::admitSlowness);
    }
    startedMs.values().removeIf(sinceMs -> now - sinceMs > TIMEOUT_MS);
    pending.keySet().retainAll(startedMs.keySet());
    new LinkedHashMap<>(pending).forEach(this::joinIfReady);
    windowQueues.values().removeIf(WindowQueue::isEmpty);
    if (!windowQueues.isEmpty()) {
      Set<Long> merging = new HashSet<>();
      running.values().forEach(roles -> merging.add(roles.merge.request.getEpoch()));
      windowQueues.values().forEach(queue -> queue.tick(merging::contains, now));
    }
    precombiner.tick();
    long open = Epochs.at(host.clusterTimeMs().getAsLong());
    kept.expire(open);
    setsAhead.expire(open);
    pollScanners();
  }

  /**
   * Sends the sets that have been combined for the open epoch, if its standing merge is known.
   * After the close they wait, or the sketches would queue behind them.
   */
  public void sendSetsAhead() {
    long open = Epochs.at(host.clusterTimeMs().getAsLong());
    pending.forEach(
        (id, waiting) -> {
          MergeRequest request = waiting.request();
          if (request != null && request.getEpoch() == open) {
            precombiner.sendAhead(id, request);
          }
        });
  }

  private void pollScanners() {
    running.values().forEach(this::poll);
  }

  /**
   * Whether a merge of the epoch stands or runs here, and needs no coordinator but these. A
   * standing one may need its initiator to release it.
   */
  public boolean hasMerge(long epoch, List<String> among) {
    return isMerging(epoch, among)
        || requests(epoch)
            .anyMatch(
                request ->
                    request.hasAwaited()
                        && among.contains(request.getInitiator())
                        && among.containsAll(request.getParticipantsList()));
  }

  /** That of a standing merge of the epoch which needs no participant but these. */
  public Optional<MergeRequest> standingRequest(long epoch, List<String> among) {
    return requests(epoch)
        .filter(request -> request.hasAwaited() && among.containsAll(request.getParticipantsList()))
        .findFirst();
  }

  /** Whether a provisional merge of the epoch has come to its last steps here. */
  public boolean hasProvisionalAnswers(long epoch) {
    return provisional(epoch).anyMatch(merge -> merge.isNearlyDone);
  }

  /** Whether a merge of the epoch with only these participants has come to its last steps here. */
  public boolean isNearlyDone(long epoch, List<String> among) {
    return running.values().stream()
        .map(roles -> roles.merge)
        .filter(merge -> merge.request.getEpoch() == epoch && !merge.isStopped())
        .anyMatch(merge -> merge.isNearlyDone && among.containsAll(merge.participants()));
  }

  /**
   * Proposes the answers that the epoch's provisional merges have made here, and will make.
   *
   * @param isLastTurn until then, only the one with the most switches, and only if no fuller merge
   *     is nearly done
   * @return whether there is such a merge
   */
  public boolean releaseProvisional(long epoch, boolean isLastTurn) {
    provisional(epoch)
        .sorted(Comparator.comparingInt(Merge::switches).reversed())
        .limit(isLastTurn ? Long.MAX_VALUE : 1)
        .filter(merge -> isLastTurn || !yieldsToAFullerMerge(merge))
        .forEach(merge -> merge.released.complete(null));
    return provisional(epoch).findAny().isPresent();
  }

  private void admitSlowness(Roles roles) {
    Merge merge = roles.merge;
    if (!roles.hasAdmittedSlowness && !merge.request.getRevision()) {
      roles.hasAdmittedSlowness = true;
      merge.send(merge.request.getInitiator(), merge.message(0, 0).setSlow(host.name()));
    }
  }

  private void proposeIfDue(Roles roles) {
    if (roles.isToPropose && !roles.merge.released.isDone() && !yieldsToAFullerMerge(roles.merge)) {
      roles.merge.released.complete(null);
    }
  }

  /** That may be another initiator's, of which the provisional one's knows nothing. */
  private boolean yieldsToAFullerMerge(Merge held) {
    return held.request.getProvisional()
        && held.sinceCloseMs() < Epochs.DEADLINE_MS
        && running.values().stream()
            .map(roles -> roles.merge)
            .filter(
                other -> other.request.getEpoch() == held.request.getEpoch() && !other.isStopped())
            .anyMatch(other -> other.isNearlyDone && isFarFewer(held.switches(), other.switches()));
  }

  /** Whether answers over so many switches should give way to ones over those, at some risk. */
  public static boolean isFarFewer(int switches, int than) {
    return than - switches > than / MANY_ONE_IN;
  }

  private Stream<Merge> provisional(long epoch) {
    return running.values().stream()
        .map(roles -> roles.merge)
        .filter(merge -> merge.request.getEpoch() == epoch && merge.request.getProvisional());
  }

  private Stream<MergeRequest> requests(long epoch) {
    return Stream.concat(
            pending.values().stream().map(PendingMerge::request).filter(Objects::nonNull),
            running.values().stream()
                .filter(roles -> !roles.merge.isStopped())
                .map(roles -> roles.merge.request))
        .filter(request -> request.getEpoch() == epoch);
  }

  /** Whether a merge of the epoch runs here that awaits no switch, with only these participants. */
  public boolean isMerging(long epoch, List<String> among) {
    return running.values().stream()
        .anyMatch(
            roles ->
                !roles.isStanding
                    && roles.merge.released.isDone()
                    && roles.merge.request.getEpoch() == epoch
                    && !roles.merge.isStopped()
                    && among.containsAll(roles.merge.participants()));
  }
}
