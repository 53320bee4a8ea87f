package org.highwater.lab.micro;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.highwater.agent.Switch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.frame.FrameFragments;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;

/** The other end of the switch's connection, in memory, with the coordinators' real tuner. */
final class StandInCoordinator implements Connection, Connection.Dialer {
  /** The switch hears of the network this often, and this late, as on a real cluster. */
  private static final int TUNING_INTERVAL_MS = 200;

  private static final int MOST_STAND_INS = 16;

  private final Plan plan;
  private final double likeSwitches;
  private final List<Progress> unheard = new ArrayList<>();
  private final Set<Long> local;
  private final Tuner tuner = new Tuner();
  private @Nullable Listener listener;
  private StatsMessage stats = StatsMessage.getDefaultInstance();
  private StatsMessage forecast = StatsMessage.getDefaultInstance();
  private @Nullable Tuning due;
  private Consumer<byte[]> onFrame = unused -> {};
  private long spokeMs;
  private long frames;
  private final FrameFragments fragments = new FrameFragments();

  /**
   * @param likeSwitches the fleet's traffic over this switch's
   */
  StandInCoordinator(Plan plan, double likeSwitches) {
    this.likeSwitches = likeSwitches;
    this.plan = plan;
    local = StandaloneSwitch.localMeasurements(plan);
    tuner.setPlan(plan);
  }

  /** A switch that connects to it. */
  Switch switchOn(RecordSource source, Clock clock) {
    return new Switch(
        0,
        List.of("coordinator"),
        source,
        this,
        Switch.SocketMeter.NONE,
        new PlanCompiler(),
        clock,
        new SplittableRandom());
  }

  /** Shows each frame of reports that the switch sends. */
  void showFramesTo(Consumer<byte[]> reader) {
    onFrame = reader;
  }

  /** The latest that the switch has sent of a whole epoch. */
  StatsMessage stats() {
    return stats;
  }

  /** The latest that it has sent ahead of an epoch's close. */
  StatsMessage forecast() {
    return forecast;
  }

  @Override
  public Connection dial(String address, Listener from) {
    listener = from;
    return this;
  }

  @Override
  public void send(byte[] message) {
    byte[] whole = fragments.reassemble(message);
    if (whole == null || Messages.isFrame(whole)) {
      if (whole != null) {
        frames++;
        onFrame.accept(whole);
      }
      return;
    }
    Upstream upstream = Messages.parseControl(message, Upstream.parser());
    if (upstream.hasProgress()) {
      unheard.add(upstream.getProgress());
    }
    if (upstream.getStats().getForecast()) {
      forecast = upstream.getStats();
    } else if (upstream.hasStats()) {
      stats = upstream.getStats();
    }
  }

  void speak(long nowMs) {
    if (listener == null || nowMs < spokeMs + TUNING_INTERVAL_MS) {
      return;
    }
    long epoch = Epochs.at(nowMs);
    Downstream.Builder news =
        Downstream.newBuilder()
            .setServing(true)
            .setProbed(true)
            .setAcknowledged(frames)
            .setWindowStart(epoch)
            .setPlanWatermarkEpoch(epoch + 1);
    if (due == null) {
      listener.opened(this, new Identity(Identity.Role.COORDINATOR, "lab", BigInteger.ONE));
      news.setPlan(PlanCodec.update(plan, 0, 0));
    } else {
      news.setTuning(due.toByteString());
    }
    spokeMs = nowMs;
    int standIns = Math.min(MOST_STAND_INS, plan.switches());
    for (Progress progress : unheard) {
      for (int id = 0; id < standIns; id++) {
        tuner.hearSwitch(
            id, StandaloneSwitch.ofStandIn(local, progress, id, likeSwitches / standIns));
      }
    }
    unheard.clear();
    due = tuner.tuning(nowMs);
    listener.received(this, Messages.control(news.build()));
  }

  @Override
  public void close() {}
}
