package org.highwater.core.query;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One field of a key. Addresses are grouped by a prefix length for each family; other fields have
 * both lengths 0.
 *
 * @param asPrefix whether the query wrote a length, so that answers show {@code address/length}
 * @param list unless empty, the part is not the address but its label in this prefix list, and both
 *     lengths are 0
 * @param shortest if given, the part is a <em>range of prefixes</em>: switches count by the two
 *     lengths, and an answer may list a prefix of any length from these up to those
 */
public record KeyPart(
    Field field,
    int v4Length,
    int v6Length,
    boolean asPrefix,
    String list,
    @Nullable ShortestLengths shortest) {
  public KeyPart(Field field, int v4Length, int v6Length, boolean asPrefix) {
    this(field, v4Length, v6Length, asPrefix, "", null);
  }

  public static KeyPart whole(Field field) {
    return field.isAddress() ? new KeyPart(field, 32, 128, false) : new KeyPart(field, 0, 0, false);
  }

  public static KeyPart prefix(Field field, int v4Length, int v6Length) {
    return new KeyPart(field, v4Length, v6Length, true);
  }

  public static KeyPart label(Field address, String list) {
    return new KeyPart(address, 0, 0, false, list, null);
  }

  /** The range of prefixes from those lengths up to this part's. */
  public KeyPart rangeFrom(int v4Shortest, int v6Shortest) {
    return new KeyPart(
        field, v4Length, v6Length, true, "", new ShortestLengths(v4Shortest, v6Shortest));
  }

  public boolean isRange() {
    return shortest != null;
  }

  public int longest(boolean v6) {
    return v6 ? v6Length : v4Length;
  }

  /** The same as {@link #longest}, unless it is a range. */
  public int shortest(boolean v6) {
    return shortest == null ? longest(v6) : shortest.of(v6);
  }

  public KeyPart withListRenamed(UnaryOperator<String> names) {
    return isLabel() ? label(field, names.apply(list)) : this;
  }

  public boolean isLabel() {
    return !list.isEmpty();
  }

  /** Its name in alerts and metrics: {@code dst_ip}, or {@code dst_ip_label} for a list's label. */
  public String columnName() {
    return field.label() + (isLabel() ? "_label" : "");
  }

  /** Whether it is bits of the packet's own header, as opposed to a label, a place or a route. */
  public boolean isInHeader() {
    return !isLabel() && field.isInPacket();
  }

  /**
   * As a query writes it: {@code dst_ip}, {@code dst_ip/24}, {@code dst_ip/24/56}, {@code
   * dst_ip/16..32} or {@code dst_ip@customers}.
   */
  @Override
  public String toString() {
    if (!asPrefix) {
      return field.label() + (isLabel() ? "@" + list : "");
    }
    boolean isTwice = v6Length == 2 * v4Length && shortest(true) == 2 * shortest(false);
    return field.label() + lengths(false) + (isTwice ? "" : lengths(true));
  }

  private String lengths(boolean v6) {
    return "/" + (isRange() ? shortest(v6) + ".." : "") + longest(v6);
  }
}
