package org.highwater.core.revocation;

import java.math.BigInteger;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says that the certificates with one serial number are refused for good.
 *
 * @param signature the authority's, in Base64, or empty if it has not signed. Nothing here has
 *     checked it
 */
public record Revocation(BigInteger serial, String signature) {
  /** The shortest signature has about 90 characters, and one by RSA with 8,192 bits has 1,368. */
  private static final Pattern SIGNED =
      Pattern.compile("(\\p{XDigit}{1,42}) ([A-Za-z0-9+/=]{64,1400})");

  public static Revocation unsigned(BigInteger serial) {
    return new Revocation(serial, "");
  }

  /** Reads the {@link #line} of a signed one. */
  public static Optional<Revocation> parseSigned(String line) {
    Matcher parts = SIGNED.matcher(line);
    return parts.matches()
        ? Optional.of(new Revocation(new BigInteger(parts.group(1), 16), parts.group(2)))
        : Optional.empty();
  }

  public boolean isSigned() {
    return !signature.isEmpty();
  }

  /** The serial number in hexadecimal. */
  public String hex() {
    return serial.toString(16);
  }

  /** Its form in files and messages: the serial number, and then any signature. */
  public String line() {
    return isSigned() ? hex() + " " + signature : hex();
  }
}
