package org.highwater.core.answer;

import java.util.List;
import org.highwater.core.answer.Answer.ListedKey;
import org.jspecify.annotations.Nullable;

/**
 * Where a listed key's true rank lies. A rank is 1 plus the number of strictly larger keys. Both
 * ends follow from the answer's intervals alone, so they hold whenever those do, at no cost in
 * delta. docs/accuracy.md has the proof.
 *
 * @param worst null if any number of unlisted keys could be larger
 */
public record Rank(int best, @Nullable Integer worst) {
  /**
   * Returns the same keys in the same order, each with its rank.
   *
   * @param unlistedUpper no other key's true value is larger
   */
  public static List<ListedKey> addedTo(List<ListedKey> keys, double unlistedUpper) {
    double[] lowers = keys.stream().mapToDouble(ListedKey::lower).sorted().toArray();
    double[] uppers = keys.stream().mapToDouble(ListedKey::upper).sorted().toArray();
    return keys.stream()
        .map(
            key -> {
              int surelyLarger = countAbove(lowers, key.upper());
              int itself = key.upper() > key.lower() ? 1 : 0;
              int possiblyLarger = countAbove(uppers, key.lower()) - itself;
              return key.withRank(
                  new Rank(
                      1 + surelyLarger, unlistedUpper > key.lower() ? null : 1 + possiblyLarger));
            })
        .toList();
  }

  private static int countAbove(double[] rising, double value) {
    int from = 0;
    int to = rising.length;
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (rising[middle] > value) {
        to = middle;
      } else {
        from = middle + 1;
      }
    }
    return rising.length - from;
  }

  /** As a table shows it: {@code 3}, {@code 3-5}, or {@code 3+} if there is no worst. */
  @Override
  public String toString() {
    return best + (worst == null ? "+" : worst == best ? "" : "-" + worst);
  }
}
