package org.highwater.state.history;

import java.util.List;
import java.util.function.ToLongFunction;
import org.highwater.core.history.Resolution;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.store.Changes;
import org.highwater.state.store.Table;

/**
 * Frees the rows that share their files with those of a series which is not being rolled up. Panes
 * and pooled steps go a file at a time, oldest first, so that series would keep every query's. Its
 * own rows stay, and it can go on from them. While no series is behind, nothing is written.
 */
final class StuckSeries {
  /** No window covers an epoch so far behind the finished ones. Twice, to spare a short delay. */
  private static final long PANE_EPOCHS = 2L * Query.MAX_WINDOW_EPOCHS;

  /** The open hour needs its own pooled steps. */
  private static final long POOLED_MINUTES =
      Resolution.HOUR.minutes() + PANE_EPOCHS / Resolution.EPOCHS_A_MINUTE;

  private StuckSeries() {}

  /** What can go, now that the finished epochs have moved on from the one to the other. */
  static Changes dropBeside(
      HistoryState history, List<StoredQuery> queries, long fromEpoch, long toEpoch) {
    List<PlannedQuery> rolling =
        queries.stream().map(StoredQuery::planned).filter(history::isRolling).toList();
    Changes changes = new Changes();
    // After an outage every series is behind for a moment, and needs all that was passed over.
    long firstEpoch = Math.max(fromEpoch, toEpoch - PANE_EPOCHS);
    for (long epoch = firstEpoch; epoch < toEpoch; epoch++) {
      drop(
          changes,
          Table.PANES,
          epoch - PANE_EPOCHS,
          rolling,
          query -> history.nextMinute(query) * Resolution.EPOCHS_A_MINUTE);
      if (epoch % Resolution.EPOCHS_A_MINUTE == 0) {
        drop(
            changes,
            Table.POOLED_STEPS,
            epoch / Resolution.EPOCHS_A_MINUTE - POOLED_MINUTES,
            rolling,
            query -> Resolution.HOUR.startOf(history.nextMinute(query)));
      }
    }
    return changes;
  }

  private static void drop(
      Changes changes,
      Table table,
      long time,
      List<PlannedQuery> rolling,
      ToLongFunction<PlannedQuery> firstNeeded) {
    long[] stuck =
        rolling.stream()
            .filter(query -> firstNeeded.applyAsLong(query) <= time)
            .mapToLong(PlannedQuery::number)
            .sorted()
            .toArray();
    if (stuck.length > 0) {
      changes.dropAllBut(table, time, stuck);
    }
  }
}
