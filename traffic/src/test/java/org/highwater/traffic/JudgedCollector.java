package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.collector.KnownStreams;

/** Judges each epoch when it is finalized, as a switch does, and not with hindsight. */
abstract class JudgedCollector extends DrivenCollector {
  final Map<Long, Long> flowed = new HashMap<>();
  final Map<Long, Long> complete = new TreeMap<>();
  KnownStreams known = new KnownStreams();
  long unjudged = 1;

  /** By epoch, the bytes that have been given, and the most that an early report could have had. */
  private final Map<Long, Long> soFar = new HashMap<>();

  private final Map<Long, Long> reportedEarly = new TreeMap<>();

  /** By epoch, the bytes of counted packets that are only in the bound. */
  private final Map<Long, Long> mayBePadding = new HashMap<>();

  /** By epoch, the bytes that are only in the bound because their times are in whole seconds. */
  private final Map<Long, Long> unplaced = new HashMap<>();

  private int rowsAdded;

  @Override
  void start(KnownStreams streams) {
    super.start(streams);
    soFar.clear();
    rowsAdded = 0;
  }

  @Override
  void runUntil(long untilMs) {
    do {
      // The disk takes no time on this clock.
      known.flush();
      super.runUntil(Math.min(untilMs, nowMs + 100));
      lookEarly();
      for (; Epochs.closeMs(unjudged) <= collector.completeUntilMs(); unjudged++) {
        if (collector.isComplete(unjudged)) {
          InputLoss.Amount doubtful = collector.countedLoss(unjudged).dropped();
          long paddingBytes = doubtful.packets() == 0 ? doubtful.bytes() : 0;
          long packets =
              given.stream()
                  .filter(row -> Epochs.at(row.timeMs()) == unjudged)
                  .mapToLong(Row::packets)
                  .sum();
          // A frame pads a bare IP header of 20 bytes to 46.
          assertThat(paddingBytes).isLessThanOrEqualTo(26 * packets);
          mayBePadding.put(unjudged, paddingBytes);
          if (counters.snapshot().containsKey("records_coarse_time")) {
            unplaced.put(unjudged, doubtful.bytes() - paddingBytes);
          }
          complete.put(
              unjudged,
              given.stream()
                  .filter(row -> Epochs.at(row.timeMs()) == unjudged)
                  .mapToLong(Row::bytes)
                  .sum());
        }
      }
    } while (nowMs < untilMs);
  }

  private void lookEarly() {
    for (rowsAdded = Math.min(rowsAdded, given.size()); rowsAdded < given.size(); rowsAdded++) {
      soFar.merge(
          Epochs.at(given.get(rowsAdded).timeMs()), given.get(rowsAdded).bytes(), Long::sum);
    }
    long epoch = Epochs.at(nowMs);
    if (collector.isSoundSoFar(epoch)) {
      reportedEarly.put(epoch, soFar.getOrDefault(epoch, 0L));
    }
  }

  /** Notes that the bytes flowed evenly over this time. */
  void flows(long startMs, long endMs, long bytes) {
    for (long epoch = Epochs.at(startMs); Epochs.startMs(epoch) < endMs; epoch++) {
      long ms = Math.min(endMs, Epochs.closeMs(epoch)) - Math.max(startMs, Epochs.startMs(epoch));
      flowed.merge(epoch, bytes * ms / (endMs - startMs), Long::sum);
    }
  }

  void assertCompleteEpochsAreTrue() {
    Map<Long, String> wrong = new TreeMap<>();
    complete.forEach(
        (epoch, bytes) -> {
          long truth = flowed.getOrDefault(epoch, 0L);
          long least = bytes + mayBePadding.getOrDefault(epoch, 0L);
          long nearest = Math.clamp(truth, least, least + unplaced.getOrDefault(epoch, 0L));
          if (Math.abs(nearest - truth) > truth / 100) {
            wrong.put(epoch, bytes + " of " + truth);
          }
        });
    assertThat(wrong).as("complete epochs whose bytes are wrong").isEmpty();
    assertEarlyReportsAreTrue();
  }

  void assertEarlyReportsAreTrue() {
    reportedEarly.forEach(
        (epoch, bytes) ->
            assertThat(bytes)
                .as("the early reports of epoch %d", epoch)
                .isLessThanOrEqualTo(flowed.getOrDefault(epoch, bytes) * 101 / 100));
  }
}
