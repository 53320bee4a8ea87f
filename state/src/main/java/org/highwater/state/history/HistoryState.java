package org.highwater.state.history;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.highwater.core.history.Resolution;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.RollUp;
import org.highwater.state.message.RolledMinute;
import org.highwater.state.message.SavedSeries;
import org.highwater.state.message.SeriesRun;
import org.highwater.state.message.StoredStep;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.store.Changes;
import org.highwater.state.store.Keys;
import org.highwater.state.store.Table;
import org.highwater.state.store.Tables;

/**
 * The replicated part of all series: how far each is rolled up, and the pooled steps of the open
 * hour. A minute is taken once, in order, and only when its epochs are finished. The log's thread
 * changes it, and any may read.
 */
public final class HistoryState {
  private final Tables store;
  private final Map<Long, Series> byQuery = new ConcurrentSkipListMap<>();

  private volatile AwaitedRuns awaited;

  public HistoryState(Tables store, List<SavedSeries> saved, List<SavedSeries> awaited) {
    this.store = store;
    this.awaited = new AwaitedRuns(awaited);
    saved.forEach(this::put);
  }

  /** Empty until its first minute is rolled up, and again once its last has expired. */
  public Optional<Series> find(long query) {
    return Optional.ofNullable(byQuery.get(query));
  }

  /** A kept query's series, even if that has no step yet. */
  public Series of(PlannedQuery query) {
    return find(query.number()).orElseGet(() -> Series.of(query.number(), query.query()));
  }

  /** By rising number of the query. */
  public List<Series> all() {
    return List.copyOf(byQuery.values());
  }

  /** The first minute of a kept query that is not rolled up. */
  public long nextMinute(PlannedQuery query) {
    return Math.max(
        query.firstEpoch() / Resolution.EPOCHS_A_MINUTE,
        find(query.number()).map(series -> series.saved().getNextMinute()).orElse(0L));
  }

  /** Whether the query has epochs, past or future, that are yet to be rolled up. */
  public boolean isRolling(PlannedQuery query) {
    return query.query().isKept()
        && query.firstEpoch() <= query.lastEpoch()
        && nextMinute(query) <= query.lastEpoch() / Resolution.EPOCHS_A_MINUTE;
  }

  /** A step of the query has its point once it ends by this minute. */
  public long completeBelowMinute(PlannedQuery query) {
    return isRolling(query) ? nextMinute(query) : Long.MAX_VALUE;
  }

  /** The first minute of the query in which an epoch may still get a revision. */
  public static long firstOpenMinute(PlannedQuery query, long settledBelowEpoch) {
    return query.lastEpoch() < settledBelowEpoch
        ? query.lastEpoch() / Resolution.EPOCHS_A_MINUTE + 1
        : settledBelowEpoch / Resolution.EPOCHS_A_MINUTE;
  }

  /** The oldest epoch whose pane a series still needs; {@code Long.MAX_VALUE} if none does. */
  public long firstUnrolledEpoch(List<StoredQuery> queries) {
    return queries.stream()
        .map(StoredQuery::planned)
        .filter(this::isRolling)
        .mapToLong(query -> nextMinute(query) * Resolution.EPOCHS_A_MINUTE)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** The same for one query's versions, which the open hour's bounds are computed by. */
  public long firstEpochOfOpenHour(PlannedQuery query) {
    return isRolling(query)
        ? Resolution.HOUR.startOf(nextMinute(query)) * Resolution.EPOCHS_A_MINUTE
        : Long.MAX_VALUE;
  }

  /** The run that the query's next minute continues, if any. */
  public Optional<SeriesRun> openRun(long query) {
    return find(query).filter(each -> each.saved().getIsOpen()).map(each -> each.runs().getLast());
  }

  /** What was saved for the longer steps with a step of the open hour. Reads the disk. */
  public Optional<byte[]> pooled(long query, Resolution resolution, long minute) {
    return Optional.ofNullable(
            store.get(Table.POOLED_STEPS, Keys.of(minute, query, resolution.ordinal())))
        .map(Zstd::decompress);
  }

  /**
   * Takes each minute that is its series' next. Any other is a repeat, or from a former leader.
   *
   * @param files is given each new step before any reader can know of it
   */
  public void rollUp(
      RollUp rolled,
      LongFunction<Optional<StoredQuery>> queries,
      long settledBelowEpoch,
      Consumer<StoredStep> files) {
    for (RolledMinute minute : rolled.getMinutesList()) {
      queries
          .apply(minute.getQuery())
          .map(StoredQuery::planned)
          .filter(query -> isNext(minute, query, settledBelowEpoch))
          .ifPresent(query -> take(minute, of(query), files));
    }
  }

  private boolean isNext(RolledMinute minute, PlannedQuery query, long settledBelowEpoch) {
    return isRolling(query)
        && minute.getMinute() == nextMinute(query)
        && minute.getNextMinute() <= firstOpenMinute(query, settledBelowEpoch)
        && (minute.getStepsCount() == 0
            || minute.getRun().getFirstMinute()
                == openRun(query.number())
                    .map(SeriesRun::getFirstMinute)
                    .orElse(minute.getMinute()));
  }

  private void take(RolledMinute minute, Series series, Consumer<StoredStep> files) {
    SavedSeries.Builder saved = series.saved().toBuilder().setNextMinute(minute.getNextMinute());
    if (minute.getStepsCount() > 0) {
      if (saved.getIsOpen()) {
        saved.removeRuns(saved.getRunsCount() - 1);
      }
      saved.addRuns(minute.getRun().toBuilder().setEndMinute(minute.getNextMinute()));
    }
    Changes changes = new Changes();
    for (int i = 0; i < minute.getStepsCount(); i++) {
      RolledMinute.Step step = minute.getSteps(i);
      Resolution resolution = Resolution.values()[i];
      long start = resolution.startOf(minute.getMinute());
      if (!step.getPooled().isEmpty()) {
        changes.put(
            Table.POOLED_STEPS, Keys.of(start, series.query(), i), step.getPooled().toByteArray());
      }
      files.accept(
          StoredStep.newBuilder()
              .setId(series.step(minute.getRun(), resolution, start))
              .setContent(step.getContent())
              .build());
    }
    store.write(changes);
    put(saved.setIsOpen(minute.getStepsCount() > 0).build());
  }

  /**
   * Forgets the runs that are past their days, and the pooled steps of closed hours. The time is
   * that of the finished epochs, which one wrong clock cannot move far.
   */
  public void expire(List<StoredQuery> queries, long finalizedBelowEpoch) {
    long nowMinute = finalizedBelowEpoch / Resolution.EPOCHS_A_MINUTE;
    awaited =
        awaited.only(
            (each, run) -> run.getEndMinute() >= Series.oldestFor(each.getKeepDays(), nowMinute));
    if (byQuery.isEmpty()) {
      return;
    }
    for (Series series : all()) {
      long oldest = Series.oldestFor(series.keepDays(), nowMinute);
      if (series.saved().getNextMinute() < oldest
          && queries.stream().noneMatch(each -> each.number() == series.query())) {
        byQuery.remove(series.query());
      } else if (series.runs().size() > 1 && series.runs().getFirst().getEndMinute() < oldest) {
        put(series.saved().toBuilder().removeRuns(0).build());
      }
    }
    long openEpoch =
        queries.stream()
            .mapToLong(each -> firstEpochOfOpenHour(each.planned()))
            .reduce(finalizedBelowEpoch, Math::min);
    store.write(
        new Changes().dropBelow(Table.POOLED_STEPS, openEpoch / Resolution.EPOCHS_A_MINUTE));
  }

  /** Call it when the finished epochs have moved on from the one to the other. */
  public void dropBesideStuckSeries(List<StoredQuery> queries, long fromEpoch, long toEpoch) {
    if (fromEpoch < toEpoch) {
      store.write(StuckSeries.dropBeside(this, queries, fromEpoch, toEpoch));
    }
  }

  /** A lost cluster may have gone on with these runs, and its steps may be on some disks. */
  public void closeRuns() {
    all().forEach(series -> put(series.saved().toBuilder().setIsOpen(false).build()));
  }

  /** What a backup says of the series: every run that exists, or is awaited. */
  public List<SavedSeries> named() {
    return awaited.plus(save()).series();
  }

  /** For a restore, with what its backup {@link #named}. */
  public void await(List<SavedSeries> named) {
    awaited = awaited.plus(named);
  }

  /** The series whose history a restore has yet to load, or has loaded only in part. */
  public List<SavedSeries> awaited() {
    return awaited.series();
  }

  /** Whether some of the query's minutes in {@code [from, to)} are awaited, and in no known run. */
  public boolean lacksRuns(long query, long fromMinute, long toMinute) {
    return awaited.series().stream()
        .filter(each -> each.getQuery() == query)
        .flatMap(each -> each.getRunsList().stream())
        .anyMatch(
            run ->
                Math.max(fromMinute, knownUntil(query, run))
                    < Math.min(toMinute, run.getEndMinute()));
  }

  private long knownUntil(long query, SeriesRun run) {
    return find(query).stream()
        .flatMap(series -> series.runs().stream())
        .filter(known -> known.getId() == run.getId())
        .mapToLong(SeriesRun::getEndMinute)
        .findAny()
        .orElse(run.getFirstMinute());
  }

  /**
   * Takes a page of a backup's history that has no steps. Nothing changes if it throws.
   *
   * @param lastNumber of any query that this cluster has had, or that its backup knew of
   * @throws IllegalArgumentException if a series is not that of the query with its number
   */
  public void restore(
      HistoryPage page,
      LongFunction<Optional<StoredQuery>> queries,
      long lastNumber,
      long finalizedBelowEpoch) {
    if (page.getSeriesList().stream().anyMatch(each -> each.getQuery() > lastNumber)) {
      throw new IllegalArgumentException("restore the backup before its history");
    }
    boolean isFirst = page.getPurpose() == HistoryPage.Purpose.FIRST_PAGE;
    List<SavedSeries> restored =
        page.getSeriesList().stream()
            .map(Series::new)
            .map(old -> restored(old, queries.apply(old.query()), finalizedBelowEpoch, isFirst))
            .toList();
    restored.forEach(this::put);
    if (!restored.isEmpty()) {
      awaited = awaited.only((_, run) -> run.getId() != UnnamedSeries.RUN_ID);
    }
    switch (page.getPurpose()) {
      case FIRST_PAGE -> await(restored);
      // Before an upgrade is finalized no command marks the last page. Steps yet to come get 503.
      case LOADED, PLAIN ->
          awaited =
              awaited.only((each, run) -> knownUntil(each.getQuery(), run) < run.getEndMinute());
      case GIVEN_UP -> awaited = AwaitedRuns.NONE;
      case WRITTEN, UNRECOGNIZED -> {}
    }
  }

  /**
   * Adds a backup's runs to those that its query has had since the restore.
   *
   * @param fillsIn whether they may go between known runs, and extend those as far as the minutes
   *     are not this cluster's own. Otherwise they go before all, and known ones stay as they are
   */
  private SavedSeries restored(
      Series old, Optional<StoredQuery> query, long finalizedBelowEpoch, boolean fillsIn) {
    Series now =
        query
            .map(each -> of(each.planned()))
            .or(() -> find(old.query()))
            .orElseGet(() -> Series.of(old.query(), old.shape()));
    long ownFrom =
        query
            .map(each -> nextMinute(each.planned()))
            .orElse(finalizedBelowEpoch / Resolution.EPOCHS_A_MINUTE + 1);
    long limit = fillsIn || now.runs().isEmpty() ? ownFrom : now.runs().getFirst().getFirstMinute();
    List<SeriesRun> added = new ArrayList<>(old.runs());
    added.removeIf(run -> now.runs().stream().anyMatch(known -> known.getId() == run.getId()));
    List<SeriesRun> runs = new ArrayList<>(added);
    runs.addAll(now.runs());
    runs.sort(Comparator.comparingLong(SeriesRun::getFirstMinute));
    boolean fits = added.stream().allMatch(run -> run.getEndMinute() <= limit);
    for (int at = 0; fillsIn && at < runs.size(); at++) {
      SeriesRun run = runs.get(at);
      boolean isLast = at == runs.size() - 1;
      long next =
          isLast ? Math.max(ownFrom, run.getEndMinute()) : runs.get(at + 1).getFirstMinute();
      boolean isOpen = now.saved().getIsOpen() && run.getId() == now.runs().getLast().getId();
      fits &= run.getEndMinute() <= next && (isLast || !isOpen);
      long offered =
          old.runs().stream()
              .filter(same -> same.getId() == run.getId() && !isOpen)
              .mapToLong(same -> Math.min(next, same.getEndMinute()))
              .reduce(run.getEndMinute(), Math::max);
      runs.set(at, run.toBuilder().setEndMinute(offered).build());
    }
    if (!fits || !now.saved().getShape().equals(old.saved().getShape())) {
      throw new IllegalArgumentException(
          "the history of query " + old.query() + " is not from this cluster's backup");
    }
    long end = runs.isEmpty() ? 0 : runs.getLast().getEndMinute();
    return now.saved().toBuilder()
        .clearRuns()
        .addAllRuns(runs)
        .setNextMinute(Math.max(end, now.saved().getNextMinute()))
        .build();
  }

  /** Whether some series has this step, so that a backup's copy of it may be taken. */
  public boolean has(StoredStep step) {
    return find(step.getId().getQuery()).filter(series -> series.has(step.getId())).isPresent();
  }

  public List<SavedSeries> save() {
    return byQuery.values().stream().map(Series::saved).toList();
  }

  private void put(SavedSeries saved) {
    byQuery.put(saved.getQuery(), new Series(saved));
  }
}
