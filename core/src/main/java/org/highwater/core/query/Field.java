package org.highwater.core.query;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.highwater.core.answer.DeviceSet;

/**
 * The table of the fields that a query can filter by, group by, or count the distinct values of.
 * JSON, query text, plans, keys, the classifier and admission all go by it.
 *
 * <p>Plans, on the wire and on disk, name a field by its ordinal, so a new field goes last.
 * CONTRIBUTING.md has the steps for adding one.
 */
public enum Field {
  SRC_IP(Source.ADDRESS, 0),
  DST_IP(Source.ADDRESS, 0),
  SRC_PORT(Source.HEADER, 16),
  DST_PORT(Source.HEADER, 16),
  PROTO(Source.HEADER, 8),
  /** The id of the switch where the traffic entered. */
  DEVICE(Source.SWITCH, Integer.numberOfTrailingZeros(DeviceSet.ID_LIMIT)),
  /** The index of the interface by which it entered that switch; 0 if the source does not say. */
  IN_IF(Source.INPUT, 32),
  /** The autonomous system of the source address, as the router states it. */
  SRC_AS(Source.ROUTING, 32),
  DST_AS(Source.ROUTING, 32),
  /** The index of the interface by which it left the router. */
  OUT_IF(Source.ROUTING, 32);

  /** Where a field's value comes from. */
  public enum Source {
    ADDRESS,
    /** Any other part of the packet's headers. */
    HEADER,
    /** The switch that counts the record. */
    SWITCH,
    /** The switch's input, for every record. */
    INPUT,
    /**
     * A router's tables. A record may lack it, and its switch then does not count in that epoch.
     */
    ROUTING
  }

  /** All but the addresses. */
  public static final List<Field> NUMBERS = where(field -> !field.isAddress());

  /** Those that a batch of records holds as columns of 32 bits, in the order of the columns. */
  public static final List<Field> COLUMNS =
      where(field -> field.source == Source.INPUT || field.source == Source.ROUTING);

  public static final List<Field> ROUTING = where(Field::isRouting);

  private final Source source;
  private final int bits;

  Field(Source source, int bits) {
    this.source = source;
    this.bits = bits;
  }

  private static List<Field> where(Predicate<Field> holds) {
    return Arrays.stream(values()).filter(holds).toList();
  }

  /** Every field's {@link #label}, in order. */
  public static List<String> labels() {
    return Arrays.stream(values()).map(Field::label).toList();
  }

  /** The field with this {@link #label}. */
  public static Field labelled(String label) {
    return valueOf(label.toUpperCase(Locale.ROOT));
  }

  public boolean isAddress() {
    return source == Source.ADDRESS;
  }

  public boolean isInPacket() {
    return source == Source.ADDRESS || source == Source.HEADER;
  }

  public boolean isRouting() {
    return source == Source.ROUTING;
  }

  /** A number's largest value. */
  public long max() {
    return (1L << bits) - 1;
  }

  /** What a number takes in a packed key; 0 for an address. */
  public int bytes() {
    return Math.ceilDiv(bits, Byte.SIZE);
  }

  /** The name in JSON and in query text. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
