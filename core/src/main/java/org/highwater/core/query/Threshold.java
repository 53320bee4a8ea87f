package org.highwater.core.query;

/** A value for each epoch, or a share of a sum that is known only when the epoch has closed. */
public record Threshold(Basis basis, double value) {
  /** What {@code value} is relative to. */
  public enum Basis {
    ABSOLUTE,
    /** The contributors' whole traffic. */
    TOTAL,
    /** The contributors' traffic that passes the filter. */
    MATCHED
  }

  public static Threshold absolute(double value) {
    return new Threshold(Basis.ABSOLUTE, value);
  }

  public boolean isShare() {
    return basis != Basis.ABSOLUTE;
  }
}
