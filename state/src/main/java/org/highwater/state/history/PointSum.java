package org.highwater.state.history;

import java.util.Arrays;
import org.highwater.core.bound.ListingCutoff;

/**
 * Adds stored points up to one, by interval arithmetic. A key that a stored point does not list
 * counts there as anything from 0 to that point's {@code unlistedUpper}.
 */
final class PointSum implements StepCodec.Visitor {
  /** A key's estimate, lower and upper end, and the unlisted bounds of the points that list it. */
  private static final int STRIDE = 4;

  int epochs;
  long gaps;
  double delta;

  private double unlistedUpper;
  private double unlistedOfLast;
  private double[] sums = {};
  private boolean[] isListed = {};
  private int[] listed = {};
  private int size;

  void clear() {
    for (int i = 0; i < size; i++) {
      isListed[listed[i]] = false;
    }
    size = 0;
    epochs = 0;
    gaps = 0;
    delta = 0;
    unlistedUpper = 0;
  }

  @Override
  public void point(int moreEpochs, long moreGaps, double moreDelta, double unlisted) {
    epochs += moreEpochs;
    gaps += moreGaps;
    delta = Math.min(1, delta + moreDelta);
    unlistedUpper += unlisted;
    unlistedOfLast = unlisted;
  }

  @Override
  public void key(int number, double estimate, double lower, double upper) {
    if (number >= isListed.length) {
      growFor(number);
    }
    int at = STRIDE * number;
    boolean isFirst = !isListed[number];
    if (isFirst) {
      isListed[number] = true;
      listed[size++] = number;
    }
    sums[at] = isFirst ? estimate : sums[at] + estimate;
    sums[at + 1] = isFirst ? lower : sums[at + 1] + lower;
    sums[at + 2] = isFirst ? upper : sums[at + 2] + upper;
    sums[at + 3] = isFirst ? unlistedOfLast : sums[at + 3] + unlistedOfLast;
  }

  private void growFor(int number) {
    isListed = Arrays.copyOf(isListed, 2 * number + 1);
    listed = Arrays.copyOf(listed, isListed.length);
    sums = Arrays.copyOf(sums, STRIDE * isListed.length);
  }

  /** How many keys it lists. */
  int size() {
    return size;
  }

  /** Their numbers. */
  int[] listed() {
    return Arrays.copyOf(listed, size);
  }

  boolean lists(int number) {
    return number >= 0 && number < isListed.length && isListed[number];
  }

  double estimate(int number) {
    return sums[STRIDE * number];
  }

  double lower(int number) {
    double lower = sums[STRIDE * number + 1];
    return lower - rounding(lower);
  }

  double upper(int number) {
    double listedUpper = sums[STRIDE * number + 2];
    return listedUpper
        + (unlistedUpper - sums[STRIDE * number + 3])
        + rounding(listedUpper + unlistedUpper);
  }

  double unlistedUpper() {
    return unlistedUpper + rounding(unlistedUpper);
  }

  /** Sums of whole numbers are exact in a double, unless they are this large. */
  private static double rounding(double sum) {
    return sum < ListingCutoff.EXACT_BELOW ? 0 : sum * ListingCutoff.ROUNDING;
  }
}
