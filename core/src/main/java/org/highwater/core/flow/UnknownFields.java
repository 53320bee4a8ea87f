package org.highwater.core.flow;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;

/**
 * The fields of a packet that an input may fail to show, as bits of an {@code int}. The packet is
 * still counted, so its switch is left out of only the queries that read such a field.
 */
public final class UnknownFields {
  public static final int NONE = 0;
  public static final int TCP_FLAGS = 1;
  public static final int SRC_PORT = 2;
  public static final int DST_PORT = 4;
  public static final int PROTO = 8;
  public static final int PORTS = SRC_PORT | DST_PORT;

  /** All those of a packet's own headers. */
  public static final int ALL = TCP_FLAGS | PORTS | PROTO;

  /** The {@link Field#ROUTING} fields, whose bits follow those of the headers. */
  public static final int ROUTING = ((1 << Field.ROUTING.size()) - 1) * (ALL + 1);

  /** Beside unread fields, it says that the meter has made up their values, and not left them 0. */
  public static final int GUESSED = (ALL | ROUTING) + 1;

  /** In the order of the bits. */
  private static final List<String> NAMES =
      Stream.concat(
              Stream.of("tcp_flags", "src_port", "dst_port", "proto"),
              Field.ROUTING.stream().map(Field::label))
          .toList();

  private UnknownFields() {}

  /** The bit of one of the {@link Field#ROUTING} fields. */
  public static int bitOf(Field routing) {
    return (ALL + 1) << (routing.ordinal() - Field.SRC_AS.ordinal());
  }

  /** The routing fields that a query names. */
  public static int routingReadBy(Query query) {
    int fields = NONE;
    for (Field field : Field.ROUTING) {
      fields |=
          query.filter().columns().containsKey(field) || groups(query, field) ? bitOf(field) : NONE;
    }
    return fields;
  }

  /** Those that a packet with this header has. */
  public static int presentIn(long header) {
    int proto = Header.proto(header);
    return PROTO
        | (Header.hasPorts(proto) ? PORTS : NONE)
        | (proto == Header.TCP ? TCP_FLAGS : NONE);
  }

  /** Those on which the query's answer depends at this switch. */
  public static int readBy(Query query, int device) {
    return query.filter().includesDevice(device) ? readBy(query) : NONE;
  }

  /** The same at any switch that the query includes. */
  public static int readBy(Query query) {
    Filter filter = query.filter();
    return routingReadBy(query)
        | (filter.readsFlags() ? TCP_FLAGS : NONE)
        | (!filter.srcPort().isEmpty() || groups(query, Field.SRC_PORT) ? SRC_PORT : NONE)
        | (!filter.dstPort().isEmpty() || groups(query, Field.DST_PORT) ? DST_PORT : NONE)
        | (!filter.proto().isEmpty() || groups(query, Field.PROTO) ? PROTO : NONE);
  }

  private static boolean groups(Query query, Field field) {
    return query.key().stream().anyMatch(part -> part.field() == field)
        || query.measure().items().stream().anyMatch(part -> part.field() == field);
  }

  /** Their names in a query, such as "tcp_flags or src_port". */
  public static String describe(int fields) {
    List<String> names = new ArrayList<>();
    for (int bit = 0; bit < NAMES.size(); bit++) {
      if ((fields >>> bit & 1) != 0) {
        names.add(NAMES.get(bit));
      }
    }
    return String.join(" or ", names);
  }
}
