package org.highwater.agent.count.table;

/**
 * The 64 bits of a sum's entry: its count in the low 52, and above them a bound on what its key had
 * lost to the {@link TokenBuckets} before it got the entry. That bound is a float of 12 bits,
 * rounded up by at most a 64th. Adding a weight to the value adds it to the count.
 */
public final class EntryValue {
  /**
   * No count is sampled up to more. An epoch's traffic is under 2^50, so a count overflows with a
   * chance below 2^-200.
   */
  public static final double MAX_SAMPLING_THRESHOLD = 0x1p44;

  public static final long MAX_LOSS = 1L << 60;

  private static final int COUNT_BITS = 52;

  /** Of a double's 52 bits of mantissa, all but 6. */
  private static final int DROPPED_BITS = 46;

  private static final long ONE_HALF = Double.doubleToRawLongBits(0.5);

  private EntryValue() {}

  public static long of(long count, long lostBefore) {
    double lost = Math.nextUp(Math.max(0.5, (double) lostBefore));
    long code = ((Double.doubleToRawLongBits(lost) - ONE_HALF) >>> DROPPED_BITS) + 1;
    return code << COUNT_BITS | count;
  }

  public static long count(long value) {
    return value & ((1L << COUNT_BITS) - 1);
  }

  /** 0 for a value that is a plain count. */
  public static long lostBefore(long value) {
    // The float is strictly above the loss, which is a whole number.
    double above = Double.longBitsToDouble(ONE_HALF + (value >>> COUNT_BITS << DROPPED_BITS));
    return (long) Math.ceil(above) - 1;
  }
}
