package org.highwater.lab.firstmessage;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.List;
import java.util.function.LongPredicate;
import org.highwater.core.bound.Bound;
import org.highwater.core.bound.ListingCutoff;

/** The epsilon that one query can state when it knows only a range of each key's observation. */
final class RangeListing {
  private final Bound bound;
  private final double threshold;
  private final long cutoff;
  private final Long2DoubleMap lowers = new Long2DoubleOpenHashMap();
  private final Long2DoubleMap uppers = new Long2DoubleOpenHashMap();

  /**
   * @param cutoff the exact merge's. No key that is sure to be below it is listed
   */
  RangeListing(Bound bound, double threshold, long cutoff) {
    this.bound = bound;
    this.threshold = threshold;
    this.cutoff = cutoff;
  }

  /** Lists each key if that costs less than leaving it out. Widths count as in the product. */
  double epsilon(List<KeyRanges.Range> ranges, long unsent) {
    long mostUnlisted = unsent;
    double epsilon = 0;
    for (KeyRanges.Range range : ranges) {
      if (range.most() < cutoff) {
        mostUnlisted = Math.max(mostUnlisted, range.most());
      } else {
        epsilon = Math.max(epsilon, Math.min(ifListed(range), ifUnlisted(range.most())));
      }
    }
    return Math.max(epsilon, ifUnlisted(mostUnlisted));
  }

  /**
   * The widest range with which a key can be decided within this epsilon wherever it lies, leaving
   * widths aside. It is negative if not even exact counts are enough.
   */
  long headroom(double epsilon) {
    long mayBeListed = least(seen -> lower(seen) >= (1 - epsilon) * threshold);
    long mustBeListed = least(seen -> bound.upper(seen) > (1 + epsilon) * threshold);
    return mustBeListed - Math.max(1, mayBeListed);
  }

  private long least(LongPredicate rising) {
    long low = 0;
    long high = 4 * cutoff + 4;
    while (low < high) {
      long middle = low + (high - low) / 2;
      if (rising.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  double lower(long least) {
    return lowers.computeIfAbsent(least, bound::lower);
  }

  double upper(long most) {
    return Math.min(Math.floor(bound.most()), uppers.computeIfAbsent(most, bound::upper));
  }

  private double ifListed(KeyRanges.Range range) {
    double upper = upper(range.most());
    double lower = Math.min(upper, lower(range.least()));
    double estimate = Math.clamp(bound.estimate(range.seen()), lower, upper);
    double width = (upper - lower) / Math.max(threshold, estimate);
    return Math.max(1 - lower / threshold, width / ListingCutoff.WIDTH_FACTOR);
  }

  private double ifUnlisted(long most) {
    return upper(most) / threshold - 1;
  }
}
