package org.highwater.core.query;

import java.util.function.UnaryOperator;

/**
 * One field of a key. Addresses are grouped by a prefix length for each family; other fields have
 * both lengths 0.
 *
 * @param asPrefix whether the query wrote a length, so that answers show {@code address/length}
 * @param list unless empty, the part is not the address but its label in this prefix list, and both
 *     lengths are 0
 */
public record KeyPart(Field field, int v4Length, int v6Length, boolean asPrefix, String list) {
  public KeyPart(Field field, int v4Length, int v6Length, boolean asPrefix) {
    this(field, v4Length, v6Length, asPrefix, "");
  }

  public static KeyPart whole(Field field) {
    return field.isAddress() ? new KeyPart(field, 32, 128, false) : new KeyPart(field, 0, 0, false);
  }

  public static KeyPart prefix(Field field, int v4Length, int v6Length) {
    return new KeyPart(field, v4Length, v6Length, true);
  }

  public static KeyPart label(Field address, String list) {
    return new KeyPart(address, 0, 0, false, list);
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
   * As a query writes it: {@code dst_ip}, {@code dst_ip/24}, {@code dst_ip/24/56} or {@code
   * dst_ip@customers}.
   */
  @Override
  public String toString() {
    if (!asPrefix) {
      return field.label() + (isLabel() ? "@" + list : "");
    }
    return field.label() + "/" + v4Length + (v6Length == 2 * v4Length ? "" : "/" + v6Length);
  }
}
