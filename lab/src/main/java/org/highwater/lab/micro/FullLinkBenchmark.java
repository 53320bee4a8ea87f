package org.highwater.lab.micro;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.highwater.agent.Switch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.StatsMessage;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The packets a second that a real {@link Switch} measures on a full link, from decoded packets to
 * sent frames, and the longest that a packet would wait for it. docs/packet-path.md has the
 * command.
 *
 * <p>The switch runs in virtual time, on a {@link StoredEpoch}, and the real tuner hears it in
 * place of the whole fleet. Each poll is timed. The backlog is that of a link whose packets come on
 * time, while a poll cannot begin until the last has ended. Each epoch is taken to begin without
 * one, which holds only if the one before had 12 million packets a second.
 */
@Command(name = "FullLinkBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FullLinkBenchmark implements Callable<Integer> {
  private static final long FIRST_EPOCH = 1;

  /** Sampling thresholds are at their lowest for about so long. */
  private static final int START_MS = 400;

  @Mixin LinkOptions options = new LinkOptions();

  @Option(names = "--threads", description = "The switch's own, and its helpers.")
  int threads = 1;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FullLinkBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    StandInCoordinator coordinator = options.coordinator();
    run(
        new StoredEpoch(
            options.workload().source(options.id(), FIRST_EPOCH, FIRST_EPOCH), FIRST_EPOCH),
        coordinator,
        options.epochs);
    return 0;
  }

  private void run(StoredEpoch link, StandInCoordinator coordinator, int epochs) {
    long[] nowMs = {Epochs.startMs(FIRST_EPOCH) - 1_000};
    double[] busyMs = new double[epochs + 3];
    double[] startBusyMs = new double[epochs + 3];
    double[] backlogMs = new double[epochs + 3];
    try (Switch node = coordinator.switchOn(link, Clock.of(() -> nowMs[0]))) {
      node.allowHelpers(threads - 1);
      double freeMs = 0;
      long lastPollMs = nowMs[0];
      for (int shown = 0; shown < epochs; ) {
        coordinator.speak(nowMs[0]);
        long beganNs = System.nanoTime();
        long pauseMs = node.poll();
        double tookMs = (System.nanoTime() - beganNs) / 1e6;
        int epoch = (int) Epochs.at(nowMs[0]);
        freeMs = Math.max(backlogMs[epoch] == 0 ? 0 : freeMs, (double) nowMs[0]);
        backlogMs[epoch] = Math.max(backlogMs[epoch], freeMs - lastPollMs);
        freeMs += tookMs;
        busyMs[(int) Epochs.at(nowMs[0] - 1)] += tookMs;
        startBusyMs[epoch] += nowMs[0] % Epochs.LENGTH_MS < START_MS ? tookMs : 0;
        lastPollMs = pauseMs > 0 ? nowMs[0] : lastPollMs;
        nowMs[0] += pauseMs;
        if (coordinator.stats().getEpoch() > shown || Epochs.at(nowMs[0]) > shown + 2) {
          shown++;
          print(
              shown,
              link.packets(),
              busyMs[shown],
              startBusyMs[shown],
              backlogMs[shown],
              coordinator.stats());
        }
      }
    }
  }

  private static void print(
      int epoch,
      long packets,
      double busyMs,
      double startBusyMs,
      double backlogMs,
      StatsMessage stats) {
    System.out.printf(
        "epoch %d: %.1f million packets a second (%.0f ns, %.0f at the start); longest backlog %.0f ms (%.2f million); %s%n",
        epoch,
        packets / busyMs / 1e3,
        1e6 * busyMs / packets,
        1e6 * startBusyMs * Epochs.LENGTH_MS / START_MS / packets,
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
}
