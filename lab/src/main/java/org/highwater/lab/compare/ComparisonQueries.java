package org.highwater.lab.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.lab.mix.Attack;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.traffic.AddressPlan;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/** The queries of the comparison: ones that pmacct can express too, from easy to hard for it. */
final class ComparisonQueries {
  private static final String SHARE =
      """
      {"name": "%s", "key": ["%s"], "measure": "%s", "filter": {%s},
       "threshold": {"share": %s, "of": "matched"}, "epsilon": %s}""";

  private ComparisonQueries() {}

  static List<Query> queries(Workload workload) {
    return List.of(
        Examples.HEAVY_PREFIXES,
        share("heavy-sources", "src_ip", "packets", "", 0.001, 0.2),
        Attack.of(Event.Kind.SPREAD_PROPORTIONAL, workload).query(),
        share("ntp-victims", "dst_ip", "bytes", "\"proto\": [17], \"src_port\": [123]", 0.01, 0.2),
        share("customer-sent", "dst_ip/24", "bytes", customer("src_ip"), 0.01, 0.1),
        share("customer-received", "dst_ip", "bytes", customer("dst_ip"), 0.01, 0.1),
        Examples.SUPERSPREADERS);
  }

  /** The customer of median size. */
  private static String customer(String field) {
    int median =
        IntStream.range(0, AddressPlan.CUSTOMERS)
            .boxed()
            .sorted((a, b) -> AddressPlan.bestRankOf(a) - AddressPlan.bestRankOf(b))
            .toList()
            .get(AddressPlan.CUSTOMERS / 2);
    return AddressPlan.prefixesOf(median).stream()
        .map(prefix -> "\"" + prefix + "\"")
        .collect(Collectors.joining(",", "\"" + field + "\": [", "]"));
  }

  private static Query share(
      String name, String key, String measure, String filter, double share, double epsilon) {
    return QueryJson.parse(
        SHARE.formatted(name, key, measure, filter, share, epsilon).getBytes(UTF_8));
  }
}
