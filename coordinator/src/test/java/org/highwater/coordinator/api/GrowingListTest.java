package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A query by label needs memory for each label of its list, whenever that label came. */
class GrowingListTest extends TwoNodes {
  @Test
  @ExpectedToFail(
      value = "PF-4105: a list's version saves no new cost for its users",
      withExceptions = AssertionError.class)
  void aQueryHasAsMuchMemoryAfterItsListGrowsAsIfItHadComeThen() {
    fleet.fixedStats = List.of(trafficToEveryPrefix(0), trafficToEveryPrefix(1));
    putList("grown", 5);
    putList("large", 200);
    passEpochs(3);
    long before = submitBy("grown");
    long after = submitBy("large");

    putList("grown", 200);
    passEpochs(3);

    assertThat(reservedBytes(before)).isGreaterThanOrEqualTo(reservedBytes(after));
  }

  private TrafficStats trafficToEveryPrefix(int device) {
    long header = Header.of(false, 1_000, 80, 6, 16);
    List<SampledRecord> sample =
        IntStream.range(0, 400)
            .mapToObj(
                n ->
                    new SampledRecord(
                        0, 0x64000001L, 0, 0x0a010001L + n % 200 * 256L, header, 100, 100_000))
            .toList();
    return new TrafficStats(
        device,
        Epochs.at(fleet.nowMs),
        1,
        1_000,
        100_000,
        100_000_000,
        sample,
        sample,
        List.of(),
        200,
        200,
        0,
        0,
        0,
        0,
        0,
        TrafficStats.Input.DIRECT,
        0,
        false);
  }

  private void putList(String name, int labels) {
    ObjectNode body = Node.JSON.createObjectNode();
    for (int n = 0; n < 200; n++) {
      body.withObjectProperty("entries").put("10.1." + n + ".0/24", "customer-" + n % labels);
    }
    assertThat(a.send(Node.ADMIN, "PUT", "/v1/lists/" + name, body.toString()).status())
        .isIn(200, 201);
  }

  private long submitBy(String list) {
    String text =
        "SELECT dst_ip@" + list + " HAVING SUM(bytes) > 0.4% OF matched OVER 1m WITHIN 10%";
    Node.Response reply = a.send(Node.ADMIN, "POST", "/v1/queries", "{\"text\": \"" + text + "\"}");
    assertThat(reply.status()).as("%s", reply.json()).isEqualTo(201);
    return Long.parseLong(reply.text("id").substring("q-".length()));
  }

  private long reservedBytes(long query) {
    return a.backend.state().catalog().reservedFor(query).windowBytes();
  }
}
