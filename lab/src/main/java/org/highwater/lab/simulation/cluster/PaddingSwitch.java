package org.highwater.lab.simulation.cluster;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.uplink.EventCounters;
import org.highwater.agent.uplink.Spool;
import org.highwater.agent.uplink.Uplink;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;

/**
 * A switch with a real {@link Uplink} and no traffic, which sends reports of a measurement that no
 * query has. Coordinators store and replicate them, and skip them in a merge. So dozens of these
 * can fill links of a realistic rate, for which counting real records would take too long.
 */
final class PaddingSwitch implements Uplink.Owner {
  static final int FRAME_BYTES = 15_000;

  /**
   * One frame leaves in each such time, and a quarter of the epoch's at its close, as in kestrel.
   */
  private static final int FRAME_INTERVAL_MS = 200;

  private static final int CLOSING_FRAMES = 8;

  /** The usual number of frames in a report, each of which takes 1.2% of the uplink. */
  static final int FRAMES = Epochs.LENGTH_MS / FRAME_INTERVAL_MS + CLOSING_FRAMES;

  static final int BYTES_PER_SECOND = FRAMES * FRAME_BYTES / (Epochs.LENGTH_MS / 1_000);

  private static final long UNKNOWN_MEASUREMENT = 1_000_000;
  private static final KeyLayout KEY = new KeyLayout(List.of(KeyPart.whole(Field.SRC_IP)));

  private final int id;
  private final Clock clock;
  private final long incarnation;
  private final int closingFrames;
  private final int frameIntervalMs;
  private final Uplink uplink;
  private final FrameBuilder frames;
  private final BlockBuilder block = new BlockBuilder();
  private final PlanCompiler compiler = new PlanCompiler();

  /** Without statistics, coordinators keep every epoch open in case it waits for exports. */
  boolean sendsStatistics;

  private Plan plan = Plan.NONE;
  private long epoch;
  private long nextFrameMs;

  PaddingSwitch(
      int id,
      int framesPerEpoch,
      List<String> coordinators,
      Connection.Dialer dialer,
      Clock clock,
      Spool spool,
      SplittableRandom random) {
    this.id = id;
    this.clock = clock;
    closingFrames = Math.min(CLOSING_FRAMES, framesPerEpoch / 4);
    frameIntervalMs = Epochs.LENGTH_MS / (framesPerEpoch - closingFrames);
    incarnation = random.nextLong();
    uplink = new Uplink(id, coordinators, dialer, clock, random.split(), this, new EventCounters());
    uplink.spoolTo(spool);
    frames = new FrameBuilder(uplink::enqueue);
    epoch = Epochs.at(clock.unixMs());
    frames.open(epoch);
    frames.seal(EpochTrailer.PARTIAL);
    frames.open(++epoch);
    nextFrameMs = Epochs.startMs(epoch) + random.nextInt(frameIntervalMs);
  }

  /** Does what is due, and returns the milliseconds until it should be called again. */
  long poll() {
    long nowMs = clock.unixMs();
    if (!uplink.waitsForSpool(nowMs - Epochs.closeMs(epoch))) {
      report(nowMs);
    }
    return Math.max(10, Math.min(20, uplink.poll()));
  }

  private void report(long nowMs) {
    for (; nextFrameMs <= Math.min(nowMs, Epochs.closeMs(epoch)); nextFrameMs += frameIntervalMs) {
      addFrame();
    }
    if (nowMs >= Epochs.closeMs(epoch) && plan != Plan.NONE) {
      for (int frame = 0; frame < closingFrames; frame++) {
        addFrame();
      }
      EpochTrailer seal = new EpochTrailer(plan.version(), plan.baseVersion(), 0, 0, 1);
      frames.seal(seal.withSecret(plan.secrets().inForce(epoch).version()));
      if (sendsStatistics) {
        StatsMessage.Builder stats =
            StatsMessage.newBuilder().setDevice(id).setEpoch(epoch).setPlanVersion(plan.version());
        uplink.offer(Upstream.newBuilder().setStats(stats).build());
      }
      frames.open(++epoch);
    }
  }

  private void addFrame() {
    while (block.size() < FRAME_BYTES) {
      block.addV4(KEY, 0, 0, Long.MAX_VALUE);
    }
    frames.add(UNKNOWN_MEASUREMENT, block, 0, null);
  }

  @Override
  public SwitchStatus.Builder status() {
    return SwitchStatus.newBuilder()
        .setIncarnation(incarnation)
        .setPlanVersion(plan.version())
        .setPlanBaseVersion(plan.baseVersion())
        .setUnixMs(clock.unixMs());
  }

  @Override
  public void hear(Downstream downstream) {
    plan = downstream.hasPlan() ? compiler.apply(plan, downstream.getPlan()) : plan;
  }
}
