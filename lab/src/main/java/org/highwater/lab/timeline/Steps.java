package org.highwater.lab.timeline;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.highwater.core.time.EpochStep;
import org.highwater.core.time.Epochs;

/** The {@link EpochStep} events of any number of processes, put together by epoch. */
final class Steps {
  static final String COMMITTED = "PROPOSED";
  private static final String REQUEST = "REQUEST";

  /**
   * @param process the name of its recording
   * @param part a switch, or a group of queries
   */
  record Step(
      String name, String process, long epoch, long merge, int part, long unixMs, long bytes) {}

  /**
   * @param steps the seals, and those of the merge that committed the most groups of first answers
   * @param merges how many were requested for first answers
   */
  record Epoch(long number, List<Step> steps, int merges) {
    /** When each switch, or each process with each group, was done with a step, earliest first. */
    List<Step> ends(String name) {
      Map<String, Step> last = new HashMap<>();
      for (Step step : steps) {
        if (step.name().equals(name)) {
          // A seal that is sent again was not awaited twice.
          boolean isSeal = step.merge() == 0;
          last.merge(
              (isSeal ? "" : step.process()) + " " + step.part(),
              step,
              (a, b) -> (a.unixMs() < b.unixMs()) == isSeal ? a : b);
        }
      }
      return last.values().stream().sorted(Comparator.comparingLong(Step::unixMs)).toList();
    }

    long bytes(String name) {
      return steps.stream().filter(step -> step.name().equals(name)).mapToLong(Step::bytes).sum();
    }

    long closeMs() {
      return Epochs.closeMs(number);
    }
  }

  private final List<Step> all = new ArrayList<>();

  void read(Path recording, String process) throws IOException {
    try (RecordingFile file = new RecordingFile(recording)) {
      while (file.hasMoreEvents()) {
        RecordedEvent event = file.readEvent();
        if (event.getEventType().getName().equals(EpochStep.NAME)) {
          add(
              new Step(
                  event.getString("step"),
                  process,
                  event.getLong("epoch"),
                  event.getLong("merge"),
                  event.getInt("part"),
                  event.getStartTime().toEpochMilli(),
                  event.getLong("bytes")));
        }
      }
    }
  }

  void add(Step step) {
    all.add(step);
  }

  /** Those whose first answers were committed. */
  NavigableMap<Long, Epoch> byEpoch() {
    Map<Long, List<Step>> byMerge = all.stream().collect(groupingBy(Step::merge));
    Map<Long, List<Step>> seals =
        byMerge.getOrDefault(0L, List.of()).stream().collect(groupingBy(Step::epoch));
    Map<Long, Long> commits =
        all.stream()
            .filter(step -> step.name().equals(COMMITTED))
            .collect(groupingBy(Step::merge, counting()));
    NavigableMap<Long, Epoch> epochs = new TreeMap<>();
    all.stream()
        .filter(step -> step.name().equals(REQUEST))
        .collect(groupingBy(Step::epoch))
        .forEach(
            (epoch, requests) -> {
              List<Long> merges = requests.stream().map(Step::merge).distinct().toList();
              merges.stream()
                  .filter(commits::containsKey)
                  .max(Comparator.comparingLong(merge -> commits.getOrDefault(merge, 0L)))
                  .ifPresent(
                      merge -> {
                        List<Step> steps = new ArrayList<>(byMerge.getOrDefault(merge, List.of()));
                        steps.addAll(seals.getOrDefault(epoch, List.of()));
                        epochs.put(epoch, new Epoch(epoch, steps, merges.size()));
                      });
            });
    return epochs;
  }
}
