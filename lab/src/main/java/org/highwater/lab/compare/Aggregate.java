package org.highwater.lab.compare;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;

/**
 * What one of pmacct's plugins keeps. Thresholds are applied to its output, so queries that differ
 * only in threshold or in bytes and packets share one.
 *
 * @param filter in the language of libpcap; empty for all
 * @param mask the length of the networks among the primitives, if any
 */
record Aggregate(String primitives, String filter, int mask) {
  /** pmacct has one mask for both families, so a key with a prefix takes two. */
  static List<Aggregate> of(Query query) {
    List<KeyPart> parts =
        Stream.concat(query.key().stream(), query.measure().items().stream()).toList();
    String primitives = parts.stream().map(Aggregate::primitive).collect(Collectors.joining(","));
    List<KeyPart> prefixes = parts.stream().filter(KeyPart::asPrefix).toList();
    if (prefixes.size() > 1 || query.filter().flagMask() != 0) {
      throw new IllegalArgumentException(query.name() + " is not translated for pmacct");
    }
    if (prefixes.isEmpty()) {
      return List.of(new Aggregate(primitives, filter(query.filter(), ""), 0));
    }
    return List.of(
        new Aggregate(primitives, filter(query.filter(), "ip"), prefixes.get(0).v4Length()),
        new Aggregate(primitives, filter(query.filter(), "ip6"), prefixes.get(0).v6Length()));
  }

  private static String primitive(KeyPart part) {
    String label = part.field().label();
    return part.asPrefix()
        ? label.replace("_ip", "_net") + "," + label.replace("_ip", "_mask")
        : label.replace("_ip", "_host");
  }

  private static String filter(Filter filter, String family) {
    List<String> terms = new ArrayList<>(List.of(family));
    terms.add(anyOf(filter.srcIp().stream().map(prefix -> net("src", prefix))));
    terms.add(anyOf(filter.dstIp().stream().map(prefix -> net("dst", prefix))));
    terms.add(anyOf(filter.srcPort().stream().map(range -> ports("src", range))));
    terms.add(anyOf(filter.dstPort().stream().map(range -> ports("dst", range))));
    terms.add(anyOf(filter.proto().stream().map(range -> "proto " + range.low())));
    terms.removeIf(String::isEmpty);
    return String.join(" and ", terms);
  }

  private static String net(String side, Prefix prefix) {
    return side + " net " + prefix;
  }

  private static String ports(String side, Range range) {
    return side + " portrange " + range.low() + "-" + range.high();
  }

  private static String anyOf(Stream<String> terms) {
    String joined = terms.collect(Collectors.joining(" or "));
    return joined.isEmpty() ? "" : "(" + joined + ")";
  }
}
