package org.highwater.lab.bench.drive;

import java.util.List;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;

/**
 * What a benchmark's fault did.
 *
 * @param unreachable the switches that it cut off, from the close of the first of these epochs
 *     until some time in the last
 * @param watchedThroughEpoch the last epoch in which its effects must be watched
 * @param spans those of its parts that leave a backlog
 */
public record Outage(
    DeviceSet unreachable,
    long firstEpoch,
    long lastEpoch,
    long watchedThroughEpoch,
    List<Span> spans) {
  public static final Outage NONE = ofCoordinators(0);

  /** A cut, or the time from a kill of all coordinators until all were ready again. */
  public record Span(String name, long fromMs, long untilMs, boolean stopsAnswers) {}

  static Outage ofCoordinators(long watchedThroughEpoch) {
    return new Outage(DeviceSet.EMPTY, 0, 0, watchedThroughEpoch, List.of());
  }

  public DeviceSet unreachableIn(long epoch) {
    return firstEpoch <= epoch && epoch <= lastEpoch ? unreachable : DeviceSet.EMPTY;
  }

  /** Whether no answer was possible at that epoch's close, or became so under two epochs before. */
  public boolean isDownIn(long epoch) {
    return spans.stream()
        .anyMatch(
            span ->
                span.stopsAnswers()
                    && Epochs.at(span.fromMs()) <= epoch
                    && epoch <= Epochs.at(span.untilMs()) + 1);
  }
}
