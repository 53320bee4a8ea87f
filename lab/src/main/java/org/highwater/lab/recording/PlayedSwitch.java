package org.highwater.lab.recording;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.highwater.agent.Switch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.uplink.EventCounters;
import org.highwater.agent.uplink.Spool;
import org.highwater.agent.uplink.Uplink;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Clock;
import org.highwater.core.time.EpochStep;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.FrameHead;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;

/**
 * A switch whose messages come from a recording. It sends them through the product's own {@link
 * Uplink}, so pacing, credit, failover and resending are real. What it reports is fixed: it does
 * not react to tuning or to its backlog. One thread owns it.
 */
final class PlayedSwitch implements Uplink.Owner {
  /** These two are those of a real switch's {@code PollSchedule}. */
  private static final int FASTEST_POLL_MS = 10;

  private static final int MOST_JITTER_MS = 200;

  private final int id;
  private final Uplink uplink;
  private final Switch.SocketMeter sockets;
  private final PlanCompiler plans;
  private final FleetRecording recording;
  private final SealDelays seals;

  /** It plays so much later, and says so in its status. */
  private final int lagMs;

  /** The part of that which it announces, as a collector that waits for exports does. */
  private final int exportWaitMs;

  private final Supplier<Playlist> playlist;
  private final long incarnation;
  private final int jitterMs;

  /** The epochs that have begun and still have messages to send, oldest first. */
  private final List<Playing> playing = new ArrayList<>();

  private Plan plan = Plan.NONE;
  private long lastBegunEpoch;
  private int countersPeak;

  private record Playing(long epoch, int lateMs, Deque<Tape.Entry> unsent) {}

  PlayedSwitch(
      int id,
      List<String> coordinators,
      Connection.Dialer dialer,
      Switch.SocketMeter sockets,
      Spool spool,
      PlanCompiler plans,
      FleetRecording recording,
      SealDelays seals,
      int exportWaitMs,
      Supplier<Playlist> playlist) {
    this.id = id;
    this.sockets = sockets;
    this.plans = plans;
    this.recording = recording;
    this.seals = seals;
    this.exportWaitMs = exportWaitMs;
    lagMs = exportWaitMs + seals.behindMs(id);
    this.playlist = playlist;
    SplittableRandom random = new SplittableRandom();
    incarnation = random.nextLong();
    jitterMs = random.nextInt(MOST_JITTER_MS);
    uplink = new Uplink(id, coordinators, dialer, Clock.SYSTEM, random, this, new EventCounters());
    uplink.spoolTo(spool);
  }

  /** Sends what is due, and returns the milliseconds until it should be called again. */
  long poll() {
    long nowMs = Clock.SYSTEM.unixMs() - lagMs;
    beginEpochsUpTo(Epochs.at(nowMs));
    long nextMs = Epochs.closeMs(Epochs.at(nowMs));
    for (Playing each : playing) {
      for (Tape.Entry entry; (entry = each.unsent().peek()) != null; each.unsent().remove()) {
        long dueMs = Epochs.startMs(each.epoch()) + withJitter(entry.madeMs());
        dueMs += entry.madeMs() >= Epochs.LENGTH_MS ? each.lateMs() : 0;
        if (dueMs > nowMs) {
          nextMs = Math.min(nextMs, dueMs);
          break;
        }
        send(each.epoch(), entry.message());
      }
    }
    playing.removeIf(each -> each.unsent().isEmpty());
    return Math.min(nextMs - nowMs, Math.max(FASTEST_POLL_MS, uplink.poll()));
  }

  private void beginEpochsUpTo(long present) {
    Playlist list = playlist.get();
    for (long epoch = Math.max(list.firstEpoch(), lastBegunEpoch + 1); epoch <= present; epoch++) {
      if (epoch == list.firstEpoch()) {
        requireTheRecordedMeasurements();
      }
      Tape tape = recording.tape(list.recordedEpoch(epoch));
      playing.add(new Playing(epoch, seals.ms(id, epoch), new ArrayDeque<>(tape.entriesOf(id))));
      lastBegunEpoch = epoch;
    }
  }

  /** Frames name measurements by id, and pack pairs in the way that the measurement asks. */
  private void requireTheRecordedMeasurements() {
    for (int i = 0; i < plan.queries().size(); i++) {
      Measurement real = plan.queries().get(i).measurement();
      Measurement recorded = recording.plan().queries().get(i).measurement();
      if (real.id() != recorded.id() || PairSampling.of(real) != PairSampling.of(recorded)) {
        throw new IllegalStateException(
            "the cluster has " + real + ", but the recording " + recorded);
      }
    }
  }

  /** Virtual switches act in step. Real ones spread all their work over time, but for the close. */
  private int withJitter(int madeMs) {
    return madeMs <= Epochs.LENGTH_MS
        ? Math.min(Epochs.LENGTH_MS, madeMs + jitterMs)
        : madeMs + 3 * (jitterMs - MOST_JITTER_MS / 2);
  }

  private void send(long epoch, byte[] message) {
    if (Messages.isFrame(message)) {
      EpochTrailer seal = FrameHead.read(message).seal();
      if (seal != null && !seal.isPartial()) {
        seal =
            seal.withPlan(plan.version(), plan.baseVersion())
                .withSecret(plan.secrets().inForce(epoch).version());
        EpochStep.ofSwitch(EpochStep.SEALED, epoch, id);
      }
      uplink.enqueue(epoch, Frame.withHead(message, epoch, seal), seal != null);
      return;
    }
    Upstream.Builder control = Messages.parseControl(message, Upstream.parser()).toBuilder();
    if (control.hasStats()) {
      countersPeak = Math.max(countersPeak, control.getStats().getCountersPeak());
      control.setStats(
          control.getStats().toBuilder()
              .setEpoch(epoch)
              .setPlanVersion(plan.version())
              .setLongestWaitMs(Math.max(exportWaitMs, control.getStats().getLongestWaitMs()))
              .setCountersPeakEver(countersPeak)
              .setUpstreamBytesTotal(sockets.totalBytes())
              .setSpooledBytes(uplink.spooledBytes())
              .setUpstreamBitsPerSecondPeak(8 * sockets.peakBytesPerSecond()));
    } else {
      control.setProgress(control.getProgress().toBuilder().setEpoch(epoch));
    }
    uplink.offer(control.build());
  }

  @Override
  public SwitchStatus.Builder status() {
    return SwitchStatus.newBuilder()
        .setUnsealedEpoch(lagMs == 0 ? 0 : Epochs.at(Clock.SYSTEM.unixMs() - lagMs) - 1)
        .setIncarnation(incarnation)
        .setPlanVersion(plan.version())
        .setPlanBaseVersion(plan.baseVersion())
        .setBehindMs(lagMs)
        .setUnixMs(Clock.SYSTEM.unixMs());
  }

  @Override
  public void hear(Downstream news) {
    if (news.hasPlan()) {
      plan = plans.apply(plan, news.getPlan());
    }
  }
}
