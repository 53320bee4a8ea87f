package org.highwater.aggregation.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

/** One coordinator's third of a fleet of 4,000 asks for the whole plan at once. */
class PlanSenderTest {
  private static final int SWITCHES = 1_333;
  private static final int TURN_MS = TimeBudget.SWITCH_HEARTBEAT_MS;
  private static final int STATUS_MS = 400;
  private static final long VERSION = 2;

  private final PlanSender sender = new PlanSender();
  private final List<SwitchSession> sessions = new ArrayList<>();
  private final List<PlannedQuery> queries = new ArrayList<>();
  private long mostUnconfirmedBytes;

  @Test
  void aLargePlanReachesEverySwitchWithoutPilingUp() {
    assertThat(msUntilAllHaveIt(12_000, 0)).isLessThan(12_000);
    assertThat(mostUnconfirmedBytes).isLessThan(70 << 20);
  }

  @Test
  void switchesThatHaveStoppedDoNotKeepItFromTheOthers() {
    assertThat(msUntilAllHaveIt(12_000, SWITCHES / 2)).isLessThan(12_000);
    assertThat(mostUnconfirmedBytes).isLessThan(200 << 20);
  }

  @Test
  void anOrdinaryPlanLeavesInOneTurn() {
    assertThat(msUntilAllHaveIt(300, 0)).isLessThan(TURN_MS);
  }

  @Test
  void aSmallChangeDoesNotWaitForOtherSwitchesWholePlans() {
    setPlan(12_000);
    SwitchSession running = sessions.get(0);
    sender.addTo(running, true, true, 0, Downstream.newBuilder());
    hear(running, 0);
    sessions.forEach(session -> sender.addTo(session, true, true, 0, Downstream.newBuilder()));

    assertThat(afterAChange(running, VERSION + 1).getPlan().getVersion()).isEqualTo(VERSION + 1);
    assertThat(afterAChange(running, VERSION + 2).hasPlan()).as("until it confirms").isFalse();
    hear(running, 0);
    assertThat(afterAChange(running, VERSION + 3).hasPlan()).isTrue();
    assertThat(afterAChange(sessions.get(SWITCHES - 1), VERSION + 3).hasPlan()).isFalse();
  }

  /** As behind a narrow link: statuses still come, and the plans stay in the coordinator's heap. */
  @Test
  void plansDoNotPileUpForSwitchesThatReadSlowly() {
    setPlan(12_000);
    long sentBytes = 0;
    for (long now = 0; now < 60_000; now += TURN_MS) {
      for (SwitchSession session : sessions) {
        session.heardMs = now;
        Downstream.Builder news = Downstream.newBuilder();
        sender.addTo(session, true, true, now, news);
        sentBytes += news.getPlan().getSerializedSize();
      }
    }

    assertThat(sentBytes).isLessThan(140 << 20);
  }

  @Test
  void aSwitchThatKeepsAskingAndNeverConfirmsHoldsUpNobody() {
    setPlan(48_000);
    SwitchSession liar = sessions.get(0);
    for (long now = 0; now <= 30_000; now += TURN_MS) {
      liar.planVersion = 0;
      hear(liar, now);
      sender.addTo(liar, true, true, now, Downstream.newBuilder());

      SwitchSession other = sessions.get(1 + (int) (now / TURN_MS));
      hear(other, now);
      sender.addTo(other, true, true, now, Downstream.newBuilder());
      assertThat(other.planVersion).isEqualTo(VERSION);
      hear(other, now);
    }
  }

  private Downstream.Builder afterAChange(SwitchSession session, long version) {
    Plan plan = new Plan(version, 1, 0, 7, SWITCHES, queries);
    sender.set(new Catalog(plan, DeviceSet.EMPTY, List.of(), Set.of()));
    Downstream.Builder news = Downstream.newBuilder();
    sender.addTo(session, true, true, 0, news);
    return news;
  }

  /**
   * An operator's default quota has room for 12,500 labels. The stopped ones have the first ids.
   */
  private long msUntilAllHaveIt(int labels, int stopped) {
    setPlan(labels);
    long[] unconfirmedBytes = new long[SWITCHES];
    for (long now = 0; now < 60_000; now++) {
      for (int id = (int) (now % STATUS_MS); id < SWITCHES; id += STATUS_MS) {
        if (id >= stopped) {
          hear(sessions.get(id), now);
          unconfirmedBytes[id] = 0;
        }
      }
      for (int id = (int) (now % TURN_MS); id < SWITCHES; id += TURN_MS) {
        SwitchSession session = sessions.get(id);
        Downstream.Builder news = Downstream.newBuilder();
        sender.addTo(session, true, true, now, news);
        unconfirmedBytes[id] += news.getPlan().getSerializedSize();
        assertThat(session.planWholeThroughEpoch > 0).isEqualTo(session.planVersion == VERSION);
      }
      mostUnconfirmedBytes = Math.max(mostUnconfirmedBytes, LongStream.of(unconfirmedBytes).sum());
      if (sessions.stream().skip(stopped).allMatch(session -> session.planVersion == VERSION)) {
        return now;
      }
    }
    return Long.MAX_VALUE;
  }

  private static void hear(SwitchSession session, long now) {
    session.heardMs = now;
    session.status =
        SwitchStatus.newBuilder()
            .setHome(true)
            .setPlanBaseVersion(session.planBaseVersion)
            .setPlanVersion(session.planVersion)
            .build();
  }

  @SuppressWarnings("NullAway") // The sender never uses a session's connection.
  private void setPlan(int labels) {
    String json =
        "{'key': ['proto'], 'measure': 'bytes', 'threshold': {'share': 0.1}, 'epsilon': 0.1,"
            + IntStream.range(0, 300)
                .mapToObj("'%0128d'"::formatted)
                .collect(Collectors.joining(",", "'filter': {'dst_ip@l': [", "]}}"));
    Query query = QueryJson.parse(json.replace('\'', '"').getBytes(UTF_8));
    for (int id = 1; id <= labels / 300; id++) {
      Measurement measurement =
          new Measurement(id, query.filter(), query.key(), query.measure(), false);
      queries.add(
          new PlannedQuery(id, query, measurement, new Envelope(1, 1), 0, 9, VERSION, VERSION));
    }
    Plan plan = new Plan(VERSION, 1, 0, 7, SWITCHES, queries);
    sender.set(new Catalog(plan, DeviceSet.EMPTY, List.of(), Set.of()));
    sender.advanceWatermark(10_000);
    for (int id = 0; id < SWITCHES; id++) {
      Identity identity = new Identity(Identity.Role.SWITCH, "switch-" + id, BigInteger.ONE);
      sessions.add(new SwitchSession(new IdleConnection(), identity, 0));
      hear(sessions.get(id), 0);
    }
  }
}
