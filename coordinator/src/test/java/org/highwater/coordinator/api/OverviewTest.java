package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;
import static org.highwater.state.machine.Samples.answer;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.LongStream;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.coordinator.overview.OverviewThresholds;
import org.highwater.state.message.Command;
import org.junit.jupiter.api.Test;

/** Turning the overview on and off, and the leader's choice of its thresholds. */
class OverviewTest extends TwoNodes {
  private static final String PATH = "/v1/overview";

  private static List<String> of(Response overview, String field) {
    return overview.json().get("panels").findValuesAsText(field);
  }

  private void saveList(String name) {
    a.send(ADMIN, "PUT", "/v1/lists/" + name, "{\"entries\": {\"192.0.2.0/24\": \"acme\"}}");
  }

  private List<Command.Builder> dueEdits() {
    return OverviewThresholds.dueEdits(a.backend.state(), a.backend.admissionWithFreshStats());
  }

  @Test
  void turningItOnTwiceSavesEachQueryOnceAndTurningItOffCancelsThem() {
    assertThat(of(a.get(PATH), "panel")).isEmpty();

    Response on = a.send(ADMIN, "PUT", PATH, null);

    assertThat(of(on, "panel"))
        .containsExactly("bits", "packets", "destinations", "sources", "services", "entry_points");
    assertThat(b.send(ADMIN, "PUT", PATH, null).json()).isEqualTo(on.json());
    assertThat(of(b.send(ADMIN, "DELETE", PATH, null), "id")).isEmpty();
    assertThat(a.get("/v1/queries?state=standing").json().get("queries")).isEmpty();
    assertThat(of(a.send(ADMIN, "PUT", PATH, null), "id"))
        .hasSize(6)
        .doesNotContainAnyElementsOf(of(on, "id"));
  }

  @Test
  void customersJoinOnceTheirListExistsAndAnotherListMayBeNamed() {
    a.send(ADMIN, "PUT", PATH, null);
    saveList("customers");
    saveList("tenants");

    assertThat(of(a.send(ADMIN, "PUT", PATH, null), "text"))
        .hasSize(7)
        .anyMatch(text -> text.contains("dst_ip@customers"));
    assertThat(a.send(ADMIN, "PUT", PATH + "?customers=absent", null).text("field"))
        .isEqualTo("customers");
    assertThat(of(a.send(ADMIN, "PUT", PATH + "?customers=tenants", null), "text"))
        .hasSize(7)
        .anyMatch(text -> text.contains("dst_ip@tenants"));
    assertThat(a.send(ADMIN, "DELETE", "/v1/lists/customers", null).status()).isEqualTo(200);
  }

  @Test
  void aQueryIsNotTheOverviewsByItsName() {
    a.send(
        ADMIN,
        "POST",
        "/v1/queries",
        "{\"text\": \"SELECT SUM(bytes) NAMED 'overview-bits'\"}",
        "Idempotency-Key",
        "overview bits 0");

    assertThat(of(a.get(PATH), "panel")).isEmpty();
  }

  @Test
  void thresholdsAreChosenAgainOnceRoutersSampleAndThenLeftAlone() throws InterruptedException {
    String id = of(a.send(ADMIN, "PUT", PATH, null), "id").getFirst();
    a.submit();
    assertThat(dueEdits()).isEmpty();

    fleet.samplingRate = 65_536;
    passEpochs(2);
    while (dueEdits().size() < 6) {
      Thread.sleep(20);
    }
    dueEdits().forEach(a.periodicCommands::propose);
    passEpochs(1);

    JsonNode edited = a.get("/v1/queries?pending=await").json().get("queries");
    assertThat(edited.findValuesAsText("version"))
        .containsExactly("2", "2", "2", "2", "2", "2", "1");
    assertThat(a.get("/v1/queries/" + id).json().at("/envelope/covers_sampled_input").asBoolean())
        .isTrue();
    assertThat(dueEdits()).isEmpty();
  }

  @Test
  void aLongRangeOfAnswersCanBeReadInSteps() {
    long first = a.submit().number("first_epoch");
    passEpochs(9);
    for (int i = 0; i < 7; i++) {
      a.publish(List.of(answer(1, first + i, 0, "0-15", 1)));
    }
    String path = "/v1/queries/q-1/answers?from_epoch=" + first + "&step_epochs=";

    assertThat(a.get(path + 3).json().findValues("epoch").stream().map(JsonNode::asLong))
        .containsExactlyElementsOf(
            LongStream.range(first, first + 7).filter(epoch -> epoch % 3 == 0).boxed().toList());
    assertThat(a.get(path + 0).text("field")).isEqualTo("step_epochs");
  }
}
