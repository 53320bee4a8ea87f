package org.highwater.lab.accuracy;

import java.math.BigInteger;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;
import org.highwater.lab.accuracy.Pipeline.Row;

/** A query's true values, counted the slow and obvious way, with none of the switch's masks. */
final class NaiveCount {
  /** The leading bits of an address, as a number. */
  private record Network(boolean v6, BigInteger bits) {
    /** With the usual one, lists of addresses that count up collide by the thousand. */
    @Override
    public int hashCode() {
      return (int) Hashing.scramble(bits.longValue() + Hashing.scramble(bits.hashCode()));
    }
  }

  final Map<List<Object>, Long> values = new HashMap<>();
  long whole;
  long matched;

  NaiveCount(Query query, List<Row> rows) {
    Set<List<Object>> pairs = new HashSet<>();
    for (Row row : rows) {
      long weight = query.measure().kind() == Measure.Kind.BYTES ? row.bytes() : row.packets();
      whole += weight;
      if (matches(query.filter(), row)) {
        matched += weight;
        List<Object> key = project(query.key(), row);
        if (query.measure().isDistinct()) {
          weight = pairs.add(List.of(key, project(query.measure().items(), row))) ? 1 : 0;
        }
        values.merge(key, weight, Long::sum);
      }
    }
  }

  /** An answer's key in the form that {@link #values} has. */
  static List<Object> parse(List<KeyPart> parts, List<Object> shown) throws UnknownHostException {
    List<Object> key = new ArrayList<>(shown);
    for (int i = 0; i < parts.size(); i++) {
      if (shown.get(i) instanceof String text) {
        String[] halves = text.split("/", -1);
        byte[] address = InetAddress.getByName(halves[0]).getAddress();
        int bits = 8 * address.length;
        int length = parts.get(i).asPrefix() ? Integer.parseInt(halves[1]) : bits;
        key.set(i, new Network(bits == 128, new BigInteger(1, address).shiftRight(bits - length)));
      }
    }
    return key;
  }

  private static List<Object> project(List<KeyPart> parts, Row row) {
    List<Object> key = new ArrayList<>();
    for (KeyPart part : parts) {
      int length = Header.isV6(row.header()) ? part.v6Length() : part.v4Length();
      key.add(
          switch (part.field()) {
            case SRC_IP, DST_IP -> network(row, part.field(), length);
            case SRC_PORT -> Header.srcPort(row.header());
            case DST_PORT -> Header.dstPort(row.header());
            case PROTO -> Header.proto(row.header());
            default -> throw new IllegalArgumentException("the oracle checks " + part);
          });
    }
    return key;
  }

  private static boolean matches(Filter filter, Row row) {
    return inAny(filter.srcIp(), row, Field.SRC_IP)
        && inAny(filter.dstIp(), row, Field.DST_IP)
        && inAny(filter.srcPort(), Header.srcPort(row.header()))
        && inAny(filter.dstPort(), Header.dstPort(row.header()))
        && inAny(filter.proto(), Header.proto(row.header()))
        && (Header.tcpFlags(row.header()) & filter.flagMask()) == filter.flagValue();
  }

  private static boolean inAny(List<Range> ranges, int value) {
    return ranges.isEmpty() || ranges.stream().anyMatch(r -> r.low() <= value && value <= r.high());
  }

  private static boolean inAny(List<Prefix> prefixes, Row row, Field field) {
    return prefixes.isEmpty()
        || prefixes.stream()
            .filter(prefix -> prefix.v6() == Header.isV6(row.header()))
            .anyMatch(
                prefix ->
                    network(prefix.v6(), prefix.high(), prefix.low(), prefix.length())
                        .equals(network(row, field, prefix.length())));
  }

  private static Network network(Row row, Field field, int length) {
    return field == Field.SRC_IP
        ? network(Header.isV6(row.header()), row.srcHigh(), row.srcLow(), length)
        : network(Header.isV6(row.header()), row.dstHigh(), row.dstLow(), length);
  }

  private static Network network(boolean v6, long high, long low, int length) {
    byte[] address = ByteBuffer.allocate(16).putLong(high).putLong(low).array();
    return new Network(v6, new BigInteger(1, address).shiftRight((v6 ? 128 : 32) - length));
  }
}
