package org.highwater.state.history;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.highwater.state.message.SavedSeries;
import org.highwater.state.message.SeriesRun;

/**
 * Runs that a restored backup names, and that have yet to be loaded from its history. Immutable.
 *
 * @param series each with only its query, its days and its runs
 */
record AwaitedRuns(List<SavedSeries> series) {
  static final AwaitedRuns NONE = new AwaitedRuns(List.of());

  /** A run that both have ends as the longer one does. */
  AwaitedRuns plus(List<SavedSeries> more) {
    Map<Long, SavedSeries> byQuery = new LinkedHashMap<>();
    for (SavedSeries each : Stream.concat(series.stream(), more.stream()).toList()) {
      Map<Long, SeriesRun> runs = new LinkedHashMap<>();
      Stream.of(byQuery.getOrDefault(each.getQuery(), each), each)
          .flatMap(one -> one.getRunsList().stream())
          .forEach(
              run ->
                  runs.merge(
                      run.getId(), run, (a, b) -> a.getEndMinute() < b.getEndMinute() ? b : a));
      byQuery.put(
          each.getQuery(),
          SavedSeries.newBuilder()
              .setQuery(each.getQuery())
              .setKeepDays(each.getKeepDays())
              .addAllRuns(runs.values())
              .build());
    }
    return new AwaitedRuns(List.copyOf(byQuery.values())).only((_, _) -> true);
  }

  /** A series with no run left goes too. */
  AwaitedRuns only(BiPredicate<SavedSeries, SeriesRun> stays) {
    List<SavedSeries> left = new ArrayList<>();
    for (SavedSeries each : series) {
      List<SeriesRun> runs =
          each.getRunsList().stream().filter(run -> stays.test(each, run)).toList();
      if (!runs.isEmpty()) {
        left.add(each.toBuilder().clearRuns().addAllRuns(runs).build());
      }
    }
    return new AwaitedRuns(List.copyOf(left));
  }
}
