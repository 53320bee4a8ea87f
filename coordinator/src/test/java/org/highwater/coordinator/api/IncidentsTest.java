package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.Verdict;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.highwater.state.message.Amount;
import org.highwater.state.message.Command;
import org.highwater.state.message.Incident;
import org.highwater.state.message.IncidentAlert;
import org.highwater.state.message.IncidentRoute;
import org.highwater.state.message.IncidentSeries;
import org.highwater.state.message.RecordIncidents;
import org.highwater.state.message.RouteReport;
import org.highwater.state.model.AdmissionCodec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncidentsTest extends TwoNodes {
  @BeforeEach
  void recordThreeAndAPartOfTheFirst() {
    RecordIncidents.Builder incidents =
        RecordIncidents.newBuilder()
            .setVersion(a.backend.state().incidents().version())
            .addIncidents(incident(1, "198.18.16.0/20").setClosedEpoch(150))
            .addIncidents(incident(2, "198.18.17.0/24").setClosedEpoch(200).setMergedInto(1))
            .addIncidents(
                incident(3, "203.0.113.9")
                    .setClosedEpoch(350)
                    .addAlerts(IncidentAlert.newBuilder().setKey("acme")))
            .addIncidents(incident(4, "2001:db8::1"));
    a.log()
        .append(
            Command.newBuilder().setRecordIncidents(incidents).build().toByteArray(), Duration.ZERO)
        .join();
  }

  private static Incident.Builder incident(long number, String target) {
    return Incident.newBuilder()
        .setNumber(number)
        .addTargetFields("dst_ip")
        .addTargetValues(target)
        .setFirstEpoch(100 * number)
        .setLastEpoch(100 * number + 9)
        .addSeries(
            IncidentSeries.newBuilder()
                .setMeasure("BYTES")
                .setPeak(Amount.newBuilder().setEstimate(625e6)));
  }

  @ParameterizedTest
  @CsvSource({
    "limit=100, i-4 i-3 i-1",
    "state=open, i-4",
    "state=ended&limit=1, i-3",
    "before=i-3, i-1",
    "target=198.18.31.7, i-1",
    "target=203.0.0.0/8, i-3",
    "target=acme, i-3",
    "target=ACME, i-3",
    "from_epoch=109&to_epoch=300, i-3 i-1",
    "from_epoch=9999, i-4"
  })
  void aListingSelects(String parameters, String ids) {
    assertThat(b.get("/v1/incidents?" + parameters).json().findValuesAsText("id"))
        .containsExactly(ids.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({
    "incidents?state=resolved, 400",
    "incidents?since=1, 400",
    "incidents?before=3, 400",
    "incidents?from_epoch=2&to_epoch=1, 400",
    "alerts?state=resolved, 400",
    "incidents/i-5, 404",
    "incidents/5, 404"
  })
  void aMistakeIsAnError(String path, int status) {
    assertThat(b.get("/v1/" + path).status()).isEqualTo(status);
  }

  /** The attack was last seen at 2,550 s. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, true, true",
    "0, 2600, false, false",
    "530, 2600, true, true",
    "530, 2520, false, true"
  })
  void routeStatesAreThoseOfNowOrOfTheEndAndAnEndedIncidentRemembersThatItWasMitigated(
      long closedEpoch, long untilSeconds, boolean announced, boolean mitigated) {
    IncidentRoute.Builder route =
        IncidentRoute.newBuilder().setFromMs(2_501_000).setUntilMs(1000 * untilSeconds);
    JsonNode incident =
        recorded(incident(5, "192.0.2.1").setClosedEpoch(closedEpoch).addRoutes(route));
    assertThat(incident.path("route_states").toString())
        .isEqualTo(announced ? "[\"announced\"]" : "[]");
    assertThat(incident.path("mitigated").asBoolean()).isEqualTo(mitigated);
  }

  @ParameterizedTest
  @CsvSource({
    "globex, true",
    "from%20Globex, true",
    "192.0.2.77, true",
    "192.0.3.1, false",
    "glob, false"
  })
  void aLabelsIncidentIsFoundByItsTitleAndByItsAddresses(String search, boolean isFound) {
    a.send(Node.ADMIN, "PUT", "/v1/lists/c", "{\"entries\": {\"192.0.2.0/24\": \"Globex\"}}");
    recorded(incident(5, "Globex").setTargetFields(0, "src_ip@c"));
    assertThat(b.get("/v1/incidents?target=" + search).json().findValuesAsText("id"))
        .isEqualTo(isFound ? List.of("i-5") : List.of());
  }

  @Test
  void routeStatesSayThatSomeKeysWereRefused() {
    Incident.Builder carpet =
        incident(5, "192.0.2.0/24").addRoutes(IncidentRoute.newBuilder()).setLacksRoutes(true);
    assertThat(recorded(carpet).path("route_states")).hasToString("[\"announced\",\"refused\"]");
  }

  @ParameterizedTest
  @CsvSource({"192.0.2.0/24, 1", "192.0.2.128/25, 3"})
  void aRouteInsideAnAnnouncedOneLeavesNothingUnmitigated(String announced, int states) {
    Incident.Builder carpet =
        incident(5, "192.0.2.0/24")
            .setLacksRoutes(true)
            .addRoutes(IncidentRoute.newBuilder().setRoute(announced))
            .addRoutes(
                IncidentRoute.newBuilder()
                    .setRoute("192.0.2.7/32")
                    .setState(RouteReport.State.AWAITING_APPROVAL));
    assertThat(recorded(carpet).path("route_states")).hasSize(states);
  }

  private JsonNode recorded(Incident.Builder incident) {
    RecordIncidents.Builder one =
        RecordIncidents.newBuilder()
            .setVersion(a.backend.state().incidents().version())
            .addIncidents(incident);
    a.log()
        .append(Command.newBuilder().setRecordIncidents(one).build().toByteArray(), Duration.ZERO)
        .join();
    return b.get("/v1/incidents/i-" + incident.getNumber()).json();
  }

  @Test
  void aRuleOnAFollowUpIsRefusedSinceItWouldEndWithTheIncident() {
    a.send(
        Node.ADMIN,
        "PUT",
        "/v1/alerts/destinations/noc",
        "{\"kind\": \"webhook\", \"url\": \"" + Node.NEIGHBOUR + "\"}");
    Query query = QueryText.parse("SELECT proto HAVING bytes > 5% WITHIN 20%");
    Verdict verdict =
        a.backend.admission().assessFollowUp(query, Cost.NONE, a.backend.state().catalog());
    Command.Builder followUp =
        Command.newBuilder()
            .setTimestampMs(fleet.nowMs)
            .setFollowUp(
                AdmissionCodec.submit(query, (Verdict.Admitted) verdict, "key", 0).getSubmit());
    a.log().append(followUp.build().toByteArray(), Duration.ZERO).join();

    String rule = "{\"query\": \"q-1\", \"destination\": \"noc\"}";
    Node.Response refusal = b.send(Node.ADMIN, "POST", "/v1/alerts/rules", rule);
    assertThat(refusal.status()).isEqualTo(409);
    assertThat(refusal.text("detail")).contains("q-1 is an incident's follow-up");
    assertThat(a.get("/v1/alerts/rules").json().path("rules")).isEmpty();
  }

  @Test
  void aBackupHasThemAndTheIdOfAPartLeadsToTheWhole() throws IOException {
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fresh.send(Node.ADMIN, "POST", "/v1/restore", b.get("/v1/backup").raw().body());
      JsonNode restored = fresh.get("/v1/incidents/i-2").json();
      assertThat(restored).isEqualTo(a.get("/v1/incidents/i-1").json());
      assertThat(restored.at("/peak/value").asDouble()).isEqualTo(1e9);
      assertThat(fresh.backend.state().incidents().lastNumber())
          .as("past any id of the lost history")
          .isGreaterThan(1_000_000);
    }
  }
}
