package org.highwater.lab.simulation;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.lab.check.Promise;
import org.highwater.lab.simulation.cluster.Scenario;
import org.highwater.lab.simulation.fault.FaultKind;

/** Many seeds, each on a thread of its own, and what they add up to. */
public final class Sweep {
  private final List<String> failures = new ArrayList<>();
  private final Map<Promise, Long> checks = new LinkedHashMap<>();
  private final Map<FaultKind, Long> faults = new EnumMap<>(FaultKind.class);
  private long seeds;
  private long virtualMs;

  /** Runs the seeds from first to last, and shows each failure as it is found. */
  public static Sweep run(
      long first,
      long last,
      Scenario scenario,
      List<FaultKind> kinds,
      int threads,
      Consumer<String> onFailure) {
    Sweep sweep = new Sweep();
    AtomicLong next = new AtomicLong(first);
    Runnable work =
        () -> {
          for (long seed; (seed = next.getAndIncrement()) <= last; ) {
            sweep.add(Simulation.run(seed, scenario, kinds, null), onFailure);
          }
        };
    CompletableFuture.allOf(
            IntStream.range(0, threads)
                .mapToObj(i -> CompletableFuture.runAsync(work, task -> new Thread(task).start()))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    return sweep;
  }

  /** A failed run, with how to see it again. */
  public static String describe(Simulation.Result result) {
    String kinds =
        result.kinds().equals(FaultKind.of(result.scenario()))
            ? ""
            : result.kinds().stream()
                .map(Enum::name)
                .collect(Collectors.joining(",", " --kinds ", ""));
    StringBuilder text =
        new StringBuilder(
            "seed %d failed; replay it with: highwater lab sim --seeds %1$d --scenario %2$s%3$s --trace"
                .formatted(result.seed(), result.scenario(), kinds));
    result.violations().forEach(violation -> text.append("\n  ").append(violation));
    result.faults().forEach(fault -> text.append("\n    ").append(fault));
    return text.toString();
  }

  private synchronized void add(Simulation.Result result, Consumer<String> onFailure) {
    seeds++;
    virtualMs += result.virtualMs();
    result.checks().forEach((name, count) -> checks.merge(name, count, Long::sum));
    result.faults().forEach(fault -> faults.merge(fault.kind(), 1L, Long::sum));
    if (!result.violations().isEmpty()) {
      failures.add(describe(result));
      onFailure.accept(describe(result));
    }
  }

  public List<String> failures() {
    return failures;
  }

  /** How often each promise was checked. */
  public Map<Promise, Long> checks() {
    return checks;
  }

  public Map<FaultKind, Long> faults() {
    return faults;
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    checks.forEach(
        (name, count) ->
            text.append(String.format(Locale.ROOT, "%-26s %,13d checks%n", name, count)));
    long injected = faults.values().stream().mapToLong(Long::longValue).sum();
    return text
        + String.format(
            Locale.ROOT,
            "%,d seeds, %,d faults, %.1f hours of virtual time: %,d failed",
            seeds,
            injected,
            virtualMs / 3.6e6,
            failures.size());
  }
}
