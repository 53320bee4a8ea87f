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

  /** Returns a threshold of the same kind that states another number. */
  Threshold withValue(double other);

  /** Whether both are absolute, or both are shares of the same sum. */
  default boolean isSameKindAs(Threshold other) {
    return getClass() == other.getClass();
  }

  static Threshold absolute(double value) {
    return new Absolute(value, null);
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
   * needs. That follows from a version of a prefix list, so the plan {@linkplain #loweredTo lowers}
   * {@code value} to it for those who count or price the query.
   */
  record Absolute(double value, @Nullable ListColumn byLabel, double stated) implements Threshold {
    public Absolute(double value, @Nullable ListColumn byLabel) {
      this(value, byLabel, value);
    }

    @Override
    public Threshold withValue(double other) {
      return new Absolute(other, byLabel);
    }

    /** Returns this threshold for a column whose least value is {@code least}. */
    public Absolute loweredTo(double least) {
      return new Absolute(Math.min(stated, least), byLabel, stated);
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
