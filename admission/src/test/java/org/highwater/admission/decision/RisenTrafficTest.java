package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.highwater.admission.stats.RefreshSchedule;
import org.highwater.core.budget.Verdict;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;

/** A tenth of the traffic moves to another port, and no total changes. */
class RisenTrafficTest {

  private static final long RECORDS = 50_000;
  private static final long MOVED = TestNetwork.SWITCHES * RECORDS / 10;

  private final TestNetwork network = new TestNetwork();
  private final List<TrafficStats> recent = new ArrayList<>();

  @Test
  void envelopesCoverItAfterItsFirstEpoch() {
    IntStream.of(53, 53, 123).forEach(this::addEpoch);
    network.policy.refresh(recent, network.catalog());

    assertThat(envelopeOf("SUM(packets) > 100000").total()).isBetween(1.0 * MOVED, 4.0 * MOVED);
    assertThat(envelopeOf("COUNT(DISTINCT src_ip) > 2000").total())
        .isBetween(1.0 * MOVED, 4.0 * MOVED);
  }

  @Test
  void itMakesARefreshDueAtOnceAndSteadyTrafficDoesNot() {
    RefreshSchedule schedule = new RefreshSchedule();
    double[] weights = {1};
    List<Boolean> due = new ArrayList<>();
    for (int port : new int[] {53, 53, 123, 123}) {
      addEpoch(port);
      schedule.noteMix(recent);
      due.add(schedule.isDue(0, weights, false, 0));
      if (due.getLast()) {
        schedule.refreshed(weights, 0, 0);
      }
    }

    assertThat(due).containsExactly(true, false, true, false);
  }

  private void addEpoch(int rarePort) {
    network.rarePort = rarePort;
    network.carry(
        device -> {
          recent.add(network.stats(device, RECORDS, 0, 1));
          return recent.getLast();
        });
  }

  private Envelope envelopeOf(String having) {
    Query query =
        QueryText.parse("SELECT dst_ip WHERE dst_port = 123 HAVING " + having + " WITHIN 25%");
    return ((Verdict.Admitted) network.assess(query)).envelope();
  }
}
