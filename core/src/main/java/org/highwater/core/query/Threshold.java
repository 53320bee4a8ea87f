package org.highwater.core.query;

import org.jspecify.annotations.Nullable;

/**
 * A value for the query's whole window, or a share of a sum that is known only when the window has
 * closed.
 *
 * <p>With a threshold by label, traffic is counted as finely as the least of the keys' thresholds
 * needs. That follows from a version of a prefix list, so the plan {@linkplain #loweredTo lowers}
 * {@code value} to it for those who count or price the query.
 *
 * @param value what the counting is tuned to, and the threshold of every key unless it is by label
 * @param byLabel for an absolute threshold, the column that gives each key its own
 * @param stated what the query says, which by label is for the keys that have no value there
 */
public record Threshold(Basis basis, double value, @Nullable ListColumn byLabel, double stated) {
  /**
   * An answer's epsilon is a count of up to 2⁶³ over its threshold. Below this, that may not fit a
   * double, and no true bound could be stated.
   */
  public static final double LEAST = 1e-280;

  /** What {@code value} is relative to. */
  public enum Basis {
    ABSOLUTE,
    /** The contributors' whole traffic. */
    TOTAL,
    /** The contributors' traffic that passes the filter. */
    MATCHED
  }

  /** The same for every key. */
  public Threshold(Basis basis, double value) {
    this(basis, value, null);
  }

  public Threshold(Basis basis, double value, @Nullable ListColumn byLabel) {
    this(basis, value, byLabel, value);
  }

  public static Threshold absolute(double value) {
    return new Threshold(Basis.ABSOLUTE, value);
  }

  public boolean isShare() {
    return basis != Basis.ABSOLUTE;
  }

  /** For a column whose least value is this. */
  public Threshold loweredTo(double least) {
    return new Threshold(basis, Math.min(stated, least), byLabel, stated);
  }
}
