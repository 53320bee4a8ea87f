package org.highwater.language;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Rates;
import org.highwater.language.grammar.QueryLanguageParser.AmountContext;
import org.highwater.language.grammar.QueryLanguageParser.DurationContext;

/**
 * Numbers such as {@code 2000}, {@code 1.5G}, {@code 1e-6} and {@code 0.1%}, and rates such as
 * {@code 10 Gbps}. The point is moved in decimal, so that {@code 7%} is exactly JSON's {@code 0.07}
 * and printing loses nothing.
 */
final class Amounts {
  static final String RATE_HINT =
      "A rate is written as SUM(bytes) > 10 Gbps or SUM(packets) > 100 kpps. A threshold without a"
          + " unit is in bytes, packets or values for each 5-second epoch, or for the whole window after OVER.";

  static final String WINDOW_HINT =
      "Write a multiple of 5 seconds up to 5 minutes, as in OVER 30s or OVER 1m.";

  private static final String SUFFIXES = "kMGT";
  private static final Pattern NUMBER =
      Pattern.compile(
          "([0-9]{1,40}(?:\\.[0-9]{1,40})?|\\.[0-9]{1,40})([eE][+-]?[0-9]{1,3})?([kKMGT])?");
  private static final Pattern WITH_RATE_UNIT =
      Pattern.compile("(?i)(.{0,100}?)\\h?([kmgt]?)(bps|bit/s|pps|pkt/s)");

  private static final Pattern DURATION =
      Pattern.compile(
          "(?i)(?:([0-9]{1,6}) ?(?:m|mins?|minutes?))? ?(?:([0-9]{1,6}) ?(?:s|secs?|seconds?))?");

  private static final String BYTE_RATE = "B[pP].*";
  private static final String BIT_RATE = "(?i)b.*";

  private Amounts() {}

  /** A number or a percentage. */
  static double parse(AmountContext amount, String path) {
    if (amount.RATE_UNIT() != null) {
      throw new QueryTextException(
          path, amount.stop, "only a threshold can be a rate", "Leave the unit out.");
    }
    return number(amount.WORD().getText(), amount.start, path)
        .scaleByPowerOfTen(amount.percent == null ? 0 : -2)
        .doubleValue();
  }

  /** A number for the whole window, or a rate, which is turned into one. */
  static double parseThreshold(
      AmountContext amount, Measure.Kind measure, int windowEpochs, String path) {
    Matcher rate = WITH_RATE_UNIT.matcher(amount.getText());
    if (!rate.matches()) {
      return parse(amount, path);
    }
    BigDecimal number = number(rate.group(1), amount.start, path);
    if (rate.group(3).matches(BYTE_RATE)) {
      throw new QueryTextException(
          path,
          amount.stop,
          "a capital B stands for bytes, and rates are in bits",
          "Check whether you mean bits or bytes, and write bits a second, as in 10 Gbps.");
    }
    boolean inBits = rate.group(3).matches(BIT_RATE);
    if (measure != (inBits ? Measure.Kind.BYTES : Measure.Kind.PACKETS)) {
      throw new QueryTextException(
          path,
          amount.stop,
          "this unit does not fit the measure",
          measure == Measure.Kind.DISTINCT ? "Write a count like 2000." : RATE_HINT);
    }
    return number
        .scaleByPowerOfTen(powerOfTen(rate.group(2)))
        .multiply(perWindowAtUnitRate(measure, windowEpochs))
        .doubleValue();
  }

  private static BigDecimal number(String text, Token token, String path) {
    return number(text)
        .orElseThrow(
            () ->
                new QueryTextException(
                    path,
                    token,
                    Spelling.quote(token) + " is not a number",
                    "Write it like 2000, 0.5, 1e-6 or, for powers of 1000, 5k, 5M, 5G or 5T. "
                        + RATE_HINT));
  }

  private static Optional<BigDecimal> number(String text) {
    Matcher number = NUMBER.matcher(text);
    if (!number.matches()) {
      return Optional.empty();
    }
    String exponent = number.group(2) == null ? "" : number.group(2);
    return Optional.of(
        new BigDecimal(number.group(1) + exponent).scaleByPowerOfTen(powerOfTen(number.group(3))));
  }

  /** Empty unless the text is a positive number or rate. */
  static Optional<ColumnValue> parseColumnValue(String text) {
    Matcher rate = WITH_RATE_UNIT.matcher(text);
    boolean isRate = rate.matches() && !rate.group(3).matches(BYTE_RATE);
    ColumnValue.Unit unit =
        !isRate
            ? ColumnValue.Unit.AMOUNT
            : rate.group(3).matches(BIT_RATE)
                ? ColumnValue.Unit.BITS_PER_SECOND
                : ColumnValue.Unit.PACKETS_PER_SECOND;
    return number(isRate ? rate.group(1) : text)
        .map(
            number ->
                number.scaleByPowerOfTen(isRate ? powerOfTen(rate.group(2)) : 0).doubleValue())
        .filter(number -> number > 0 && number <= ColumnValue.MAX)
        .map(number -> new ColumnValue(number, unit));
  }

  static String columnValue(ColumnValue value) {
    if (value.unit() == ColumnValue.Unit.AMOUNT) {
      return plain(value.number());
    }
    return withSuffix(BigDecimal.valueOf(value.number()), 1, " ")
            .orElseGet(() -> plain(value.number()) + " ")
        + (value.unit() == ColumnValue.Unit.BITS_PER_SECOND ? "bps" : "pps");
  }

  private static int powerOfTen(String suffix) {
    return suffix == null || suffix.isEmpty()
        ? 0
        : 3 * ("kmgt".indexOf(suffix.toLowerCase(Locale.ROOT)) + 1);
  }

  private static BigDecimal perWindowAtUnitRate(Measure.Kind measure, int windowEpochs) {
    return BigDecimal.valueOf(Rates.perEpoch(measure, 1) * windowEpochs);
  }

  /** As a rate from 1 Mbps or 1 kpps up, where that needs no more than three decimals. */
  static String threshold(double value, Measure.Kind measure, int windowEpochs) {
    if (measure == Measure.Kind.DISTINCT || value >= 1e18) {
      return count(value);
    }
    BigDecimal rate =
        BigDecimal.valueOf(value)
            .divide(perWindowAtUnitRate(measure, windowEpochs), MathContext.DECIMAL128);
    return withSuffix(rate, measure == Measure.Kind.BYTES ? 2 : 1, " ")
        .map(text -> text + Rates.unit(measure))
        .orElseGet(() -> count(value));
  }

  /** From {@code 90s}, {@code 1m30s} or {@code 5 minutes}. */
  static int parseSeconds(DurationContext duration) {
    Matcher parts =
        DURATION.matcher(
            duration.WORD().stream().map(TerminalNode::getText).collect(Collectors.joining(" ")));
    if (!parts.matches()) {
      throw new QueryTextException(
          "window_seconds", duration.start, "expected a number of seconds or minutes", WINDOW_HINT);
    }
    return (parts.group(1) == null ? 0 : 60 * Integer.parseInt(parts.group(1)))
        + (parts.group(2) == null ? 0 : Integer.parseInt(parts.group(2)));
  }

  static String duration(int seconds) {
    return seconds % 60 == 0 ? seconds / 60 + "m" : seconds + "s";
  }

  static String percent(double fraction) {
    return text(BigDecimal.valueOf(fraction).scaleByPowerOfTen(2)) + "%";
  }

  static String plain(double value) {
    return text(BigDecimal.valueOf(value));
  }

  /** With a suffix from a million up, where that needs no more than three decimals. */
  static String count(double value) {
    return value < 1e18
        ? withSuffix(BigDecimal.valueOf(value), 2, "").orElseGet(() -> plain(value))
        : plain(value);
  }

  private static Optional<String> withSuffix(BigDecimal value, int leastThousands, String gap) {
    for (int thousands = SUFFIXES.length(); thousands >= leastThousands; thousands--) {
      BigDecimal scaled = value.scaleByPowerOfTen(-3 * thousands);
      if (scaled.compareTo(BigDecimal.ONE) >= 0) {
        return scaled.stripTrailingZeros().scale() <= 3
            ? Optional.of(text(scaled) + gap + SUFFIXES.charAt(thousands - 1))
            : Optional.empty();
      }
    }
    return Optional.empty();
  }

  private static String text(BigDecimal number) {
    BigDecimal digits = number.stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    return exponent >= -4 && exponent < 18
        ? digits.toPlainString()
        : digits.scaleByPowerOfTen(-exponent).toPlainString() + "e" + exponent;
  }
}
