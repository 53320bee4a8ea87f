package org.highwater.language;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.language.grammar.QueryLanguageParser.AmountContext;

/**
 * Numbers such as {@code 2000}, {@code 1.5G}, {@code 1e-6} and {@code 0.1%}. The point is moved in
 * decimal, so that {@code 7%} is exactly JSON's {@code 0.07} and printing loses nothing.
 */
final class Amounts {
  private static final String SUFFIXES = "kMGT";
  private static final Pattern NUMBER =
      Pattern.compile(
          "([0-9]{1,40}(?:\\.[0-9]{1,40})?|\\.[0-9]{1,40})([eE][+-]?[0-9]{1,3})?([kKMGT])?");

  private Amounts() {}

  static double parse(AmountContext amount, String path) {
    Matcher number = NUMBER.matcher(amount.WORD().getText());
    if (!number.matches()) {
      throw new QueryTextException(
          path,
          amount.start,
          Spelling.quote(amount.start) + " is not a number",
          "Write it like 2000, 0.5, 1e-6 or, for powers of 1000, 5k, 5M, 5G or 5T."
              + " A threshold is in bytes, packets or values for each 5-second epoch.");
    }
    String exponent = number.group(2) == null ? "" : number.group(2);
    int thousands =
        number.group(3) == null ? 0 : SUFFIXES.indexOf(number.group(3).replace('K', 'k')) + 1;
    return new BigDecimal(number.group(1) + exponent)
        .scaleByPowerOfTen(3 * thousands - (amount.percent == null ? 0 : 2))
        .doubleValue();
  }

  static String percent(double fraction) {
    return text(BigDecimal.valueOf(fraction).scaleByPowerOfTen(2)) + "%";
  }

  static String plain(double value) {
    return text(BigDecimal.valueOf(value));
  }

  /** With a suffix from a million up, where that needs no more than three decimals. */
  static String count(double value) {
    for (int thousands = SUFFIXES.length(); thousands >= 2; thousands--) {
      BigDecimal scaled = BigDecimal.valueOf(value).scaleByPowerOfTen(-3 * thousands);
      if (scaled.compareTo(BigDecimal.ONE) >= 0) {
        boolean isShort = scaled.stripTrailingZeros().scale() <= 3 && value < 1e18;
        return isShort ? text(scaled) + SUFFIXES.charAt(thousands - 1) : plain(value);
      }
    }
    return plain(value);
  }

  private static String text(BigDecimal number) {
    BigDecimal digits = number.stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    return exponent >= -4 && exponent < 18
        ? digits.toPlainString()
        : digits.scaleByPowerOfTen(-exponent).toPlainString() + "e" + exponent;
  }
}
