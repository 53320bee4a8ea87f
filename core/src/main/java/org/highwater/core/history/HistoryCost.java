package org.highwater.core.history;

import java.util.Arrays;
import org.highwater.core.query.Query;

/** What a series takes of each coordinator's disk once it is full. journal/history.md has sizes. */
public final class HistoryCost {
  /** A step always has room for so many keys, so that a short burst shows in a quiet series. */
  public static final int FEWEST_KEYS = 100;

  /** A step never has more different keys. */
  public static final int MAX_KEYS = 50_000;

  /** Nor more bytes. An entry of the log may have 16 MB, and one minute ends up to three steps. */
  public static final int MAX_STEP_BYTES = 5_000_000;

  private static final int STEP_BYTES = 80;

  /** A key's lower end, width and estimate. */
  private static final int AMOUNTS_BYTES = 12;

  /** The compressed text of one field of a key. */
  private static final int FIELD_BYTES = 6;

  private HistoryCost() {}

  /** If every step has so many keys. */
  public static double bytes(Query query, double keys) {
    return steps(query) * (STEP_BYTES + keys * keyBytes(query));
  }

  /** How many keys a step may have, of a series that has reserved so much. */
  public static int keysFor(Query query, long bytes) {
    double keys = ((double) bytes / steps(query) - STEP_BYTES) / keyBytes(query);
    return (int) Math.max(FEWEST_KEYS, keys);
  }

  private static int keyBytes(Query query) {
    return AMOUNTS_BYTES + FIELD_BYTES * query.key().size();
  }

  /** How many steps a full series has. */
  public static int steps(Query query) {
    return steps(query, Long.MAX_VALUE);
  }

  /** How many it has once it covers so many minutes. */
  public static int steps(Query query, long minutes) {
    return Arrays.stream(Resolution.values())
        .mapToInt(
            each ->
                (int)
                        Math.min(
                            minutes,
                            (long) each.daysKept(query.keepDays()) * Resolution.MINUTES_A_DAY)
                    / each.minutes())
        .sum();
  }
}
