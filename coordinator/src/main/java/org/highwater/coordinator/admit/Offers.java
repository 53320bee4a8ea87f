package org.highwater.coordinator.admit;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;
import org.highwater.core.query.Query;

/** The nearest round epsilon, and the nearest round threshold, at which a refused query fits. */
final class Offers {
  private static final int[] ROUND_DIGITS = {10, 12, 15, 20, 25, 30, 40, 50, 60, 80};
  private static final double LOOSEST_EPSILON = 0.9;
  private static final double LARGEST_SHARE = 0.9;
  private static final double LARGEST_ABSOLUTE = 1e18;

  private Offers() {}

  static OptionalDouble epsilon(Query query, Predicate<Query> fits) {
    return least(query.epsilon(), LOOSEST_EPSILON, value -> fits.test(query.withEpsilon(value)));
  }

  static OptionalDouble threshold(Query query, Predicate<Query> fits) {
    boolean share = query.threshold().isShare();
    return least(
        Math.max(query.threshold().value(), share ? 0 : 1),
        share ? LARGEST_SHARE : LARGEST_ABSOLUTE,
        value -> fits.test(query.withThreshold(value)));
  }

  /** Whatever it returns has been tried and fits, even where cost does not fall steadily. */
  private static OptionalDouble least(double above, double most, DoublePredicate fits) {
    List<Double> ladder = roundNumbers(above, most);
    int bad = -1;
    int good = -1;
    for (int stride = 4; good < 0; stride += stride / 2) {
      int next = Math.min(ladder.size() - 1, bad + stride);
      if (next == bad) {
        return OptionalDouble.empty();
      } else if (fits.test(ladder.get(next))) {
        good = next;
      } else {
        bad = next;
      }
    }
    while (good - bad > 1) {
      int middle = (good + bad) / 2;
      if (fits.test(ladder.get(middle))) {
        good = middle;
      } else {
        bad = middle;
      }
    }
    return OptionalDouble.of(ladder.get(good));
  }

  private static List<Double> roundNumbers(double above, double most) {
    List<Double> numbers = new ArrayList<>();
    for (int power = (int) Math.max(-18, Math.log10(above) - 2); power < 18; power++) {
      for (int digits : ROUND_DIGITS) {
        double number = BigDecimal.valueOf(digits, -power).doubleValue();
        if (number > above && number <= most) {
          numbers.add(number);
        }
      }
    }
    return numbers;
  }
}
