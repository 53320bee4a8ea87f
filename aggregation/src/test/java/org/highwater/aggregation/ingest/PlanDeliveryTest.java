package org.highwater.aggregation.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet.Delivery;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.wire.message.PeerHeartbeat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two homes have two switches each, and version 2 of the plan has just been saved. */
class PlanDeliveryTest {
  private final PlanDelivery delivery = new PlanDelivery();
  private long nowMs;
  private long sinceOutageMs = 60_000;

  @BeforeEach
  void save() {
    setVersion(1);
    hear("a", "0-1", 1);
    hear("b", "2-3", 1);
    setVersion(2);
    hear("a", "0-1", 2);
  }

  @Test
  void itIsDeliveredWhenEveryHomeSaysSo() {
    assertThat(deliveredAfter(100, true)).isEqualTo(1);
    hear("b", "2-3", 2);
    assertThat(deliveredAfter(100, true)).isEqualTo(2);
  }

  @Test
  void switchesThatChangeHomesAreWaitedFor() {
    hear("b", "", 2);
    assertThat(deliveredAfter(1_000, true)).isLessThan(2);
    hear("a", "0-3", 2);
    assertThat(deliveredAfter(100, true)).isEqualTo(2);
  }

  @Test
  void theWaitStandsStillInAnOutageAndThenEnds() {
    assertThat(deliveredAfter(60_000, false)).isEqualTo(1);
    assertThat(deliveredAfter(2_000, true)).isEqualTo(1);
    assertThat(deliveredAfter(500, true)).isEqualTo(2);
  }

  @Test
  void aSwitchThatWasNeverHeardOfIsWaitedForOnlyAtTheClustersStart() {
    Plan plan = new Plan(2, 1, 0, 0, 5, List.of());
    delivery.setCatalog(new Catalog(plan, DeviceSet.parse("0-4"), List.of(), Set.of()));
    hear("b", "2-3", 2);
    sinceOutageMs = 0;
    assertThat(deliveredAfter(100, true)).isZero();
    sinceOutageMs = 60_000;
    assertThat(deliveredAfter(100, true)).isEqualTo(2);
  }

  @Test
  void afterAnOutageAQueryWaitsForAsLongAsSwitchesKeepComingBack() {
    Plan plan = new Plan(2, 1, 0, 0, 40, List.of());
    delivery.setCatalog(new Catalog(plan, DeviceSet.parse("0-39"), List.of(), Set.of()));
    deliveredAfter(4_000, false);

    for (int last = 4; last < 39; last++) {
      hear("b", "2-" + last, 2);
      assertThat(deliveredAfter(400, true)).isLessThan(2);
    }

    assertThat(deliveredAfter(500, true)).as("one never comes").isEqualTo(2);
  }

  @Test
  void aSwitchThatLetItsTimePassHoldsUpNoLaterVersion() {
    assertThat(delivery.least(new Delivery(2, 2), 1, 1)).isEqualTo(new Delivery(1, 1));
    deliveredAfter(1_500, true);
    setVersion(3);
    assertThat(delivery.least(new Delivery(3, 3), 1, 1)).isEqualTo(new Delivery(3, 3));
  }

  /** The large list is allowed over 7 s, and a request for a small one gives up after 6 s. */
  @Test
  void aLargeListThatCameEarlyDoesNotLengthenTheWaitForALaterChange() {
    Plan plan =
        new Plan(3, 1, 0, 0, 4, List.of())
            .withList(new ListVersion(3, "large", 1, 0, PlannedQuery.STANDING, 3_000_000, null));
    delivery.setCatalog(new Catalog(plan, DeviceSet.parse("0-3"), List.of(), Set.of()));
    deliveredAfter(2_000, true);
    assertThat(delivery.delivered().listsVersion()).isEqualTo(2);
    hear("a", "0-1", 3);
    hear("b", "2-3", 3);
    deliveredAfter(100, true);

    setVersion(4);
    hear("a", "0-1", 4);
    deliveredAfter(1_400, true);
    assertThat(delivery.delivered().listsVersion()).isEqualTo(3);
    deliveredAfter(100, true);
    assertThat(delivery.delivered().listsVersion()).isEqualTo(4);
  }

  private long deliveredAfter(int ms, boolean hasMajority) {
    for (int passed = 0; passed < ms; passed += 100) {
      nowMs += 100;
      sinceOutageMs = hasMajority ? sinceOutageMs + 100 : 0;
      delivery.tick(nowMs, hasMajority, sinceOutageMs);
    }
    return delivery.delivered().planVersion();
  }

  private void setVersion(long version) {
    Plan plan = new Plan(version, 1, 0, 0, 4, List.of());
    delivery.setCatalog(new Catalog(plan, DeviceSet.parse("0-3"), List.of(), Set.of()));
  }

  private void hear(String home, String switches, long version) {
    delivery.hear(
        home,
        DeviceSet.parse(switches).toBitSet(),
        PeerHeartbeat.newBuilder().setPlanDelivered(version).setListsDelivered(version).build());
  }

  @Test
  void aBatchForALargeFleetIsGivenTheTimeThatItTakesToSend() {
    Query query =
        QueryJson.parse(
            "{\"key\": [\"dst_ip\"], \"measure\": \"bytes\", \"threshold\": {\"share\": 0.1}, \"epsilon\": 0.1}"
                .getBytes(StandardCharsets.UTF_8));
    List<PlannedQuery> batch =
        LongStream.rangeClosed(1, 2_000)
            .mapToObj(
                number ->
                    new PlannedQuery(
                        number,
                        query,
                        Planner.measurementFor(query, number, Plan.NONE),
                        new Envelope(1e9, 1e8),
                        0,
                        PlannedQuery.STANDING,
                        3,
                        3))
            .toList();
    hear("b", "2-3", 2);
    delivery.setCatalog(
        new Catalog(
            new Plan(3, 1, 0, 0, 4_000, batch), DeviceSet.parse("0-3"), List.of(), Set.of()));
    for (int second = 0; second < 4; second++) {
      hear("b", "2-3", 2);
      assertThat(deliveredAfter(1_000, true)).isEqualTo(2);
    }
  }
}
