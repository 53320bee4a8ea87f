package org.highwater.lab.micro;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.highwater.agent.Switch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.lab.traffic.Workload;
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
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The packets a second that a real {@link Switch} measures on a full link, from decoded packets to
 * sent frames, and the longest that a packet would wait for it. docs/packet-path.md has the
 * command.
 *
 * <p>The switch runs in virtual time, on a {@link StoredEpoch}, and the real tuner hears it in
 * place of the whole fleet. Each poll is timed. The backlog is that of a link whose packets come on
 * time, while a poll cannot begin until the last has ended.
 */
@Command(name = "FullLinkBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FullLinkBenchmark implements Callable<Integer> {
  private static final long FIRST_EPOCH = 1;

  @Option(names = "--workload", description = "Such as dense,switches=6,seed=1 or carrier,seed=1.")
  String spec = "carrier";

  @Option(
      names = "--force-all-but",
      description = "Run the mix less so many distinct counts, in place of what admission takes.")
  int leftOut = -1;

  @Option(names = "--threads", description = "The switch's own, and its helpers.")
  int threads = 1;

  @Option(names = "--epochs", description = "The first ones include compiling the code.")
  int epochs = 5;

  @Option(names = "--cache", description = "Keeps the fleet's statistics, which take a minute.")
  Path cache = Path.of("target", "link-statistics");

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FullLinkBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Workload workload = Workload.parse(spec);
    LinkPlans plans = new LinkPlans(workload, cache);
    Plan plan = leftOut < 0 ? plans.admitted() : plans.forced(leftOut);
    int id = LinkPlans.fullLinks(workload)[0];
    double likeSwitches =
        IntStream.range(0, workload.switches())
                .mapToDouble(each -> workload.expectedPackets(each, FIRST_EPOCH))
                .sum()
            / workload.expectedPackets(id, FIRST_EPOCH);
    System.out.printf("%s: %d queries%n", workload, plan.queries().size());
    run(
        new StoredEpoch(workload.source(id, FIRST_EPOCH, FIRST_EPOCH), FIRST_EPOCH),
        new Coordinator(plan, likeSwitches));
    return 0;
  }

  private void run(StoredEpoch link, Coordinator coordinator) {
    long[] nowMs = {Epochs.startMs(FIRST_EPOCH) - 1_000};
    double[] busyMs = new double[epochs + 3];
    double[] backlogMs = new double[epochs + 3];
    try (Switch node =
        new Switch(
            0,
            List.of("coordinator"),
            link,
            coordinator,
            Switch.SocketMeter.NONE,
            new PlanCompiler(),
            Clock.of(() -> nowMs[0]),
            new SplittableRandom())) {
      node.allowHelpers(threads - 1);
      double freeMs = 0;
      long lastPollMs = nowMs[0];
      for (int shown = 0; shown < epochs; ) {
        coordinator.speak(nowMs[0]);
        long beganNs = System.nanoTime();
        long pauseMs = node.poll();
        double tookMs = (System.nanoTime() - beganNs) / 1e6;
        int epoch = (int) Epochs.at(nowMs[0]);
        freeMs = Math.max(freeMs, (double) nowMs[0]);
        backlogMs[epoch] = Math.max(backlogMs[epoch], freeMs - lastPollMs);
        freeMs += tookMs;
        busyMs[(int) Epochs.at(nowMs[0] - 1)] += tookMs;
        lastPollMs = pauseMs > 0 ? nowMs[0] : lastPollMs;
        nowMs[0] += pauseMs;
        if (coordinator.stats.getEpoch() > shown || Epochs.at(nowMs[0]) > shown + 2) {
          shown++;
          print(shown, link.packets(), busyMs[shown], backlogMs[shown], coordinator.stats);
        }
      }
    }
  }

  private static void print(
      int epoch, long packets, double busyMs, double backlogMs, StatsMessage stats) {
    System.out.printf(
        "epoch %d: %.1f million packets a second (%.1f ns); longest backlog %.0f ms (%.2f million); %s%n",
        epoch,
        packets / busyMs / 1e3,
        1e6 * busyMs / packets,
        backlogMs,
        backlogMs * packets / Epochs.LENGTH_MS / 1e6,
        stats.getEpoch() != epoch
            ? "its statistics did not come"
            : "%d million measured, %d counters needed, %d kB, %d degraded"
                .formatted(
                    stats.getRecords() / 1_000_000,
                    stats.getCountersNeeded(),
                    stats.getReportBytes() / 1_000,
                    stats.getThrottled()));
  }

  /** The other end of the switch's connection, in memory, with the coordinators' real tuner. */
  private static final class Coordinator implements Connection, Connection.Dialer {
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
    private @Nullable Tuning due;
    private long spokeMs;
    private long frames;
    private final FrameFragments fragments = new FrameFragments();

    /**
     * @param likeSwitches the fleet's traffic over this switch's
     */
    Coordinator(Plan plan, double likeSwitches) {
      this.likeSwitches = likeSwitches;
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
      if (upstream.hasProgress()) {
        unheard.add(upstream.getProgress());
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
}
