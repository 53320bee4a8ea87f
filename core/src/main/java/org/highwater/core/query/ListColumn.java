package org.highwater.core.query;

import java.util.List;
import java.util.stream.Stream;

/**
 * A column of a prefix list, looked up by an address: {@code dst_ip@customers.limit}.
 *
 * @param field the source or the destination address
 */
public record ListColumn(Field field, String list, String column) {
  /** A column's name has no dot, since a list's may. */
  public static final String NAME = "[A-Za-z0-9][A-Za-z0-9_-]{0,63}";

  /** The part of a record whose label chooses the row. */
  public KeyPart part() {
    return KeyPart.label(field, list);
  }

  /** Where the key has that label, or else the whole address; -1 if it has neither. */
  public int positionIn(List<KeyPart> key) {
    return Stream.of(part(), KeyPart.whole(field), KeyPart.prefix(field, 32, 128))
        .mapToInt(key::indexOf)
        .filter(position -> position >= 0)
        .findFirst()
        .orElse(-1);
  }

  @Override
  public String toString() {
    return part() + "." + column;
  }
}
