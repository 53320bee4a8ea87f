package org.highwater.lab.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Starts processes and waits until they serve. It gives up when one ends, or when nothing has
 * advanced for a long time, so a slow machine takes longer but does not fail.
 */
final class Startup {
  private static final String ERROR_PREFIX = "highwater: ";

  /** A start fails when nothing has advanced for this long. Chosen by judgement. */
  private static final Duration STALL = Duration.ofMinutes(2);

  private static final Duration PROGRESS_EVERY = Duration.ofSeconds(5);

  private final List<ApiProbe> probes;
  private final Consumer<String> progress;
  private final Map<LabProcess, Process> started = new LinkedHashMap<>();
  private int pollMs = 100;
  private int fewestAwaited;
  private long advancedAt;
  private long reportedAt = System.nanoTime();

  Startup(List<ApiProbe> probes, Consumer<String> progress) {
    this.probes = probes;
    this.progress = progress;
  }

  /** For when many machines ask the same coordinators. */
  Startup askingSeldom() {
    pollMs = 1_000;
    return this;
  }

  /** Every process started so far, with its pid. */
  List<LabProcess> started() {
    return List.copyOf(started.keySet());
  }

  void start(LabProcess planned) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new IOException("interrupted");
    }
    Process process = ProcessTable.start(planned.command(), Path.of(planned.log()));
    started.put(planned.withPid(process.pid()), process);
  }

  /** Returns those that are ready. */
  List<ApiProbe> awaitAnyCoordinator() throws IOException {
    fewestAwaited = Integer.MAX_VALUE;
    while (true) {
      List<ApiProbe> ready = probes.stream().filter(ApiProbe::isReady).toList();
      if (!ready.isEmpty()) {
        return ready;
      }
      pause(1, "a coordinator to be ready");
    }
  }

  void awaitCoordinators() throws IOException {
    awaitCoordinators(ApiProbe::isReady);
  }

  void awaitCoordinators(Predicate<ApiProbe> isReady) throws IOException {
    fewestAwaited = Integer.MAX_VALUE;
    while (true) {
      List<String> unready = probes.stream().filter(isReady.negate()).map(ApiProbe::api).toList();
      if (unready.isEmpty()) {
        return;
      }
      pause(unready.size(), "coordinators to be ready: " + String.join(" ", unready));
    }
  }

  /**
   * Starts these a few at a time, since JVMs that all start at once starve each other's handshakes,
   * and returns when every coordinator sees all their switches.
   */
  void startSwitches(List<LabProcess> planned) throws IOException {
    int window = Math.max(8, 2 * Runtime.getRuntime().availableProcessors());
    Deque<LabProcess> queue = new ArrayDeque<>(planned);
    List<LabProcess> connecting = new ArrayList<>();
    fewestAwaited = Integer.MAX_VALUE;
    for (int round = 0; !queue.isEmpty(); round++) {
      BitSet connected = probes.get(round % probes.size()).connectedSwitches();
      connecting.removeIf(
          process -> requireNonNull(process.switches()).stream().allMatch(connected::get));
      while (connecting.size() < window && !queue.isEmpty()) {
        connecting.add(queue.peek());
        start(queue.remove());
      }
      int left = queue.size() + connecting.size();
      pause(left, left + " of " + planned.size() + " switch processes to start");
    }
    awaitSwitches(planned);
  }

  void awaitSwitches(List<LabProcess> processes) throws IOException {
    List<Integer> ids =
        processes.stream().flatMap(each -> requireNonNull(each.switches()).stream()).toList();
    for (ApiProbe probe : probes) {
      fewestAwaited = Integer.MAX_VALUE;
      while (true) {
        BitSet connected = probe.connectedSwitches();
        List<Integer> absent = ids.stream().filter(id -> !connected.get(id)).toList();
        if (absent.isEmpty()) {
          break;
        }
        pause(
            absent.size(),
            "%d of %d switches to connect, first switch %d"
                .formatted(absent.size(), ids.size(), absent.get(0)));
      }
    }
  }

  private void pause(int awaited, String what) throws IOException {
    for (Map.Entry<LabProcess, Process> entry : started.entrySet()) {
      if (!entry.getValue().isAlive()) {
        throw new IOException(whyEnded(entry.getKey(), entry.getValue().exitValue()));
      }
    }
    long now = System.nanoTime();
    if (awaited < fewestAwaited) {
      fewestAwaited = awaited;
      advancedAt = now;
    } else if (now - advancedAt > STALL.toNanos()) {
      throw new IOException("gave up waiting for " + what + "; see the processes' logs");
    }
    if (now - reportedAt > PROGRESS_EVERY.toNanos()) {
      reportedAt = now;
      progress.accept("waiting for " + what);
    }
    Programs.sleep(pollMs);
  }

  private static String whyEnded(LabProcess process, int exitCode) throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(Path.of(process.log())), UTF_8).lines().toList();
    for (int i = lines.size() - 1; i >= 0; i--) {
      if (lines.get(i).startsWith(ERROR_PREFIX)) {
        return process.name() + ": " + lines.get(i).substring(ERROR_PREFIX.length());
      }
    }
    return process.name() + " ended with code " + exitCode + ": see " + process.log();
  }
}
