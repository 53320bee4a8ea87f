package org.highwater.wire.codec;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * Adds up multiples of a quarter without rounding, so that the result does not depend on their
 * order. It is a fixed-point accumulator whose 32-bit digits each have room for their carries.
 */
public final class ExactSum {
  private static final int DIGIT_BITS = 32;
  private static final long DIGIT = (1L << DIGIT_BITS) - 1;
  private static final int SIGNIFICAND_BITS = 52;

  /** In quarters, the lowest first. */
  private final long[] digits = new long[5];

  /**
   * @param value a multiple of a quarter from 0 to 2^127. At most 2^31 may be added
   */
  public void add(double value) {
    if (4 * value <= DIGIT) {
      digits[0] += (long) (4 * value);
      return;
    }
    int shift = Math.max(0, Math.getExponent(4 * value) - SIGNIFICAND_BITS);
    long significand = (long) (shift == 0 ? 4 * value : Math.scalb(4 * value, -shift));
    int first = shift / DIGIT_BITS;
    long upper = significand >>> (DIGIT_BITS - shift % DIGIT_BITS);
    digits[first] += (significand << (shift % DIGIT_BITS)) & DIGIT;
    digits[first + 1] += upper & DIGIT;
    digits[first + 2] += upper >>> DIGIT_BITS;
  }

  public void add(ExactSum others) {
    Arrays.setAll(digits, place -> digits[place] + others.digits[place]);
  }

  /** The nearest double. */
  public double value() {
    BigInteger quarters = BigInteger.ZERO;
    for (int place = digits.length - 1; place >= 0; place--) {
      quarters = quarters.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(digits[place]));
    }
    return quarters.doubleValue() / 4;
  }

  public void write(ByteSink sink) {
    Arrays.stream(digits).forEach(sink::varint);
  }

  public void read(ByteSource source) {
    Arrays.setAll(digits, _ -> source.varint());
  }
}
