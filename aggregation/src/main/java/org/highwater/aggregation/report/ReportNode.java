package org.highwater.aggregation.report;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.aggregation.early.EarlyDetector;
import org.highwater.aggregation.ingest.Ingest;
import org.highwater.aggregation.merge.MergeDispatcher;
import org.highwater.aggregation.publish.Backfill;
import org.highwater.aggregation.publish.EpochWatermark;
import org.highwater.aggregation.publish.ExpectedSwitches;
import org.highwater.aggregation.publish.FirstMergeTiming;
import org.highwater.aggregation.publish.LastResort;
import org.highwater.aggregation.publish.LostSites;
import org.highwater.aggregation.publish.MergeScheduler;
import org.highwater.aggregation.publish.OwedReports;
import org.highwater.aggregation.publish.ReportLocations;
import org.highwater.aggregation.publish.RevisionSafeguards;
import org.highwater.aggregation.publish.RevisionTiming;
import org.highwater.aggregation.publish.SlowSwitches;
import org.highwater.aggregation.publish.UnfinishedEpochs;
import org.highwater.aggregation.publish.UnfinishedEpochs.Service;
import org.highwater.aggregation.publish.WarmLinks;
import org.highwater.aggregation.rows.Decoder;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportDisk;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.store.SavedReports;
import org.highwater.aggregation.time.ClusterTime;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.aggregation.window.Windows;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Clock;
import org.highwater.core.time.EpochStep;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.core.time.TimeMemory;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Debts;
import org.highwater.wire.message.Holding;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.Software;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/**
 * The report path of one coordinator: ingest, replicate, merge and publish, and tuning on the way
 * back. It has no thread or socket of its own. One thread owns it and calls {@link #tick} and the
 * listeners; only decoding and merging happen elsewhere.
 */
public final class ReportNode {
  /** A tenth of a heartbeat, which is the shortest time that the report path waits for. */
  public static final int TICK_MS = 4;

  /** One heartbeat in so many carries the switches' progress, and one follows the log's answers. */
  private static final int GOSSIP_EVERY = 2;

  private static final int GOSSIP_MS = GOSSIP_EVERY * TimeBudget.HEARTBEAT_MS;
  private static final int FINALIZE_EVERY = 5;
  private static final int DEBTS_EVERY = OwedReports.STATEMENT_MS / TimeBudget.HEARTBEAT_MS;

  /** The log keeps the contributors of about so many epochs at hand. */
  private static final int RECENT_EPOCHS = 12;

  /**
   * What the node runs on.
   *
   * @param owner the thread that owns it
   * @param workers for decoding and merging, with {@code workerThreads} threads
   * @param random secret
   * @param pool all the memory that it may hold reports in
   * @param largeEpochBytes an epoch with more from this node's own switches is large
   */
  public record Environment(
      Clock clock,
      Connection.Dialer dialer,
      Executor owner,
      Executor workers,
      int workerThreads,
      SplittableRandom random,
      ChunkPool pool,
      ReportDisk disk,
      TimeBudget budget,
      long largeEpochBytes) {
    /** An epoch is large if these workers could not merge it alone. */
    public Environment(
        Clock clock,
        Connection.Dialer dialer,
        Executor owner,
        Executor workers,
        int workerThreads,
        SplittableRandom random,
        ChunkPool pool,
        ReportDisk disk,
        TimeBudget budget) {
      long bytes = TimeBudget.soloMergeBytes(workerThreads);
      this(clock, dialer, owner, workers, workerThreads, random, pool, disk, budget, bytes);
    }
  }

  private final String name;
  private final AnswerLog log;
  private final Clock clock;
  private final Executor owner;
  private final TimeBudget budget;
  private final LeaderPlacement leaderPlacement;
  private final Tuner tuner = new Tuner();
  private final SlowSwitches slow = new SlowSwitches(tuner);
  private final TrafficStatsQueue newStats = new TrafficStatsQueue();
  private final Workers workers;
  private final ReportStore store;
  private final SavedReports saved;
  private final PeerMesh mesh;
  private final ClusterTime time;
  private final TimeMemory timeMemory;
  private final FleetRegistry fleet;
  private @Nullable StatsFile statsFile;
  private final EpochWatermark watermark;
  private final UnfinishedEpochs unfinished;
  private final OwedReports owed = new OwedReports();
  private final Backfill backfill;
  private final ReportLocations locations;
  private final RevisionSafeguards safeguards;
  private final WarmLinks warmLinks;
  private final Ingest ingest;
  private final LostSites lostSites;
  private final EarlyDetector early;
  private final Decoder decoder;
  private final MergeDispatcher merges;
  private final FirstMergeTiming timing;
  private final MergeScheduler scheduler;
  private final LastResort lastResort;
  private final Windows windows;
  private Catalog catalog = Catalog.EMPTY;
  private String lastLeader = "";
  private long heartbeatMs;
  private long ingestMs;

  /**
   * As of this node's start, if the log then named no switches, as those of earlier releases do
   * not.
   */
  private DeviceSet lastContributors = DeviceSet.EMPTY;

  private long clocksMs;
  private long closesFromMs = Long.MAX_VALUE;
  private long heartbeats;
  private long claimedEpoch = Long.MAX_VALUE;

  public ReportNode(String name, AnswerLog log, Environment on, MeterRegistry metrics) {
    this.name = name;
    this.log = log;
    clock = on.clock();
    owner = on.owner();
    budget = on.budget().following(this::longestRoundTripMs);
    workers = new Workers(on.workers(), on.workerThreads(), owner);
    store = new ReportStore(on.pool(), this::currentEpoch, metrics);
    saved = new SavedReports(store, on.disk(), this::isDiskFree, this::isDueForDisk);
    long incarnation = on.random().nextLong() | 1;
    mesh =
        new PeerMesh(
            name, incarnation, budget, on.dialer(), clock, store, new FromPeers(), metrics);
    time = mesh.time();
    leaderPlacement = new LeaderPlacement(name, mesh.roundTrips()::between, this::isFitToLead);
    timeMemory = log.timeMemory();
    watermark = new EpochWatermark(log, store);
    unfinished = new UnfinishedEpochs(metrics);
    backfill = new Backfill(store, watermark, owed, on.disk()::isHalfFull);
    locations = new ReportLocations(store, on.largeEpochBytes());
    ingest =
        new Ingest(
            mesh,
            store,
            locations,
            watermark,
            backfill,
            tuner,
            slow,
            log.receipts(),
            log.revocations(),
            budget,
            this::takeStats,
            clock,
            metrics);
    fleet = new FleetRegistry(clock, mesh, tuner, slow, ingest.delivery());
    lostSites =
        new LostSites(mesh, fleet::lastSwitchesAt, fleet::keepingUpWithin, ingest::askForStatus);
    ExpectedSwitches expected =
        new ExpectedSwitches(
            mesh, locations, watermark, slow, lostSites, fleet::keepingUpWithin, fleet::behind);
    timing = new FirstMergeTiming(budget, mesh, locations, expected, fleet::switchesAt);
    safeguards = new RevisionSafeguards(budget, mesh, store, locations, watermark, owed, expected);
    warmLinks = new WarmLinks(name, mesh, locations);
    early = new EarlyDetector(clock, time::nowMs, ingest::setEarlyTuning, fleet::announce, metrics);
    ingest.onEarlyReport(early::hearSwitch);
    decoder = new Decoder(store, on.pool(), workers, time::nowMs, metrics);
    decoder.defer(epoch -> expected.likelyLeftOut(epoch, catalog));
    MergeDispatcher.Host host =
        new MergeDispatcher.Host(
            name,
            log,
            decoder,
            workers,
            this::send,
            owner,
            clock,
            time::nowMs,
            new MergeDispatcher.Meters(metrics));
    merges = new MergeDispatcher(host, epoch -> safeguards.awaitsCopies(epoch, catalog));
    windows = host.windows();
    Gauge.builder("highwater.windows.memory", windows::memoryBytes)
        .description("What the panes of sliding windows are charged here")
        .baseUnit("bytes")
        .register(metrics);
    scheduler =
        new MergeScheduler(
            host,
            timing,
            mesh,
            merges,
            locations,
            watermark,
            new RevisionTiming(mesh, locations, watermark, expected, owed, unfinished),
            fleet::switchesAt,
            on.random().split(),
            metrics);
    lastResort =
        new LastResort(
            host, timing::schedule, mesh, merges, locations, on.random().split(), metrics);
    heartbeatMs = clock.monotonicMs() - TimeBudget.HEARTBEAT_MS;
    ingestMs = heartbeatMs;
    clocksMs = heartbeatMs;
  }

  /** For connections that switches make. */
  public Connection.Listener switches() {
    return ingest;
  }

  /** For connections that other coordinators make. */
  public Connection.Listener peers() {
    return mesh;
  }

  /** Tells what this coordinator runs. Call it before the first tick. */
  void describeAs(Software own) {
    mesh.describeAs(own);
  }

  /** Call it before the first tick. */
  void keepStatsIn(StatsFile file) {
    statsFile = file;
    fleet.restore(file.read());
  }

  public Fleet fleet() {
    return fleet;
  }

  /** How long the switches' messages now wait for this node's thread. */
  public void setInboxWaitMs(long ms) {
    mesh.setInboxWaitMs(ms);
  }

  /** Call every {@link #TICK_MS}. A node that has not caught up only stores frames. */
  public void tick() {
    ingest.acknowledge();
    // Unless somebody is waiting for it, all of this is done only as often as the mesh needs.
    if (!mesh.isDue() && !watermark.isClosing(time.nowMs()) && !ingest.isDeliveringPlan()) {
      return;
    }
    long now = clock.monotonicMs();
    log.receipts().onListening();
    // In this order, so that a node that has caught up greets others with its cluster.
    boolean caughtUp = log.caughtUp();
    mesh.belongTo(log.cluster(), log.predecessors(), log.wireVersion());
    if (caughtUp && !log.catalog().members().isEmpty()) {
      // In this order, so that the catalog is no older than the proof that it is current.
      boolean inTouch = log.inTouch();
      followCatalog();
      if (inTouch) {
        ingest.advancePlanWatermark();
      }
      checkReceipts();
      if (now - clocksMs >= TimeBudget.SWITCH_HEARTBEAT_MS) {
        clocksMs = now;
        time.hearSwitches(
            ingest.clockOffsetsMs(false),
            ingest.clockOffsetsMs(true),
            ingest.clocksAtHome(),
            ingest.slowClocks());
      }
      time.setInTouch(inTouch);
      time.setInstalledSwitches(installedSwitches());
      mesh.disks().setOwn(log.diskRoom());
      safeguards.tick(catalog, saved);
      List<String> viewBefore = mesh.view().members();
      mesh.copyOnlyFrom(safeguards.firstEpochToCopy(epoch -> merges.isMerging(epoch, viewBefore)));
      mesh.tick(
          watermark.firstOpenEpoch(),
          watermark.isClosing(time.nowMs()),
          inTouch,
          workers.isStarved(now));
      lostSites.tick(catalog, now);
      timing.tick(catalog);
      warmLinks.tick(catalog);
      time.provenOffsetMs().ifPresent(timeMemory::keep);
      if (time.isWitnessed()) {
        // After a long wait for the time, the peers too have yet to tell what they hold.
        int graceMs = mesh.steadyForMs() > TimeBudget.EXPIRY_MS ? TimeBudget.SILENCE_MS : 0;
        closesFromMs = time.hasPassed() ? Math.min(closesFromMs, now + graceMs) : Long.MAX_VALUE;
        saved.restoreUpTo(Long.MAX_VALUE);
        ingest.onCaughtUp();
      }
      adviseLog();
      workers.limitOlderEpochs(mesh.isBehindSwitches() ? 1 : Integer.MAX_VALUE);
      boolean viewChanged = !mesh.view().members().equals(viewBefore);
      if (viewChanged && !mesh.view().members().containsAll(viewBefore)) {
        takeOverLostSwitches();
      }
      early.tick(!mesh.isBehindSwitches() && !mesh.link().isPaced());
      sendHeartbeatIfDue(now, viewChanged);
      ingest.delivery().tick(now, inTouch && mesh.hasMajority(), mesh.sinceOutageMs());
      decoder.tick(catalog.plan(), watermark::awaitsReports);
      saved.readBack();
      merges.tick();
      if (!mesh.areLinksPaced() && !mesh.link().isPaced()) {
        merges.sendSetsAhead();
      }
      if (!watermark.isClosing(time.nowMs())) {
        windows.tick(catalog.plan(), workers, now);
      }
      if (time.isWitnessed()
          && log.takesAnswers()
          && time.mayCloseFrom(watermark.firstOpenEpoch())
          && now >= closesFromMs) {
        scheduler.tick(catalog);
        boolean canPublish = inTouch && scheduler.hasDiskForNewestEpoch();
        lastResort.tick(catalog, canPublish);
      }
    } else if (!log.receipts().latest().equals(Receipt.NONE)) {
      // One that has stopped for an old log must keep no switch from telling the others.
      checkReceipts();
    }
    if (now - ingestMs >= TimeBudget.HEARTBEAT_MS / 2) {
      ingestMs = now;
      ingest.tick(
          watermark.isClosing(time.nowMs())
              && merges.isMerging(currentEpoch() - 1, mesh.view().members()),
          timing.schedule());
    }
  }

  /**
   * Stops this node if a switch that came after the roll call shows the log to be an old one. Until
   * most switches have proven the time, such a log has given out no id and published nothing.
   */
  private void checkReceipts() {
    OptionalInt witness = ingest.witnessAgainstTheLog();
    witness.ifPresent(log.receipts()::onOutrun);
    if (!time.hasPassed() || witness.isPresent()) {
      // A receipt that is not genuine stops nothing, but its switch does not vouch for the time.
      ingest.refuseThoseAheadOfTheLog();
    }
  }

  private int installedSwitches() {
    int named = log.installedSwitches();
    return named > 0 ? named : lastContributors.intersect(catalog.enrolled()).size();
  }

  private DeviceSet recentContributors() {
    BitSet switches = new BitSet();
    long end = watermark.firstOpenEpoch();
    for (long epoch = end - RECENT_EPOCHS; epoch < end; epoch++) {
      switches.or(watermark.contributors(catalog, epoch));
    }
    return switches.isEmpty()
        ? watermark.lastContributorsBefore(catalog, end)
        : DeviceSet.copyOf(switches);
  }

  /** Their spare copies are decoded while the switches are still finding their new homes. */
  private void takeOverLostSwitches() {
    long current = currentEpoch();
    long first = current - (watermark.isClosing(time.nowMs()) ? 1 : 0);
    store
        .epochs()
        .subMap(first, true, current, true)
        .values()
        .forEach(held -> held.inherit(mesh::inherits));
  }

  private void adviseLog() {
    // A follower that asks for pre-votes knows of no leader, although the last one may be back.
    for (Member member : catalog.members()) {
      lastLeader = log.isLeader(member.name()) ? member.name() : lastLeader;
    }
    log.setPatience(mesh.mayBeLateForLoad(lastLeader) ? TimeBudget.OVERLOADED_ELECTION_MS : 0);
    if (mesh.isUnfitToLead()) {
      successor().ifPresentOrElse(log::handLeadTo, log::yieldLead);
    } else if (mesh.disks().othersHaveMoreRoom()) {
      log.yieldLead();
    } else if (log.isLeader(name)) {
      leaderPlacement.betterLeader(catalog.members(), time.nowMs()).ifPresent(log::handLeadTo);
    }
  }

  /**
   * A leader that resigns is followed by the voter with the newest log. That is its neighbour,
   * which a cut between sites has left out of the view too. Only then is a successor named, since a
   * named transfer is the slower over a lossy link.
   */
  private Optional<String> successor() {
    List<String> reached =
        catalog.members().stream()
            .filter(each -> each.voter() && !each.name().equals(name))
            .map(Member::name)
            .filter(mesh::reaches)
            .toList();
    return reached.stream().allMatch(mesh.view()::contains)
        ? Optional.empty()
        : reached.stream().filter(this::isFitToLead).findFirst();
  }

  private boolean isFitToLead(String member) {
    return !mesh.isOverloaded()
        && mesh.view().contains(member)
        && mesh.hasCurrentLog(member)
        && mesh.disks().roomOf(member) == DiskRoom.AMPLE;
  }

  private int longestRoundTripMs() {
    return mesh.roundTrips().longestMs();
  }

  private long currentEpoch() {
    return Epochs.at(time.nowMs());
  }

  private void followCatalog() {
    Catalog latest = log.catalog();
    if (latest != catalog) {
      boolean first = catalog == Catalog.EMPTY;
      if (!latest.revokedSerials().equals(catalog.revokedSerials())) {
        store.revoke(latest.revokedSerials(), epoch -> answeredBeforeRevocation(latest, epoch));
      }
      catalog = latest;
      mesh.setCatalog(catalog);
      locations.setAggregators(catalog.aggregators().size());
      ingest.setCatalog(catalog);
      newStats.setFleetSize(catalog.enrolled().size());
      tuner.setPlan(catalog.plan());
      early.setPlan(catalog.plan());
      // A client may be waiting for the switches to hear of it.
      ingestMs = clock.monotonicMs() - TimeBudget.HEARTBEAT_MS;
      if (first) {
        timeMemory.recall().ifPresent(time::hearCarried);
        owed.presume(
            catalog.enrolled().toBitSet(),
            watermark.absentWhenSettled(catalog, currentEpoch()),
            watermark.knownToReport(catalog),
            currentEpoch(),
            !catalog.plan().queries().isEmpty());
        followLog();
        lastContributors = log.installedSwitches() > 0 ? DeviceSet.EMPTY : recentContributors();
        saved.belongTo(log.cluster(), log.predecessors());
        // Its clock may be slow, so later epochs wait for the cluster's time.
        saved.restoreUpTo(currentEpoch());
      }
    }
  }

  /** Without these switches' frames, the epoch could have no revision for any other switch. */
  private BitSet answeredBeforeRevocation(Catalog latest, long epoch) {
    return Epochs.closeMs(epoch) <= latest.fleetChangedMs()
        ? watermark.contributors(latest, epoch)
        : new BitSet();
  }

  /**
   * News of whole switches, of the view or of the plan's delivery goes out at once, since merges,
   * moves and clients wait for it.
   */
  private void sendHeartbeatIfDue(long now, boolean viewChanged) {
    List<Holding> changes = locations.takeChanges(currentEpoch());
    changes.forEach(holding -> locations.onHolding(name, holding));
    boolean due = now - heartbeatMs >= TimeBudget.HEARTBEAT_MS;
    boolean delivered = ingest.hasDeliveredMore();
    if (!due && !viewChanged && !delivered) {
      if (!changes.isEmpty()) {
        mesh.sendHoldings(changes);
      }
      return;
    }
    PeerHeartbeat.Builder heartbeat = PeerHeartbeat.newBuilder().addAllHoldings(changes);
    if (due) {
      heartbeatMs = now;
      heartbeats++;
      heartbeat.addAllEarly(early.takeForPeers(!mesh.areLinksPaced()));
    }
    if (due && heartbeats % GOSSIP_EVERY == 0) {
      addGossip(heartbeat);
    } else if (delivered) {
      ingest.describe(heartbeat);
      fleet.hear(name, heartbeat.build());
    }
    // One that only stores holds reports which no merge can read, so it cannot vouch for them.
    if (due && heartbeats % DEBTS_EVERY == 0 && mesh.isServing()) {
      heartbeat.setDebts(
          ingest.debts().toBuilder()
              .setOldestArrival(store.takeOldestArrival())
              .setPullsBelow(backfill.pullsBelow()));
      hearDebts(name, heartbeat.getDebts());
    }
    mesh.sendHeartbeats(heartbeat);
    if (due && heartbeats % FINALIZE_EVERY == 0) {
      followLog();
      saved.follow();
      if (statsFile != null && log.caughtUp() && isDiskFree()) {
        statsFile.saveIfDue(fleet::statsToSave, clock.monotonicMs());
      }
    }
  }

  private void hearDebts(String home, Debts debts) {
    owed.hear(home, debts, watermark.windowStart());
    unfinished.noteArrival(debts.getOldestArrival());
  }

  /** The disk is left to the log from a little before a close until the answers are out. */
  private boolean isDiskFree() {
    long now = time.nowMs();
    return !watermark.isClosing(now)
        && Epochs.closeMs(Epochs.at(now)) - now > TimeBudget.UPLINK_WINDOW_MS;
  }

  private boolean isDueForDisk(long epoch) {
    return safeguards.isDueForDisk(epoch, catalog);
  }

  private void addGossip(PeerHeartbeat.Builder heartbeat) {
    long now = time.nowMs();
    ingest.setTuning(tuner.tuning(now));
    ingest.describe(heartbeat);
    slow.describe(SwitchSets.read(heartbeat.getSwitches()), catalog, now, heartbeat);
    heartbeat.setFirstNeededEpoch(claimedEpoch == Long.MAX_VALUE ? 0 : claimedEpoch);
    heartbeat.setProgress(tuner.ownSumsOfLastTuning()).addAllLateProgress(tuner.takeLateSums());
    List<StatsMessage> batch =
        newStats.take(
            statsYieldToAnswers(now) ? 0 : mesh.statsBytesPerSecond() * GOSSIP_MS / 1_000,
            mesh.areStatsAcknowledged(),
            clock.monotonicMs());
    if (!batch.isEmpty()) {
      mesh.sendStats(batch);
    }
    fleet.hear(name, heartbeat.build());
    fleet.askForStats(heartbeat);
  }

  /** A large fleet's statistics are megabytes, which would share links and threads with a merge. */
  private boolean statsYieldToAnswers(long clusterTimeMs) {
    return catalog.enrolled().size() > TrafficStatsQueue.FEW_SWITCHES
        && watermark.isClosing(clusterTimeMs)
        && clusterTimeMs % Epochs.LENGTH_MS < TrafficStatsQueue.LONGEST_YIELD_MS;
  }

  private void takeStats(StatsMessage sent) {
    StatsMessage stats = TrafficStatsCodec.withPackedSamples(sent);
    fleet.hear(stats);
    newStats.add(stats);
  }

  private void followLog() {
    long finishedBelow = log.finalizedBelowEpoch();
    BitSet enrolled = catalog.enrolled().toBitSet();
    owed.advance(
        unfinished.advance(service(), finishedBelow, currentEpoch(), clock.monotonicMs()),
        // One that was drained while it was cut off does not know that, and still takes reports.
        catalog.members().stream().map(Member::name).filter(each -> !mesh.reaches(each)).toList(),
        enrolled);
    BitSet inService = owed.inService();
    inService.or(fleet.keepingUpWithin(TimeBudget.EXPIRY_MS));
    long current = currentEpoch();
    watermark.refresh(
        catalog,
        current,
        Math.max(finishedBelow, firstEpochOfAnyUse()),
        epoch -> locations.whole(epoch, mesh.view().members()),
        inService);
    ingest.askForReports(backfill.refresh(enrolled, current, ingest.epochBytes()));
    long start = watermark.windowStart();
    locations.forgetBefore(start);
    claimedEpoch = Math.min(ingest.firstEpochKeptBack(start), scheduler.firstOwedRevision(catalog));
    if (log.wireVersion() == WireVersion.FIRST) {
      // A leader of that version reads no debts, and knows only of the claims in heartbeats.
      claimedEpoch = Math.min(claimedEpoch, owed.firstOwed(start));
    }
    unfinished.claim(claimedEpoch);
    unfinished.claim(owed.firstOwed(start));
    // An overdue epoch's first answers may yet turn out to lack a report that is held.
    unfinished.claim(watermark.firstOpenEpoch());
    long firstUnsettled = Math.max(start, unfinished.first(fleet.refreshRevisableEpochs(catalog)));
    // At the first wire version, series wait for whatever keeps an epoch unfinished.
    long firstUnfinished =
        log.wireVersion() == WireVersion.FIRST
            ? firstUnsettled
            : owed.firstUnfinished(start, firstUnsettled);
    fleet.refresh(catalog, firstUnfinished, firstUnsettled, log.caughtUp());
  }

  /** The log finishes nothing before the first query. This node may not yet know a recent one. */
  private long firstEpochOfAnyUse() {
    return catalog.plan().queries().stream()
        .mapToLong(PlannedQuery::firstEpoch)
        .reduce(currentEpoch() - Epochs.MAX_REVISABLE_EPOCHS, Math::min);
  }

  private Service service() {
    if (!log.inTouch()
        || !log.takesAnswers()
        || time.awaitsSwitches()
        || mesh.view().members().isEmpty()) {
      return Service.NONE;
    }
    return mesh.disks().room().takesRevisions() ? Service.REVISES : Service.TAKES_REPORTS;
  }

  private boolean send(String to, MergeMessage message) {
    EpochStep.ofMerge(
        message.getRequest().getRevision() ? EpochStep.REVISION : message.getStepCase().name(),
        message.getRequest().getEpoch(),
        message.getMerge(),
        message.getGroup(),
        message.getSerializedSize());
    if (to.equals(name)) {
      owner.execute(() -> deliver(message));
      return true;
    }
    return mesh.send(to, message);
  }

  private void deliver(MergeMessage message) {
    if (message.hasProposed()
        || message.hasPrepared()
        || message.hasSlow()
        || message.hasFailed()) {
      scheduler.onOutcome(message);
    } else if (!message.hasPadding()) {
      merges.onMessage(message);
    }
  }

  private final class FromPeers implements PeerMesh.Listener {
    @Override
    public void onHeartbeat(String peer, PeerHeartbeat heartbeat) {
      heartbeat.getHoldingsList().forEach(holding -> locations.onHolding(peer, holding));
      unfinished.claim(heartbeat.getFirstNeededEpoch());
      if (heartbeat.hasDebts()) {
        hearDebts(peer, heartbeat.getDebts());
      }
      fleet.hear(peer, heartbeat);
      ingest.hearPeer(peer, heartbeat, fleet.lastSwitchesAt(peer), fleet.lastKeepingUpAt(peer));
      heartbeat.getEarlyList().forEach(early::hearPeer);

      fleet.resend(name, heartbeat, newStats::addUnlessWaiting);
      heartbeat.getLateProgressList().forEach(sums -> tuner.hearPeer(peer, sums));
      if (heartbeat.hasProgress()) {
        tuner.hearPeer(peer, heartbeat.getProgress());
      }
    }

    @Override
    public void onMergeMessage(String peer, MergeMessage message) {
      deliver(message);
    }

    @Override
    public void onStats(List<StatsMessage> stats) {
      stats.forEach(fleet::hear);
    }

    @Override
    public void onReset(String peer) {
      locations.announceAgain();
      warmLinks.onReset(peer);
      merges.onReset(peer);
      scheduler.onReset(peer);
    }

    @Override
    public void onRestart(String peer) {
      locations.forget(peer);
    }
  }
}
