package org.highwater.language;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.antlr.v4.runtime.Token;
import org.highwater.core.json.FilterJson;
import org.highwater.core.query.Field;

/** The names that are not keywords: fields, protocols and TCP flags. */
final class Vocabulary {
  static final List<String> KEY_FIELDS = Field.labels();
  static final List<String> FILTER_FIELDS = FilterJson.FIELDS;

  /** By bit, from the lowest. */
  static final List<String> FLAGS = List.of("fin", "syn", "rst", "psh", "ack", "urg", "ece", "cwr");

  static final SortedMap<String, Integer> PROTOCOLS =
      new TreeMap<>(
          Map.of(
              "icmp", 1, "igmp", 2, "tcp", 6, "udp", 17, "gre", 47, "esp", 50, "ah", 51, "icmpv6",
              58, "ospf", 89, "sctp", 132));

  /** What Akvorado, nfdump and sFlow-RT call our fields, without case or underscores. */
  private static final Map<String, String> ELSEWHERE =
      Map.of(
          "srcaddr", "src_ip",
          "dstaddr", "dst_ip",
          "ipsource", "src_ip",
          "ipdestination", "dst_ip",
          "src", "src_ip",
          "dst", "dst_ip",
          "sport", "src_port",
          "dport", "dst_port",
          "port", "src_port or dst_port",
          "protocol", "proto");

  private Vocabulary() {}

  /** Checks that {@code name}, which is all or the start of {@code token}, is among the fields. */
  static void requireField(String name, List<String> fields, String path, Token token) {
    if (fields.contains(name)) {
      return;
    }
    // A suggestion stands for the whole token, so it keeps a prefix length or a list.
    String ending = token.getText().replaceFirst("^[^/@]*", "");
    throw new QueryTextException(
        path,
        token,
        Spelling.quote(token) + " is not a field that can be used here",
        Optional.ofNullable(ELSEWHERE.get(name.replace("_", "")))
            .or(() -> Spelling.nearest(name, fields))
            .map(ours -> "Did you mean " + ours + ending + "?")
            .orElseGet(() -> Spelling.suggest(name, fields)));
  }

  /** A field as JSON has it: in lower case, but for the name of a prefix list. */
  static String fieldText(Token token) {
    int at = token.getText().indexOf('@');
    return at < 0
        ? Spelling.lower(token)
        : Spelling.lower(token).substring(0, at) + token.getText().substring(at);
  }
}
