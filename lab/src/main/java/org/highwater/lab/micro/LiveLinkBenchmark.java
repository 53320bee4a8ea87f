package org.highwater.lab.micro;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.highwater.agent.Switch;
import org.highwater.agent.gate.GateThread;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.StatsMessage;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs a real {@link Switch} against the clock on a {@link LiveLink}, with its gate, queue and
 * helpers. For each epoch it prints how late the seal was, what the ring dropped, and the processor
 * time of the gate and of the whole switch. docs/packet-path.md has the commands.
 *
 * <p>One gate cannot keep up with a flood at line rate. To measure its time there, slow the clock.
 * The switch then believes that it has time to spare, and sheds no load for the lack of it.
 */
@Command(name = "LiveLinkBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LiveLinkBenchmark implements Callable<Integer> {
  private static final long FIRST_EPOCH = 1;

  /** The clock begins so long before the first epoch. */
  private static final long LEAD_MS = 1_000;

  private static final String SWITCH_THREADS = "main|helper-.*|" + GateThread.NAME;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  @Mixin LinkOptions options = new LinkOptions();

  @Option(names = "--threads", description = "The switch's own, the gate's and the helpers'.")
  int threads = 4;

  @Option(names = "--warm-up", description = "Epochs that are left out of the summary.")
  int warmUp = 3;

  @Option(names = "--flood", description = "After the warm-up: ${COMPLETION-CANDIDATES}.")
  LiveLink.Flood flood = LiveLink.Flood.NONE;

  @Option(names = "--slower", description = "After the warm-up, the clock is so many times slower.")
  int slower = 1;

  @Option(
      names = "--ring",
      description = "Packets that the ring holds. The default is 32 MB of digests.")
  int ring = 2_000_000;

  @Option(names = "--queue-bytes", description = "The default is the rest of the input buffer.")
  int queueBytes = 32_000_000;

  private long beganNs;
  private int latestMs;
  private long dropped;
  private long mostWaiting;
  private int mostDegraded;
  private double mostGateCores;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new LiveLinkBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  private final class SlowedClock implements Clock {
    @Override
    public long unixMs() {
      return Epochs.startMs(FIRST_EPOCH) - LEAD_MS + monotonicMs();
    }

    @Override
    public long monotonicMs() {
      return monotonicNanos() / 1_000_000;
    }

    @Override
    public long monotonicNanos() {
      long warmUpNs = (LEAD_MS + (long) warmUp * Epochs.LENGTH_MS) * 1_000_000;
      long realNs = System.nanoTime() - beganNs;
      return Math.min(realNs, warmUpNs + Math.ceilDiv(realNs - warmUpNs, slower));
    }
  }

  @Override
  public Integer call() throws IOException {
    StandInCoordinator coordinator = options.coordinator(ring + Budgets.queuedRecords(queueBytes));
    Clock clock = new SlowedClock();
    LiveLink link =
        new LiveLink(
            new StoredEpoch(
                options.workload().source(options.id(), FIRST_EPOCH, FIRST_EPOCH), FIRST_EPOCH),
            clock,
            ring,
            queueBytes,
            flood,
            Epochs.startMs(FIRST_EPOCH + warmUp));
    System.gc();
    beganNs = System.nanoTime();
    try (Switch node = coordinator.switchOn(link, clock)) {
      node.allowHelpers(threads - 1);
      run(node, coordinator, link, clock);
    }
    System.out.printf(
        "after the warm-up: at most %d ms late, %d dropped, at most %d in the ring and %d degraded;"
            + " the gate took at most %.2f cores%n",
        latestMs, dropped, mostWaiting, mostDegraded, mostGateCores);
    return 0;
  }

  private void run(Switch node, StandInCoordinator coordinator, LiveLink link, Clock clock) {
    int last = warmUp + options.epochs;
    long[] gateNs = new long[last + 3];
    long[] allNs = new long[gateNs.length];
    allNs[0] = processorNs(SWITCH_THREADS);
    for (int shown = 0, timed = 0; shown < last; ) {
      coordinator.speak(clock.unixMs());
      LockSupport.parkNanos(node.poll() * (timed < warmUp ? 1 : slower) * 1_000_000);
      if (Epochs.at(clock.unixMs()) > timed + FIRST_EPOCH) {
        gateNs[++timed] = processorNs(GateThread.NAME);
        allNs[timed] = processorNs(SWITCH_THREADS);
      }
      if (coordinator.stats().getEpoch() > shown || timed > shown + 1) {
        shown++;
        print(
            shown,
            link.ringIn(shown),
            gateNs[shown] - gateNs[shown - 1],
            allNs[shown] - allNs[shown - 1],
            coordinator.stats());
      }
    }
  }

  private static long processorNs(String namePattern) {
    return Arrays.stream(THREADS.getThreadInfo(THREADS.getAllThreadIds()))
        .filter(thread -> thread != null && thread.getThreadName().matches(namePattern))
        .mapToLong(thread -> THREADS.getThreadCpuTime(thread.getThreadId()))
        .sum();
  }

  private void print(int epoch, LiveLink.Ring seen, long gateNs, long allNs, StatsMessage stats) {
    boolean told = stats.getEpoch() == epoch;
    double eachNs = (double) gateNs / (double) Math.max(1, seen.packets - seen.dropped);
    // What it would take for the dropped packets too.
    double gateCores = eachNs * (double) seen.packets / 1e6 / Epochs.LENGTH_MS;
    System.out.printf(
        "epoch %d: %.1f million packets a second; %d dropped, at most %d in the ring;"
            + " the gate %.2f cores (%.1f ns), the switch %.2f; %s%n",
        epoch,
        seen.packets / 1e3 / Epochs.LENGTH_MS,
        seen.dropped,
        seen.mostWaiting,
        gateCores,
        eachNs,
        allNs / 1e6 / Epochs.LENGTH_MS,
        !told
            ? "its statistics did not come"
            : "sealed %d ms late, %d packets unaccounted for, %d degraded"
                .formatted(
                    stats.getSourceDelayMs(),
                    seen.packets - seen.dropped - stats.getRecords(),
                    stats.getThrottled()));
    if (epoch > warmUp) {
      latestMs = Math.max(latestMs, told ? stats.getSourceDelayMs() : Epochs.LENGTH_MS);
      dropped += seen.dropped;
      mostWaiting = Math.max(mostWaiting, seen.mostWaiting);
      mostDegraded = Math.max(mostDegraded, stats.getThrottled());
      mostGateCores = Math.max(mostGateCores, gateCores);
    }
  }
}
