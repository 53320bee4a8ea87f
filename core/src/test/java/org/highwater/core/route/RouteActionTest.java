package org.highwater.core.route;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.core.route.RouteAction.BLACKHOLE;
import static org.highwater.core.route.RouteAction.FLOWSPEC;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;
import org.highwater.core.route.RouteMatch.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RouteActionTest {
  /** Ports and flags are what a header would hold, if the packet had one. */
  private record Packet(int proto, int srcPort, int dstPort, int flags, boolean laterFragment) {
    /** As a switch reads it. */
    boolean passes(Filter filter) {
      boolean hasPorts = !laterFragment && Set.of(6, 17, 132).contains(proto);
      return holds(filter.proto(), proto)
          && holds(filter.srcPort(), hasPorts ? srcPort : 0)
          && holds(filter.dstPort(), hasPorts ? dstPort : 0)
          && ((hasPorts && proto == 6 ? flags : 0) & filter.flagMask()) == filter.flagValue();
    }

    /** As a router does by RFC 8955. */
    boolean isDroppedBy(Transport rule) {
      boolean onPorts = !rule.sourcePorts().isEmpty() || !rule.destinationPorts().isEmpty();
      boolean onFlags = (rule.setFlags() | rule.clearFlags()) != 0;
      return holds(rule.protocols(), proto)
          && (!rule.laterFragments() || laterFragment)
          && (!onPorts || (!laterFragment && (proto == 6 || proto == 17)))
          && (!onFlags || (!laterFragment && proto == 6))
          && holds(rule.sourcePorts(), srcPort)
          && holds(rule.destinationPorts(), dstPort)
          && (flags & (rule.setFlags() | rule.clearFlags())) == rule.setFlags();
    }

    private static boolean holds(List<Range> ranges, int value) {
      return ranges.isEmpty() || ranges.stream().anyMatch(range -> range.contains(value));
    }
  }

  /** {@code key} has spaces between its parts, and {@code filter} single quotes. */
  private static Query query(String key, String filter) {
    String json =
        "{'key': ['%s'], 'filter': {%s}, 'measure': 'bytes', 'threshold': {'absolute': 1}, 'epsilon': 0.1}"
            .formatted(key.replace(" ", "','"), filter == null ? "" : filter);
    return QueryJson.parse(json.replace('\'', '"').getBytes(UTF_8));
  }

  private static List<RouteMatch> matches(RouteAction action, Query query, String values)
      throws RouteRefusedException {
    return action.matches(new KeyTraffic(query).of(List.of(values.split(" "))).toString());
  }

  private static List<Packet> packets() {
    List<Packet> packets = new ArrayList<>();
    for (int proto : List.of(0, 1, 6, 17, 47, 132, 255)) {
      for (int srcPort : List.of(0, 1, 123, 1900, 1911)) {
        for (int dstPort : List.of(0, 123, 65_535)) {
          for (int flags : List.of(0, 2, 16, 18)) {
            packets.add(new Packet(proto, srcPort, dstPort, flags, false));
            packets.add(new Packet(proto, srcPort, dstPort, flags, true));
          }
        }
      }
    }
    return packets;
  }

  private static List<String> filters() {
    List<String> ports = List.of("null", "[0]", "[123, [1900, 1910]]", "[[0, 1023]]");
    List<String> filters = new ArrayList<>();
    for (String proto : List.of("null", "[6]", "[17]", "[1]", "[132]", "[[1, 17], 132]")) {
      for (String srcPort : ports) {
        for (String dstPort : ports) {
          for (String flags :
              List.of("null", "{'mask': 18, 'value': 2}", "{'mask': 16, 'value': 0}")) {
            filters.add(
                "'proto': %s, 'src_port': %s, 'dst_port': %s, 'tcp_flags': %s"
                    .formatted(proto, srcPort, dstPort, flags));
          }
        }
      }
    }
    return filters;
  }

  @Test
  void flowspecDropsExactlyThePacketsThatTheQueryCountsExceptByPortsOfOtherProtocols() {
    List<Packet> packets = packets();
    for (String text : filters()) {
      Query query = query("dst_ip", text);
      Filter filter = query.filter();
      boolean readsPorts = !filter.srcPort().isEmpty() || !filter.dstPort().isEmpty();
      List<RouteMatch> rules = rulesOrNone(query);

      assertThat(
              packets.stream()
                  .filter(
                      packet ->
                          rules.stream().anyMatch(rule -> packet.isDroppedBy(rule.transport())))
                  .toList())
          .as(text)
          .isEqualTo(
              packets.stream()
                  .filter(packet -> packet.passes(filter))
                  .filter(
                      packet ->
                          !readsPorts
                              || packet.proto() == 6
                              || packet.proto() == 17
                              || (packet.proto() == 132 && packet.laterFragment()))
                  .toList());
    }
  }

  /** In a flow trace, echo replies may have port 0 while echo requests have port 2048. */
  @Test
  void portZeroNeverDropsAWholeProtocol() throws RouteRefusedException {
    Packet echoRequest = new Packet(1, 0, 2048, 0, false);
    assertThat(matches(FLOWSPEC, query("dst_ip dst_port", ""), "10.0.0.1 0"))
        .hasSize(2)
        .noneMatch(rule -> echoRequest.isDroppedBy(rule.transport()));
    assertThatThrownBy(() -> matches(FLOWSPEC, query("dst_ip proto dst_port", ""), "10.0.0.1 1 0"))
        .hasMessageContaining("use a query that reads no ports");
    assertThat(matches(FLOWSPEC, query("dst_ip proto", ""), "10.0.0.1 1"))
        .singleElement()
        .matches(rule -> echoRequest.isDroppedBy(rule.transport()));
  }

  private static List<RouteMatch> rulesOrNone(Query query) {
    try {
      FLOWSPEC.check(query);
      return matches(FLOWSPEC, query, "203.0.113.9");
    } catch (RouteRefusedException refused) {
      return List.of();
    }
  }

  @Test
  void aPrefixIsNarrowedToTheAddressesThatPassTheFilter() throws RouteRefusedException {
    Query query =
        query(
            "dst_ip/24",
            "'dst_ip': ['203.0.113.8/30', '203.0.113.77', '198.51.100.0/22'],"
                + " 'src_ip': ['192.0.2.0/25', '2001:db8::/32']");
    FLOWSPEC.check(query);

    assertThat(matches(FLOWSPEC, query, "203.0.113.0/24"))
        .extracting(match -> match.source() + " to " + match.destination())
        .containsExactly("192.0.2.0/25 to 203.0.113.8/30", "192.0.2.0/25 to 203.0.113.77/32");
    assertThat(matches(FLOWSPEC, query, "198.51.101.0/24"))
        .extracting(match -> match.destination().toString())
        .containsExactly("198.51.101.0/24");
  }

  @Test
  void aListOrLabelOfAWholeAddressNeedsNoMatchOfItsOwn() throws RouteRefusedException {
    Query query = query("dst_ip dst_ip@customers", "'dst_ip': ['@protected']");
    BLACKHOLE.check(query);

    assertThat(matches(BLACKHOLE, query, "203.0.113.9 acme"))
        .extracting(match -> match.destination().toString())
        .containsExactly("203.0.113.9/32");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          FLOWSPEC  | dst_ip              | 'device': [1]        | 10.0.0.1         | cannot match device
          FLOWSPEC  | dst_ip              | 'in_if': [1]         | 10.0.0.1         | cannot match in_if
          FLOWSPEC  | dst_ip              | 'src_ip': ['@bad']   | 10.0.0.1         | cannot match src_ip@bad
          FLOWSPEC  | dst_ip              | 'src_ip@as': ['64']  | 10.0.0.1         | cannot match src_ip@as
          FLOWSPEC  | dst_ip/24           | 'dst_ip': ['@ours']  | 10.0.0.0/24      | cannot match dst_ip@ours
          FLOWSPEC  | dst_ip/24 dst_ip@c  |                      | 10.0.0.0/24 acme | cannot match dst_ip@c
          FLOWSPEC  | dst_ip src_ip@as    |                      | 10.0.0.1 10.0.0.2| cannot match src_ip@as
          FLOWSPEC  | dst_ip@c            |                      | 10.0.0.1         | no address or prefix
          FLOWSPEC  | dst_ip              | 'proto': [132], 'dst_port': [80] | 10.0.0.1 | only of TCP and UDP
          FLOWSPEC  | dst_ip dst_port     | 'proto': [1]         | 10.0.0.1 0       | reads no ports
          FLOWSPEC  | dst_ip              | 'tcp_flags': {'mask': 256, 'value': 0} | 10.0.0.1 | these tcp_flags
          BLACKHOLE | dst_ip              | 'proto': [17]        | 10.0.0.1         | cannot match proto
          BLACKHOLE | dst_ip src_port     |                      | 10.0.0.1 123     | Flowspec can
          BLACKHOLE | dst_ip src_ip       |                      | 10.0.0.1 10.0.0.2| cannot match src_ip
          """)
  void whatARouteCannotMatchIsRefusedBeforehandAndForEachKey(
      RouteAction action, String key, String filter, String values, String why) {
    Query query = query(key, filter);
    assertThatThrownBy(() -> action.check(query)).hasMessageContaining(why);
    assertThatThrownBy(() -> matches(action, query, values)).hasMessageContaining(why);
  }

  @Test
  void aCountOfLabelsLeavesOutUnlabelledTrafficSoItIsRefused() {
    String json =
        """
        {"key": ["dst_ip"], "measure": {"distinct": ["src_ip@as"]},
         "threshold": {"absolute": 9}, "epsilon": 0.1}""";
    assertThatThrownBy(() -> BLACKHOLE.check(QueryJson.parse(json.getBytes(UTF_8))))
        .hasMessageContaining("cannot match src_ip@as");
  }

  /** This covers any field that is added later. */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"SRC_IP", "DST_IP", "SRC_PORT", "DST_PORT", "PROTO"})
  void everyOtherFieldOfAKeyIsRefused(Field field) {
    assertThatThrownBy(() -> matches(FLOWSPEC, query("dst_ip " + field.label(), ""), "10.0.0.1 7"))
        .hasMessageContaining("cannot match " + field.label());
  }

  @Test
  void aFilterFieldOfALaterVersionIsRefused() {
    assertThatThrownBy(
            () -> FLOWSPEC.matches("{\"dst_ip\": [\"10.0.0.1\"], \"not\": {\"proto\": [6]}}"))
        .hasMessageContaining("cannot match not");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
    dst_ip         | 'not': {'src_ip': ['10.0.0.0/8']}              | 192.0.2.1
    dst_ip         | 'not': {'src_ip': ['@trusted']}                | 192.0.2.1
    dst_ip/24      | 'not': {'dst_ip': ['192.0.2.7']}               | 192.0.2.0/24
    dst_ip/24      | 'not': {'dst_ip@customers': ['acme']}          | 192.0.2.0/24
    dst_ip         | 'not': {'tcp_flags': {'mask': 2, 'value': 2}}  | 192.0.2.1
    dst_ip         | 'not': {'src_as': [64500]}                     | 192.0.2.1
    dst_ip         | 'out_if': [3]                                  | 192.0.2.1
    dst_ip src_as  |                                                | 192.0.2.1 64500
    """)
  void noRouteIgnoresANegationOrARoutingField(String key, String filter, String values) {
    Query query = query(key, filter);
    for (RouteAction action : RouteAction.values()) {
      assertThatThrownBy(() -> action.check(query)).isInstanceOf(RouteRefusedException.class);
      assertThatThrownBy(() -> matches(action, query, values))
          .isInstanceOf(RouteRefusedException.class);
    }
  }

  @Test
  void aNegationThatTheKeyOrTheRangesExpressGetsItsRoute() throws RouteRefusedException {
    Query negated =
        query(
            "dst_ip",
            "'proto': [17], 'not': {'dst_ip': ['@own', '10.0.0.0/8'], 'src_port': [0, 53]}");
    Query plain = query("dst_ip", "'proto': [17], 'src_port': [[1, 52], [54, 65535]]");
    RouteAction.FLOWSPEC.check(negated);
    assertThat(matches(RouteAction.FLOWSPEC, negated, "192.0.2.1"))
        .isEqualTo(matches(RouteAction.FLOWSPEC, plain, "192.0.2.1"));
  }
}
