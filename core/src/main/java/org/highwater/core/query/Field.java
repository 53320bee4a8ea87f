package org.highwater.core.query;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * The fields of a traffic record that a query can group by, or count the distinct values of.
 *
 * <p>Plans, on the wire and on disk, name a field by its ordinal, so a new field goes last.
 * CONTRIBUTING.md has the steps for adding one.
 */
public enum Field {
  SRC_IP,
  DST_IP,
  SRC_PORT,
  DST_PORT,
  PROTO,
  /** The id of the switch where the traffic entered. */
  DEVICE,
  /** The index of the interface by which it entered that switch; 0 if the source does not say. */
  IN_IF;

  /** Every field's {@link #label}, in order. */
  public static List<String> labels() {
    return Arrays.stream(values()).map(Field::label).toList();
  }

  public boolean isAddress() {
    return this == SRC_IP || this == DST_IP;
  }

  /** The name in JSON and in query text. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
