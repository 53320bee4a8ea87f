package org.highwater.admission.decision;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.DoublePredicate;

/** The thresholds and epsilons that admission offers or chooses: ten to each power of ten. */
final class RoundNumbers {
  static final double LOOSEST_EPSILON = 0.9;
  static final double LARGEST_SHARE = 0.9;
  static final double LARGEST_ABSOLUTE = 1e18;

  private static final int[] DIGITS = {10, 12, 15, 20, 25, 30, 40, 50, 60, 80};

  private RoundNumbers() {}

  /** Returns those above the one and up to the other, rising. */
  static List<Double> between(double above, double most) {
    List<Double> numbers = new ArrayList<>();
    for (int power = (int) Math.max(-18, Math.log10(above) - 2); power < 18; power++) {
      for (int digits : DIGITS) {
        double number = BigDecimal.valueOf(digits, -power).doubleValue();
        if (number > above && number <= most) {
          numbers.add(number);
        }
      }
    }
    return numbers;
  }

  /**
   * Finds the first candidate that fits, by a galloping search, if all later ones fit too. Whatever
   * it returns has been tried and fits, even where they do not.
   */
  static OptionalDouble firstThat(List<Double> candidates, DoublePredicate fits) {
    int bad = -1;
    int good = -1;
    for (int stride = 4; good < 0; stride += stride / 2) {
      int next = Math.min(candidates.size() - 1, bad + stride);
      if (next == bad) {
        return OptionalDouble.empty();
      } else if (fits.test(candidates.get(next))) {
        good = next;
      } else {
        bad = next;
      }
    }
    while (good - bad > 1) {
      int middle = (good + bad) / 2;
      if (fits.test(candidates.get(middle))) {
        good = middle;
      } else {
        bad = middle;
      }
    }
    return OptionalDouble.of(candidates.get(good));
  }
}
