package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Fleet.Device;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Of 100,000 switches, every thousandth is away. A switch's peak of counters is its id. */
@Tag("slow")
class LargeFleetTest extends TwoNodes {
  private static final int SWITCHES = 100_000;

  @BeforeEach
  void enrol() {
    assertThat(a.send(ADMIN, "PUT", "/v1/devices/0-" + (SWITCHES - 1), null).status())
        .isEqualTo(200);
    List<Device> devices =
        IntStream.range(0, SWITCHES)
            .mapToObj(
                id ->
                    new Device(
                        id, id % 1_000 != 0, "a", id % 7 - 4, id, 0, 0, null, Map.of(), "", 0))
            .toList();
    fleet.devices = () -> devices;
  }

  @Test
  void theWholeListComesByRisingId() {
    assertThat(idsAt("/v1/devices")).isEqualTo(IntStream.range(0, SWITCHES).boxed().toList());
  }

  @Test
  void theCoordinatorChoosesAndSortsAndCountsAll() {
    fleet.slow = DeviceSet.parse("5,6,7000");

    assertThat(idsAt("/v1/devices?sort=counters&top=2")).containsExactly(99_999, 99_998);
    assertThat(idsAt("/v1/devices?sort=clock&top=3")).containsExactly(0, 7, 14);
    assertThat(idsAt("/v1/devices?only=slow&only=disconnected")).containsExactly(7_000);
    assertThat(idsAt("/v1/devices/1-1000?only=problems")).containsExactly(5, 6, 1_000);
    Response none = a.get("/v1/devices?top=0");
    assertThat(none.raw().body())
        .isEqualTo("{\"enrolled\":100000,\"disconnected\":100,\"devices\":[]}");
  }

  @Test
  void columnsFollowTheIdsInAFewBytesForEach() {
    a.send(ADMIN, "DELETE", "/v1/devices/1", null);
    a.send(ADMIN, "PATCH", "/v1/devices", "{\"names\": {\"2\": \"fra-2\"}}");
    Response fleetNow = a.get("/v1/fleet?columns=name,connected,counters_peak&columns=stats.bytes");
    JsonNode columns = fleetNow.json().path("columns");

    assertThat(fleetNow.text("ids")).isEqualTo("0,2-99999");
    assertThat(columns).hasSize(4).allMatch(column -> column.size() == SWITCHES - 1);
    assertThat(columns.valueStream().map(column -> column.get(0) + " " + column.get(1)))
        .containsExactly("null \"fra-2\"", "false true", "0 2", "null null");
    assertThat(fleetNow.raw().body()).hasSizeLessThan(25 * SWITCHES);
  }

  @Test
  void anUnknownChoiceIsNamed() {
    assertThat(a.get("/v1/devices?only=fast").text("field")).isEqualTo("only");
    assertThat(a.get("/v1/devices?sort=").text("field")).isEqualTo("sort");
    assertThat(a.get("/v1/devices?top=-1").text("field")).isEqualTo("top");
    assertThat(a.get("/v1/fleet?columns=colour").text("detail")).contains("clock_offset_ms");
  }

  private List<Integer> idsAt(String path) {
    return a.get(path)
        .json()
        .path("devices")
        .valueStream()
        .map(one -> one.path("id").asInt())
        .toList();
  }
}
