package org.highwater.core.json;

import inet.ipaddr.IPAddress;
import inet.ipaddr.IPAddressString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.core.query.Prefix;

/** Reads prefixes, and brings lists of them to one form. */
public final class Prefixes {
  // The address library also reads octal, wildcards, ranges, zones and masks. Other tools read
  // those differently or not at all, so only the plain forms get as far as the library.
  private static final String DECIMAL = "(?:0|[1-9][0-9]{0,2})";
  private static final String V4 = DECIMAL + "(?:\\." + DECIMAL + "){3}";
  private static final String GROUP = "[0-9a-fA-F]{0,4}";
  private static final String V6 = "(?:" + GROUP + ":){2,8}(?:" + V4 + "|" + GROUP + ")";
  private static final Pattern PLAIN =
      Pattern.compile("(" + V4 + "|" + V6 + ")(?:/(" + DECIMAL + "))?");

  private Prefixes() {}

  /** A bare address is a prefix of full length. Host bits are cleared. */
  public static Optional<Prefix> parse(String text) {
    Matcher plain = PLAIN.matcher(text);
    IPAddress address = plain.matches() ? new IPAddressString(plain.group(1)).getAddress() : null;
    if (address == null) {
      return Optional.empty();
    }
    int length = plain.group(2) == null ? address.getBitCount() : Integer.parseInt(plain.group(2));
    if (length > address.getBitCount()) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.wrap(address.getBytes());
    return Optional.of(
        address.isIPv6()
            ? new Prefix(true, bytes.getLong(), bytes.getLong(), length)
            : new Prefix(false, 0, Integer.toUnsignedLong(bytes.getInt()), length));
  }

  /** The fewest prefixes that cover the same addresses, in order. */
  static List<Prefix> canonical(List<Prefix> prefixes) {
    List<Prefix> fewest = new ArrayList<>();
    for (Prefix next : prefixes.stream().sorted(Prefix.WIDEST_FIRST_BY_ADDRESS).toList()) {
      if (!fewest.isEmpty() && last(fewest).contains(next.v6(), next.high(), next.low())) {
        continue;
      }
      while (!fewest.isEmpty() && areHalves(last(fewest), next)) {
        next = parent(fewest.remove(fewest.size() - 1));
      }
      fewest.add(next);
    }
    return fewest;
  }

  /** Whether {@link #canonical} prefixes cover every address of both families. */
  static boolean coverAll(List<Prefix> fewest) {
    return fewest.size() == 2 && fewest.get(0).length() + fewest.get(1).length() == 0;
  }

  private static Prefix last(List<Prefix> prefixes) {
    return prefixes.get(prefixes.size() - 1);
  }

  private static boolean areHalves(Prefix one, Prefix other) {
    return one.length() > 0 && one.length() == other.length() && parent(one).equals(parent(other));
  }

  private static Prefix parent(Prefix prefix) {
    return new Prefix(prefix.v6(), prefix.high(), prefix.low(), prefix.length() - 1);
  }
}
