package org.highwater.coordinator.history;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.highwater.aggregation.window.StepTotal;
import org.highwater.core.history.HistoryCost;
import org.highwater.core.history.Resolution;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.state.history.HistoryState;
import org.highwater.state.history.StepCodec;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Command;
import org.highwater.state.message.RollUp;
import org.highwater.state.message.RolledMinute;
import org.highwater.state.message.SeriesRun;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.store.PaneTable;

/**
 * Makes the steps of the minutes that are finished, for the leader to put in the log. It reads only
 * the replicated state, so a new leader carries on where the last one stopped. Bounds are computed
 * here and nowhere else, so all coordinators store the same bytes.
 */
public final class RollUps {
  /** A command ends with the minute that takes it past this size, so that it commits quickly. */
  private static final int FULL_BYTES = 256 << 10;

  private static final int ZSTD_LEVEL = 1;

  private final HistoryState history;
  private final PaneTable panes;
  private final StoredQuery stored;
  private final PlannedQuery query;

  private RollUps(ClusterState state, StoredQuery stored) {
    history = state.history();
    panes = state.answers().panes;
    this.stored = stored;
    query = stored.planned();
  }

  /**
   * The next minute of some series whose next minute is finished; empty if there is none.
   *
   * @param runIds gives a number that no other cluster will have drawn
   */
  public static Optional<Command.Builder> due(ClusterState state, LongSupplier runIds) {
    if (state.awaitsBegin() || state.isSealed() || state.unwrittenSteps().hasBacklog()) {
      return Optional.empty();
    }
    long finalized = state.answers().finalizedBelowEpoch();
    RollUp.Builder rolled = RollUp.newBuilder();
    int bytes = 0;
    for (StoredQuery stored : state.queries().all()) {
      PlannedQuery query = stored.planned();
      long open = HistoryState.firstOpenMinute(query, finalized);
      if (bytes < FULL_BYTES
          && state.history().isRolling(query)
          && state.history().nextMinute(query) < open) {
        RolledMinute minute = new RollUps(state, stored).next(open, runIds);
        rolled.addMinutes(minute);
        bytes += minute.getSerializedSize();
      }
    }
    return bytes == 0 ? Optional.empty() : Optional.of(Command.newBuilder().setRollUp(rolled));
  }

  private RolledMinute next(long openMinute, LongSupplier runIds) {
    long minute = history.nextMinute(query);
    RolledMinute.Builder rolled =
        RolledMinute.newBuilder().setQuery(query.number()).setMinute(minute);
    StepTotal total = ofPanes(minute);
    if (total.isEmpty()) {
      // Its epochs were lost with a cluster.
      long next = minute + 1;
      while (next < Math.min(openMinute, minute + Resolution.MINUTES_A_DAY)
          && ofPanes(next).isEmpty()) {
        next++;
      }
      return rolled.setNextMinute(next).build();
    }
    SeriesRun run =
        history
            .openRun(query.number())
            .orElseGet(
                () ->
                    SeriesRun.newBuilder()
                        .setId(runIds.getAsLong())
                        .setFirstMinute(minute)
                        .build());
    rolled.setRun(run).setNextMinute(minute + 1);
    for (Resolution resolution = Resolution.MINUTE; ; ) {
      total.trimTo(HistoryCost.keysFor(query.query(), stored.newest().cost().historyBytes()));
      long startMs = resolution.startOf(minute) * Resolution.MS_A_MINUTE;
      RolledMinute.Step.Builder step =
          RolledMinute.Step.newBuilder().setContent(StepCodec.write(total.points(startMs)));
      Resolution coarser = resolution.coarser().orElse(null);
      if (coarser == null) {
        return rolled.addSteps(step).build();
      }
      byte[] pooled = total.pooled();
      if ((minute + 1) % coarser.minutes() != 0) {
        step.setPooled(ByteString.copyFrom(Zstd.compress(pooled, ZSTD_LEVEL)));
        return rolled.addSteps(step).build();
      }
      rolled.addSteps(step);
      total = ofSteps(resolution, Math.max(run.getFirstMinute(), coarser.startOf(minute)), minute);
      total.addStep(pooled);
      resolution = coarser;
    }
  }

  private StepTotal ofPanes(long minute) {
    StepTotal total = newTotal();
    long first = minute * Resolution.EPOCHS_A_MINUTE;
    for (long epoch = first; epoch < first + Resolution.EPOCHS_A_MINUTE; epoch++) {
      panes.readLast(query.number(), epoch).ifPresent(total::addPane);
    }
    return total;
  }

  /**
   * The saved steps from the one that holds the first minute, up to the one that holds the last.
   */
  private StepTotal ofSteps(Resolution resolution, long firstMinute, long lastMinute) {
    StepTotal total = newTotal();
    for (long at = resolution.startOf(firstMinute);
        at < resolution.startOf(lastMinute);
        at += resolution.minutes()) {
      total.addStep(history.pooled(query.number(), resolution, at).orElseThrow());
    }
    return total;
  }

  private StepTotal newTotal() {
    return new StepTotal(number -> stored.version(number).orElseThrow().planned());
  }
}
