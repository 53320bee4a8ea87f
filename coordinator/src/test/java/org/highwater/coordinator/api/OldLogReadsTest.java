package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import java.util.List;
import java.util.function.IntSupplier;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.Samples;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** L-961. What is served after a power cut, while the switches may yet show the log to be old. */
class OldLogReadsTest extends TwoNodes {
  private static final String ANSWERS = "/v1/queries/q-1/answers";

  private long epoch;

  @BeforeEach
  void publishAnAnswer() {
    epoch = a.submit().number("first_epoch");
    fleet.nowMs = Epochs.closeMs(epoch);
    a.publish(List.of(Samples.answer(1, epoch, 0, "0-14", 1)));
  }

  @Test
  void whatALaterEntryCouldHaveChangedWaits() {
    assertReads(
        503,
        ANSWERS,
        ANSWERS + "?to_epoch=" + (epoch + 1),
        ANSWERS + "?revision=latest&to_epoch=" + epoch,
        ANSWERS + "/latest",
        ANSWERS + "/" + epoch + "?revision=latest",
        "/v1/answers/metrics",
        "/v1/backup",
        "/v1/lists",
        "/v1/alerts",
        "/v1/alerts/rules",
        "/v1/alerts/destinations",
        "/v1/incidents",
        "/v1/mitigations",
        "/v1/tokens",
        "/v1/audit");
  }

  @Test
  void answersThatCannotChangeAreServedAtOnce() {
    assertReads(200, ANSWERS + "/" + epoch, ANSWERS + "?to_epoch=" + epoch);
    while (a.backend.state().answers().finalizedBelowEpoch() <= epoch) {
      passEpochs(1);
    }
    assertReads(
        200,
        ANSWERS + "/" + epoch + "?revision=latest",
        ANSWERS + "?revision=latest&to_epoch=" + epoch);
  }

  @Test
  void whatAnOperatorNeedsToEndTheWaitIsServedAtOnce() {
    assertReads(
        200,
        "/v1/status",
        "/v1/me",
        "/v1/devices",
        "/v1/devices/0",
        "/readyz",
        "/metrics",
        "/v1/revocations");
    assertThat(duringAndAfter(() -> a.send(ADMIN, "DELETE", "/v1/devices/1", null).status()))
        .containsOnly(200);
  }

  @Test
  void noTokenIsCalledUnknown() {
    assertThat(duringAndAfter(() -> a.send("issued-later", "GET", "/v1/me", null).status()))
        .containsExactly(503, 401);
    String later = "/v1/tokens/t-0123456789ab";
    assertThat(duringAndAfter(() -> a.send(ADMIN, "DELETE", later, null).status()))
        .containsExactly(503, 404);
  }

  @Test
  void noChangeOfAlertsIsConfirmed() {
    String path = "/v1/alerts/destinations/pager";
    String body = "{\"kind\": \"webhook\", \"url\": \"http://127.0.0.1:1/\"}";
    assertThat(duringAndAfter(() -> a.send(ADMIN, "PUT", path, body).status()))
        .containsExactly(503, 200);
    assertThat(duringAndAfter(() -> a.send(ADMIN, "DELETE", path, null).status()))
        .containsExactly(503, 200);
  }

  private void assertReads(int duringTheWait, String... paths) {
    assertThat(paths)
        .allSatisfy(
            path ->
                assertThat(duringAndAfter(() -> a.get(path).status()))
                    .containsExactly(duringTheWait, 200));
  }

  private List<Integer> duringAndAfter(IntSupplier status) {
    fleet.mayKnowOfMore = true;
    int during = status.getAsInt();
    fleet.mayKnowOfMore = false;
    return List.of(during, status.getAsInt());
  }
}
