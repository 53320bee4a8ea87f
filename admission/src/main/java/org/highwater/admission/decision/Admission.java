package org.highwater.admission.decision;

import io.netty.util.concurrent.DefaultThreadFactory;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.stats.OutlierLimit;
import org.highwater.admission.stats.RefreshSchedule;
import org.highwater.admission.stats.StatsCoverage;
import org.highwater.admission.traffic.MatchedTraffic;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.budget.ListVerdict;
import org.highwater.core.budget.Offers;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.process.PeriodicTask;
import org.highwater.wire.process.RepeatedFailures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a query fits the budgets beside the standing ones, and keeps its {@link
 * AdmissionPolicy} up with the traffic. Safe for any thread. docs/admission.md explains the model.
 */
public final class Admission implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

  /**
   * By then the statistics messages are in and the epoch's answers are out, even in a storm, so a
   * refresh delays nothing.
   */
  private static final int REFRESH_AFTER_CLOSE_MS = Epochs.DEADLINE_MS;

  /** A request waits no longer for a refresh while there is a snapshot to go by. */
  private static final int LONGEST_REFRESH_MS = 1_000;

  /** A request that waits for statistics waits at most this much longer than they take. */
  private static final int POLL_MS = 100;

  /**
   * Reading a large fleet's statistics takes milliseconds. While they are complete, it is followed
   * by a millisecond's rest for every so many messages, up to half an epoch.
   */
  private static final int MESSAGES_A_MS_OF_REST = 10;

  private static final int MAX_POLL_REST_MS = Epochs.LENGTH_MS / 2;

  /** The same while requests are coming, and the snapshot lacks the last closed epoch. */
  private static final int EAGER_POLL_REST_MS = 400;

  /** Requests come in runs, so more are expected for this long after one. */
  private static final int DEMAND_MS = 60_000;

  /** With fewer statistics messages, which are those of 256 switches, nobody stands by. */
  private static final int STANDBY_MESSAGES = 768;

  /**
   * A refresh runs its parts here. On one thread it took 2 s in a storm, and so ran into the next
   * close. The other half of the cores is left to reports. See journal/where-a-submission-waits.md.
   */
  private static final ForkJoinPool REFRESHING =
      new ForkJoinPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
          Admission::refreshingThread,
          null,
          /* asyncMode= */ false);

  private final AdmissionPolicy policy;
  private final Fleet fleet;
  private final DeviceSet trustedSwitches;
  private final Supplier<Catalog> catalog;
  private final BooleanSupplier publishing;

  /** One for each task, so that sampling rates are read while a refresh runs. */
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(2, new DefaultThreadFactory("admission", true));

  private final StatsCoverage coverage = new StatsCoverage();
  private final SnapshotTrust trust = new SnapshotTrust(Clock.SYSTEM::monotonicMs);
  private final RefreshSchedule schedule = new RefreshSchedule();

  private volatile Map<Integer, String> implausible = Map.of();

  /** The last epoch whose statistics were all in when the snapshot was made. */
  private volatile long coveredEpoch;

  /** Not while it is cut off, nor of an idle network, which tells of its first traffic at once. */
  private volatile boolean expectsNews;

  private record Waiting(long epoch, CompletableFuture<Boolean> known) {}

  private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();

  /**
   * When a request last needed the snapshot, and when anything did, such as the leader's duties.
   */
  private volatile long requestedMs = Long.MIN_VALUE / 2;

  private volatile long neededMs = nowMs();

  /** Whether the snapshot is left to age, since nothing here has lately needed it. */
  private volatile boolean standsBy;

  private int demandMs;

  private long pollAtMs = Long.MIN_VALUE;
  private long readRatesAtMs = Long.MIN_VALUE;

  private Admission(
      AdmissionPolicy policy,
      DeviceSet trustedSwitches,
      Fleet fleet,
      Supplier<Catalog> catalog,
      BooleanSupplier publishing) {
    this.policy = policy;
    this.fleet = fleet;
    this.trustedSwitches = trustedSwitches;
    this.catalog = catalog;
    this.publishing = publishing;
  }

  /**
   * Starts the threads that refresh the snapshot, off the request path.
   *
   * @param publishing whether an epoch's answers are being made, which a long refresh waits for
   */
  public static Admission start(
      AdmissionSettings settings,
      Fleet fleet,
      Supplier<Catalog> catalog,
      BooleanSupplier publishing) {
    return start(settings, fleet, catalog, publishing, DEMAND_MS);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  static Admission start(
      AdmissionSettings settings,
      Fleet fleet,
      Supplier<Catalog> catalog,
      BooleanSupplier publishing,
      int demandMs) {
    Admission admission =
        new Admission(
            new AdmissionPolicy(settings), settings.trustedSwitches(), fleet, catalog, publishing);
    admission.demandMs = demandMs;
    PeriodicTask.start(admission.threads, POLL_MS, admission::poll);
    PeriodicTask.start(admission.threads, POLL_MS, admission::readRates);
    return admission;
  }

  /**
   * Whether the snapshot is fresh and whole, which a verdict needs if it is to mean anything. A
   * coordinator that stands by gets ready on being asked.
   */
  public boolean hasSnapshot() {
    neededMs = nowMs();
    return trust.holds();
  }

  /** As {@link #hasSnapshot}, but blocks for as long as one can take to arrive. */
  public boolean awaitSnapshot() {
    requestedMs = nowMs();
    return hasSnapshot()
        || trust.await(StatsCoverage.CONNECTING_MS + StatsCoverage.STATS_TIMEOUT_MS);
  }

  /**
   * Completes once the snapshot has the last closed epoch, which an envelope must cover, or once
   * that epoch's statistics are overdue. Nothing sooner can tell: a flood may begin in an epoch's
   * last moment. Without any snapshot, {@link #awaitSnapshot} waits in its place.
   */
  public CompletableFuture<?> whenTrafficIsKnown() {
    requestedMs = nowMs();
    boolean awaitsFirstSnapshot = !standsBy && !trust.holds();
    neededMs = requestedMs;
    long askedMs = fleet.clusterTimeMs();
    long closed = Epochs.at(askedMs) - 1;
    if (!expectsNews || awaitsFirstSnapshot || isCovered(closed)) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> known = new CompletableFuture<>();
    waiting.add(new Waiting(closed, known));
    long untilToldMs = Math.max(0, Epochs.closeMs(closed) + REFRESH_AFTER_CLOSE_MS - askedMs);
    return known.completeOnTimeout(false, untilToldMs + LONGEST_REFRESH_MS, TimeUnit.MILLISECONDS);
  }

  /** A snapshot from a time that has since been set back covers nothing. */
  private boolean isCovered(long epoch) {
    return coveredEpoch >= epoch && coveredEpoch < Epochs.at(fleet.clusterTimeMs());
  }

  /**
   * A copy with the present traffic and no threads, to assess a batch's queries beside one another.
   * The plans that it is shown reach no other caller.
   */
  public Admission forBatch(Catalog start) {
    return new Admission(policy.fork(start), trustedSwitches, fleet, catalog, publishing);
  }

  /**
   * Finds these queries' traffic on all cores, ahead of their being assessed one after another. It
   * leaves the cores alone while answers are being made.
   */
  public void lookUp(List<Query> queries, Catalog catalog) {
    if (!publishing.getAsBoolean()) {
      policy.lookUp(queries, catalog);
    }
  }

  /** Saves nothing. Takes about a millisecond, but may block, so keep it off an event loop. */
  public Verdict assess(Proposal proposal, Catalog catalog) {
    return policy.assess(proposal, catalog);
  }

  /**
   * Fills in the threshold and the epsilon that a request leaves out. The result is still to be
   * assessed.
   *
   * @param replaces the number of the query that is edited
   * @param maxShare the largest part of any budget that the caller's quota has left
   */
  public Query choose(
      QueryRequest request, OptionalLong replaces, double maxShare, Catalog catalog) {
    return policy.choose(request, replaces, maxShare, catalog);
  }

  /** As {@link #assess}, for a query that may take the room which is kept for follow-ups. */
  public Verdict assessFollowUp(Query query, Cost taken, Catalog catalog) {
    return policy.assessFollowUp(query, taken, catalog);
  }

  /** Whether other queries must leave room for the follow-ups of incidents from now on. */
  public void keepRoomForFollowUps(boolean keeps) {
    policy.keepRoomForFollowUps(keeps);
  }

  /** For a query that fits the budgets, but not its caller's quota. */
  public Offers offers(Proposal proposal, Catalog catalog) {
    return policy.offers(proposal, catalog);
  }

  /** What an assessed query counts against its owner's quota. */
  public double quotaShare(Query query, Verdict verdict, Catalog catalog) {
    return policy.quotaShare(query, verdict, catalog);
  }

  /** Whether the standing queries would fit if a prefix list had these entries. */
  public ListVerdict assessList(String name, PrefixList entries, Catalog catalog) {
    return policy.assessList(name, entries, catalog);
  }

  public Capacity capacity(Catalog catalog) {
    return policy.capacity(catalog);
  }

  /** Takes note of the matching traffic that a published answer states. */
  public void hear(Answer answer) {
    policy.hear(answer);
  }

  /** From this version's newest answer that was heard; empty if there has been none. */
  public Optional<MatchedTraffic> trafficOf(PlannedQuery version) {
    return policy.trafficOf(version);
  }

  /** Whether the query stands, and its newest answer had more traffic than its envelope. */
  public boolean isOutsideEnvelope(PlannedQuery query) {
    return query.lastEpoch() == PlannedQuery.STANDING
        && trafficOf(query).filter(seen -> seen.partOf(query.envelope()) > 1).isPresent();
  }

  /**
   * Turns early notices on for these queries where they fit, and off for others that did not ask.
   */
  public Optional<EnvelopeIncrease> earlyForAlerts(Set<Long> alerting, Catalog catalog) {
    return hasSnapshot() ? policy.earlyForAlerts(alerting, catalog) : Optional.empty();
  }

  /** Larger envelopes that fit, for the queries that need them. It can take a second. */
  public Optional<EnvelopeIncrease> raise(Catalog catalog) {
    return hasSnapshot() ? policy.raise(catalog) : Optional.empty();
  }

  /**
   * For each switch whose statistics message or progress is not believed in full, a sentence that
   * says why.
   */
  public Map<Integer, String> implausible() {
    Map<Integer, String> all = new TreeMap<>(implausible);
    fleet
        .implausible()
        .forEach((device, why) -> all.merge(device, why, (one, other) -> one + " " + other));
    return all;
  }

  private void poll() {
    long startMs = nowMs();
    boolean isNeeded = startMs - neededMs < demandMs;
    if (standsBy && isNeeded) {
      schedule.forget();
    } else if (startMs < pollAtMs && waiting.isEmpty() && !awaitsFirstSnapshot(startMs)) {
      return;
    }
    try {
      if (trust.beginLook()) {
        schedule.forget();
      }
      fleet.setMergeCapacity(policy.mergeCapacity(catalog.get()));
      long lookedMs = fleet.clusterTimeMs();
      Optional<List<TrafficStats>> whole = coverage.look(fleet, nowMs());
      expectsNews = whole.orElse(List.of()).stream().anyMatch(one -> one.records() > 0);
      if (whole.isPresent()) {
        pollAtMs = Math.min(restedAtMs(startMs, whole.get()), nowMs() + untilNextRoundMs());
        if (isNeeded || whole.get().size() < STANDBY_MESSAGES) {
          refreshIfDue(whole.get(), lookedMs);
          trust.renew();
          standsBy = false;
        } else {
          standBy(whole.get(), lookedMs);
        }
      } else if (coverage.lacksSwitches()) {
        trust.withdraw();
        schedule.forget();
        if (startMs - requestedMs >= demandMs) {
          // A large fleet's statistics are incomplete just when processors are short.
          pollAtMs =
              startMs
                  + Math.min(
                      MAX_POLL_REST_MS, catalog.get().enrolled().size() / MESSAGES_A_MS_OF_REST);
        }
      }
      waiting.removeIf(
          each ->
              each.known().isDone()
                  || ((!expectsNews || isCovered(each.epoch())) && each.known().complete(true)));
    } catch (RuntimeException e) {
      RepeatedFailures.OF_THIS_PROCESS.note("Refreshing admission's model of the traffic", e);
    }
  }

  private boolean awaitsFirstSnapshot(long nowMs) {
    return nowMs - requestedMs < demandMs && coverage.lacksSwitches();
  }

  private void readRates() {
    trust.tick();
    long startMs = nowMs();
    try {
      coverage.noteContact(fleet, startMs);
      if (standsBy && startMs - neededMs >= demandMs) {
        // It gives no verdict before a refresh, which reads the rates too.
        policy.noteSampling(List.of());
        return;
      }
      if (startMs < readRatesAtMs) {
        return;
      }
      long epoch = Epochs.at(fleet.clusterTimeMs());
      List<TrafficStats> held = fleet.recentStats();
      policy.noteSampling(held.stream().filter(one -> one.isFreshIn(epoch)).toList());
      readRatesAtMs = restedAtMs(startMs, held);
    } catch (RuntimeException e) {
      RepeatedFailures.OF_THIS_PROCESS.note("Reading the switches' sampling rates", e);
    }
  }

  /** A routine refresh begins on time, so that it has ended by the next close. */
  private long untilNextRoundMs() {
    return Math.floorMod(REFRESH_AFTER_CLOSE_MS - fleet.clusterTimeMs(), Epochs.LENGTH_MS);
  }

  private static long restedAtMs(long startMs, List<TrafficStats> read) {
    return startMs + Math.min(MAX_POLL_REST_MS, read.size() / MESSAGES_A_MS_OF_REST);
  }

  private OutlierLimit limited(List<TrafficStats> recentStats) {
    OutlierLimit limit = new OutlierLimit(recentStats, catalog.get().enrolled(), trustedSwitches);
    limit
        .implausible()
        .forEach(
            (device, why) -> {
              if (!implausible.containsKey(device)) {
                LOG.warn("{}", why);
              }
            });
    implausible = limit.implausible();
    return limit;
  }

  /** An occasional refresh keeps the metrics current, and the code compiled for a failover. */
  private void standBy(List<TrafficStats> recentStats, long lookedMs) {
    standsBy = true;
    trust.withdraw();
    if (schedule.isDueOnStandby(roundAt(lookedMs), publishing.getAsBoolean())) {
      refresh(recentStats, weights(recentStats), lookedMs);
    }
  }

  private void refreshIfDue(List<TrafficStats> recentStats, long lookedMs) {
    double[] weights = weights(recentStats);
    // Without a snapshot, requests are waiting.
    boolean merging = trust.holds() && publishing.getAsBoolean();
    schedule.noteSampling(recentStats);
    if (!schedule.yieldsTo(merging)) {
      REFRESHING.submit(() -> schedule.noteMix(recentStats)).join();
    }
    long startMs = nowMs();
    long told = lastToldEpoch(recentStats, lookedMs);
    boolean isEager = expectsNews && startMs - requestedMs < demandMs;
    boolean isWanted =
        waiting.stream().anyMatch(each -> each.epoch() <= told)
            || (isEager && schedule.endsBeforeClose(lookedMs));
    if (schedule.isDue(roundAt(lookedMs), weights, merging, startMs)
        || (isWanted && !merging && !isCovered(told))) {
      refresh(recentStats, weights, lookedMs);
    }
    if (isEager && !isCovered(Epochs.at(lookedMs) - 1)) {
      pollAtMs = Math.min(pollAtMs, startMs + EAGER_POLL_REST_MS);
    }
  }

  private void refresh(List<TrafficStats> recentStats, double[] weights, long lookedMs) {
    long startMs = nowMs();
    OutlierLimit believed = limited(recentStats);
    REFRESHING.submit(() -> policy.refresh(believed, catalog.get())).join();
    schedule.refreshed(weights, startMs, nowMs());
    coveredEpoch = lastToldEpoch(recentStats, lookedMs);
  }

  /** On full cores a refresh can outlast an epoch, and must then give way to its merge. */
  private static ForkJoinWorkerThread refreshingThread(ForkJoinPool pool) {
    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setName("admission-refresh");
    thread.setPriority(Thread.MIN_PRIORITY);
    return thread;
  }

  private static long roundAt(long clusterTimeMs) {
    return Epochs.at(clusterTimeMs - REFRESH_AFTER_CLOSE_MS);
  }

  /** The last epoch whose statistics are all in, or overdue. */
  private long lastToldEpoch(List<TrafficStats> recentStats, long lookedMs) {
    long closed = Epochs.at(lookedMs) - 1;
    boolean overdue = lookedMs >= Epochs.closeMs(closed) + REFRESH_AFTER_CLOSE_MS;
    return overdue || !StatsCoverage.isAnyDue(recentStats, closed, fleet.slowSwitches())
        ? closed
        : closed - 1;
  }

  /** Most costs depend on flows, and the envelopes of sums on packets or bytes. */
  private static double[] weights(List<TrafficStats> recentStats) {
    return Stream.<ToLongFunction<TrafficStats>>of(
            TrafficStats::flows, TrafficStats::packets, TrafficStats::bytes)
        .mapToDouble(figure -> sumOfPeaks(recentStats, figure))
        .toArray();
  }

  private static double sumOfPeaks(
      List<TrafficStats> recentStats, ToLongFunction<TrafficStats> figure) {
    Int2LongOpenHashMap peaks = new Int2LongOpenHashMap(recentStats.size());
    recentStats.forEach(
        stats -> peaks.mergeLong(stats.device(), figure.applyAsLong(stats), Math::max));
    return peaks.values().longStream().asDoubleStream().sum();
  }

  private static long nowMs() {
    return Clock.SYSTEM.monotonicMs();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
