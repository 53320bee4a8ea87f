package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.admission.stats.OutlierLimit;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Verdict;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;

/** One switch states far more traffic than any other, which may be true. */
class DoubtedSwitchTest {

  private static final int BUSY = 3;

  private final TestNetwork network = new TestNetwork();

  @Test
  void itIsGivenNoMoreQueriesThanIfItWereTrusted() {
    TestNetwork trusting = new TestNetwork();
    carry(trusting, 5_000_000, DeviceSet.parse("3"));
    carry(network, 5_000_000, DeviceSet.EMPTY);

    assertThat(fill(network)).isEqualTo(fill(trusting)).isBetween(1, 99);
    assertThat(network.envelope().busiestSwitch()).isGreaterThan(5_000_000);
  }

  @Test
  void whateverItClaimsAQueryIsOfferedOnTheOthers() {
    carry(network, 5_000, DeviceSet.EMPTY);
    assertThat(fill(network)).isEqualTo(100);
    carry(network, 500_000_000, DeviceSet.EMPTY);

    Query offer =
        ((Verdict.Refused) network.assess(scans(100))).offers().withoutDevices().orElseThrow();
    assertThat(offer.filter().includesDevice(BUSY)).isFalse();
    assertThat(offer.withFilter(Filter.ALL)).isEqualTo(scans(100));
    assertThat(network.submit(offer)).isTrue();

    carry(network, 5_000, DeviceSet.EMPTY);
    assertThat(network.submit(scans(101))).isTrue();
  }

  private static void carry(TestNetwork on, long busyRecords, DeviceSet trusted) {
    List<TrafficStats> stats =
        IntStream.range(0, TestNetwork.SWITCHES)
            .mapToObj(id -> on.stats(id, id == BUSY ? busyRecords : 5_000, 0, 1))
            .toList();
    on.policy.refresh(new OutlierLimit(stats, on.catalog().enrolled(), trusted), on.catalog());
  }

  /** Returns how many of a hundred queries were admitted. */
  private static int fill(TestNetwork on) {
    return (int) IntStream.range(0, 100).filter(number -> on.submit(scans(number))).count();
  }

  private static Query scans(int number) {
    return QueryText.parse(
        "SELECT src_ip/32/" + (20 + number) + " HAVING COUNT(DISTINCT dst_ip) > 100000 WITHIN 25%");
  }
}
