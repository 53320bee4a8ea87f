package org.highwater.state.history;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.history.Resolution;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.state.message.SavedSeries;
import org.highwater.state.message.SeriesRun;
import org.highwater.state.message.StepId;

/**
 * Which steps of a kept query exist. That follows from its runs alone: a run has a step of each
 * resolution for every period that overlaps it and ends inside it. So a coordinator knows what it
 * lacks without any list of steps. What is left at the end of a run is covered by finer steps.
 */
public record Series(SavedSeries saved) {
  /** Steps outlast their promise by so many minutes, for clocks and for requests in progress. */
  private static final int MARGIN_MINUTES = 120;

  /** A series with no step yet. It remembers nothing of the query that an edit could change. */
  static Series of(long number, Query query) {
    return new Series(
        SavedSeries.newBuilder()
            .setQuery(number)
            .setShape(shapeOf(query))
            .setKeepDays(query.keepDays())
            .build());
  }

  private static ByteString shapeOf(Query query) {
    Query shape =
        new Query("", query.key(), query.measure(), Filter.ALL, Threshold.absolute(1), 0.5, 0.5);
    return ByteString.copyFromUtf8(
        QueryJson.write(shape.withKeepDays(query.keepDays())).toString());
  }

  public long query() {
    return saved.getQuery();
  }

  /** Only its key, its measure and its {@code keepDays} are the query's. Parses JSON. */
  public Query shape() {
    return QueryJson.parse(saved.getShape().toByteArray());
  }

  public int keepDays() {
    return saved.getKeepDays();
  }

  public List<SeriesRun> runs() {
    return saved.getRunsList();
  }

  /**
   * The fewest steps that add up to these minutes.
   *
   * @param resolution divides both ends
   */
  public List<StepId> covering(long from, long to, Resolution resolution) {
    List<StepId> steps = new ArrayList<>();
    runs().forEach(run -> cover(run, from, to, resolution, steps));
    return steps;
  }

  private void cover(SeriesRun run, long from, long to, Resolution resolution, List<StepId> steps) {
    long first = Math.max(from, resolution.startOf(run.getFirstMinute()));
    long end = resolution.startOf(run.getEndMinute());
    between(run, resolution, first, Math.min(to, end)).forEach(steps::add);
    if (end < to) {
      resolution.finer().ifPresent(finer -> cover(run, Math.max(first, end), to, finer, steps));
    }
  }

  /** Every step that must be kept in this minute, by run, resolution and time. */
  public Stream<StepId> kept(long nowMinute) {
    return runs().stream()
        .flatMap(
            run ->
                Stream.of(Resolution.values())
                    .flatMap(each -> kept(run, each, 0, Long.MAX_VALUE, nowMinute)));
  }

  /** Those of them that belong in one file. */
  public List<StepId> keptIn(StepId file, long nowMinute) {
    Resolution resolution = Resolution.values()[file.getResolution()];
    long end = file.getMinute() + StepFiles.minutesIn(file);
    return runs().stream()
        .filter(run -> run.getId() == file.getRun())
        .flatMap(run -> kept(run, resolution, file.getMinute(), end, nowMinute))
        .toList();
  }

  private Stream<StepId> kept(
      SeriesRun run, Resolution resolution, long from, long to, long nowMinute) {
    return between(
        run,
        resolution,
        Math.max(from, oldestKept(run, resolution, nowMinute)),
        Math.min(to, resolution.startOf(run.getEndMinute())));
  }

  /** The start of the run's oldest step of that resolution which must be kept in this minute. */
  long oldestKept(SeriesRun run, Resolution resolution, long nowMinute) {
    long byAge = oldestFor(resolution.daysKept(keepDays()), nowMinute);
    long leftOver =
        resolution.coarser().map(coarser -> coarser.startOf(run.getEndMinute())).orElse(byAge);
    long oldest = Math.max(oldestFor(keepDays(), nowMinute), Math.min(byAge, leftOver));
    return resolution.startOf(Math.max(run.getFirstMinute(), oldest));
  }

  static long oldestFor(int days, long nowMinute) {
    return nowMinute - (long) days * Resolution.MINUTES_A_DAY - MARGIN_MINUTES;
  }

  /** Whether one of its runs has, or had, this step. */
  boolean has(StepId step) {
    return step.getResolution() >= 0
        && step.getResolution() < Resolution.values().length
        && runs().stream()
            .filter(run -> run.getId() == step.getRun())
            .anyMatch(run -> has(run, Resolution.values()[step.getResolution()], step));
  }

  private boolean has(SeriesRun run, Resolution resolution, StepId step) {
    long end = step.getMinute() + resolution.minutes();
    return end > run.getFirstMinute()
        && end <= run.getEndMinute()
        && step.equals(step(run, resolution, resolution.startOf(step.getMinute())));
  }

  private Stream<StepId> between(SeriesRun run, Resolution resolution, long first, long end) {
    return LongStream.iterate(first, at -> at < end, at -> at + resolution.minutes())
        .mapToObj(at -> step(run, resolution, at));
  }

  StepId step(SeriesRun run, Resolution resolution, long minute) {
    return StepId.newBuilder()
        .setQuery(query())
        .setKeepDays(keepDays())
        .setRun(run.getId())
        .setResolution(resolution.ordinal())
        .setMinute(minute)
        .build();
  }
}
