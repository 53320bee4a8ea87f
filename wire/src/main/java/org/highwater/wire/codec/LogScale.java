package org.highwater.wire.codec;

/** A quantity in one byte: code 0 is 0, and code {@code c} is about {@code 2^((c - 1) / 4)}. */
public final class LogScale {
  public static final int MAX_CODE = 249;

  private static final long[] VALUES = new long[256];

  static {
    for (int code = 1; code < VALUES.length; code++) {
      VALUES[code] = (long) StrictMath.pow(2, (Math.min(code, MAX_CODE) - 1) / 4.0);
    }
  }

  private LogScale() {}

  public static long value(int code) {
    return VALUES[code];
  }

  /** The highest code whose value is not above the one given. */
  public static int floor(long value) {
    if (value <= 0) {
      return 0;
    }
    int code = 4 * (63 - Long.numberOfLeadingZeros(value)) + 1;
    while (code < MAX_CODE && VALUES[code + 1] <= value) {
      code++;
    }
    return code;
  }
}
