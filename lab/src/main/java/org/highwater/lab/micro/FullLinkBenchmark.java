package org.highwater.lab.micro;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.highwater.agent.Switch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.policy.Policy;
import org.highwater.lab.policy.PolicyRun;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.frame.FrameFragments;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The seconds that a real {@link Switch} takes for one epoch of a {@code dense} link, which is 60
 * million packets. It keeps up with its link if that is under 5. Generating the packets is part of
 * the time, as it is in {@code lab bench}.
 *
 * <p>The switch runs in virtual time, as one of eight with the same traffic, and with what
 * admission takes of the standard mix. Each iteration prints the counters and the uplink that it
 * needed.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@Fork(1)
@Warmup(iterations = 2)
@Measurement(iterations = 3)
public class FullLinkBenchmark {
  private static final int SWITCHES = 8;
  private static final long FIRST_EPOCH = 1;
  private static final double HEADROOM = 1.25;

  /** How many of the mix are offered to admission. */
  @Param({"500"})
  public int queries;

  /** Threads beside the switch's own. */
  @Param({"0", "3"})
  public int helpers;

  @SuppressWarnings("NullAway.Init")
  private Switch node;

  @SuppressWarnings("NullAway.Init")
  private Coordinator coordinator;

  private long nowMs = Epochs.startMs(FIRST_EPOCH) - 100;

  @Setup
  public void start() {
    Workload workload = Workload.of(Profile.DENSE, new SplittableRandom().nextInt(1 << 30));
    PolicyRun network = new PolicyRun(workload, Policy.OURS, HEADROOM);
    network.run();
    StandardMix.queries(workload, queries).forEach(network::submit);
    System.out.printf("%d queries admitted%n", network.plan().queries().size());
    start(workload, network.plan());
  }

  void start(Workload workload, Plan plan) {
    coordinator = new Coordinator(plan);
    node =
        new Switch(
            0,
            List.of("coordinator"),
            workload.source(0),
            coordinator,
            Switch.SocketMeter.NONE,
            new PlanCompiler(),
            Clock.of(() -> nowMs),
            new SplittableRandom());
    node.allowHelpers(helpers);
  }

  @Benchmark
  public void epoch() {
    for (long endMs = nowMs + Epochs.LENGTH_MS; nowMs < endMs; nowMs += node.poll()) {
      coordinator.speak(nowMs);
    }
  }

  @TearDown(Level.Iteration)
  public void printStats() {
    StatsMessage stats = coordinator.stats;
    System.out.printf(
        "(%d M records, %d counters needed, %d kB, %d measurements degraded) ",
        stats.getRecords() / 1_000_000,
        stats.getCountersNeeded(),
        stats.getReportBytes() / 1_000,
        stats.getThrottled());
  }

  @TearDown
  public void stop() {
    node.close();
  }

  /** The other end of the switch's connection, in memory, with the coordinators' real tuner. */
  private static final class Coordinator implements Connection, Connection.Dialer {
    /** The switch hears of the network this often, and this late, as on a real cluster. */
    private static final int TUNING_INTERVAL_MS = 200;

    private final Plan plan;
    private final Set<Long> local;
    private final Tuner tuner = new Tuner();
    private @Nullable Listener listener;
    private StatsMessage stats = StatsMessage.getDefaultInstance();
    private @Nullable Tuning due;
    private long spokeMs;
    private long frames;
    private final FrameFragments fragments = new FrameFragments();

    Coordinator(Plan plan) {
      this.plan = plan;
      local = StandaloneSwitch.localMeasurements(plan);
      tuner.setPlan(plan);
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
        frames += whole == null ? 0 : 1;
        return;
      }
      Upstream upstream = Messages.parseControl(message, Upstream.parser());
      for (int id = 0; upstream.hasProgress() && id < SWITCHES; id++) {
        tuner.hearSwitch(id, StandaloneSwitch.ofStandIn(local, upstream.getProgress(), id, 1));
      }
      if (upstream.hasStats() && !upstream.getStats().getForecast()) {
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
      due = tuner.tuning(nowMs);
      listener.received(this, Messages.control(news.build()));
    }

    @Override
    public void close() {}
  }
}
