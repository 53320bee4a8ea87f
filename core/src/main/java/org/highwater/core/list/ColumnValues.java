package org.highwater.core.list;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One column of a prefix list, by label number. It takes 9 bytes for each of the list's labels, and
 * this class owns their layout: a byte for each label, which is 0 for no value or else 1 more than
 * its unit's ordinal, and then a double for each. Immutable.
 */
public final class ColumnValues {
  private static final List<ColumnValue.Unit> UNITS = List.of(ColumnValue.Unit.values());

  private final ByteBuffer encoded;
  private final int labels;

  ColumnValues(byte[] encoded) {
    this.encoded = ByteBuffer.wrap(encoded);
    labels = encoded.length / bytesFor(1);
  }

  static int bytesFor(int labels) {
    return labels * (1 + Double.BYTES);
  }

  /** Leaves out the values of any other labels. */
  static byte[] encode(List<String> labels, Map<String, ColumnValue> values) {
    ByteBuffer encoded = ByteBuffer.allocate(bytesFor(labels.size()));
    for (int row = 0; row < labels.size(); row++) {
      ColumnValue value = values.get(labels.get(row));
      if (value != null) {
        encoded.put(row, (byte) (1 + UNITS.indexOf(value.unit())));
        encoded.putDouble(labels.size() + Double.BYTES * row, value.number());
      }
    }
    return encoded.array();
  }

  /** Empty if the label has no value, and for {@link LabelTable#NONE}. */
  public Optional<ColumnValue> of(int labelNumber) {
    int row = labelNumber - 1;
    int unit = row < 0 ? 0 : encoded.get(row);
    PrefixList.require(unit >= 0 && unit <= UNITS.size());
    return unit == 0
        ? Optional.empty()
        : Optional.of(
            new ColumnValue(encoded.getDouble(labels + Double.BYTES * row), UNITS.get(unit - 1)));
  }

  /** The least value in each unit that it has. */
  List<ColumnValue> least() {
    Map<ColumnValue.Unit, ColumnValue> least = new EnumMap<>(ColumnValue.Unit.class);
    for (int number = 1; number <= labels; number++) {
      of(number)
          .ifPresent(
              value ->
                  least.merge(value.unit(), value, (a, b) -> a.number() <= b.number() ? a : b));
    }
    return List.copyOf(least.values());
  }
}
