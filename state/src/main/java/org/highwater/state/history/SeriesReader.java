package org.highwater.state.history;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.answer.StoredKey;
import org.highwater.core.history.Percentile;
import org.highwater.core.history.Point;
import org.highwater.core.history.Resolution;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.SeriesRun;
import org.highwater.state.message.StepId;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of one series, once. A point is always added up from the same stored steps, in the
 * same order, so it is the same at any time, on any coordinator and on any number of threads.
 */
public final class SeriesReader {
  /** Of files, which take a few seconds to read. A month of 2,000 keys is about 200 MB. */
  private static final long MAX_BYTES = 600L << 20;

  /** In one reply, which then has about 24 MB. */
  static final int MAX_LISTED_KEYS = 300_000;

  /** These three hold a percentile to about 250 MB of memory and a few seconds. */
  private static final int MAX_DIFFERENT_KEYS = 200_000;

  private static final long MAX_KEPT_VALUES = 10_000_000;
  private static final long MAX_VALUES = 200_000_000;

  /** Half of the cores are left to the merge. See journal/history.md. */
  private static final int MAX_THREADS =
      Math.min(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), 4);

  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("series-", 1).daemon().priority(Thread.NORM_PRIORITY).factory();

  /** A step exists, and this coordinator does not have it. */
  public static final class LackingException extends IOException {
    private static final long serialVersionUID = 1;

    public final StepId step;

    LackingException(StepId step) {
      this.step = step;
    }
  }

  /** The request is for more than one request may be. The message says what to do. */
  public static final class TooMuchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooMuchException(String message) {
      super(message, null, false, false);
    }
  }

  /**
   * Which keys are wanted.
   *
   * @param key null for any
   */
  public record Selection(int top, @Nullable List<Object> key) {
    public static final Selection ALL = new Selection(Integer.MAX_VALUE, null);
  }

  private record Step(long minute, List<StepId> stored) {}

  private interface Stretch {
    void read(StepCursor cursor, int from, int to) throws IOException;
  }

  private final StepFiles files;
  private final List<Step> steps = new ArrayList<>();
  private final int threads;
  private final long stepSeconds;
  private List<Double> omittedUppers = List.of();

  /**
   * For the steps that begin in {@code [fromMinute, toMinute)}, and end by {@code rolledMinute}.
   */
  public SeriesReader(
      Series series,
      StepFiles files,
      long fromMinute,
      long toMinute,
      long stepMinutes,
      long rolledMinute) {
    this(series, files, fromMinute, toMinute, stepMinutes, rolledMinute, MAX_THREADS);
  }

  SeriesReader(
      Series series,
      StepFiles files,
      long fromMinute,
      long toMinute,
      long stepMinutes,
      long rolledMinute,
      int threads) {
    this.files = files;
    this.threads = threads;
    stepSeconds = stepMinutes * 60;
    SortedSet<Long> starts = new TreeSet<>();
    for (SeriesRun run : series.runs()) {
      long first =
          Math.max(Math.ceilDiv(fromMinute, stepMinutes), run.getFirstMinute() / stepMinutes);
      for (long at = first * stepMinutes;
          at < Math.min(toMinute, run.getEndMinute()) && at + stepMinutes <= rolledMinute;
          at += stepMinutes) {
        starts.add(at);
      }
    }
    Resolution resolution = Resolution.dividing(stepMinutes);
    starts.forEach(
        at -> steps.add(new Step(at, series.covering(at, at + stepMinutes, resolution))));
    long bytes =
        steps.stream()
            .flatMap(step -> step.stored().stream())
            .map(StepFiles::fileOf)
            .distinct()
            .mapToLong(files::bytesOf)
            .sum();
    if (bytes > MAX_BYTES) {
      throw new TooMuchException(
          "this range takes %d MB, and one request may read %d: ask for a shorter range, or for whole hours"
              .formatted(bytes >> 20, MAX_BYTES >> 20));
    }
  }

  public List<Point> points(Selection selection) throws IOException {
    StepCursor.Selected[] found = new StepCursor.Selected[steps.size()];
    AtomicInteger listed = new AtomicInteger();
    inParts(
        (cursor, from, to) -> {
          for (int at = from; at < to; at++) {
            cursor.readForgetting(steps.get(at).stored());
            found[at] = cursor.select(steps.get(at).minute() * Resolution.MS_A_MINUTE, selection);
            if (listed.addAndGet(found[at].point().keys().size()) > MAX_LISTED_KEYS) {
              throw new TooMuchException(
                  "its points list over %d keys in all: give top or key, a longer step or a shorter range"
                      .formatted(MAX_LISTED_KEYS));
            }
          }
        });
    omittedUppers = Stream.of(found).map(StepCursor.Selected::omittedUpper).toList();
    return Stream.of(found).map(StepCursor.Selected::point).toList();
  }

  /** For each of those points, the most that a key can have which it was returned without. */
  public List<Double> omittedUppers() {
    return omittedUppers;
  }

  /**
   * If every sum lies in its interval, the kth smallest lies between the kth smallest lower end and
   * the kth smallest upper end. Either can be reached, so no narrower interval is true.
   *
   * <p>Partial points put the rates in another order than the sums. The range is then read a second
   * time, so that the memory stays that of one reading.
   *
   * @param percent above 0, and at most 100
   */
  public Percentile percentile(BigDecimal percent, Selection selection) throws IOException {
    Ranking sums = rank(percent, selection, false);
    Map<List<Object>, KeyPercentiles.Interval> rates = new HashMap<>();
    if (sums.partialPoints() > 0) {
      rank(percent, new Selection(Integer.MAX_VALUE, selection.key()), true)
          .keys()
          .forEach(rate -> rates.put(rate.key(), rate));
    }
    List<Percentile.Key> keys = new ArrayList<>();
    for (KeyPercentiles.Interval sum : sums.keys()) {
      KeyPercentiles.Interval rate = rates.get(sum.key());
      keys.add(
          new Percentile.Key(
              sum.key(),
              sum.lower(),
              sum.upper(),
              rate == null ? sum.lower() / stepSeconds : rate.lower(),
              rate == null ? sum.upper() / stepSeconds : rate.upper()));
    }
    return new Percentile(
        stepSeconds, steps.size(), sums.partialPoints(), sums.gaps(), sums.delta(), keys);
  }

  private record Ranking(
      int partialPoints, long gaps, double delta, List<KeyPercentiles.Interval> keys) {}

  /** Ranks the points' sums, or else their means for a second. */
  private Ranking rank(BigDecimal percent, Selection selection, boolean isOfRates)
      throws IOException {
    int count = steps.size();
    int rank =
        percent
            .multiply(BigDecimal.valueOf(count))
            .movePointLeft(2)
            .setScale(0, RoundingMode.CEILING)
            .intValue();
    long mostKeys =
        Math.min(
            MAX_DIFFERENT_KEYS,
            Math.min(
                MAX_VALUES / Math.max(1, count),
                MAX_KEPT_VALUES / Math.max(1, OrderStatistic.kept(rank, count))));
    KeyPercentiles ends = new KeyPercentiles(rank, count, mostKeys);
    long[] gaps = new long[count];
    int[] epochs = new int[count];
    double[] deltas = new double[count];
    List<Object> key = selection.key();
    inParts(
        (cursor, from, to) -> {
          KeyPercentiles.Part part =
              ends.part(to - from, key == null ? cursor.keys()::text : _ -> StoredKey.write(key));
          for (int at = from; at < to; at++) {
            if (key == null) {
              cursor.read(steps.get(at).stored());
              addAllKeys(cursor, divisor(cursor.sum, isOfRates), part);
            } else {
              cursor.readForgetting(steps.get(at).stored());
              addOneKey(
                  cursor.keys().numberOf(key), cursor.sum, divisor(cursor.sum, isOfRates), part);
            }
            epochs[at] = cursor.sum.epochs;
            gaps[at] = cursor.sum.gaps;
            deltas[at] = cursor.sum.delta;
          }
        });
    return new Ranking(
        (int) IntStream.of(epochs).filter(covered -> secondsOf(covered) < stepSeconds).count(),
        LongStream.of(gaps).sum(),
        Math.min(1, DoubleStream.of(deltas).reduce(0, Double::sum)),
        ends.keys(selection.top()));
  }

  private static double divisor(PointSum sum, boolean isOfRates) {
    return isOfRates ? secondsOf(Math.max(1, sum.epochs)) : 1;
  }

  private static double secondsOf(int epochs) {
    return epochs * (Epochs.LENGTH_MS / 1000.0);
  }

  /** Every key that the codec has numbered was listed by some point. */
  private static void addAllKeys(StepCursor cursor, double divisor, KeyPercentiles.Part part) {
    PointSum sum = cursor.sum;
    part.point(sum.unlistedUpper() / divisor, cursor.keys().keyCount());
    for (int number : sum.listed()) {
      part.list(number, sum.lower(number) / divisor, sum.upper(number) / divisor);
    }
  }

  private static void addOneKey(
      int number, PointSum sum, double divisor, KeyPercentiles.Part part) {
    part.point(sum.unlistedUpper() / divisor, sum.lists(number) ? 1 : part.keys());
    if (sum.lists(number)) {
      part.list(0, sum.lower(number) / divisor, sum.upper(number) / divisor);
    }
  }

  /** Gives each thread a stretch of the steps, and throws the failure of the earliest stretch. */
  private void inParts(Stretch stretch) throws IOException {
    int parts = Math.min(threads, steps.size());
    List<Future<?>> results = new ArrayList<>();
    try (ExecutorService pool = Executors.newThreadPerTaskExecutor(THREADS)) {
      for (int part = 0; part < parts; part++) {
        int from = steps.size() * part / parts;
        int to = steps.size() * (part + 1) / parts;
        results.add(
            pool.submit(
                () -> {
                  stretch.read(new StepCursor(files), from, to);
                  return null;
                }));
      }
    }
    for (Future<?> result : results) {
      if (result.state() != Future.State.SUCCESS) {
        switch (result.exceptionNow()) {
          case IOException e -> throw e;
          case RuntimeException e -> throw e;
          case Throwable e -> throw new IllegalStateException(e);
        }
      }
    }
  }
}
