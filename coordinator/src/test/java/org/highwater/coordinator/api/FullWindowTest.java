package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import org.highwater.coordinator.api.Node.Response;
import org.junit.jupiter.api.Test;

/** What the API says of a share that has enough samples only once its window is full. */
class FullWindowTest extends TwoNodes {
  private static final String PATH = "/v1/queries/q-1";
  private static final String SHARE =
      "{\"text\": \"SELECT dst_ip HAVING SUM(bytes) > 5% OVER 1m WITHIN 20%\"}";

  /** Before either node starts, so that both know of it. */
  FullWindowTest() {
    fleet.samplingRate = 4_096;
  }

  private Response submit() {
    return a.send(ADMIN, "POST", "/v1/queries", SHARE, "Idempotency-Key", "k");
  }

  private Response edit(String patch) {
    return b.send(ADMIN, "PATCH", PATH, patch.replace('\'', '"'));
  }

  @Test
  void everyReplyNamesTheLastEpochOfItsFirstWindow() {
    Response added = submit();
    long full = added.number("first_epoch") + 11;

    assertThat(added.number("ok_from_epoch")).isEqualTo(full);
    assertThat(added.json().at("/envelope/needs_full_window").asBoolean()).isTrue();
    assertThat(b.get(PATH).number("ok_from_epoch")).isEqualTo(full);
    assertThat(b.get("/v1/queries").json().at("/queries/0/ok_from_epoch").asLong()).isEqualTo(full);
    String batch = "{\"queries\": [" + SHARE + "]}";
    var body = a.send(ADMIN, "POST", "/v1/queries/batch", batch).json().at("/results/0/body");
    assertThat(body.path("ok_from_epoch").asLong())
        .isEqualTo(body.path("first_epoch").asLong() + 11);
    assertThat(a.submit().json().has("ok_from_epoch")).as("an absolute threshold").isFalse();
  }

  @Test
  void onlyAnEditThatMayRestartTheWindowPutsItOff() {
    Response added = submit();
    long full = added.number("ok_from_epoch");

    passEpochs(3);
    assertThat(edit("{'name': 'other'}").number("ok_from_epoch")).isEqualTo(full);
    passEpochs(3);
    assertThat(edit("{'epsilon': 0.5}").number("ok_from_epoch")).isEqualTo(full);
    passEpochs(12);
    Response late = edit("{'name': 'late'}");
    long from = late.number("from_epoch");
    assertThat(late.json().path("ok_from_epoch").asLong(from)).isEqualTo(from);
    passEpochs(1);
    Response stricter = edit("{'epsilon': 0.2}");

    assertThat(stricter.number("ok_from_epoch")).isEqualTo(stricter.number("from_epoch") + 11);
    assertThat(a.get(PATH).number("ok_from_epoch")).isEqualTo(stricter.number("ok_from_epoch"));
    assertThat(submit().json()).isEqualTo(added.json());
  }
}
