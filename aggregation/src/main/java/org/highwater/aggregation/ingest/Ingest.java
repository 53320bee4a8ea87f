package org.highwater.aggregation.ingest;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.aggregation.publish.Backfill;
import org.highwater.aggregation.publish.EpochWatermark;
import org.highwater.aggregation.publish.ReportLocations;
import org.highwater.aggregation.publish.SlowSwitches;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.EpochReports.Outcome;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet.Delivery;
import org.highwater.core.catalog.NodeVersion;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.catalog.Receipts;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.plan.Budgets;
import org.highwater.core.revocation.Revocations;
import org.highwater.core.time.Clock;
import org.highwater.core.time.EpochSchedule;
import org.highwater.core.time.EpochStep;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.ReceiptCodec;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.FrameHead;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.RevocationRelay;
import org.highwater.wire.message.Debts;
import org.highwater.wire.message.EarlyReport;
import org.highwater.wire.message.EarlyTuning;
import org.highwater.wire.message.HeardIncarnation;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Talks to switches: takes their connections and frames, and has them answered. */
public final class Ingest implements Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
  private static final int LOGGED_STRAGGLERS = 10;
  private static final int WITNESSES_PER_TICK = 3;

  /**
   * So many messages take 4 to 8 ms. A new query for 20,000 switches at once would hold up merges
   * and heartbeats for as long as a coordinator may be silent.
   */
  private static final int SLICE = 384;

  private static final int DROP_SILENT_MS = 20_000;

  /** A switch sends on until half of its window is unacknowledged. This is that, less headers. */
  private static final int ACKNOWLEDGE_BYTES = Budgets.UNACKNOWLEDGED_BYTES * 15 / 32;

  /** Statuses and the like are shorter, and need no credit. */
  private static final int SMALL_MESSAGE_BYTES = 500;

  private final PeerMesh mesh;
  private final ReportStore store;
  private final UnjudgedFrames unjudged;
  private final Tuner tuner;
  private final SlowSwitches slow;
  private final Receipts receipts;
  private final LaterReceipts laterReceipts;
  private final Revocations revocations;

  /** By switch, the certificate that last told its progress. */
  private final Int2ObjectMap<BigInteger> progressSerials = new Int2ObjectOpenHashMap<>();

  private final Consumer<StatsMessage> recentStats;

  /** By the schedule that the last tick was given. */
  private int cutoffMs;

  private final Clock clock;
  private final DownstreamSchedule schedule;
  private final DownstreamSender downstream;
  private final CreditScheduler credits;
  private final Map<Refusal, Counter> refusals = new EnumMap<>(Refusal.class);
  private final Counter receivedBytes;
  private final Counter duplicates;
  private final Map<Connection, SwitchSession> sessions = new LinkedHashMap<>();

  private final SessionTable table = new SessionTable();
  private final Incarnations incarnations;
  private final CollectorPairs pairs;
  private final AtomicInteger readyStandbys = new AtomicInteger();
  private long countedStandbysEpoch;
  private final HeldSeals heldSeals = new HeldSeals();
  private final SecondBestSeals secondBest;

  /** Those that have sent {@link #ACKNOWLEDGE_BYTES} since they were last told, or a late seal. */
  private final List<SwitchSession> toAcknowledge = new ArrayList<>();

  private final PlanDelivery delivery = new PlanDelivery();
  private Delivery described = Delivery.NONE;
  private BitSet describedSwitches = new BitSet();
  private boolean mayHaveDeliveredMore;
  private int spokenInSlice;
  private boolean hasMoreToSay;
  private long loggedEpoch;
  private int lastWitness;
  private int wireVersion;
  private long revocationsDigest;
  private Catalog catalog = Catalog.EMPTY;
  private Consumer<EarlyReport> earlyReports = unused -> {};

  public Ingest(
      PeerMesh mesh,
      ReportStore store,
      ReportLocations locations,
      EpochWatermark watermark,
      Backfill backfill,
      Tuner tuner,
      SlowSwitches slow,
      Receipts receipts,
      Revocations revocations,
      TimeBudget budget,
      Consumer<StatsMessage> recentStats,
      Clock clock,
      MeterRegistry metrics) {
    this.mesh = mesh;
    this.store = store;
    this.tuner = tuner;
    this.slow = slow;
    this.receipts = receipts;
    this.revocations = revocations;
    laterReceipts = new LaterReceipts(receipts);
    this.recentStats = recentStats;
    cutoffMs = budget.schedule().cutoffMs();
    this.clock = clock;
    unjudged = new UnjudgedFrames(store);
    incarnations = new Incarnations(mesh::totalSteadyMs);
    pairs = new CollectorPairs(incarnations, clock, () -> mesh.time().nowMs());
    secondBest = new SecondBestSeals(mesh, store, locations, pairs, clock);
    Gauge.builder("highwater.standby.collectors.ready", readyStandbys, AtomicInteger::get)
        .description(
            "Routers whose standby collector reports here, and had their last epochs whole")
        .register(metrics);
    PlanSender plan = new PlanSender();
    schedule = new DownstreamSchedule(mesh, plan);
    downstream =
        new DownstreamSender(
            mesh, store, unjudged, heldSeals, watermark, backfill, tuner, receipts, budget, plan,
            schedule);
    credits =
        new CreditScheduler(mesh.link(), to -> downstream.acknowledge(to, clock.monotonicMs()));
    for (Refusal reason : Refusal.values()) {
      refusals.put(reason, reason.counterIn(metrics));
    }
    receivedBytes =
        Counter.builder("highwater.ingest.received.bytes")
            .description("Received from switches")
            .register(metrics);
    duplicates =
        Counter.builder("highwater.contributions.duplicate")
            .description("Reports that were left out because two processes ran as their switch")
            .register(metrics);
  }

  public void setCatalog(Catalog next) {
    boolean admissionChanged =
        !next.enrolled().equals(catalog.enrolled())
            || !next.revokedSerials().equals(catalog.revokedSerials());
    catalog = next;
    downstream.setCatalog(next, clock.monotonicMs());
    delivery.setCatalog(next);
    secondBest.setPlan(next.plan());
    mayHaveDeliveredMore = true;
    if (admissionChanged) {
      refuseUnwelcome();
      forgetRevokedProgress();
      incarnations.forget(sender -> reasonToRefuse(sender) != null);
    }
  }

  private void refuseUnwelcome() {
    sessions.values().forEach(session -> refuse(session.connection, session.identity));
  }

  private void forgetRevokedProgress() {
    for (int device : progressSerials.keySet().toIntArray()) {
      if (catalog.revokedSerials().contains(progressSerials.get(device))
          || !catalog.enrolled().contains(device)) {
        progressSerials.remove(device);
        tuner.forget(device);
      }
    }
  }

  /** Tells that the catalog, the cluster's time and the store's window are all known. */
  public void onCaughtUp() {
    if (!unjudged.areJudged()) {
      unjudged.judge(sender -> reasonToRefuse(sender) == null, this::keepJudged);
    }
  }

  private void keepJudged(Identity from, long incarnation, byte[] frame) {
    HeldSeals.Seal seal = sealOf(from, incarnation, FrameHead.read(frame), frame);
    if (seal == null || !secondBest.isSecondBest(seal) || !heldSeals.add(seal)) {
      store.restore(
          from.switchId(), incarnation, from.serial().longValue(), ByteBuffer.wrap(frame), true);
    }
  }

  /** Null unless the frame is its report's last. */
  private HeldSeals.@Nullable Seal sealOf(
      Identity from, long incarnation, FrameHead head, byte[] frame) {
    return head.seal() == null
        ? null
        : new HeldSeals.Seal(
            from, incarnation, head.epoch(), head.seal(), clock.monotonicMs(), frame);
  }

  /** Tells that the catalog is the log's latest. */
  public void advancePlanWatermark() {
    downstream.advancePlanWatermark();
  }

  public void onEarlyReport(Consumer<EarlyReport> listener) {
    earlyReports = listener;
  }

  /**
   * @param urgent whether every switch is to be sent it now, and not with its next message
   */
  public void setEarlyTuning(EarlyTuning next, boolean urgent) {
    downstream.setEarlyTuning(next);
    if (urgent) {
      schedule.onNewsForOwn(clock.monotonicMs());
    }
  }

  public void setTuning(Tuning next) {
    downstream.setTuning(next, clock.monotonicMs());
  }

  /**
   * Sends what is due. Looking at each of 10,000 sessions in every tick took a tenth of the thread,
   * so only those whose time has come are looked at, unless there is news for all.
   *
   * @param merging whether first answers are being merged
   */
  public void tick(boolean merging, EpochSchedule epochSchedule) {
    cutoffMs = epochSchedule.cutoffMs();
    if (wireVersion != mesh.greeting().getWireVersion()) {
      wireVersion = mesh.greeting().getWireVersion();
      refuseUnwelcome();
    }
    long now = clock.monotonicMs();
    if (revocationsDigest != revocations.signed().digest()) {
      revocationsDigest = revocations.signed().digest();
      schedule.onNewsForAll(now);
    }
    secondBest.tick(heldSeals.stream());
    heldSeals.removeIf(this::release);
    if (countedStandbysEpoch != Epochs.at(mesh.time().nowMs())) {
      countedStandbysEpoch = Epochs.at(mesh.time().nowMs());
      readyStandbys.set(pairs.readyStandbys());
    }
    credits.grant(table.sessions(), merging, cutoffMs, mesh.time().nowMs(), now);
    if (schedule.takeChanges(now)) {
      table.lookAtAll();
    }
    speakToThoseDue(now);
    logStragglers(Epochs.at(mesh.time().nowMs() - cutoffMs) - 1);
    if (mesh.link().needsWitnesses()) {
      askWitnesses(now);
    }
  }

  private void speakToThoseDue(long now) {
    spokenInSlice = 0;
    hasMoreToSay =
        table.lookAtDue(now, session -> lookAt(session, now), () -> spokenInSlice == SLICE);
  }

  /** A wait for this thread is no queue on the link. */
  private void onDated(SwitchSession session, long sentMs) {
    mesh.link().onDated(session.delay, sentMs + session.connection.waitedMs(), session.heardMs);
  }

  /** Asks those of these switches that are connected here for a sign of life. */
  public void askForStatus(BitSet switches) {
    long now = clock.monotonicMs();
    for (SwitchSession session : List.copyOf(table.sessions())) {
      if (session.status != null && switches.get(session.device)) {
        downstream.askForStatus(session, now);
      }
    }
  }

  private void askWitnesses(long now) {
    List<SwitchSession> all = table.sessions();
    for (int asked = 0; asked < Math.min(WITNESSES_PER_TICK, all.size()); asked++) {
      lastWitness = (lastWitness + 1) % all.size();
      if (all.get(lastWitness).status != null) {
        downstream.askForStatus(all.get(lastWitness), now);
      }
    }
  }

  /**
   * Call it after each batch of messages, so that one acknowledgement answers a burst of frames. It
   * also sends the next slice of what the last tick left unsaid.
   */
  public void acknowledge() {
    for (SwitchSession session : toAcknowledge) {
      if (session.unacknowledgedBytes > 0) {
        downstream.acknowledge(session, clock.monotonicMs());
      }
    }
    toAcknowledge.clear();
    if (hasMoreToSay) {
      speakToThoseDue(clock.monotonicMs());
    }
  }

  /** Returns when the session needs another look. */
  private long lookAt(SwitchSession session, long now) {
    if (now - session.heardMs > DROP_SILENT_MS && mesh.steadyForMs() > DROP_SILENT_MS) {
      session.connection.close();
    } else if (schedule.isDue(session, now)) {
      downstream.speak(session, now);
      spokenInSlice++;
    }
    return schedule.earliestDueMs(session);
  }

  /** For each switch that is heard here, its Unix time less this node's monotonic time. */
  public LongStream clockOffsetsMs(boolean onlyAtHome) {
    long now = clock.monotonicMs();
    // Statuses that have waited for this thread would pass for slow clocks.
    if (mesh.isBehindSwitches()) {
      return LongStream.empty();
    }
    return table.clockOffsetsMs(onlyAtHome, now);
  }

  /** Whose offsets {@link #clockOffsetsMs} gives as being at home. */
  public BitSet clocksAtHome() {
    return mesh.isBehindSwitches() ? new BitSet() : table.atHome(clock.monotonicMs());
  }

  /**
   * Refuses the switches that know of a commit which this log lacks, so that they go on to tell the
   * other coordinators.
   */
  public void refuseThoseAheadOfTheLog() {
    for (SwitchSession session : List.copyOf(table.sessions())) {
      Optional<Receipt> lacked = receipts.lackedAmong(session.shownReceipts);
      if (lacked.isPresent() && !laterReceipts.isConfirmed(session.device)) {
        laterReceipts.suspect(session.device, lacked.get());
        table.ignoreUntilUpdated(session);
      } else if (lacked.isPresent()) {
        count(Refusal.OLD_LOG);
        session.connection.close();
        closed(session.connection);
      }
    }
  }

  /** Call it often. Returns a switch that has shown this log to be an old one, if there is one. */
  public OptionalInt witnessAgainstTheLog() {
    return laterReceipts.check();
  }

  /** How many of the switches whose home this is know that their clocks are behind the voters'. */
  public int slowClocks() {
    return table.slowClocks(clock.monotonicMs());
  }

  /** Logs whether the switches here that have not sent an epoch whole are behind in counting it. */
  private void logStragglers(long epoch) {
    EpochReports held = store.epochs().get(epoch);
    if (held == null || epoch == loggedEpoch || !LOG.isDebugEnabled()) {
      return;
    }
    loggedEpoch = epoch;
    List<String> late =
        table.sessions().stream()
            .filter(session -> session.isHome() && !held.whole().get(session.device))
            .map(
                session ->
                    "%d (%d ms behind, silent for %d, %d kB here)"
                        .formatted(
                            session.device,
                            requireNonNull(session.status).getBehindMs(),
                            clock.monotonicMs() - session.heardMs,
                            held.bytesOf(session.device) / 1_000))
            .toList();
    if (!late.isEmpty()) {
      LOG.debug(
          "Near the cutoff, epoch {} lacks {} switches: {}",
          held.epoch(),
          late.size(),
          late.subList(0, Math.min(LOGGED_STRAGGLERS, late.size())));
    }
  }

  /** From this epoch on, the first of which a seal is kept back here, or Long.MAX_VALUE. */
  public long firstEpochKeptBack(long firstEpoch) {
    return heldSeals.stream()
        .filter(held -> held.epoch() >= firstEpoch && !secondBest.isSpare(held))
        .mapToLong(HeldSeals.Seal::epoch)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** What the switches whose home this is still owe. */
  public Debts debts() {
    return table.debts(clock.monotonicMs());
  }

  /** The most that those switches can send of one epoch. */
  public long epochBytes() {
    return table.epochBytes();
  }

  /** Tells these switches soon what is needed of them, if this is their home. */
  public void askForReports(BitSet switches) {
    if (!switches.isEmpty()) {
      table.forEachAtHome(switches, session -> schedule.onNewsFor(session, clock.monotonicMs()));
    }
  }

  public PlanDelivery delivery() {
    return delivery;
  }

  /** Whether the fleet has yet to confirm some of the plan. */
  public boolean isDeliveringPlan() {
    return !delivery.isWhole(delivery.delivered());
  }

  /** Whether its switches have confirmed more of the plan since they were last described. */
  public boolean hasDeliveredMore() {
    if (!mayHaveDeliveredMore || delivery.isWhole(described)) {
      return false;
    }
    mayHaveDeliveredMore = false;
    Delivery now = confirmed(clock.monotonicMs());
    return now.planVersion() > described.planVersion()
        || now.listsVersion() > described.listsVersion();
  }

  /** A few slow switches are sent each change like the others, but no request waits for them. */
  private Delivery confirmed(long now) {
    BitSet notAwaited = slow.fewSlowAt(mesh.time().nowMs(), catalog);
    Delivery[] least = {new Delivery(catalog.plan().version(), catalog.plan().version())};
    table.readConfirmations(
        now,
        (device, baseVersion, heldVersion, listsVersion) -> {
          if (!notAwaited.get(device)) {
            long planVersion = downstream.confirmedPlanVersion(baseVersion, heldVersion);
            least[0] = delivery.least(least[0], planVersion, Math.min(planVersion, listsVersion));
          }
        });
    return least[0];
  }

  /** Switches whose home this is, and those of them that are worth waiting for. */
  public void describe(PeerHeartbeat.Builder heartbeat) {
    long now = clock.monotonicMs();
    // Once the whole fleet has the plan, no switch can take that back.
    described = isDeliveringPlan() ? confirmed(now) : delivery.delivered();
    describedSwitches = table.connected(now);
    heartbeat
        .setPlanDelivered(described.planVersion())
        .setListsDelivered(described.listsVersion())
        .setHasSwitches(true)
        .setSwitches(SwitchSets.write(describedSwitches))
        .setKeepingUp(SwitchSets.write(table.keepingUp(now)))
        .setBehind(SwitchSets.write(table.behind(now)))
        .addAllIncarnations(incarnations.takeNews(now));
    secondBest.describe(heartbeat);
    pairs.describe(heartbeat);
  }

  /**
   * Takes what a peer says of its own switches. The two sets are the heartbeat's, if it has any.
   * They seldom change, so the caller has read them already.
   */
  public void hearPeer(String peer, PeerHeartbeat heartbeat, BitSet atHome, BitSet keepingUp) {
    if (heartbeat.getHasSwitches()) {
      secondBest.hear(peer, atHome, keepingUp, heartbeat);
      BitSet atBoth = (BitSet) atHome.clone();
      atBoth.and(describedSwitches);
      incarnations.suspect(atBoth);
    }
    for (HeardIncarnation news : heartbeat.getIncarnationsList()) {
      Identity from = identityOf(news.getName(), news);
      if (reasonToRefuse(from) == null) {
        incarnations.hearOf(from, news, clock.monotonicMs());
      }
    }
  }

  @Override
  public void opened(Connection connection, Identity identity) {
    if (isUnenrolled(identity) || !refuse(connection, identity)) {
      SwitchSession session = new SwitchSession(connection, identity, clock.monotonicMs());
      session.revocations = RevocationRelay.toSwitch(revocations);
      sessions.put(connection, session);
      table.add(session);
      SwitchSession former = pairs.add(session);
      if (former != null) {
        former.connection.close();
      }
    }
  }

  private boolean refuse(Connection connection, Identity identity) {
    boolean isOutdated = connection.wireVersion() < mesh.greeting().getWireVersion();
    Refusal reason = isOutdated ? Refusal.OUTDATED : reasonToRefuse(identity);
    if (reason != null) {
      count(reason);
      connection.refuse(reason.label());
    }
    return reason != null;
  }

  private @Nullable Refusal reasonToRefuse(Identity identity) {
    if (identity.role() != Identity.Role.SWITCH) {
      return Refusal.NOT_A_SWITCH;
    } else if (catalog.revokedSerials().contains(identity.serial())) {
      return Refusal.REVOKED;
    } else if (catalog != Catalog.EMPTY && !catalog.enrolled().contains(identity.switchId())) {
      return Refusal.NOT_ENROLLED;
    }
    return null;
  }

  private boolean isUnenrolled(Identity identity) {
    return reasonToRefuse(identity) == Refusal.NOT_ENROLLED;
  }

  /** An old log may not know a switch that was enrolled later, so it reads the receipts first. */
  private void turnAway(SwitchSession session, byte[] firstMessage) {
    if (!Messages.isFrame(firstMessage)) {
      takeReceipts(session, Messages.parseUpstream(firstMessage).getStatus());
    }
    refuse(session.connection, session.identity);
    closed(session.connection);
  }

  private void takeReceipts(SwitchSession session, SwitchStatus status) {
    session.shownReceipts =
        status.getReceiptsList().stream()
            .limit(Receipt.MAX_CLUSTERS)
            .map(ReceiptCodec::read)
            .toList();
    receipts.onShown(session.device, session.identity.serial(), session.shownReceipts);
    receipts
        .lackedAmong(session.shownReceipts)
        .ifPresent(lacked -> laterReceipts.suspect(session.device, lacked));
  }

  @Override
  public void received(Connection connection, byte[] message) {
    SwitchSession session = sessions.get(connection);
    if (session == null) {
      return;
    }
    receivedBytes.increment(message.length);
    session.heardMs = clock.monotonicMs();
    mesh.link().onReceived(message.length, message.length > SMALL_MESSAGE_BYTES, session.heardMs);
    try {
      if (session.status == null && isUnenrolled(session.identity)) {
        turnAway(session, message);
        return;
      }
      byte[] whole = session.fragments.reassemble(message);
      if (whole != null && Messages.isFrame(whole)) {
        takeFrame(session, whole);
      } else if (whole != null) {
        takeControl(session, Messages.parseUpstream(whole));
      }
    } catch (BadFrameException e) {
      count(Refusal.BAD_FRAME);
      throw e;
    }
    if (sessions.containsKey(connection)) {
      table.update(session);
    }
  }

  private void takeFrame(SwitchSession session, byte[] frame) {
    if (session.status == null) {
      throw new BadFrameException("a frame before any status");
    }
    FrameHead head = FrameHead.read(frame);
    if (!isSamplingAllowed(session, head.seal())) {
      throw new BadFrameException("a sampling rate that the certificate does not allow");
    }
    long incarnation = session.status.getIncarnation();
    EpochTrailer seal = head.seal();
    if (seal != null) {
      long attentiveMs = mesh.isBehindSwitches() || mesh.link().isPaced() ? 0 : mesh.steadyForMs();
      EpochStep.ofSwitch(EpochStep.SEAL_READ, head.epoch(), session.device);
      slow.onSeal(session.device, head.epoch(), mesh.time().nowMs(), attentiveMs);
    }
    if (seal != null
        && !seal.isPartial()
        && ranTwice(session.identity, incarnation, head.epoch())) {
      frame = leftOut(frame);
      head = FrameHead.read(frame);
    }
    HeldSeals.Seal last = sealOf(session.identity, incarnation, head, frame);
    if (last != null && last.trailer().isPartial()) {
      session.incompleteEpoch = Math.max(session.incompleteEpoch, head.epoch());
    }
    // An acknowledgement only paces the switch, which is asked again for whatever finds no room.
    if (last != null && mustWait(last)) {
      heldSeals.add(last);
    } else if (unjudged.areJudged()) {
      Outcome outcome =
          store.add(
              session.device, incarnation, session.identity.serial().longValue(), frame, true);
      if (outcome == Outcome.NO_ROOM && session.earlierNeeds != null) {
        session.earlierNeeds.onDropped(head.epoch());
      }
    } else if (!unjudged.add(session.identity, incarnation, head, frame)) {
      // Acknowledgements count frames, so none may follow one that was not kept.
      count(Refusal.NO_ROOM);
      session.connection.close();
      closed(session.connection);
      return;
    }
    schedule.answerSoon(session, session.heardMs);
    session.framesReceived++;
    session.unacknowledgedBytes += frame.length;
    if (session.unacknowledgedBytes >= ACKNOWLEDGE_BYTES
        || (seal != null && isRunningOutOfPatience(session, head.epoch()))) {
      toAcknowledge.add(session);
    }
  }

  /**
   * Whether a switch whose seal has just come could leave this home before an answer in the usual
   * time. TCP may have had to send the seal again, and no acknowledgement has renewed the wait.
   */
  private boolean isRunningOutOfPatience(SwitchSession session, long epoch) {
    long lateMs = mesh.time().nowMs() - Epochs.closeMs(epoch);
    long waitedMs = Math.min(lateMs, session.heardMs - session.acknowledgedMs);
    return waitedMs >= TimeBudget.PAUSE_TOLERANCE_MS && lateMs < Epochs.DEADLINE_MS;
  }

  private boolean mustWait(HeldSeals.Seal seal) {
    if (seal.trailer().isPartial()) {
      return secondBest.partialMustWait(seal);
    }
    return incarnations.hasRival(seal.from(), seal.incarnation())
        || (unjudged.areJudged() && secondBest.wholeMustWait(seal));
  }

  private boolean ranTwice(Identity from, long incarnation, long epoch) {
    return incarnations.hadAnother(
        from, incarnation, epoch, mesh.time().nowMs() - clock.monotonicMs());
  }

  /** The frame itself is changed, so that its copies and files leave the switch out too. */
  private byte[] leftOut(byte[] lastFrame) {
    duplicates.increment();
    return Frame.resealed(lastFrame, _ -> EpochTrailer.PARTIAL);
  }

  /** Stores it, and returns true, once the process that it waits for has spoken or is given up. */
  private boolean release(HeldSeals.Seal held) {
    int device = held.from().switchId();
    boolean ranTwice =
        !held.trailer().isPartial() && ranTwice(held.from(), held.incarnation(), held.epoch());
    if (!unjudged.areJudged() || (!ranTwice && mustWait(held))) {
      return false;
    }
    byte[] frame = ranTwice ? leftOut(held.frame()) : held.frame();
    store.add(device, held.incarnation(), held.from().serial().longValue(), frame, true);
    return true;
  }

  private static boolean isSamplingAllowed(SwitchSession session, @Nullable EpochTrailer seal) {
    return seal == null || seal.samplingRate() <= session.identity.maxSamplingRate();
  }

  /**
   * A claim of sampling has queries refused, so only an administrator's certificate can make it. So
   * it is with any lacking field but the TCP flags, which every ordinary export of flows lacks, and
   * the routing fields, which every capture lacks.
   */
  private static StatsMessage.Builder withAllowedSampling(
      SwitchSession session, StatsMessage stats) {
    int allowed = session.identity.maxSamplingRate();
    int mayLack =
        UnknownFields.ROUTING | (allowed > 1 ? UnknownFields.ALL : UnknownFields.TCP_FLAGS);
    StatsMessage.Builder believed =
        stats.toBuilder().setLackingFields(stats.getLackingFields() & mayLack);
    if (stats.getSamplingRate() <= allowed) {
      return believed;
    }
    return TrafficStatsCodec.put(InputSampling.NONE, believed)
        .setProblem(
            "it claims to see 1 packet in %d, and its certificate allows 1 in %d. A working switch never does, so revoke the certificate"
                .formatted(stats.getSamplingRate(), allowed));
  }

  private void takeControl(SwitchSession session, Upstream message) {
    if (message.hasStatus()) {
      takeStatus(session, message.getStatus());
      if (message.getStatus().getProbe()) {
        downstream.answerProbe(session, session.heardMs);
      }
    }
    if (message.hasRevocations()) {
      session.revocations.hear(message.getRevocations());
    }
    if (message.hasCreditRequest()) {
      session.request = message.getCreditRequest();
      onDated(session, session.request.getUnixMs());
    }
    if (message.hasEarly() && pairs.tellsProgress(session, message.getEarly().getEpoch())) {
      earlyReports.accept(message.getEarly().toBuilder().setDevice(session.device).build());
    }
    if (message.hasProgress()) {
      schedule.onProgress(session, session.heardMs);
      if (pairs.tellsProgress(session, message.getProgress().getEpoch())) {
        progressSerials.put(session.device, session.identity.serial());
        tuner.hearSwitch(session.device, message.getProgress());
      }
    }
    if (message.hasStats()) {
      TrafficStatsCodec.check(message.getStats());
      if (session.connection.wireVersion() < WireVersion.newest()) {
        session.version =
            NodeVersion.told(message.getStats().getSoftware().getVersion(), 0)
                .map(NodeVersion::version)
                .orElse(session.version);
      }
      if (pairs.tellsProgress(session, message.getStats().getEpoch())) {
        tuner.onStats(session.device, message.getStats());
      }
      if (!message.getStats().getForecast()) {
        session.toldClockOffsetMs = session.clockOffsetMs;
        session.clockToldMs = session.heardMs;
      }

      StatsMessage.Builder stats = withAllowedSampling(session, message.getStats());
      // A forecast is of the epoch of its start, in which its predecessor may well have run.
      if (session.status != null
          && !stats.getForecast()
          && ranTwice(session.identity, session.status.getIncarnation(), stats.getEpoch())) {
        stats.setProblem(Incarnations.PROBLEM);
      }
      if (pairs.tellsStats(session, stats.getEpoch())) {
        recentStats.accept(
            stats
                .setDevice(session.device)
                .setCertificateSerial(ByteString.copyFrom(session.identity.serial().toByteArray()))
                .setClockOffsetMs(session.clockOffsetMs)
                .build());
      }
    }
  }

  /** An offset travels with statistics, which a switch whose clock is far off may never send. */
  private void tellWrongClock(SwitchSession session) {
    long worstMs = Math.max(Math.abs(session.clockOffsetMs), Math.abs(session.toldClockOffsetMs));
    if (worstMs > TimeBudget.CLOCK_ERROR_MS
        && session.heardMs - session.clockToldMs > 2 * Epochs.LENGTH_MS) {
      session.toldClockOffsetMs = session.clockOffsetMs;
      session.clockToldMs = session.heardMs;
      recentStats.accept(
          StatsMessage.newBuilder()
              .setClockOnly(true)
              .setDevice(session.device)
              .setClockOffsetMs(session.clockOffsetMs)
              .build());
    }
  }

  private void takeStatus(SwitchSession session, SwitchStatus status) {
    boolean news = session.status == null || status.getHome() != session.status.getHome();
    mayHaveDeliveredMore |= status.getHome();
    incarnations.hear(session.identity, status, session.status == null, session.heardMs);
    if (session.status == null || status.getReceiptsCount() > 0) {
      takeReceipts(session, status);
    }
    if (session.status == null) {
      session.beganMs = session.heardMs - Math.clamp(status.getRunningMs(), 0, Integer.MAX_VALUE);
    }
    session.status = status;
    session.incompleteEpoch = Math.max(session.incompleteEpoch, status.getIncompleteEpoch());
    if (status.getSitesCount() > 0) {
      mesh.switchHolders().hear(session.device, status.getSitesList());
    }
    noteRivals(session, status);
    EpochReports due = store.epochs().get(Epochs.at(mesh.time().nowMs() - Epochs.DEADLINE_MS));
    if (news && status.getHome() && !status.getReturning() && due != null) {
      due.adopt(session.device);
    }
    table.lookAtOnce(session);
    onDated(session, status.getUnixMs());
    session.lateBytes = status.getBackfillBytes();
    session.clockOffsetMs = status.getUnixMs() - mesh.time().nowMs();
    session.noteLag(status.getBehindMs() - session.clockOffsetMs, cutoffMs, mesh.time().nowMs());
    session.statusVotersMs = mesh.time().isWitnessed() ? mesh.time().votersNowMs() : 0;
    session.unixLessMonotonicMs = status.getUnixMs() - session.heardMs;
    if (status.getHome()) {
      tellWrongClock(session);
      // A live switch whose clock is near the limit needs the promptest readings that it can get.
      if (status.hasMonotonicMs()
          && Math.abs(session.clockOffsetMs) > TimeBudget.CLOCK_ERROR_MS / 2) {
        schedule.answerSoon(session, session.heardMs);
      }
    }
    // A status may be older than the plan that was last sent, and must not undo that.
    if (!news && status.getPlanBaseVersion() == session.planBaseVersion) {
      session.planVersion = Math.max(session.planVersion, status.getPlanVersion());
    } else if (news || status.getPlanBaseVersion() == catalog.plan().baseVersion()) {
      session.planVersion = status.getPlanVersion();
      session.planBaseVersion = status.getPlanBaseVersion();
    }
    if (session.owesStatus && status.getPlanVersion() >= session.planVersion) {
      session.owesStatus = false;
      session.wantsNewList = status.getListsWantedCount() > 0;
    }
    // An answer may carry the whole plan, so a switch cannot have one for every status it sends.
    if (news && session.heardMs - session.answeredMs >= TimeBudget.SWITCH_HEARTBEAT_MS / 2) {
      session.answeredMs = session.heardMs;
      downstream.speak(session, session.heardMs);
    } else if (news) {
      session.dueMs =
          Math.min(session.dueMs, session.answeredMs + TimeBudget.SWITCH_HEARTBEAT_MS / 2);
    }
  }

  private void noteRivals(SwitchSession session, SwitchStatus status) {
    for (HeardIncarnation told : status.getRivalsList()) {
      // A switch speaks only of its own id, whatever name the message has.
      Identity rival = identityOf(session.identity.name(), told);
      if (reasonToRefuse(rival) == null) {
        incarnations.remind(rival, told, session.heardMs);
      }
    }
    session.hasRival = incarnations.hasRival(session.identity, status.getIncarnation());
    List<HeardIncarnation> rivals =
        incarnations.beside(session.identity, status.getIncarnation(), session.heardMs);
    long spokeSumMs = 0;
    for (HeardIncarnation rival : rivals) {
      spokeSumMs += rival.getStatus().getUnixMs();
    }
    if (spokeSumMs != session.rivalsSpokeSumMs) {
      session.rivalsSpokeSumMs = spokeSumMs;
      session.untoldRivals = rivals;
    }
  }

  private static Identity identityOf(String name, HeardIncarnation heard) {
    return new Identity(
        Identity.Role.SWITCH, name, new BigInteger(1, heard.getSerial().toByteArray()));
  }

  @Override
  public void closed(Connection connection) {
    SwitchSession session = sessions.remove(connection);
    if (session != null) {
      pairs.remove(session);
      table.remove(session);
    }
  }

  private void count(Refusal reason) {
    requireNonNull(refusals.get(reason)).increment();
  }

  /**
   * Why a switch's connection was closed. Prometheus sees a rise only in a counter that had a 0.
   */
  private enum Refusal {
    OUTDATED,
    NOT_A_SWITCH,
    REVOKED,
    NOT_ENROLLED,
    OLD_LOG,
    BAD_FRAME,
    NO_ROOM;

    String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    Counter counterIn(MeterRegistry metrics) {
      return Counter.builder("highwater.switches.refused")
          .description("Connections of switches that were closed, by reason")
          .tag("reason", label())
          .register(metrics);
    }
  }
}
