package org.highwater.core.answer;

import java.util.Arrays;

/**
 * Owns the limit on the keys that one epoch's answers list. Admission reserves part of it for each
 * query, and a merge keeps within it: a query always gets what it reserved, and those that want
 * more share what is spare by max-min fairness (Bertsekas and Gallager, 1987).
 */
public final class KeyAllowance {
  /** What admission may reserve, and what a merge shares out. About 20 MB of JSON. */
  public static final int KEYS_PER_EPOCH = 200_000;

  /**
   * Beside those, what is kept for the keys that the queries' envelopes have room for. Admission
   * cannot estimate the keys of traffic that it has not seen, so it fits such envelopes to this.
   */
  public static final int KEYS_OF_ENVELOPES = 200_000;

  private KeyAllowance() {}

  /**
   * How many keys each answer may list. Together they list no more than the spare keys and their
   * reservations, and a reservation that is not used goes to the others.
   *
   * @param wanted how many each would list
   */
  public static int[] share(int[] wanted, int[] reserved, long spare) {
    long left = spare;
    int[] beyond = new int[wanted.length];
    for (int i = 0; i < wanted.length; i++) {
      beyond[i] = Math.max(0, wanted[i] - reserved[i]);
      left += Math.max(0, reserved[i] - wanted[i]);
    }
    Arrays.sort(beyond);
    int served = 0;
    while (served < beyond.length && beyond[served] <= left / (beyond.length - served)) {
      left -= beyond[served++];
    }
    long level = served == beyond.length ? Integer.MAX_VALUE : left / (beyond.length - served);
    int[] allowed = new int[wanted.length];
    Arrays.setAll(allowed, i -> (int) Math.min(wanted[i], reserved[i] + level));
    return allowed;
  }
}
