package org.highwater.core.query;

/**
 * Unsigned 32-bit numbers, such as interface indexes, from {@code low} to {@code high} inclusive.
 */
public record WideRange(long low, long high) {
  public static WideRange of(Range range) {
    return new WideRange(range.low(), range.high());
  }

  public boolean contains(long value) {
    return low <= value && value <= high;
  }

  Range narrow() {
    return new Range(Math.toIntExact(low), Math.toIntExact(high));
  }
}
