package org.highwater.lab.timeline;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.time.EpochStep;
import org.highwater.lab.policy.MarkdownTable;
import org.highwater.lab.timeline.MachineTimes.State;
import org.highwater.lab.timeline.Steps.Epoch;
import org.highwater.lab.timeline.Steps.Step;

/**
 * For each phase between a close and the commit: when half, nine tenths and all of its parts had
 * ended, what the machines did meanwhile, and who was last.
 */
final class TimelineTable {
  private record Phase(String step, String heading) {}

  private static final List<Phase> PHASES =
      List.of(
          new Phase(EpochStep.SEALED, "sealed"),
          new Phase(EpochStep.SEAL_READ, "seal read"),
          new Phase("DECLARATIONS", "declared"),
          new Phase("SKETCHES", "sketched"),
          new Phase("CANDIDATES", "candidates named"),
          new Phase("COUNTS", "counted"),
          new Phase("TOTALS", "totalled"),
          new Phase(Steps.COMMITTED, "committed"));

  private final Steps steps = new Steps();

  /** By the name of each process's recording. */
  private final Map<String, MachineTimes> machines = new HashMap<>();

  /** Reads every recording and file of samples under a directory, which has a folder a machine. */
  static TimelineTable read(Path directory) throws IOException {
    TimelineTable table = new TimelineTable();
    Map<Path, MachineTimes> byFolder = new HashMap<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        MachineTimes machine = byFolder.computeIfAbsent(file.getParent(), _ -> new MachineTimes());
        String name = directory.relativize(file).toString();
        if (name.endsWith(MachineTimes.SUFFIX)) {
          machine.read(file);
        } else if (name.endsWith(".jfr") && Files.size(file) > 0) {
          table.steps.read(file, name);
          table.machines.put(name, machine);
        }
      }
    }
    return table;
  }

  /** Each figure is the median of these epochs, in ms after the close. */
  void printPhases(long firstEpoch, long lastEpoch, PrintWriter out) {
    Collection<Epoch> epochs = epochs(firstEpoch, lastEpoch);
    out.println(epochs.size() + " epochs");
    List<String> headings = new ArrayList<>(List.of("phase", "half", "90%", "last", "worst", "MB"));
    Stream.of(State.values()).forEach(state -> headings.add(state.heading));
    headings.add("most often last");
    MarkdownTable table = new MarkdownTable(out, headings.toArray(String[]::new));
    Map<Long, Long> begunMs = new HashMap<>();
    for (Phase phase : PHASES) {
      IdentityHashMap<Epoch, List<Step>> ends = new IdentityHashMap<>();
      epochs.forEach(epoch -> ends.put(epoch, epoch.ends(phase.step())));
      ends.values().removeIf(List::isEmpty);
      if (!ends.isEmpty()) {
        List<Object> row = new ArrayList<>(List.of(phase.heading()));
        DoubleStream.of(0.5, 0.9, 1).forEach(share -> row.add(median(endsMs(ends, share))));
        row.add(endsMs(ends, 1).max().orElseThrow());
        row.add(median(ends.keySet().stream().mapToLong(each -> each.bytes(phase.step()))) / 1e6);
        row.addAll(states(ends, begunMs));
        row.add(mostOftenLast(ends.values()));
        table.row(row.toArray());
      }
    }
  }

  /** A row for each epoch, with the end of each phase's last part. */
  void printEpochs(long firstEpoch, long lastEpoch, PrintWriter out) {
    List<String> headings = new ArrayList<>(List.of("epoch", "merges"));
    PHASES.forEach(phase -> headings.add(phase.heading()));
    MarkdownTable table = new MarkdownTable(out, headings.toArray(String[]::new));
    for (Epoch epoch : epochs(firstEpoch, lastEpoch)) {
      List<Object> row = new ArrayList<>(List.of(Long.toString(epoch.number()), epoch.merges()));
      for (Phase phase : PHASES) {
        List<Step> ends = epoch.ends(phase.step());
        row.add(ends.isEmpty() ? "" : ends.getLast().unixMs() - epoch.closeMs());
      }
      table.row(row.toArray());
    }
  }

  private Collection<Epoch> epochs(long first, long last) {
    return steps.byEpoch().subMap(first, true, last, true).values();
  }

  /**
   * The shares of the processors' time on the machines that took part, from the moment when nine
   * tenths of the phase before had ended until as much of this one had.
   */
  private List<String> states(IdentityHashMap<Epoch, List<Step>> ends, Map<Long, Long> begunMs) {
    Map<State, Double> ticks = new EnumMap<>(State.class);
    ends.forEach(
        (epoch, parts) -> {
          long fromMs = begunMs.getOrDefault(epoch.number(), epoch.closeMs());
          long toMs = endOf(parts, 0.9);
          begunMs.put(epoch.number(), Math.max(fromMs, toMs));
          parts.stream()
              .map(step -> requireNonNull(machines.get(step.process())))
              .distinct()
              .flatMap(machine -> machine.between(fromMs, toMs).entrySet().stream())
              .forEach(each -> ticks.merge(each.getKey(), each.getValue(), Double::sum));
        });
    double all = ticks.values().stream().mapToDouble(Double::doubleValue).sum();
    return Stream.of(State.values())
        .map(state -> all == 0 ? "" : Math.round(100 * ticks.getOrDefault(state, 0.0) / all) + "%")
        .toList();
  }

  private static String mostOftenLast(Collection<List<Step>> ends) {
    return commonest(ends.stream().map(parts -> parts.getLast().process()))
        + "; part "
        + commonest(ends.stream().map(parts -> "" + parts.getLast().part()));
  }

  private static String commonest(Stream<String> names) {
    Map.Entry<String, Long> most =
        Collections.max(
            names.collect(groupingBy(name -> name, TreeMap::new, counting())).entrySet(),
            Map.Entry.comparingByValue());
    return most.getKey() + " (" + most.getValue() + ")";
  }

  private static LongStream endsMs(IdentityHashMap<Epoch, List<Step>> ends, double share) {
    return ends.entrySet().stream()
        .mapToLong(each -> endOf(each.getValue(), share) - each.getKey().closeMs());
  }

  private static long endOf(List<Step> sorted, double share) {
    return sorted.get((int) Math.ceil(share * sorted.size()) - 1).unixMs();
  }

  private static long median(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted[sorted.length / 2];
  }
}
