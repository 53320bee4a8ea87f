package org.highwater.coordinator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.IncidentAlert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A flooded host and its prefix, whose rules count in different units or windows. */
class OtherUnitsTest {
  private static final String HOST = "32.1.0.8";
  private static final String PREFIX = "32.1.0.0/20";
  private static final double GBPS = 6.25e8;

  private final IncidentTracker tracker = new IncidentTracker(List.of(), 0);
  private final KnownAlerts known = new KnownAlerts();

  @ParameterizedTest
  @CsvSource({
    // 2 Mpps can be 24 Gbps at most.
    "SUM(packets) > 1000, 1e7, 100, 400, 2",
    "SUM(packets) > 1000, 1e7, 100, 70, 2",
    "SUM(packets) > 1000, 1e7, 100, 60, 1",
    "SUM(bytes) > 1000 OVER 1m, 7.5e9, 100, 400, 2",
    "SUM(bytes) > 1000 OVER 1m, 3e11, 100, 400, 1",
    "COUNT(DISTINCT src_ip) > 1000, 5000, 88, 400, 2",
    "COUNT(DISTINCT src_ip) > 1000, 5000, 99, 400, 2",
    "COUNT(DISTINCT src_ip) > 1000, 5000, 100, 400, 2"
  })
  void aPrefixHasItsOwnIncidentUnlessItsHostMayExplainIt(
      String hostsRule, double amount, long hostSince, double prefixGbps, int attacks) {
    List<Sighting> both =
        List.of(
            sighting(1, "dst_ip HAVING " + hostsRule, HOST + "/32", amount, hostSince),
            sighting(2, "dst_ip/20 HAVING bytes > 40 Gbps", PREFIX, prefixGbps * GBPS, 100));
    assertThat(AttackGrouping.of(both, (list, label, prefix) -> false, (wide, unlisted) -> false))
        .hasSize(attacks);
  }

  /** The answers are those of a scan on the host that begins together with a carpet. */
  @Test
  @ExpectedToFail(
      value = "K-218: a distinct count bounds no volume",
      withExceptions = AssertionError.class)
  void oneFloodThatFiresItsHostsDistinctCountAndItsPrefixsSumIsOneAttack() {
    List<Sighting> both =
        List.of(
            sighting(1, "dst_ip HAVING COUNT(DISTINCT src_ip) > 1000", HOST + "/32", 5000, 100),
            sighting(2, "dst_ip/20 HAVING bytes > 40 Gbps", PREFIX, 50 * GBPS, 100));
    assertThat(AttackGrouping.of(both, (list, label, prefix) -> false, (wide, unlisted) -> false))
        .hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "K-218: any four keys in the two halves of a /16 are neighbours",
      withExceptions = AssertionError.class)
  void twoCarpetsFarApartInOneNetworkAreTwoAttacks() {
    List<Sighting> blocks =
        Stream.of(0, 1, 2, 3, 200, 201, 202, 203)
            .map(n -> "32.1." + n + ".0/24")
            .map(block -> sighting(1, "dst_ip/24 HAVING bytes > 20 Gbps", block, 50 * GBPS, 100))
            .toList();
    assertThat(AttackGrouping.of(blocks, (list, label, prefix) -> false, (wide, unlisted) -> false))
        .hasSize(2);
  }

  @Test
  void anAttackThatBeginsWithADistinctCountInsideItHasItsOwnPeakAndFollowUps() {
    accept(
        100,
        sighting(1, "dst_ip HAVING COUNT(DISTINCT src_ip) > 1000", HOST + "/32", 5000, 100),
        sighting(2, "dst_ip/20 HAVING bytes > 40 Gbps", PREFIX, 400 * GBPS, 100));
    FollowUpSchedule.update(tracker.incidents(), 100);

    assertThat(tracker.incidents())
        .map(incident -> incident.record)
        .filteredOn(record -> record.getTargetValues(0).equals(PREFIX))
        .singleElement()
        .satisfies(
            record -> {
              assertThat(record.getSeries(0).getPeak().getEstimate()).isEqualTo(400 * GBPS);
              assertThat(record.getLeadQuery()).isEqualTo(2);
              assertThat(record.getRound().getRunning()).isTrue();
            });
  }

  @Test
  void aHostsDistinctCountExplainsThatOfItsPrefixOverALongerWindow() {
    String sources = " HAVING COUNT(DISTINCT src_ip) > 1000";
    accept(
        100,
        sighting(1, "dst_ip" + sources, HOST + "/32", 5000, 100),
        sighting(2, "dst_ip/24" + sources + " OVER 1m", "32.1.0.0/24", 50_000, 100));
    assertThat(tracker.incidents()).hasSize(1);
  }

  /** At first the prefix's lower bound is below what its threshold and the host add up to. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "dst_ip HAVING packets > 1000; 1e7; 50",
        "dst_ip, proto HAVING packets > 1000; 1e7; 50",
        "dst_ip HAVING COUNT(DISTINCT src_ip) > 1000; 5000; 39"
      })
  void aWindowThatAHostFirstExplainedGetsAnIncidentOnceItOutgrowsThat(
      String hostsRule, double amount, double firstGbps) {
    for (int step = 0; step < 2; step++) {
      double bytes = 12 * GBPS * (step == 0 ? firstGbps : 100);
      accept(
          100 + step,
          sighting(1, hostsRule, HOST + "/32", amount, 90),
          sighting(2, "dst_ip/20 HAVING bytes > 40 Gbps OVER 1m", PREFIX, bytes, 100));
      assertThat(tracker.incidents()).hasSize(1 + step);
    }
  }

  private void accept(long epoch, Sighting... all) {
    for (int rule = 1; rule <= 2; rule++) {
      AlertRule saved = AlertRule.newBuilder().setNumber(rule).build();
      known.add(saved, "", AlertProgress.getDefaultInstance(), List.of());
    }
    tracker.accept(
        epoch,
        AttackGrouping.of(List.of(all), (list, label, prefix) -> false, (wide, unlisted) -> false),
        known);
  }

  private static Sighting sighting(long rule, String text, String key, double amount, long since) {
    Query query = QueryText.parse("SELECT " + text + " WITHIN 20%");
    IncidentAlert alert =
        IncidentAlert.newBuilder().setRule(rule).setKey(key).setSinceEpoch(since).build();
    double threshold = key.equals(PREFIX) ? 40 * GBPS * query.windowEpochs() : 1000;
    return new Sighting(
        rule,
        query,
        Target.of(query, List.<Object>of(key, 6).subList(0, query.key().size())),
        amount,
        amount,
        amount,
        threshold,
        List.of(alert));
  }
}
