package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.budget.Verdict;
import org.highwater.core.early.EarlySettings;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;

class EarlyAdmissionTest {

  private static final Query VICTIMS =
      QueryText.parse("SELECT dst_ip HAVING SUM(packets) > 20000 WITHIN 20%");

  private final TestNetwork network = new TestNetwork().carry(100_000);

  @Test
  void earlyNoticesAddTheirTableTheirReportsAndTheirTime() {
    Verdict plain = network.assess(VICTIMS);
    Cost early = network.assess(VICTIMS.withEarly(true)).cost();

    assertThat(early.counters() - plain.cost().counters())
        .isEqualTo(EarlySettings.of(VICTIMS, plain.envelope()).counters());
    assertThat(early.uplinkBytes()).isGreaterThan(plain.cost().uplinkBytes());
    assertThat(early.mergeReports()).isGreaterThan(plain.cost().mergeReports());
    assertThat(early.processorMicros()).isGreaterThan(plain.cost().processorMicros());
  }

  @Test
  void queriesThatShareAMeasurementEachPayForTheirTableUntilOneIsRefused() {
    Query early = VICTIMS.withEarly(true);
    int admitted = 0;
    while (admitted < 1_000 && network.submit(early)) {
      admitted++;
    }

    assertThat(admitted * EarlySettings.of(early, network.envelope()).counters())
        .isBetween(EarlySettings.MAX_COUNTERS / 2, EarlySettings.MAX_COUNTERS);
  }

  @Test
  void aRuleTurnsThemOnOnlyForSumsWithAnAbsoluteThreshold() {
    network.submit(VICTIMS);
    network.submit(VICTIMS.withLimit(5));
    network.submit(
        QueryText.parse("SELECT dst_ip HAVING COUNT(DISTINCT src_ip) > 20000 WITHIN 50%"));

    assertThat(numbers()).hasSize(3);
    assertThat(changesFor(Set.of())).isEmpty();
    assertThat(changesFor(numbers()).values())
        .singleElement()
        .satisfies(
            envelope -> {
              assertThat(envelope.earlyForAlerts()).isTrue();
              assertThat(envelope.total()).isEqualTo(network.envelope().total());
            });
  }

  @Test
  void manyRulesTakeAtMostAFifthOfTheCounters() {
    for (int i = 0; i < 100; i++) {
      network.submit(VICTIMS);
    }

    assertThat(changesFor(numbers()))
        .hasSize(Budgets.COUNTERS / 5 / EarlySettings.of(VICTIMS, network.envelope()).counters());
  }

  @Test
  void aRuleTurnsThemOnForAsLongAsANewQueryCouldHaveThem() {
    network.submit(VICTIMS);
    Set<Long> alerting = numbers();
    // With these tables, the others come to fill over three quarters of the counters.
    for (int i = 0; i < 15; i++) {
      network.submit(VICTIMS.withEarly(true));
    }
    String other = "SELECT src_ip WHERE dst_port != %d HAVING SUM(packets) > 0.2%% WITHIN 20%%";
    int port = 0;
    do {
      assertThat(changesFor(alerting)).as("beside %d others", port).hasSize(1);
    } while (network.submit(QueryText.parse(other.formatted(++port)))
        && network.assess(VICTIMS.withEarly(true)) instanceof Verdict.Admitted);
    assertThat(port).isGreaterThan(4);
  }

  @Test
  void earlyAnswersAreTurnedOffWhenTheirRuleHasGone() {
    network.install(VICTIMS, network.assess(VICTIMS).envelope().withEarlyForAlerts(true));

    assertThat(changesFor(numbers())).isEmpty();
    assertThat(changesFor(Set.of()).values())
        .extracting(Envelope::earlyForAlerts)
        .containsExactly(false);
  }

  private Set<Long> numbers() {
    return network.catalog().plan().standing().stream()
        .map(PlannedQuery::number)
        .collect(Collectors.toSet());
  }

  private Map<Long, Envelope> changesFor(Set<Long> alerting) {
    return network
        .policy
        .earlyForAlerts(alerting, network.catalog())
        .map(EnvelopeIncrease::envelopes)
        .orElse(Map.of());
  }
}
