package org.highwater.admission.decision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The reserve for cheap queries, on a network that distinct counts have filled. */
class ReserveTest {
  private static final int SWITCHES = 4;

  private final TestNetwork network = new TestNetwork(AdmissionSettings.withHeadroom(2), SWITCHES);
  private int port;

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  /**
   * A storm moves the busy switches, and may spare the full one. With an odd seed the switches send
   * less than was expected, so that counters run out before uplinks do.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void cheapQueriesFitInAnyStorm(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] records = random.longs(SWITCHES, 5_000, 30_000).toArray();
    carry(records);
    fillWithCounts(2_000);
    if (seed % 2 == 1) {
      carry(records);
    }
    IntStream.of(2_000, 8_000, 32_000).forEach(this::fillWithCounts);

    records[random.nextInt(SWITCHES)] = random.nextLong(70_000, 200_000);
    carry(records);

    for (int cheap = 0; cheap < 3; cheap++) {
      Query query = count(100_000);
      assertThat(network.assess(query)).isInstanceOf(Verdict.Admitted.class);
      assertThat(network.submit(query)).isTrue();
    }
  }

  @Test
  void aStormOpensTheRestOfTheReserveAndNoMore() {
    carry(20_000, 10_000, 10_000, 10_000);
    IntStream.of(2_000, 8_000, 32_000).forEach(this::fillWithCounts);
    carryAStormAsPriced();
    IntStream.of(32_000, 128_000).forEach(this::fillWithCounts);

    long promisedBytes =
        network.catalog().plan().standing().stream()
            .mapToLong(query -> query.envelope().reserved().uplinkBytes())
            .sum();
    assertThat(promisedBytes).isBetween(990_000L, network.use(Budget.UPLINK).limit());
  }

  @Test
  void calmQueriesCannotUseUpTheHalfThatIsKeptForStorms() {
    carry(20_000, 10_000, 10_000, 10_000);
    Envelope onReserve = network.assess(count(2_000)).envelope();
    onReserve =
        onReserve.withReservation(
            onReserve.reserved().counters(),
            onReserve.reserved().uplinkBytes(),
            Budget.UPLINK.reserveBit());
    // As after long churn, and an estimate that has risen since.
    while (network.use(Budget.UPLINK).reserved() < network.use(Budget.UPLINK).limit()) {
      network.install(count(2_000), onReserve);
    }
    assertThat(network.submit(count(100_000))).isFalse();

    carryAStormAsPriced();

    assertThat(network.submit(count(100_000))).isTrue();
  }

  @Test
  void aQueryThatWasStoredWithOneFlagCountsAgainstEveryReserve() {
    assertThat(Budget.COSTED).allMatch(budget -> budget.isAmong(1));
    assertThat(Budget.COSTED)
        .filteredOn(budget -> budget.isAmong(Budget.COUNTERS.reserveBit()))
        .containsExactly(Budget.COUNTERS);
  }

  /** Each switch sends what its queries were priced at, so no unused uplink is handed out. */
  private void carryAStormAsPriced() {
    int[] records = {20_000, 10_000, 10_000, 60_000};
    network.carry(device -> network.stats(device, records[device], 25 * records[device], 1));
  }

  private void carry(long... records) {
    network.carry(device -> network.stats(device, records[device], 0, 1));
  }

  private void fillWithCounts(int threshold) {
    boolean admitted;
    do {
      admitted = network.submit(count(threshold));
    } while (admitted);
  }

  /** Each has a measurement of its own, and matches nearly everything. */
  private Query count(int threshold) {
    return QueryJson.parse(
        """
        {"key": ["dst_ip"], "measure": {"distinct": ["src_ip"]}, "epsilon": 0.5,
         "filter": {"src_port": [[%d, 65535]]}, "threshold": {"absolute": %d}}"""
            .formatted(++port, threshold)
            .getBytes(UTF_8));
  }
}
