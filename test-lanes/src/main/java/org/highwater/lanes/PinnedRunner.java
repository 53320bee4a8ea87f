package org.highwater.lanes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Runs each job as a process that is pinned to its cores, with all its children, and reports it.
 */
final class PinnedRunner implements Scheduler.Runner {
  /** About three times the longest job on two cores. A job that takes longer hangs. */
  private static final Duration TIME_LIMIT = Duration.ofMinutes(45);

  private static final int LINES_SHOWN = 120;

  private final Path logs;
  private final Instant start = Instant.now();
  private final Map<String, Long> secondsByJob = new ConcurrentSkipListMap<>();
  private final List<String> failedJobs = new CopyOnWriteArrayList<>();

  PinnedRunner(Path logs) {
    this.logs = logs;
  }

  @Override
  public void run(Job job, List<Integer> cores) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("taskset", "--cpu-list"));
    command.add(cores.stream().map(String::valueOf).collect(joining(",")));
    command.addAll(job.command());
    Path log = logs.resolve(job.name() + ".log");
    Instant began = Instant.now();
    double idleBefore = Cores.idleSeconds(cores);
    Process process =
        new ProcessBuilder(command)
            .directory(job.directory().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (!process.waitFor(TIME_LIMIT)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    boolean passed = process.waitFor() == 0;

    double seconds = began.until(Instant.now()).toMillis() / 1e3;
    double busyCores = cores.size() - (Cores.idleSeconds(cores) - idleBefore) / seconds;
    secondsByJob.put(job.name(), Math.round(seconds));
    if (!passed) {
      failedJobs.add(job.name());
    }
    Duration elapsed = start.until(Instant.now());
    System.out.printf(
        "%2d:%02d %-6s %4.0f s, %3.1f of %d cores busy: %s%n%s",
        elapsed.toMinutes(),
        elapsed.toSecondsPart(),
        passed ? "ok" : "FAILED",
        seconds,
        busyCores,
        cores.size(),
        job.name(),
        passed ? "" : endOf(log));
  }

  Map<String, Long> secondsByJob() {
    return secondsByJob;
  }

  List<String> failedJobs() {
    return failedJobs;
  }

  private static String endOf(Path log) throws IOException {
    List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
    return String.join("\n", lines.subList(Math.max(0, lines.size() - LINES_SHOWN), lines.size()))
        .indent(8);
  }
}
