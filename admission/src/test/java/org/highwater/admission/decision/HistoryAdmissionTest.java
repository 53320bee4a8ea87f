package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.DiskBudget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryAdmissionTest {
  private final AtomicLong diskBytes = new AtomicLong(50L << 30);
  private final TestNetwork network =
      new TestNetwork(
          AdmissionSettings.withHeadroom(2)
              .withDisk(DiskBudget.UNLIMITED.withHistory(diskBytes::get)));

  private static Query query(String fields) {
    return QueryJson.parse(
        ("{" + fields + "}").replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }

  private static Query ports(int days) {
    return query("'key':['src_port'],'measure':'bytes','threshold':{'share':0.01},'epsilon':0.2")
        .withKeepDays(days);
  }

  @Test
  void aSeriesPaysForItsStepsAndOtherQueriesPayNothing() {
    network.carry(100_000);
    long ofTwoDays = network.assess(ports(2)).cost().historyBytes();

    assertThat(network.assess(ports(0)).cost().historyBytes()).isZero();
    assertThat(ofTwoDays).isPositive();
    // 24,000 steps, against 3,504.
    assertThat(network.assess(ports(400)).cost().historyBytes())
        .isBetween(6 * ofTwoDays, 7 * ofTwoDays);
  }

  /** They share one measurement, so only their series add up. */
  @Test
  void keptQueriesAreRefusedOnceTheDiskIsPromised() {
    network.carry(100_000);
    long admitted = IntStream.range(0, 200).takeWhile(_ -> network.submit(ports(400))).count();

    assertThat(admitted).isGreaterThan(1);
    assertThat(((Verdict.Refused) network.assess(ports(400))).budget()).isEqualTo(Budget.HISTORY);
    assertThat(network.use(Budget.HISTORY).reserved()).isLessThanOrEqualTo(diskBytes.get());
    assertThat(network.submit(ports(0))).isTrue();
  }

  @Test
  void whatCancelledSeriesStillHoldIsNotPromisedAgain() {
    network.carry(100_000);
    assertThat(network.assess(ports(400))).isInstanceOf(Verdict.Admitted.class);

    diskBytes.set(-1);

    assertThat(((Verdict.Refused) network.assess(ports(400))).budget()).isEqualTo(Budget.HISTORY);
    assertThat(network.submit(ports(0))).isTrue();
  }

  @Test
  void aFullDiskIsNamedThoughTheThresholdIsLeftOutAndRoutersSample() {
    network.carry(device -> network.stats(device, 2_000, 0, 4_096));
    diskBytes.set(1 << 20);
    QueryRequest request =
        new QueryRequest(ports(400).withThreshold(QueryRequest.USEFUL_SHARE), true, false);

    Query chosen = network.policy.choose(request, OptionalLong.empty(), 1, network.catalog());

    assertThat(((Verdict.Refused) network.assess(request.draft())).budget())
        .isEqualTo(Budget.ACCURACY);
    assertThat(((Verdict.Refused) network.assess(chosen)).budget()).isEqualTo(Budget.HISTORY);
  }

  @Test
  void anIdleNetworkTakesManyWithinItsDisk() {
    assertThat(IntStream.range(0, 200)).allMatch(_ -> network.submit(ports(400)));
    assertThat(network.use(Budget.HISTORY).reserved()).isBetween(1L, diskBytes.get());
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 1_024, 16_384})
  void theDocsQueryForBillingFromSamplesIsAdmittedAndCountsEverySample(int rate)
      throws IOException {
    String recipe =
        Files.readAllLines(Path.of("../docs/how-to/history.md")).stream()
            .filter(line -> line.endsWith("NAMED 'billing'"))
            .findAny()
            .orElseThrow();
    network.putList(
        "customers",
        Map.of(new Prefix(false, 0, 0, 2), "acme", new Prefix(false, 0, 1L << 31, 8), "globex"));
    network.carry(device -> network.stats(device, 40_000, 0, rate));
    QueryRequest request = QueryText.parseRequest(recipe, DeviceNames.NONE);

    Query chosen = network.policy.choose(request, OptionalLong.empty(), 1, network.catalog());

    assertThat(((Verdict.Admitted) network.assess(chosen)).envelope().epsilonPart())
        .isLessThan(0.002);
    Query ofUnsampled = chosen.withThreshold(6.25e6).withEpsilon(0.02);
    assertThat(((Verdict.Refused) network.assess(ofUnsampled)).detail())
        .contains("leaving out the threshold and epsilon");
  }

  @Test
  void theSamplesOfAKeptQuerysLabelsAreCountedExactly() {
    Map<Prefix, String> entries = new HashMap<>();
    IntStream.range(0, 2_048)
        .forEach(i -> entries.put(new Prefix(false, 0, (long) i << 21, 11), "c" + i));
    network.putList("customers", entries);
    network.carry(device -> network.stats(device, 40_000, 0, 4_096));
    Query labels =
        query(
            "'key':['dst_ip@customers'],'measure':'bytes','threshold':{'absolute':1e10},'epsilon':0.5");

    assertThat(((Verdict.Admitted) network.assess(labels)).envelope().epsilonPart())
        .isGreaterThan(0.01);
    assertThat(
            ((Verdict.Admitted) network.assess(labels.withKeepDays(40))).envelope().epsilonPart())
        .isLessThan(0.002);
  }
}
