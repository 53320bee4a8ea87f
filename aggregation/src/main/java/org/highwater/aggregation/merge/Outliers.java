package org.highwater.aggregation.merge;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.frame.Summary;

/**
 * Finds the switches whose declared error stands out among one participant's, for one measurement.
 * It keeps the two largest values of each figure that a bound depends on. Being an outlier has no
 * effect of its own: it only gives {@link Exclusions} the figures to judge that switch by.
 */
final class Outliers {
  /** A switch with at most twice another's slack or variance adds little to the error. */
  private static final double MAX_RATIO = 2;

  /** The largest value of one figure, and the largest at any other switch. */
  private static final class TopTwo {
    int device = -1;
    double first;
    double second;

    void add(double value, int from) {
      if (value > first) {
        second = from == device ? second : first;
        first = value;
        device = from;
      } else if (value > second && from != device) {
        second = value;
      }
    }
  }

  private final TopTwo slack = new TopTwo();
  private final TopTwo variance = new TopTwo();
  private final TopTwo recordThresholdCode = new TopTwo();
  private final TopTwo evictionThresholdCode = new TopTwo();
  private final TopTwo level = new TopTwo();

  void addLevel(int value, int device) {
    level.add(value, device);
  }

  void add(Summary summary, int device) {
    slack.add((double) summary.slack(), device);
    variance.add(summary.variance(), device);
    recordThresholdCode.add(summary.recordThresholdCode(), device);
    evictionThresholdCode.add(summary.evictionThresholdCode(), device);
  }

  /** At most five, and in a large fleet seldom any. */
  int[] devices() {
    Stream<TopTwo> linear =
        Stream.of(slack, variance).filter(top -> top.first > MAX_RATIO * top.second);
    Stream<TopTwo> coded =
        Stream.of(recordThresholdCode, evictionThresholdCode)
            .filter(
                top ->
                    LogScale.value((int) top.first) > MAX_RATIO * LogScale.value((int) top.second));
    IntStream lone = level.first > level.second ? IntStream.of(level.device) : IntStream.empty();
    return IntStream.concat(Stream.concat(linear, coded).mapToInt(top -> top.device), lone)
        .distinct()
        .toArray();
  }
}
