package org.highwater.core.query;

import org.jspecify.annotations.Nullable;

/**
 * What a key's value must reach for an answer to list it: a value for the query's whole window, or
 * a share of a sum that is known only when the window has closed.
 */
public sealed interface Threshold {
  /**
   * An answer's epsilon is a count of up to 2⁶³ over its threshold. Below this, that may not fit a
   * double, and no true bound could be stated.
   */
  double LEAST = 1e-280;

  /** The number that the counting is tuned to. It is every key's, unless they go by label. */
  double value();

  /** The number that the query states. By label, it is for the keys that have no value there. */
  double stated();

  /** The column of a prefix list that gives each key its own threshold, if there is one. */
  @Nullable ListColumn byLabel();

  /** The floor under the thresholds that go by label, and under the stated one; 0 without one. */
  double atLeast();

  /** Returns a threshold of the same kind that states another number. */
  Threshold withValue(double other);

  /** Returns a threshold of the same kind by which no key's own is below this. */
  default Threshold raisedTo(double least) {
    return byLabel() == null
        ? withValue(least)
        : new Absolute(Math.max(stated(), least), byLabel(), least);
  }

  /** Whether both are absolute, or both are shares of the same sum. */
  default boolean isSameKindAs(Threshold other) {
    return getClass() == other.getClass();
  }

  static Threshold absolute(double value) {
    return new Absolute(value, null, 0);
  }

  static Threshold shareOfTotal(double share) {
    return new ShareOfTotal(share);
  }

  static Threshold shareOfMatched(double share) {
    return new ShareOfMatched(share);
  }

  /**
   * A value in the query's measure, for its whole window.
   *
   * <p>With a threshold by label, traffic is counted as finely as the least of the keys' thresholds
   * needs. That follows from a version of a prefix list, so the plan {@linkplain #countedAt sets}
   * {@code value} to it for those who count or price the query.
   */
  record Absolute(double value, @Nullable ListColumn byLabel, double stated, double atLeast)
      implements Threshold {
    public Absolute(double value, @Nullable ListColumn byLabel, double atLeast) {
      this(value, byLabel, value, atLeast);
    }

    @Override
    public Threshold withValue(double other) {
      return new Absolute(other, byLabel, atLeast);
    }

    /** Returns this threshold with the counting tuned to {@code least}. */
    public Absolute countedAt(double least) {
      return new Absolute(least, byLabel, stated, atLeast);
    }
  }

  /** A fraction of a sum of traffic, and so the same for every key. */
  sealed interface Share extends Threshold {
    /** What the share is of, as a query writes it. */
    String of();

    @Override
    default double stated() {
      return value();
    }

    @Override
    default @Nullable ListColumn byLabel() {
      return null;
    }

    @Override
    default double atLeast() {
      return 0;
    }
  }

  /** A share of the contributors' whole traffic. */
  record ShareOfTotal(double value) implements Share {
    @Override
    public String of() {
      return "total";
    }

    @Override
    public Threshold withValue(double other) {
      return new ShareOfTotal(other);
    }
  }

  /** A share of the contributors' traffic that passes the filter. */
  record ShareOfMatched(double value) implements Share {
    @Override
    public String of() {
      return "matched";
    }

    @Override
    public Threshold withValue(double other) {
      return new ShareOfMatched(other);
    }
  }
}
