package org.highwater.cli.mitigate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Field;
import org.highwater.core.route.RouteAction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteLeasesTest {
  private static final Instant NOW = Instant.parse("2027-01-05T03:00:00Z");
  private static final int FIRING = 300;
  private static final int RESOLVED = -1;
  private static final String VICTIM = "dst_ip=203.0.113.5";
  private static final String AROUND = "dst_ip=203.0.113.0/25";

  private final Set<String> routes = new HashSet<>();
  private final List<String> log = new ArrayList<>();
  private boolean speakerIsDown;
  private boolean awaitsApproval;

  private RouteLeases leases(RouteAction action) {
    RoutePolicy policy =
        new RoutePolicy(
            action,
            "desk",
            Stream.of("203.0.113.0/25", "2001:db8::/32")
                .map(text -> Prefixes.parse(text).orElseThrow())
                .toList(),
            24,
            128,
            0,
            awaitsApproval);
    Speaker speaker =
        new Speaker() {
          @Override
          public Set<Route> announce(Set<Route> added) {
            added.forEach(route -> routes.add(route.toString()));
            return Set.of();
          }

          @Override
          public void withdraw(Set<Route> ended) throws IOException {
            if (speakerIsDown) {
              throw new IOException("down");
            }
            ended.forEach(route -> routes.remove(route.toString()));
          }

          @Override
          public Set<Route> sent(Set<Route> asked) {
            return asked;
          }
        };
    return new RouteLeases(policy, 2, speaker, log::add);
  }

  /** {@code labels} is like {@code a=1;b=2}, and the query has no filter. */
  private static ArrayNode alert(String labels, int endsInSeconds) {
    ArrayNode alerts = JsonNodeFactory.instance.arrayNode();
    ObjectNode alert = alerts.addObject().put("endsAt", NOW.plusSeconds(endsInSeconds).toString());
    alert.put("startsAt", NOW.toString());
    ObjectNode fields =
        alert.putObject("labels").put("alertname", "HighwaterKeyListed").put("owner", "desk");
    ObjectNode traffic = alerts.objectNode();
    for (String label : labels.split(";")) {
      String name = label.split("=")[0];
      String value = label.split("=")[1];
      fields.put(name, value);
      if (Field.labels().contains(name)) {
        traffic.putArray(name).addPOJO(value.matches("\\d+") ? Integer.valueOf(value) : value);
      }
    }
    alert.putObject("annotations").put("traffic", traffic.toString());
    return alerts;
  }

  private static ArrayNode decided(ArrayNode alerts, String annotation, String value) {
    alerts.get(0).withObjectProperty("annotations").put(annotation, value);
    return alerts;
  }

  @ParameterizedTest
  @CsvSource({"proved_epoch, 7", "decision, approved"})
  void aPrefixIsDroppedOnlyWithEvidenceOrAnApproval(String annotation, String value)
      throws IOException {
    RouteLeases leases = leases(RouteAction.BLACKHOLE);
    leases.accept(alert(VICTIM, FIRING), NOW);
    assertThat(leases.accept(alert(AROUND, FIRING), NOW).toString()).contains("awaiting_approval");
    assertThat(routes).containsExactly("203.0.113.5/32");

    leases.accept(decided(alert(AROUND, FIRING), annotation, value), NOW);
    assertThat(routes).containsExactlyInAnyOrder("203.0.113.0/25", "203.0.113.5/32");

    leases.accept(alert(AROUND, FIRING), NOW);
    assertThat(routes).containsExactly("203.0.113.5/32");
  }

  @Test
  void aRuleThatOtherOwnersCanSteerDropsNothingUntilItIsApproved() throws IOException {
    RouteLeases leases = leases(RouteAction.BLACKHOLE);
    ArrayNode alerts =
        decided(alert(VICTIM, FIRING), "unsafe_for_routes", "the query belongs to bob");
    assertThat(leases.accept(alerts, NOW).toString()).contains("awaiting_approval");
    assertThat(routes).isEmpty();
    leases.accept(decided(alerts, "decision", "approved"), NOW);
    assertThat(routes).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dst_ip=203.0.113.200                         | outside the allowed prefixes
          dst_ip=203.0.113.0/24                        | outside the allowed prefixes
          dst_ip=::ffff:203.0.113.5                    | outside the allowed prefixes
          dst_ip=2001:db8::/48                         | wider than may be dropped
          dst_ip=acme                                  | is not an address or prefix
          src_ip=203.0.113.5                           | no address or prefix as dst_ip
          dst_ip=203.0.113.5;src_ip=acme               | is not an address or prefix
          dst_ip=2001:db8::1;src_ip=::ffff:192.0.2.1   | IPv4-mapped
          dst_ip=2001:db8::1;src_ip=::ffff:0.0.0.0/96  | IPv4-mapped
          dst_ip=203.0.113.5;src_port=53 then accept   | filter.src_port
          dst_ip=203.0.113.5;proto=132;dst_port=2905   | only of TCP and UDP
          dst_ip=203.0.113.5;proto=1;dst_port=2048     | only of TCP and UDP
          dst_ip=203.0.113.5;proto=1;src_port=0        | reads no ports
          dst_ip=203.0.113.5;owner=intern              | does not belong to desk
          dst_ip=203.0.113.5;alertname=HighwaterOther  | not about a key
          """)
  void refusesWhatTheAdministratorDidNotAllow(String labels, String why) throws IOException {
    leases(RouteAction.FLOWSPEC).accept(alert(labels, FIRING), NOW);
    assertThat(routes).isEmpty();
    assertThat(log).singleElement().asString().contains(why);
  }

  @Test
  void aFlowspecRuleMatchesTheWholeKey() throws IOException {
    RouteLeases leases = leases(RouteAction.FLOWSPEC);
    leases.accept(alert("dst_ip=2001:db8::1;proto=17;src_port=53", FIRING), NOW);
    leases.accept(alert(VICTIM + ";proto=1", FIRING), NOW);
    assertThat(routes)
        .containsExactlyInAnyOrder(
            "match destination 2001:db8::1/128 protocol ==17 source-port ==53 then discard",
            "match destination 203.0.113.5/32 protocol ==1 then discard");
  }

  @Test
  void aKeyOfSctpWithoutPortsGetsItsRule() throws IOException {
    leases(RouteAction.FLOWSPEC).accept(alert(VICTIM + ";proto=132", FIRING), NOW);
    assertThat(routes).singleElement().asString().contains("protocol ==132 then discard");
  }

  @Test
  void portZeroOfSctpDropsOnlyItsLaterFragments() throws IOException {
    leases(RouteAction.FLOWSPEC).accept(alert(VICTIM + ";proto=132;src_port=0", FIRING), NOW);
    assertThat(routes).singleElement().asString().contains("protocol ==132 fragment =is-fragment");
  }

  @Test
  void anAlertThatDoesNotDescribeItsTrafficGetsNoRoute() throws IOException {
    ArrayNode alerts = alert(VICTIM, FIRING);
    ((ObjectNode) alerts.get(0)).remove("annotations");
    leases(RouteAction.BLACKHOLE).accept(alerts, NOW);
    assertThat(routes).isEmpty();
    assertThat(log).singleElement().asString().contains("does not say which traffic");
  }

  @Test
  void anAlertIsTheSameAfterItsQueryIsRenamed() throws IOException {
    RouteLeases leases = leases(RouteAction.BLACKHOLE);
    leases.accept(alert(VICTIM + ";query_name=old", FIRING), NOW);
    assertThat(routes).hasSize(1);
    leases.accept(alert(VICTIM + ";query_name=new", RESOLVED), NOW);
    assertThat(routes).isEmpty();
  }

  @Test
  void aRouteFollowsTheOperatorsDecision() throws IOException {
    awaitsApproval = true;
    RouteLeases leases = leases(RouteAction.BLACKHOLE);
    ArrayNode alerts = alert(VICTIM, FIRING);
    assertThat(leases.accept(alerts, NOW).values())
        .containsExactly(Map.of("state", "awaiting_approval", "routes", List.of("203.0.113.5/32")));
    assertThat(routes).isEmpty();

    alerts.get(0).withObjectProperty("annotations").put("decision", "approved");
    leases.accept(alerts, NOW);
    assertThat(routes).hasSize(1);

    alerts.get(0).withObjectProperty("annotations").put("decision", "withdrawn");
    assertThat(leases.accept(alerts, NOW)).asString().contains("state=withdrawn");
    assertThat(routes).isEmpty();
  }

  @Test
  void aRouteStaysUntilItsLastAlertIsResolved() throws IOException {
    RouteLeases leases = leases(RouteAction.BLACKHOLE);
    leases.accept(
        alert(VICTIM + ";rule=a-1", FIRING).addAll(alert(VICTIM + ";rule=a-2", FIRING)), NOW);
    leases.accept(alert(VICTIM + ";rule=a-1", RESOLVED), NOW);
    assertThat(routes).containsExactly("203.0.113.5/32");

    speakerIsDown = true;
    assertThatIOException()
        .isThrownBy(() -> leases.accept(alert(VICTIM + ";rule=a-2", RESOLVED), NOW));
    speakerIsDown = false;
    leases.expire(NOW);
    assertThat(routes).isEmpty();
  }

  @Test
  void aRouteIsRestoredByARenewalAndEndsWithoutOne() throws IOException {
    RouteLeases leases = leases(RouteAction.BLACKHOLE);
    leases.accept(alert(VICTIM, FIRING), NOW);
    routes.clear();
    leases.accept(alert(VICTIM, 86_400), NOW);
    leases.expire(NOW.plusSeconds(FIRING - 1));
    assertThat(routes).hasSize(1);
    leases.expire(NOW.plusSeconds(FIRING));
    assertThat(routes).isEmpty();
  }

  @Test
  void announcesNothingBeyondTheLimitOrForAnAttackThatIsOver() throws IOException {
    RouteLeases leases = leases(RouteAction.BLACKHOLE);
    leases.accept(alert(VICTIM, FIRING).addAll(alert(VICTIM, RESOLVED)), NOW);
    assertThat(log).isEmpty();
    for (int host = 1; host <= 3; host++) {
      leases.accept(alert("dst_ip=203.0.113." + host, FIRING), NOW);
    }
    assertThat(routes).hasSize(2);
  }
}
