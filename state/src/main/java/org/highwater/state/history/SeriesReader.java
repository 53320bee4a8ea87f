package org.highwater.state.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.StoredKey;
import org.highwater.core.history.Percentile;
import org.highwater.core.history.Point;
import org.highwater.core.history.Resolution;
import org.highwater.state.message.SeriesRun;
import org.highwater.state.message.StepId;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of one series, once. A point is always added up from the same stored steps, in the
 * same order, so it is the same at any time and on any coordinator.
 */
public final class SeriesReader {
  /** Of files, which take a few seconds to read. A month of 2,000 keys is about 200 MB. */
  private static final long MAX_BYTES = 600L << 20;

  /** In one reply, which then has about 24 MB. */
  private static final int MAX_LISTED_KEYS = 300_000;

  /** These three hold a percentile to about 250 MB of memory and a few seconds. */
  private static final int MAX_DIFFERENT_KEYS = 200_000;

  private static final long MAX_KEPT_VALUES = 10_000_000;
  private static final long MAX_VALUES = 200_000_000;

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

  private final StepFiles files;
  private final List<Step> steps = new ArrayList<>();
  private final List<Double> omittedUppers = new ArrayList<>();
  private final PointSum sum = new PointSum();
  private StepCodec codec = new StepCodec();
  private @Nullable StepId openFile;
  private Map<Long, ByteString> openSteps = Map.of();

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
    this.files = files;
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
    List<Point> points = new ArrayList<>();
    int listed = 0;
    for (Step step : steps) {
      if (codec.keyCount() > MAX_DIFFERENT_KEYS) {
        codec = new StepCodec();
      }
      read(step);
      List<ListedKey> keys = keysOfPoint(selection);
      omittedUppers.add(upperBeside(keys));
      if ((listed += keys.size()) > MAX_LISTED_KEYS) {
        throw new TooMuchException(
            "its points list over %d keys in all: give top or key, a longer step or a shorter range"
                .formatted(MAX_LISTED_KEYS));
      }
      long startMs = step.minute() * Resolution.MS_A_MINUTE;
      points.add(new Point(startMs, sum.epochs, sum.gaps, sum.delta, sum.unlistedUpper(), keys));
    }
    return points;
  }

  /** For each of those points, the most that a key can have which it was returned without. */
  public List<Double> omittedUppers() {
    return omittedUppers;
  }

  private double upperBeside(List<ListedKey> keys) {
    BitSet shown = new BitSet();
    keys.forEach(key -> shown.set(codec.numberOf(key.key())));
    double upper = sum.unlistedUpper();
    for (int number : sum.listed()) {
      if (!shown.get(number)) {
        upper = Math.max(upper, sum.upper(number));
      }
    }
    return upper;
  }

  private List<ListedKey> keysOfPoint(Selection selection) {
    int[] wanted = wanted(selection);
    int count = Math.min(wanted.length, selection.top());
    if (count == 0) {
      return List.of();
    }
    OrderStatistic edge = new OrderStatistic(wanted.length - count + 1, wanted.length);
    for (int number : wanted) {
      edge.add(sum.estimate(number));
    }
    double least = edge.value();
    List<ListedKey> keys = new ArrayList<>();
    for (int number : wanted) {
      if (sum.estimate(number) >= least) {
        keys.add(
            new ListedKey(
                codec.key(number), sum.estimate(number), sum.lower(number), sum.upper(number)));
      }
    }
    keys.sort(
        Comparator.comparingDouble(ListedKey::estimate)
            .reversed()
            .thenComparing(key -> StoredKey.write(key.key())));
    return List.copyOf(keys.subList(0, count));
  }

  /** The numbers of those of the point's keys that are selected. */
  private int[] wanted(Selection selection) {
    return selection.key() == null
        ? sum.listed()
        : IntStream.of(codec.numberOf(selection.key())).filter(sum::lists).toArray();
  }

  /**
   * If every sum lies in its interval, the kth smallest lies between the kth smallest lower end and
   * the kth smallest upper end. Either can be reached, so no narrower interval is true.
   *
   * @param percent above 0, and at most 100
   */
  public Percentile percentile(BigDecimal percent, Selection selection) throws IOException {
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
    KeyPercentiles ends = new KeyPercentiles(rank, count);
    long gaps = 0;
    double delta = 0;
    for (int point = 0; point < count; point++) {
      read(steps.get(point));
      if (codec.keyCount() > (selection.key() == null ? mostKeys : 5L * MAX_DIFFERENT_KEYS)) {
        throw new TooMuchException(
            "this range has too many different keys for a percentile: give key, or a shorter range");
      }
      gaps += sum.gaps;
      delta += sum.delta;
      addPoint(ends, selection);
    }
    List<Percentile.Key> keys = new ArrayList<>();
    for (int at = 0; at < ends.keys(); at++) {
      int number = selection.key() == null ? at : codec.numberOf(selection.key());
      keys.add(new Percentile.Key(codec.key(number), ends.lower(at), ends.upper(at)));
    }
    keys.sort(Comparator.comparingDouble(Percentile.Key::upper).reversed());
    return new Percentile(
        count, gaps, Math.min(1, delta), keys.subList(0, Math.min(keys.size(), selection.top())));
  }

  /**
   * Every key that the codec has numbered was listed by some point. A selected one becomes key 0.
   */
  private void addPoint(KeyPercentiles ends, Selection selection) {
    int[] wanted = wanted(selection);
    boolean isAll = selection.key() == null;
    ends.point(
        sum.unlistedUpper(), isAll ? codec.keyCount() : Math.max(ends.keys(), wanted.length));
    for (int number : wanted) {
      ends.list(isAll ? number : 0, sum.lower(number), sum.upper(number));
    }
  }

  private void read(Step step) throws IOException {
    sum.clear();
    for (StepId stored : step.stored()) {
      StepId file = StepFiles.fileOf(stored);
      if (!file.equals(openFile)) {
        openSteps = files.read(file);
        openFile = file;
      }
      ByteString content = openSteps.get(stored.getMinute());
      if (content == null) {
        throw new LackingException(stored);
      }
      codec.read(content, sum);
      if (sum.size() > MAX_LISTED_KEYS) {
        throw new TooMuchException("one step has too many different keys: ask for shorter steps");
      }
    }
  }
}
