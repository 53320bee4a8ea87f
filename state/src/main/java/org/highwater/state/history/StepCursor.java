package org.highwater.state.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.history.Point;
import org.highwater.state.history.SeriesReader.Selection;
import org.highwater.state.message.StepId;
import org.jspecify.annotations.Nullable;

/** Reads the points of a series one after another, on one thread, and holds the last one. */
final class StepCursor {
  /** A codec that has numbered more is replaced, where nobody holds on to its numbers. */
  private static final int MAX_REMEMBERED_KEYS = 50_000;

  final PointSum sum = new PointSum();
  private final StepFiles files;
  private StepCodec codec = new StepCodec();
  private @Nullable StepId openFile;
  private Map<Long, ByteString> openSteps = Map.of();

  /**
   * @param omittedUpper the most that a key can have which the point does not list
   */
  record Selected(Point point, double omittedUpper) {}

  StepCursor(StepFiles files) {
    this.files = files;
  }

  /** Adds these steps up to the next point. Keys keep their numbers. */
  void read(List<StepId> steps) throws IOException {
    sum.clear();
    for (StepId step : steps) {
      StepId file = StepFiles.fileOf(step);
      if (!file.equals(openFile)) {
        openSteps = files.read(file);
        openFile = file;
      }
      ByteString content = openSteps.get(step.getMinute());
      if (content == null) {
        throw new SeriesReader.LackingException(step);
      }
      codec.read(content, sum);
      if (sum.size() > SeriesReader.MAX_LISTED_KEYS) {
        throw new SeriesReader.TooMuchException(
            "one step has too many different keys: ask for shorter steps");
      }
    }
  }

  /** As {@link #read}, in bounded memory, since keys may get new numbers. */
  void readForgetting(List<StepId> steps) throws IOException {
    if (codec.keyCount() > Math.max(MAX_REMEMBERED_KEYS, 2 * sum.size())) {
      codec = new StepCodec();
    }
    read(steps);
  }

  StepCodec keys() {
    return codec;
  }

  /** The point that was read last, with the selected keys, the largest first. */
  Selected select(long startMs, Selection selection) {
    int[] listed = sum.listed();
    List<Integer> shown =
        largest(selection.key() == null ? listed : only(selection.key()), selection.top());
    boolean[] isShown = new boolean[codec.keyCount()];
    List<ListedKey> keys = new ArrayList<>();
    for (int number : shown) {
      isShown[number] = true;
      keys.add(
          new ListedKey(
              codec.key(number), sum.estimate(number), sum.lower(number), sum.upper(number)));
    }
    return new Selected(
        new Point(startMs, sum.epochs, sum.gaps, sum.delta, sum.unlistedUpper(), keys),
        upperBeside(listed, isShown));
  }

  private int[] only(List<Object> key) {
    int number = codec.numberOf(key);
    return sum.lists(number) ? new int[] {number} : new int[0];
  }

  private List<Integer> largest(int[] numbers, int top) {
    int count = Math.min(numbers.length, top);
    if (count == 0) {
      return List.of();
    }
    double[] estimates = new double[numbers.length];
    Arrays.setAll(estimates, at -> sum.estimate(numbers[at]));
    OrderStatistic edge = new OrderStatistic(numbers.length - count + 1, numbers.length);
    edge.addAll(estimates, 0, 1, estimates.length);
    List<Integer> found = atLeast(edge.value(), numbers, estimates);
    found.sort(
        Comparator.<Integer>comparingDouble(sum::estimate).reversed().thenComparing(codec::text));
    return found.subList(0, count);
  }

  private static List<Integer> atLeast(double least, int[] numbers, double[] estimates) {
    List<Integer> found = new ArrayList<>();
    for (int at = 0; at < numbers.length; at++) {
      if (estimates[at] >= least) {
        found.add(numbers[at]);
      }
    }
    return found;
  }

  private double upperBeside(int[] listed, boolean[] isShown) {
    double upper = sum.unlistedUpper();
    for (int number : listed) {
      if (!isShown[number] && sum.upper(number) > upper) {
        upper = sum.upper(number);
      }
    }
    return upper;
  }
}
