package org.highwater.core.query;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import org.highwater.core.time.Epochs;

/**
 * Converts between the bytes or packets of one epoch, which the API uses, and the bits or packets a
 * second that operators use. A distinct count has no rate, and is left as it is.
 */
public final class Rates {
  private static final String[] PREFIXES = {"", "k", "M", "G", "T", "P", "E"};
  private static final MathContext DIGITS = new MathContext(3);
  private static final double EPOCH_SECONDS = Epochs.LENGTH_MS / 1000.0;
  private static final double UNBOUNDED = 1e19;

  private Rates() {}

  public static double perEpoch(Measure.Kind measure, double rate) {
    return switch (measure) {
      case BYTES -> rate * EPOCH_SECONDS / Byte.SIZE;
      case PACKETS -> rate * EPOCH_SECONDS;
      case DISTINCT -> rate;
    };
  }

  public static double perSecond(Measure.Kind measure, double perEpoch) {
    return perEpoch / perEpoch(measure, 1);
  }

  /** The rate of a value that is counted over the query's whole window. */
  public static double perSecond(Query query, double perWindow) {
    return query.measure().isDistinct()
        ? perWindow
        : perSecond(query.measure().kind(), perWindow / query.windowEpochs());
  }

  /** {@code bps}, {@code pps}, or nothing. */
  public static String unit(Measure.Kind measure) {
    return switch (measure) {
      case BYTES -> "bps";
      case PACKETS -> "pps";
      case DISTINCT -> "";
    };
  }

  /** A value of the query for a person, as a rate over its whole window unless it is distinct. */
  public static String format(Query query, double perWindow) {
    boolean isCount = query.measure().isDistinct() || perWindow >= UNBOUNDED;
    return format(query.measure().kind(), isCount ? perWindow : perWindow / query.windowEpochs());
  }

  /** An epoch's value for a person: {@code 12.3 Gbps}, {@code 100 kpps} or {@code 2,150}. */
  public static String format(Measure.Kind measure, double perEpoch) {
    if (perEpoch >= UNBOUNDED) {
      return "unbounded";
    }
    if (measure == Measure.Kind.DISTINCT) {
      return String.format(Locale.ROOT, "%,.0f", perEpoch);
    }
    BigDecimal rate = BigDecimal.valueOf(perSecond(measure, perEpoch)).round(DIGITS);
    int thousands = Math.max(0, (rate.precision() - rate.scale() - 1) / 3);
    return rate.movePointLeft(3 * thousands).stripTrailingZeros().toPlainString()
        + " "
        + PREFIXES[thousands]
        + unit(measure);
  }
}
