package org.highwater.agent;

import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.highwater.agent.count.Meter;
import org.highwater.agent.count.PreparedBatch;
import org.highwater.agent.handover.ReportHandover;
import org.highwater.agent.lanes.Lanes;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.uplink.Backlog;
import org.highwater.agent.uplink.EventCounters;
import org.highwater.agent.uplink.Spool;
import org.highwater.agent.uplink.Uplink;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Plan;
import org.highwater.core.revocation.Revocations;
import org.highwater.core.time.Clock;
import org.highwater.core.time.ClockSteps;
import org.highwater.core.time.EpochStep;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ReceiptCodec;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.FrameHead;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.EarlyReport;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Software;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.message.Upstream;
import org.jspecify.annotations.Nullable;

/**
 * One switch: follows the clock through its source's records, epoch by epoch, and keeps its uplink
 * fed. It has no thread or socket of its own; whoever owns it calls {@link #poll} from one thread.
 */
public final class Switch implements Uplink.Owner, AutoCloseable {

  /** How often it looks for the plan or the tuning that it waits for. Chosen by judgement. */
  private static final int WAITING_POLL_MS = 50;

  /** A healthy capture settles well within this time of a close (journal/own-capture.md). */
  private static final int PROMPT_SEAL_MS = 200;

  private static final int PROMPT_SEAL_POLL_MS = 4;

  /**
   * The meter hears of the backlog this often, by the records' time. The uplink sends about 6 kB
   * meanwhile.
   */
  private static final int OBSERVE_MS = 25;

  /** A switch that opens an epoch this late will read much of it before any tuning comes. */
  private static final int BEHIND_MS = 1_000;

  /** A capture's pace is judged by so many records, which fill an eighth of its rings at most. */
  private static final int BURST_RECORDS = 15_000;

  /** Three seconds of the uplink. A full epoch's reports still fit in memory beside them. */
  private static final int LISTENER_BACKLOG_BYTES = 3 * Budgets.UPLINK_BYTES_PER_SECOND;

  /** Bytes that have really left through this switch's sockets. */
  public interface SocketMeter {
    /** For a switch without sockets. */
    SocketMeter NONE =
        new SocketMeter() {
          @Override
          public long totalBytes() {
            return 0;
          }

          @Override
          public long peakBytesPerSecond() {
            return 0;
          }
        };

    long totalBytes();

    long peakBytesPerSecond();
  }

  private final int id;
  private final HelperThreads source;
  private final boolean live;
  private final boolean maySample;
  private final boolean isCapture;
  private final SplittableRandom random;
  private final Clock clock;
  private final PlanCompiler compiler;
  private final PollSchedule pollSchedule;
  private final SocketMeter sockets;
  private final EventCounters events = new EventCounters();
  private final Backlog backlog = new Backlog();
  private final ReportSchedule reportSchedule = new ReportSchedule();
  private final SourceCursor cursor;
  private final RevocationCheckingDialer revocations;
  private final Uplink uplink;
  private final Meter meter;
  private final TrafficStatsReporter stats;
  private final ClockSteps clockSteps;
  private final ClusterClock clusterClock;
  private List<Receipt> receipts = List.of();
  private Consumer<Receipt> keepReceipt = unused -> {};

  /**
   * By epoch, the last frames that wait for their source to settle. The switch is in no answer
   * without that frame, so it can measure on, and still stay out if news of a loss comes late.
   */
  private final NavigableMap<Long, byte[]> heldSeals = new TreeMap<>();

  private final ClockDoubts clockDoubts = new ClockDoubts();

  /** Null if its reports end with its process. */
  private @Nullable ReportHandover handover;

  private PlanCache plan;
  private boolean holdsSeal;
  private long incarnation;
  private @Nullable Tuning tuning;
  private Tuning tuningBeforeOpen = Tuning.getDefaultInstance();
  private int helpers;
  private long epoch;
  private boolean open;
  private long observedMs;
  private long restUntilMs;
  private long batchBeganNanos;
  private int burstRecords;
  private long burstBeganMs;

  /** A live source's epochs up to this one were touched by a step of the clock. */
  private long steppedEpoch = Long.MIN_VALUE;

  private boolean rewindDue;

  /** As a coordinator last said. */
  private long finishedBelowEpoch;

  /** When it could have opened the epoch, had it not waited for the plan. */
  private long readyMs = Long.MAX_VALUE;

  /**
   * @param random secret
   */
  public Switch(
      int id,
      List<String> coordinators,
      RecordSource source,
      Connection.Dialer dialer,
      SocketMeter sockets,
      PlanCompiler compiler,
      Clock clock,
      SplittableRandom random) {
    this.id = id;
    this.source = new HelperThreads(source);
    live = source.isLive();
    maySample = source.maySample();
    isCapture = source.queueBytes() > 0;
    this.random = random;
    this.clock = clock;
    clockSteps = new ClockSteps(clock);
    clusterClock = new ClusterClock(clock);
    this.compiler = compiler;
    plan = new PlanCache(compiler, clock, source.isLive());
    this.sockets = sockets;
    incarnation = random.nextLong();
    pollSchedule = new PollSchedule(random.nextInt(200), source.isLive());
    revocations = new RevocationCheckingDialer(dialer);
    uplink = new Uplink(id, coordinators, revocations, clock, random.split(), this, events);
    meter = new Meter(id, this::send, random.split(), source.maySample());
    long startedMs = clock.unixMs();
    stats =
        new TrafficStatsReporter(
            source, uplink, random.split(), startedMs, 700 + 3 * pollSchedule.jitterMs);
    SourceCursor.Sink certain = this::measure;
    // A flow cache's records are divided by its own clock, and their parts have no exact times.
    cursor =
        new SourceCursor(
            this.source,
            live && source.holding().delayMs() < TimeBudget.DEFAULT.schedule().cutoffMs()
                ? (batch, from, to) -> clockDoubts.sift(batch, from, to, certain)
                : certain,
            this::drop);
    skipTo(Epochs.at(startedMs) + 1);
    source.skipTo(startedMs);
  }

  /** Lets it start so many more threads, should its traffic call for them. Before any poll. */
  public void allowHelpers(int count) {
    helpers = count;
    stats.tellHelpers(count);
  }

  /** Has its send buffer overflow to this spool. Call it before the first poll. */
  public void spoolTo(Spool spool) {
    uplink.spoolTo(spool);
  }

  /** Does what is due, and returns the milliseconds until it should be called again. */
  public long poll() {
    source.check();
    plan.notePoll();
    watchClock();
    if (rewindDue) {
      rewindDue = false;
      rewind();
    }
    long pause = measure(clock.unixMs());
    sendSettledSeals();
    if (handover != null && handover.poll()) {
      pause = Math.min(pause, PollSchedule.FASTEST_POLL_MS);
    }
    pause = heldSeals.isEmpty() ? pause : Math.min(pause, heldSealPollMs());
    stats.sendDue(clock.unixMs(), this::addCounters);
    return Math.min(pause, Math.max(PollSchedule.FASTEST_POLL_MS, uplink.poll()));
  }

  /** Every answer waits for a healthy capture's seal, which is due within moments of the close. */
  private int heldSealPollMs() {
    long sinceCloseMs = clock.unixMs() - Epochs.closeMs(heldSeals.firstKey());
    return sinceCloseMs < PROMPT_SEAL_MS ? PROMPT_SEAL_POLL_MS : WAITING_POLL_MS;
  }

  boolean isHeavy() {
    return pollSchedule.isHeavy(meter.records());
  }

  private void send(long frameEpoch, byte[] frame, boolean sealed) {
    if (sealed) {
      EpochStep.ofSwitch(EpochStep.SEALED, frameEpoch, id);
    }
    if (sealed && holdsSeal) {
      heldSeals.put(frameEpoch, frame);
    } else {
      uplink.setAside(meter.queuedBytes());
      enqueue(frameEpoch, frame, sealed);
    }
  }

  private void enqueue(long frameEpoch, byte[] frame, boolean sealed) {
    EpochTrailer seal = sealed ? FrameHead.read(frame).seal() : null;
    if (seal != null && seal.isPartial()) {
      uplink.noteIncomplete(frameEpoch);
    }
    uplink.enqueue(frameEpoch, frame, sealed);
    if (handover != null) {
      handover.keep(frameEpoch, incarnation, frame, sealed);
    }
  }

  private boolean isSettled(long sealed) {
    return source.isSettled(sealed) && cursor.readUntilMs() >= clockDoubts.untilMs(sealed);
  }

  private void sendSettledSeals() {
    while (!heldSeals.isEmpty() && isSettled(heldSeals.firstKey())) {
      Map.Entry<Long, byte[]> held = heldSeals.pollFirstEntry();
      byte[] frame = held.getValue();
      String problem = "";
      InputQuality quality = source.quality(held.getKey());
      if (quality.complete()) {
        frame =
            Frame.resealed(
                frame,
                seal ->
                    clockDoubts.widen(
                        held.getKey(),
                        seal.withUnknownFields(seal.unknownFields() | quality.unknownFields())
                            .withLoss(quality.loss())));
      } else {
        frame = Frame.resealed(frame, seal -> EpochTrailer.PARTIAL);
        events.count("epochs_incomplete");
        problem = source.problem();
      }
      stats.released(clock.unixMs() - Epochs.closeMs(held.getKey()), problem);
      enqueue(held.getKey(), frame, true);
    }
  }

  private void watchClock() {
    long stepMs = clockSteps.takeStepMs();
    if (stepMs != 0) {
      events.count("clock_steps");
      steppedEpoch = Math.max(steppedEpoch, Epochs.at(clock.unixMs() + Math.max(0, -stepMs)));
      rewindDue |= stepMs < -Epochs.LENGTH_MS;
    }
  }

  /**
   * Begins again as after a restart, where it would otherwise wait for the clock to return to the
   * open epoch. Coordinators keep the frames of the two incarnations apart.
   */
  private void rewind() {
    if (cursor.rewind()) {
      steppedEpoch = Epochs.at(clock.unixMs());
      startOver(steppedEpoch + 1);
      uplink.restart();
    }
  }

  @Override
  public void changeCluster(String cluster) {
    startOver(Math.max(epoch, Epochs.at(clock.unixMs())) + 1);
    plan = new PlanCache(compiler.forCluster(cluster), clock, live);
    tuning = null;
    tuningBeforeOpen = Tuning.getDefaultInstance();
  }

  private void startOver(long firstEpoch) {
    if (open) {
      meter.seal(new InputQuality(false, InputSampling.NONE));
    }
    heldSeals.clear();
    clockDoubts.clear();
    stats.startOver();
    if (handover != null) {
      handover.clear();
    }
    incarnation = random.nextLong();
    open = false;
    readyMs = Long.MAX_VALUE;
    restUntilMs = 0;
    observedMs = 0;
    skipTo(firstEpoch);
    source.skipTo(clock.unixMs());
  }

  private long measure(long now) {
    if (!open && !tryToOpen(now)) {
      if (plan.get() != Plan.NONE) {
        stats.sampleAhead(epoch, cursor, plan.get().switches(), now);
      }
      return readyMs <= now ? WAITING_POLL_MS : PollSchedule.toPoll(opensAtMs() - now);
    }
    long closeMs = Epochs.closeMs(epoch);
    if (tuning != null && tuning.getEpoch() <= epoch) {
      meter.tune(tuning);
      if (tuning.getEpoch() == epoch) {
        // The others are not held up with this switch, so their bytes go by the clock.
        long sinceStartMs = Math.min(Epochs.LENGTH_MS, now - Epochs.startMs(epoch));
        backlog.hearNetwork(tuning.getBytesAtLeast(), (int) sinceStartMs);
      }
      tuning = null;
    }
    if (now < restUntilMs && restUntilMs - now <= PollSchedule.LONGEST_REST_MS) {
      return Math.min(PollSchedule.SLOWEST_POLL_MS, restUntilMs - now);
    }
    boolean mayWait = pollSchedule.mayWaitForTuning(now - Epochs.startMs(epoch));
    BooleanSupplier paused = () -> mayWait && meter.wantsTuningFirst();
    batchBeganNanos = clock.monotonicNanos();
    boolean caughtUp =
        cursor.read(
            Epochs.startMs(epoch),
            Math.min(now + 1, closeMs),
            now,
            () -> paused.getAsBoolean() || uplink.waitsForSpool(now - Epochs.closeMs(epoch)));
    observe();
    // Also while behind: if the whole fleet is, nobody else can raise the sampling thresholds.
    reportProgress();
    reportEarly(now);
    if (!caughtUp) {
      // A rest, so that its status does not say that it is behind.
      restUntilMs = paused.getAsBoolean() ? now + WAITING_POLL_MS : 0;
      return Math.max(
          uplink.waitsForSpool(now - Epochs.closeMs(epoch)) ? PollSchedule.FASTEST_POLL_MS : 0,
          restUntilMs - now);
    }
    if (cursor.readUntilMs() >= closeMs && now >= closeMs) {
      seal();
      return Math.max(0, opensAtMs() - now);
    }
    if (pollSchedule.cannotWaitForCompiler()) {
      plan.compileAhead(epoch + 1, id, Thread.ofPlatform().daemon().name("plan-compiler")::start);
    }
    stats.measuredUntil(cursor.readUntilMs(), meter::stats);
    boolean waiting = cursor.isWaitingForLive(now);
    long restMs = waiting ? 0 : pollSchedule.restMs(meter.records(), elapsedMs());
    long dueMs =
        Epochs.startMs(epoch)
            + Math.min(meter.dueMs(), reportSchedule.nextDueWhenLightMs() + pollSchedule.jitterMs);
    restUntilMs = restMs == 0 ? 0 : Math.min(now + restMs, dueMs);
    // A listener's buffer holds seconds of records, and hundreds of listeners may share a core.
    return waiting && source.holding().limitBytes() == 0
        ? pollSchedule.soonestMs(meter.records())
        : Math.min(
            pollSchedule.pauseMs(meter.records(), closeMs - now),
            meter.early().longestPauseMs(now));
  }

  private void measure(RecordBatch batch, int from, int to) {
    PreparedBatch prepared = cursor.prepared();
    stats.saw(batch, from, to, prepared != null && prepared.gated.draws() != null);
    if (maySample && meter.early().isOn()) {
      meter.early().setInputSampling(source.qualitySoFar(epoch).sampling());
    }
    meter.measure(batch, from, to, prepared);
    long nowNanos = clock.monotonicNanos();
    meter.spend(nowNanos - batchBeganNanos, elapsedMs());
    batchBeganNanos = nowNanos;
    uplink.setAside(meter.queuedBytes());
    startGateAtBurst(to - from);
    if (cursor.readUntilMs() - observedMs >= OBSERVE_MS) {
      observe();
    }
  }

  private void drop(RecordBatch batch, int from, int to) {
    events.count(stats.hasSealedAny() ? "records_out_of_order" : "records_before_start", to - from);
  }

  private void observe() {
    observedMs = cursor.readUntilMs();
    double growth = Epochs.forecastFactor(elapsedMs());
    boolean fast = TrafficStats.needsHelpers(growth * meter.records(), growth * meter.packets());
    if (meter.records() > TrafficStats.HELPED_RECORDS) {
      Lanes.demandVectors();
    }
    if (fast) {
      startGate();
    }
    if (fast && helpers > 0 && !source.isHelped()) {
      meter.makeRoomForHelpers();
      source.startHelpers(helpers, meter::prepare, meter::helperCounters, random.split());
    }
    meter.observe(
        elapsedMs(),
        backlog.bytes(
            uplink.timelyBytes(),
            uplink.lateBytes(),
            meter.ownBacklog(),
            meter.bytes(),
            elapsedMs()));
  }

  /**
   * A capture's rings would overflow before the epoch's totals showed that its link is fast. So the
   * gate, which takes no counters, starts at the first burst.
   */
  private void startGateAtBurst(int records) {
    burstRecords += records;
    if (burstRecords >= BURST_RECORDS) {
      long lastedMs = cursor.readUntilMs() - burstBeganMs;
      if (lastedMs * TrafficStats.HELPED_RECORDS < (long) BURST_RECORDS * Epochs.LENGTH_MS) {
        startGate();
      }
      burstRecords = 0;
      burstBeganMs = cursor.readUntilMs();
    }
  }

  /** It takes the place of one helper. */
  private void startGate() {
    if (isCapture && helpers > 0 && !source.hasGate()) {
      helpers--;
      source.startGate(clock, meter::gatedEpoch, random.split());
      openGate();
      Lanes.demandVectors();
    }
  }

  private void openGate() {
    if (source.hasGate()) {
      meter.openGate(clockDoubts.certainFromMs(), clockDoubts.certainUntilMs(), stats.mix());
    }
  }

  private long opensAtMs() {
    // A capture settles the last epoch only while it is read.
    return Epochs.startMs(epoch) + (isCapture ? 0 : pollSchedule.opensAfterMs());
  }

  private boolean tryToOpen(long now) {
    if (now < Epochs.startMs(epoch) || plan.get() == Plan.NONE) {
      return false;
    }
    long earliest = Math.max(plan.get().validFromEpoch(), firstUsefulEpoch(now));
    if (epoch < earliest) {
      events.count("epochs_skipped", earliest - epoch);
      skipTo(earliest);
      source.skipTo(cursor.readUntilMs());
      return false;
    }
    readyMs = Math.min(readyMs, now);
    if (plan.isWorthWaitingFor(epoch) || waitsForUplink(now)) {
      return false;
    }
    events.count("epochs_by_unconfirmed_plan", plan.isWholeFor(epoch) ? 0 : 1);
    events.count("epochs_without_prefix_list", plan.hasListsFor(epoch) ? 0 : 1);
    if (!stats.hasSealedAny()) {
      source.skipTo(cursor.readUntilMs());
    }
    stats.open(epoch);
    clockDoubts.open(epoch, live ? clusterClock.doubt() : ClusterClock.Excess.NONE);
    backlog.open(plan.get());
    meter.open(epoch, plan.get(), plan.compile(epoch, id));
    openGate();
    meter.recall(tuningBeforeOpen);
    if (readyMs - Epochs.startMs(epoch) > BEHIND_MS) {
      meter.assumeTrafficContinues();
    }
    pollSchedule.setPrompt(meter.early().isOn());
    open = true;
    restUntilMs = 0;
    readyMs = Long.MAX_VALUE;
    reportSchedule.open(pollSchedule.recordsLastEpoch());
    return true;
  }

  /**
   * Earlier epochs are finished, or are more than the send buffer keeps. A switch whose clock is
   * slow still measures, since its statistics are what shows that clock.
   */
  private long firstUsefulEpoch(long now) {
    long current = Epochs.at(now);
    return Math.clamp(
        finishedBelowEpoch,
        current - Uplink.MAX_EPOCHS,
        current - Epochs.revisableEpochs(source.holding().longestWaitMs()));
  }

  /**
   * A listener may release a minute of epochs at once. Those that are late already wait in its
   * buffer while the uplink has a backlog, unless that buffer is about to lose records. Their
   * reports then leave in order, and do not wait behind every newer epoch's.
   */
  private boolean waitsForUplink(long now) {
    RecordSource.Holding held = source.holding();
    return now >= Epochs.closeMs(epoch) + Epochs.DEADLINE_MS
        && held.bufferedBytes() < held.limitBytes() / 8 * 7
        && uplink.lateBytes() + uplink.timelyBytes() > LISTENER_BACKLOG_BYTES;
  }

  private void skipTo(long firstEpoch) {
    meter.skip(firstEpoch - 1);
    epoch = firstEpoch;
    cursor.startAt(Epochs.startMs(epoch));
  }

  private int elapsedMs() {
    return (int) (cursor.readUntilMs() - Epochs.startMs(epoch));
  }

  private void reportProgress() {
    int elapsed = elapsedMs();
    reportSchedule.notePace(meter.records(), elapsed);
    if (reportSchedule.isProgressDue(pollSchedule.isBusy(meter.records()), elapsed)
        || meter.hasUrgentProgress()) {
      Progress progress = meter.progress(elapsed);
      if (progress != null && !uplink.offer(Upstream.newBuilder().setProgress(progress).build())) {
        events.count("progress_not_sent");
      }
    }
    if (reportSchedule.isFlushDue(elapsed)) {
      meter.flush();
    }
  }

  private void reportEarly(long now) {
    if (!meter.early().isDue(now) || !uplink.hasRoomForExtras()) {
      return;
    }
    watchClock();
    if (live && (epoch <= steppedEpoch || clusterClock.disagrees(clockDoubts.covered()))) {
      return;
    }
    EarlyReport report =
        meter.early().report(now, source.qualitySoFar(epoch).withUnknown(meter.absentFields()));
    if (report != null
        && !uplink.offer(
            Upstream.newBuilder()
                .setEarly(report.toBuilder().setIncarnation(incarnation))
                .build())) {
      events.count("early_reports_not_sent");
    }
  }

  private void seal() {
    boolean settled = source.isSettled(epoch) && !clockDoubts.any();
    InputQuality quality = source.quality(epoch);
    String problem = quality.complete() ? "" : source.problem();
    // Only now, since the source's own thread may have seen a step that came during this poll.
    watchClock();
    if (live && epoch <= steppedEpoch) {
      quality = new InputQuality(false, quality.sampling());
      problem = "clock_steps: its clock stepped, so the traffic's times cannot be trusted";
    } else if (live && clusterClock.disagrees(clockDoubts.covered())) {
      events.count("epochs_by_wrong_clock");
      quality = new InputQuality(false, quality.sampling());
      problem = "epochs_by_wrong_clock: its clock is over 250 ms from the coordinators'; set it";
    }
    holdsSeal = quality.complete() && !settled;
    meter.setWireVersion(uplink.wireVersion());
    meter.seal(quality);
    holdsSeal = false;
    events.count("epochs_incomplete", quality.complete() ? 0 : 1);
    events.count("epochs_over_limits", meter.problem().isEmpty() ? 0 : 1);
    long sourceDelayMs = live ? clock.unixMs() - Epochs.closeMs(epoch) : 0;
    stats.sealed(
        TrafficStatsCodec.put(quality.sampling(), meter.stats())
            .setEpochUnknownFields(quality.unknownFields() | meter.absentFields())
            .setProblem(problem.isEmpty() ? meter.problem() : problem)
            .setSourceDelayMs((int) sourceDelayMs));
    pollSchedule.sealed(meter.records());
    open = false;
    epoch++;
  }

  private void addCounters(StatsMessage.Builder due) {
    RecordSource.Holding holding = source.holding();
    due.setBufferedBytes(holding.bufferedBytes()).setBufferLimitBytes(holding.limitBytes());
    due.setUpstreamBitsPerSecondPeak(8 * sockets.peakBytesPerSecond())
        .setUpstreamBytesTotal(sockets.totalBytes())
        .setSpooledBytes(uplink.spooledBytes())
        .putAllEvents(events.snapshot())
        .putAllEvents(source.counters());
  }

  @Override
  public SwitchStatus.Builder status() {
    long now = clock.unixMs();
    long behindMs = now - Math.max(cursor.readUntilMs(), restUntilMs);
    long delayMs = source.holding().delayMs();
    if (delayMs >= uplink.schedule().cutoffMs()) {
      // However far it has read, it will seal too late, and no first answer should wait for it.
      behindMs = Math.max(behindMs, Math.max(delayMs, Epochs.DEADLINE_MS));
    }
    SwitchStatus.Builder status = SwitchStatus.newBuilder();
    if (live) {
      status.setMonotonicMs(clock.monotonicMs());
    }
    if (handover != null) {
      status.addAllPredecessors(handover.predecessors());
    }
    return plan.askForLists(status)
        .setUnsealedEpoch(overdueUnsealedEpoch(now))
        .setIncarnation(incarnation)
        .setPlanVersion(plan.get().version())
        .setPlanBaseVersion(plan.get().baseVersion())
        .setUnixMs(now)
        .setIsSlow(clusterClock.isSlow())
        .setBehindMs(Math.max(0, behindMs));
  }

  /**
   * The epoch that it has yet to seal is kept open for it, but only for a while. A switch that is
   * too slow for its traffic must skip epochs at last, or it would fall ever further behind.
   *
   * @return 0 if that epoch can still be on time, or is no longer claimed
   */
  private long overdueUnsealedEpoch(long now) {
    long unsealed = heldSeals.isEmpty() ? epoch : heldSeals.firstKey();
    long lateMs = now - Epochs.closeMs(unsealed);
    long longestMs =
        (long) source.holding().longestWaitMs() + Epochs.LONGEST_CUT_MS + Epochs.LATE_REPORT_MS;
    return lateMs >= Epochs.DEADLINE_MS && lateMs <= longestMs ? unsealed : 0;
  }

  /** Tells what this switch runs. */
  void describeAs(Software own) {
    stats.describeAs(own);
  }

  /** Replaces the coordinators that it was started with. */
  void configure(List<String> coordinators, Optional<String> site) {
    uplink.configure(coordinators);
    uplink.configureSite(site);
  }

  /** Keeps the revocations that it is told of across restarts. Call it before anything else. */
  void keepRevocationsIn(KnownRevocations known) {
    revocations.keepIn(known);
  }

  /** Keeps its undelivered reports across restarts. Call it before the first poll. */
  void keepReportsIn(Path folder) {
    handover = ReportHandover.open(folder, id, epoch - 1, ReportHandover.Outlet.of(uplink), events);
  }

  /** Keeps its receipts across restarts. Call it before the first poll. */
  void keepReceiptsIn(ReceiptFile file) {
    receipts = file.held();
    keepReceipt = file::keep;
  }

  @Override
  public List<Receipt> receipts() {
    return receipts;
  }

  /** Refuses coordinators that hold these certificates, beside those that it is told of. */
  public void revoke(Collection<BigInteger> serials) {
    revocations.configure(serials);
  }

  @Override
  public Revocations revocations() {
    return revocations.heard();
  }

  @Override
  public void onRevocations() {
    revocations.closeRevoked();
  }

  @Override
  public void hear(Downstream news) {
    finishedBelowEpoch = news.getWindowStart() > 0 ? news.getWindowStart() : finishedBelowEpoch;
    plan.hear(news);
    clusterClock.hear(news);
    if (handover != null && (news.getHasRival() || news.getRivalsCount() > 0)) {
      handover.doubt(incarnation, Math.max(epoch, Epochs.at(clock.unixMs())));
    }
    if (news.hasReceipt()) {
      Receipt receipt = ReceiptCodec.read(news.getReceipt());
      receipts = receipt.keptWith(receipts);
      keepReceipt.accept(receipt);
    }
    if (news.hasEarlyTuning()) {
      meter.early().tune(news.getEarlyTuning());
    }
    if (!news.getTuning().isEmpty()) {
      try {
        tuning = Tuning.parseFrom(news.getTuning());
        tuningBeforeOpen = !open && tuning.getEpoch() == epoch - 1 ? tuning : tuningBeforeOpen;
      } catch (InvalidProtocolBufferException e) {
        throw new BadFrameException("tuning: " + e.getMessage());
      }
    }
  }

  @Override
  public void close() {
    uplink.close();
    if (handover != null) {
      handover.close();
    }
    source.close();
  }
}
