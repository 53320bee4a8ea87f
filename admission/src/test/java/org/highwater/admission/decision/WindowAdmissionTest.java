package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.budget.WindowMemory;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;

class WindowAdmissionTest {
  private final TestNetwork network = new TestNetwork();

  private static Query query(String fields) {
    return QueryJson.parse(
        ("{" + fields + "}").replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }

  private static Query ports(int seconds) {
    return query(
        "'key':['src_port'],'measure':'bytes','threshold':{'share':0.001},'epsilon':0.2,'window_seconds':"
            + seconds);
  }

  @Test
  void aWindowPaysForItsPanesAndOtherQueriesPayNothing() {
    network.carry(100_000);
    long ofAMinute = network.assess(ports(60)).cost().windowBytes();

    assertThat(network.assess(ports(5)).cost().windowBytes()).isZero();
    assertThat(ofAMinute).isPositive();
    assertThat(network.assess(ports(300)).cost().windowBytes())
        .isBetween(5 * ofAMinute - 5, 5 * ofAMinute);
  }

  /** They share one measurement, so only their panes add up. */
  @Test
  void windowsAreRefusedOnceTheirMemoryIsUsedUp() {
    network.carry(100_000);
    long admitted = IntStream.range(0, 100).takeWhile(_ -> network.submit(ports(300))).count();

    assertThat(admitted).isPositive();
    assertThat(((Verdict.Refused) network.assess(ports(300))).budget())
        .isEqualTo(Budget.WINDOW_MEMORY);
    assertThat(network.use(Budget.WINDOW_MEMORY).reserved())
        .isLessThanOrEqualTo(WindowMemory.LIMIT_BYTES);
    assertThat(network.submit(ports(5))).isTrue();
  }

  @Test
  void anIdleNetworkTakesAnyNumberWithinItsMemory() {
    assertThat(IntStream.range(0, 300)).allMatch(_ -> network.submit(ports(300)));
    assertThat(network.use(Budget.WINDOW_MEMORY).reserved())
        .isBetween(1L, WindowMemory.LIMIT_BYTES);
  }

  @Test
  void aShareOfSamplesIsPromisedFromItsFirstEpochOnlyIfThatHasEnough() {
    network.carry(device -> network.stats(device, 1_000_000, 0, 1_024));
    String fields =
        "'key':['dst_ip/24'],'measure':'packets','epsilon':0.3,'window_seconds':300,'threshold':";

    Verdict.Admitted low = (Verdict.Admitted) network.assess(query(fields + "{'share':0.02}"));
    Verdict.Admitted high = (Verdict.Admitted) network.assess(query(fields + "{'share':0.6}"));

    assertThat(low.envelope().needsFullWindow()).isTrue();
    assertThat(high.envelope().needsFullWindow()).isFalse();
  }

  @Test
  void fiveMinutesOfSamplesServeARateThatOneEpochCannot() {
    network.carry(device -> network.stats(device, 1_000_000, 0, 1_024));
    String fields = "'key':['dst_ip/24'],'measure':'bytes','epsilon':0.15,'threshold':";

    assertThat(((Verdict.Refused) network.assess(query(fields + "{'absolute':1.25e8}"))).budget())
        .isEqualTo(Budget.ACCURACY);
    assertThat(network.assess(query(fields + "{'absolute':7.5e9},'window_seconds':300")))
        .isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void aQueryThatSharesAWindowsMeasurementPaysForNoPaneButItsOwn() {
    String form = "SELECT dst_ip/12 HAVING SUM(bytes) > %s WITHIN 20%%";
    TestNetwork network = new TestNetwork().carry(20_000);
    assertThat(network.submit(QueryText.parse(form.formatted("30000000 OVER 1m")))).isTrue();
    network.carry(30_000);

    Verdict.Admitted plain =
        (Verdict.Admitted) network.assess(QueryText.parse(form.formatted("2500000")));

    assertThat(plain.claim().shared().queries()).isEqualTo(1);
    assertThat(plain.cost().windowBytes()).isZero();
  }
}
