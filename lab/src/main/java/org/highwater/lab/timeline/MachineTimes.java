package org.highwater.lab.timeline;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What one Linux machine's processors did, from samples of {@code /proc/stat}. */
final class MachineTimes {
  /** The ending of a file of samples. */
  static final String SUFFIX = ".times";

  /** The kernel counts in hundredths of a second, so finer samples would show nothing more. */
  private static final int SAMPLE_MS = 20;

  /** Each with the columns of {@code /proc/stat} that it adds up. */
  enum State {
    COMPUTING("computing", 0, 1),
    KERNEL("kernel and network", 2, 5, 6),
    DISK("disk", 4),
    WITHHELD("withheld by the host", 7),
    WAITING("waiting", 3);

    final String heading;

    @SuppressWarnings("ImmutableEnumChecker") // It is private, and never written.
    private final int[] columns;

    State(String heading, int... columns) {
      this.heading = heading;
      this.columns = columns;
    }
  }

  private final NavigableMap<Long, long[]> ticksByMs = new TreeMap<>();

  /** Writes a line for each sample: the Unix time in ms, and the kernel's counts. */
  static void sample(Path file, Duration duration) throws IOException, InterruptedException {
    long endMs = System.currentTimeMillis() + duration.toMillis();
    try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(file), true)) {
      while (System.currentTimeMillis() < endMs) {
        String all = Files.readAllLines(Path.of("/proc/stat")).getFirst();
        out.println(System.currentTimeMillis() + all.substring("cpu".length()));
        Thread.sleep(SAMPLE_MS);
      }
    }
  }

  void read(Path file) throws IOException {
    for (String line : Files.readAllLines(file)) {
      long[] fields = Arrays.stream(line.split(" +", -1)).mapToLong(Long::parseLong).toArray();
      ticksByMs.put(fields[0], Arrays.copyOfRange(fields, 1, fields.length));
    }
  }

  /** The processors' ticks in each state between two moments. Empty outside the samples. */
  Map<State, Double> between(long fromMs, long toMs) {
    if (toMs <= fromMs || ticksByMs.floorKey(fromMs) == null || ticksByMs.higherKey(toMs) == null) {
      return Map.of();
    }
    return Arrays.stream(State.values())
        .collect(Collectors.toMap(state -> state, state -> at(toMs, state) - at(fromMs, state)));
  }

  private double at(long ms, State state) {
    Map.Entry<Long, long[]> before = ticksByMs.floorEntry(ms);
    Map.Entry<Long, long[]> after = ticksByMs.higherEntry(ms);
    double part = (double) (ms - before.getKey()) / (after.getKey() - before.getKey());
    return IntStream.of(state.columns)
        .mapToDouble(i -> before.getValue()[i] * (1 - part) + after.getValue()[i] * part)
        .sum();
  }
}
