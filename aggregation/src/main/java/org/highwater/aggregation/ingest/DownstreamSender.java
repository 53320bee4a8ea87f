package org.highwater.aggregation.ingest;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.aggregation.publish.Backfill;
import org.highwater.aggregation.publish.EpochWatermark;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.catalog.Receipts;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.ReceiptCodec;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.EarlyTuning;
import org.highwater.wire.message.HeldFrames;
import org.highwater.wire.message.SamplingLevel;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator tells its switches: plans, tuning, acknowledgements and what it needs of their
 * reports.
 */
final class DownstreamSender {

  private static final int LATE_TUNING_STEP_MS = 1_000;

  private final PeerMesh mesh;
  private final ReportStore store;
  private final UnjudgedFrames unjudged;
  private final HeldSeals heldSeals;
  private final EpochWatermark watermark;
  private final Backfill backfill;
  private final Tuner tuner;
  private final Receipts receipts;
  private final TimeBudget budget;
  private final BackfillRateLimiter lateBytes;
  private final PlanSender plan;
  private final DownstreamSchedule schedule;
  private final Map<Long, SharedTuning> lateTunings = new HashMap<>();
  private List<Member> coordinators = List.of();
  private SharedTuning tuning = new SharedTuning(Tuning.getDefaultInstance());
  private EarlyTuning earlyTuning = EarlyTuning.getDefaultInstance();
  private List<SamplingLevel> levels = List.of();

  /** The log's latest, which is asked for once for all the switches that are due at a time. */
  private Receipt receipt = Receipt.NONE;

  private long receiptMs = Long.MIN_VALUE;

  DownstreamSender(
      PeerMesh mesh,
      ReportStore store,
      UnjudgedFrames unjudged,
      HeldSeals heldSeals,
      EpochWatermark watermark,
      Backfill backfill,
      Tuner tuner,
      Receipts receipts,
      TimeBudget budget,
      PlanSender plan,
      DownstreamSchedule schedule) {
    this.plan = plan;
    this.schedule = schedule;
    lateBytes = new BackfillRateLimiter(budget);
    this.backfill = backfill;
    this.heldSeals = heldSeals;
    this.mesh = mesh;
    this.store = store;
    this.unjudged = unjudged;
    this.watermark = watermark;
    this.tuner = tuner;
    this.receipts = receipts;
    this.budget = budget;
  }

  void setCatalog(Catalog next, long now) {
    plan.set(next);
    receiptMs = Long.MIN_VALUE;
    schedule.onNewPlan();
    if (!next.aggregators().equals(coordinators)) {
      coordinators = next.aggregators();
      schedule.onNewsForAll(now);
    }
  }

  void setTuning(Tuning next, long now) {
    tuning = new SharedTuning(next);
    if (next.getLevelsCount() > 0 && !next.getLevelsList().equals(levels)) {
      schedule.onNewsForOwn(now);
    }
    levels = next.getLevelsList();
    lateTunings.clear();
  }

  void setEarlyTuning(EarlyTuning next) {
    earlyTuning = next;
  }

  long confirmedPlanVersion(long baseVersion, long heldVersion) {
    return plan.confirmedVersion(baseVersion, heldVersion);
  }

  /** Tells that the plan is the log's latest. */
  void advancePlanWatermark() {
    plan.advanceWatermark(mesh.time().nowMs());
  }

  void speak(SwitchSession session, long now) {
    boolean home = session.isHome();

    boolean serving = mesh.isServing();
    Downstream.Builder news = Downstream.newBuilder();
    plan.addTo(session, serving, serving && mesh.excludedAddresses().isEmpty(), now, news);
    session.revocations.tell(
        due -> {
          news.setRevocations(due);
          return true;
        });
    if (mesh.isWorking() && session.toldCoordinators != coordinators) {
      session.toldCoordinators = coordinators;
      coordinators.forEach(
          each -> news.addCoordinators(each.switchAddress()).addSites(each.site()));
      news.setFailuresTolerated(mesh.holders() - 1);
    }
    if (mesh.isWorking() && session.toldRoundTripMs != budget.roundTripMs()) {
      session.toldRoundTripMs = budget.roundTripMs();
      news.setRoundTripMs(session.toldRoundTripMs);
    }
    if (home && (serving || isStoring(session))) {
      news.setBackfillCredit(mesh.isBehindSwitches() ? 0 : lateBytes.grant(session.lateBytes, now));
      session.lateBytes -= news.getBackfillCredit();
    }
    if (serving && home) {
      describeNeeds(session, news);
      tuningFor(session).addTo(session, news);
      tellTime(session, news);
      giveReceipt(session, now, news);
      if (!session.toldEarlyTuning.equals(earlyTuning)) {
        session.toldEarlyTuning = earlyTuning;
        news.setEarlyTuning(earlyTuning);
      }
    }
    schedule.onSpoken(session, now);
    send(session, news, now);
  }

  private void describeNeeds(SwitchSession session, Downstream.Builder news) {
    news.setWindowStart(watermark.windowStart());
    if (unjudged.areJudged()) {
      long incarnation = requireNonNull(session.status).getIncarnation();
      backfill.describe(
          session.device,
          incarnation,
          epoch -> heldSeals.has(session.device, incarnation, epoch),
          epoch -> addHeld(session, store.epochs().get(epoch), news),
          news);
      if (session.earlierNeeds != null) {
        session.earlierNeeds.addTo(news, Epochs.at(mesh.time().nowMs()));
      }
      if (news.getSendAgain()) {
        addAllHeld(session, news);
      }
    }
  }

  private void giveReceipt(SwitchSession session, long now, Downstream.Builder news) {
    if (now != receiptMs) {
      receiptMs = now;
      receipt = receipts.latest();
    }
    Receipt latest = receipt;
    if (!latest.equals(session.toldReceipt)
        && !latest.equals(Receipt.NONE)
        && mesh.time().hasHadProof()
        && receipts.lackedAmong(session.shownReceipts).isEmpty()) {
      session.shownReceipts = List.of();
      session.toldReceipt = latest;
      news.setReceipt(ReceiptCodec.write(latest));
    }
  }

  private void tellTime(SwitchSession session, Downstream.Builder news) {
    SwitchStatus status = requireNonNull(session.status);
    news.setClusterTimeMs(mesh.time().isWitnessed() ? mesh.time().votersNowMs() : 0);
    if (status.hasMonotonicMs() && session.statusVotersMs != 0) {
      news.setClusterAheadMs(session.statusVotersMs - status.getMonotonicMs());
    }
  }

  /** Acknowledges the session's frames, and tells its credit, out of turn. */
  void acknowledge(SwitchSession session, long now) {
    send(session, Downstream.newBuilder(), now);
  }

  void askForStatus(SwitchSession session, long now) {
    send(session, Downstream.newBuilder().setWantsStatus(true), now);
  }

  /** Tells a switch which of its frames are held here, so that it can move and send the rest. */
  void answerProbe(SwitchSession session, long now) {
    Downstream.Builder news = Downstream.newBuilder().setProbed(true);
    if (mesh.isServing()) {
      describeNeeds(session, news);
    }
    SwitchStatus status = requireNonNull(session.status);
    if (!unjudged.areJudged()) {
      unjudged
          .held(session.identity, status.getIncarnation(), Epochs.at(status.getUnixMs()))
          .forEach((epoch, sequences) -> addHeld(epoch, sequences, news));
    } else if (mesh.keepsSwitches() || isStoring(session)) {
      addAllHeld(session, news);
    }
    send(session, news, now);
  }

  private void addAllHeld(SwitchSession session, Downstream.Builder news) {
    news.clearHeld();
    store.epochs().values().forEach(reports -> addHeld(session, reports, news));
  }

  private static void addHeld(
      SwitchSession session, @Nullable EpochReports reports, Downstream.Builder news) {
    long incarnation = requireNonNull(session.status).getIncarnation();
    Contribution held = reports == null ? null : reports.contribution(session.device, incarnation);
    if (reports != null && held != null) {
      addHeld(reports.epoch(), held.sequences(), news);
    }
  }

  private static void addHeld(long epoch, BitSet sequences, Downstream.Builder news) {
    ByteString bits = ByteString.copyFrom(sequences.toByteArray());
    news.addHeld(HeldFrames.newBuilder().setEpoch(epoch).setSequences(bits));
  }

  private void send(SwitchSession session, Downstream.Builder news, long now) {
    news.setNextWithinMs(Math.clamp(session.dueMs - now, 0, Epochs.LENGTH_MS));
    session.acknowledgedMs = session.unacknowledgedBytes > 0 ? now : session.acknowledgedMs;
    session.unacknowledgedBytes = 0;
    if (!session.toldGreeting.equals(mesh.greeting())) {
      session.toldGreeting = mesh.greeting();
      news.setGreeting(session.toldGreeting);
    }
    session.toldServing = mesh.keepsSwitches();
    session.toldPaced = mesh.link().isPaced();
    news.setPaced(session.toldPaced).setCreditBytes(session.credit);
    news.setSampleDivisor(mesh.sampleDivisor());
    news.setCongested(mesh.isOverloaded() || mesh.link().isFull());
    session.toldExcluded = mesh.excludedAddresses();
    news.addAllExcluded(session.toldServing ? session.toldExcluded : List.of());
    news.setHasRoom(mesh.hasRoomForSwitches()).setHasRival(session.hasRival);
    news.addAllRivals(session.untoldRivals);
    session.untoldRivals = List.of();
    news.setStoring(!session.toldServing && isStoring(session));
    news.setCatchingUp(news.getStoring() && !unjudged.areJudged());
    news.setServing(session.toldServing).setAcknowledged(session.framesReceived);
    session.connection.send(Messages.control(news.build()));
  }

  /** What is stored now is copied to the other holders once they are back, and must fit then. */
  private boolean isStoring(SwitchSession session) {
    if (unjudged.areJudged()) {
      return mesh.hasStoppedServing() && store.roomFor(mesh.holders()) > 0;
    }
    // A switch without a plan has nothing to store, and had better wait for its usual home.
    return session.status != null
        && session.status.getPlanVersion() > 0
        && unjudged.hasRoomFor(session.identity);
  }

  private SharedTuning tuningFor(SwitchSession session) {
    long behindMs =
        Math.min(
            requireNonNull(session.status).getBehindMs() - session.clockOffsetMs,
            (long) Epochs.MAX_REVISABLE_EPOCHS * Epochs.LENGTH_MS);
    long now = mesh.time().nowMs();
    if (behindMs < LATE_TUNING_STEP_MS || Epochs.at(now - behindMs) == Epochs.at(now)) {
      return tuning;
    }
    long reachedMs =
        (now - behindMs) / LATE_TUNING_STEP_MS * LATE_TUNING_STEP_MS + LATE_TUNING_STEP_MS / 2;
    return lateTunings.computeIfAbsent(reachedMs, at -> new SharedTuning(tuner.lateTuning(at)));
  }
}
