package org.highwater.coordinator.history;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.highwater.aggregation.window.StepTotal;
import org.highwater.core.history.HistoryCost;
import org.highwater.core.history.Resolution;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.state.history.HistoryState;
import org.highwater.state.history.StepCodec;
import org.highwater.state.history.StepFiles;
import org.highwater.state.machine.AnswerState;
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

  /** Keys differ in size, so a step is cut a little further than its size asks. Chosen by hand. */
  private static final double SHRINK_MARGIN = 0.95;

  private final HistoryState history;
  private final PaneTable panes;
  private final StoredQuery stored;
  private final PlannedQuery query;

  private final HistoryBudget budget;

  private RollUps(ClusterState state, StoredQuery stored, HistoryBudget budget) {
    this.budget = budget;
    history = state.history();
    panes = state.answers().panes;
    this.stored = stored;
    query = stored.planned();
  }

  /** As the next method, without a budget. The first series' failure is thrown. */
  public static Optional<Command.Builder> due(ClusterState state, LongSupplier runIds) {
    return due(
        state,
        runIds,
        new HistoryBudget(Long.MAX_VALUE / 2, state, Map.of()),
        (_, failure) -> {
          throw failure;
        });
  }

  /**
   * The next minute of some series whose next minute is finished; empty if there is none.
   *
   * @param runIds gives a number that no other cluster will have drawn
   * @param failed is told of each query whose minute cannot be made. That holds up no other
   */
  public static Optional<Command.Builder> due(
      ClusterState state,
      LongSupplier runIds,
      HistoryBudget budget,
      BiConsumer<Long, RuntimeException> failed) {
    if (state.awaitsBegin() || state.isSealed() || state.unwrittenSteps().hasBacklog()) {
      return Optional.empty();
    }
    AnswerState answers = state.answers();
    long settled = answers.settledBelowEpoch();
    RollUp.Builder rolled = RollUp.newBuilder();
    int bytes = 0;
    for (StoredQuery stored : state.queries().all()) {
      PlannedQuery query = stored.planned();
      long open = HistoryState.firstOpenMinute(query, settled);
      if (bytes < FULL_BYTES
          && state.history().isRolling(query)
          && state.history().nextMinute(query) < open) {
        try {
          RolledMinute minute = new RollUps(state, stored, budget).next(open, runIds);
          rolled.addMinutes(minute);
          bytes += minute.getSerializedSize();
        } catch (RuntimeException e) {
          failed.accept(stored.number(), e);
        }
      }
    }
    // A store that was loaded anew meanwhile may have lacked some of the panes.
    return bytes == 0 || answers.isReplaced()
        ? Optional.empty()
        : Optional.of(Command.newBuilder().setRollUp(rolled));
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
      Resolution coarser = resolution.coarser().orElse(null);
      boolean isPooled = coarser != null && (minute + 1) % coarser.minutes() != 0;
      rolled.addSteps(stepOf(total, resolution.startOf(minute), isPooled));
      if (coarser == null || isPooled) {
        return rolled.build();
      }
      byte[] pooled = total.pooled();
      total = ofSteps(resolution, Math.max(run.getFirstMinute(), coarser.startOf(minute)), minute);
      total.addStep(pooled);
      resolution = coarser;
    }
  }

  /** Drops the total's smallest keys until its step fits both the log and the disk. */
  private RolledMinute.Step stepOf(StepTotal total, long startMinute, boolean isPooled) {
    total.trimTo(HistoryCost.keysFor(query.query(), stored.newest().reserved().historyBytes()));
    long roomBytes =
        Math.max(1, Math.min(HistoryCost.MAX_STEP_BYTES, budget.roomForAStepOf(stored)));
    while (true) {
      ByteString content = StepCodec.write(total.points(startMinute * Resolution.MS_A_MINUTE));
      ByteString pooled =
          isPooled
              ? ByteString.copyFrom(Zstd.compress(total.pooled(), ZSTD_LEVEL))
              : ByteString.EMPTY;
      double fitting =
          Math.min(
              (double) roomBytes / StepFiles.bytesOf(content),
              (double) HistoryCost.MAX_STEP_BYTES / Math.max(1, pooled.size()));
      if (fitting >= 1 || !total.shrinkTo(SHRINK_MARGIN * fitting)) {
        budget.addStep(stored, StepFiles.bytesOf(content));
        return RolledMinute.Step.newBuilder().setContent(content).setPooled(pooled).build();
      }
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
