package org.highwater.core.query;

/**
 * One field of a key. Addresses are grouped by a prefix length for each family; other fields have
 * both lengths 0.
 *
 * @param asPrefix whether the query wrote a length, so that answers show {@code address/length}
 */
public record KeyPart(Field field, int v4Length, int v6Length, boolean asPrefix) {
  public static KeyPart whole(Field field) {
    return field.isAddress() ? new KeyPart(field, 32, 128, false) : new KeyPart(field, 0, 0, false);
  }

  public static KeyPart prefix(Field field, int v4Length, int v6Length) {
    return new KeyPart(field, v4Length, v6Length, true);
  }

  /** As a query writes it: {@code dst_ip}, {@code dst_ip/24} or {@code dst_ip/24/56}. */
  @Override
  public String toString() {
    if (!asPrefix) {
      return field.label();
    }
    return field.label() + "/" + v4Length + (v6Length == 2 * v4Length ? "" : "/" + v6Length);
  }
}
