package org.highwater.aggregation.tune;

/** What a {@link Volume} adds up. The first three are kept for each measurement. */
enum Quantity {
  /** A sum's matching bytes or packets. */
  MATCHED,
  /** The reports that a distinct count would have made at its planned level. */
  DEMAND,
  /** A distinct count's different pairs, at least, counted at each switch that they enter at. */
  PAIRS,
  BYTES,
  PACKETS,
  REPORTS,
  /**
   * Forecasts of the epoch's bytes at light switches, at all others, and at those short of
   * counters.
   */
  LIGHT_BYTES,
  BUSY_BYTES,
  SHORT_BYTES;

  private static final int COUNT = values().length;

  /** No plan has so high an id, and the key of a higher one would overflow. */
  static final long MAX_MEASUREMENT = Long.MAX_VALUE / COUNT - 1;

  /** Keys rise with the measurement's id. */
  long key(long measurement) {
    return measurement * COUNT + ordinal();
  }

  long key() {
    return key(0);
  }
}
