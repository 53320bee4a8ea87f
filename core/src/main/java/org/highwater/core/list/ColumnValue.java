package org.highwater.core.list;

import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Rates;

/**
 * What a prefix list's column holds for one label: a threshold, as an amount or as a rate.
 *
 * @param number positive and at most {@link #MAX}
 */
public record ColumnValue(double number, Unit unit) {
  /** Far above any traffic, and low enough that a rate over any window stays finite. */
  public static final double MAX = 1e300;

  /** Stored by ordinal. */
  public enum Unit {
    /** Bytes, packets or distinct values in a query's whole window. */
    AMOUNT,
    BITS_PER_SECOND,
    PACKETS_PER_SECOND
  }

  public ColumnValue {
    if (!(number > 0 && number <= MAX)) {
      throw new IllegalArgumentException("a column's value must be positive and finite");
    }
  }

  /** Whether it can be a threshold on this measure. */
  public boolean suits(Measure.Kind measure) {
    return switch (unit) {
      case AMOUNT -> true;
      case BITS_PER_SECOND -> measure == Measure.Kind.BYTES;
      case PACKETS_PER_SECOND -> measure == Measure.Kind.PACKETS;
    };
  }

  /** As the threshold of a query whose measure it {@link #suits}. */
  public double thresholdOf(Query query) {
    return unit == Unit.AMOUNT
        ? number
        : Rates.perEpoch(query.measure().kind(), number) * query.windowEpochs();
  }
}
