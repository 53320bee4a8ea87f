package org.highwater.lab.flood;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.early.EarlyDetector;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.early.EarlySettings;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.message.EarlyReport;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real meters' early reports, handed to a real detector. */
class EarlyReportsTest {

  private static final long EPOCH = 1_000;
  private static final String VICTIMS =
      "SELECT dst_ip HAVING SUM(packets) > 1000000 WITHIN 10% EARLY";
  private static final String VICTIM = "203.0.113.9";

  private static final PrefixList CUSTOMERS =
      PrefixList.of(
          Map.of(
              address("203.0.113.0/24"),
              "small",
              address("2001:db8::/32"),
              "large",
              address("192.0.2.0/24"),
              "usual"),
          Map.of("limit", Map.of("small", count(1_000), "large", count(100_000))));

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<EarlyNotice> notices = new ArrayList<>();
  private long nowMs = Epochs.startMs(EPOCH);
  private final EarlyDetector detector =
      new EarlyDetector(
          Clock.SYSTEM,
          () -> nowMs,
          (tuning, urgent) -> {},
          notices::add,
          new SimpleMeterRegistry());
  private Plan plan = Plan.NONE;

  @Test
  void aKeyIsNoticedOnceWhenTheSwitchesTogetherProveIt() {
    ask(VICTIMS);
    Meter second = meter(1);
    detector.hearSwitch(reportOf(0, see(meter(0), VICTIM, 600_000)));
    detector.hearSwitch(reportOf(1, see(second, VICTIM, 500_000)));
    assertThat(notices).isEmpty();

    detector.hearSwitch(reportOf(1, see(second, VICTIM, 100_000)));
    detector.hearSwitch(reportOf(1, see(second, VICTIM, 100_000)));

    assertThat(notices)
        .extracting(EarlyNotice::epoch, EarlyNotice::key)
        .containsExactly(tuple(EPOCH, List.of(VICTIM)));
    assertThat(notices.getFirst().lower()).isBetween(1_100_001L, 1_200_000L);
  }

  @Test
  void nothingCountsTwiceThatIsRepeatedOrSeenAgainAfterARestart() {
    ask(VICTIMS);
    EarlyReport report = reportOf(0, see(meter(0), VICTIM, 1_100_000));

    detector.hearSwitch(report);
    detector.hearSwitch(report);
    detector.takeForPeers(true).forEach(detector::hearPeer);
    detector.hearPeer(
        reportOf(0, see(meter(0), VICTIM, 1_100_000)).toBuilder().setIncarnation(7).build());

    assertThat(notices).isEmpty();
  }

  @Test
  void aKeyReadsAsInAnAnswerAndOnlyMatchingTrafficCounts() {
    ask(
        "SELECT device, dst_port, dst_ip/24, dst_ip@customers WHERE dst_ip IN (203.0.113.0/24, 2001:db8::/32) HAVING SUM(packets) > 1000 WITHIN 10% EARLY");
    Meter meter = meter(3);
    List.of(VICTIM, "2001:db8:1:2::3", "192.0.2.1").forEach(each -> see(meter, each, 2_000));

    detector.hearSwitch(reportOf(3, meter));

    assertThat(notices)
        .extracting(EarlyNotice::key)
        .containsExactlyInAnyOrder(
            List.of(3, 53, "203.0.113.0/24", "small"), List.of(3, 53, "2001:db8:1::/48", "large"));
  }

  @Test
  void eachKeyIsHeldToItsLabelsThreshold() {
    ask("SELECT dst_ip HAVING SUM(packets) > dst_ip@customers.limit ELSE 10000 WITHIN 10% EARLY");
    Meter meter = meter(0);
    Map.of(
            VICTIM,
            1_200,
            "203.0.113.1",
            1_100,
            "2001:db8::1",
            111_000,
            "2001:db8::2",
            110_000,
            "192.0.2.1",
            12_000,
            "192.0.2.2",
            11_000)
        .forEach((address, packets) -> see(meter, address, packets));

    detector.hearSwitch(reportOf(0, meter));

    assertThat(notices)
        .extracting(notice -> notice.key().getFirst(), EarlyNotice::threshold)
        .containsExactlyInAnyOrder(
            tuple(VICTIM, 1e3), tuple("2001:db8::1", 1e5), tuple("192.0.2.1", 1e4));
  }

  @Test
  void aWindowsThresholdMustBePassedInTheOpenEpoch() {
    ask("SELECT dst_ip HAVING SUM(packets) > 12000 OVER 1m WITHIN 10% EARLY");

    detector.hearSwitch(reportOf(0, see(see(meter(0), VICTIM, 14_000), "192.0.2.1", 13_200)));

    assertThat(notices).extracting(EarlyNotice::key).containsExactly(List.of(VICTIM));
  }

  /** Scaled up, about half of the decoys' samples are above the pass mark. */
  @Test
  void aRoutersSamplesProveOnlyWhatTheyCan() {
    ask(VICTIMS.replace("10%", "25%"));
    int rate = 1_024;
    Meter meter = meter(0);
    meter.early().setInputSampling(new InputSampling(rate, 1_500, 0, 0));
    for (int host = 0; host < 40; host++) {
      double samples = (host == 9 ? 1_900_000.0 : 1_250_000.0) / rate;
      for (double at = random.nextExponential(); at < samples; at += random.nextExponential()) {
        see(meter, "203.0.113." + host, rate);
      }
    }

    detector.hearSwitch(reportOf(0, meter));

    assertThat(notices).extracting(EarlyNotice::key).containsExactly(List.of(VICTIM));
  }

  @Test
  void doubtfulInputIsHeldBackFromTheQueriesThatItCouldMislead() {
    InputQuality withoutPorts =
        InputQuality.EXACT.plus(InputLoss.partlyRead(UnknownFields.PORTS, 1, 100));
    ask(VICTIMS.replace("dst_ip", "dst_port"));
    assertThat(see(meter(0), VICTIM, 2_000_000).early().report(nowMs, withoutPorts)).isNull();

    ask(VICTIMS);
    Meter meter = see(meter(0), VICTIM, 2_000_000);
    assertThat(meter.early().report(nowMs, new InputQuality(false, InputSampling.NONE))).isNull();
    assertThat(meter.early().report(nowMs, withoutPorts)).isNotNull();
  }

  @Test
  void aStormOfKeysStaysWithinWhatWasPricedAndDoesNotHideAFlood() {
    ask(VICTIMS);
    Meter meter = meter(0);
    long bytes = 0;
    for (int step = 0; step < 100; step++, nowMs += 50) {
      for (int host = 0; host < 200; host++) {
        see(meter, "10.0." + step + "." + host, 100_000);
        see(meter, VICTIM, step < 90 ? 1 : 10_000);
      }
      EarlyReport report = reportOf(0, meter);
      bytes += report.getCredits(0).getKeys().size();
      detector.hearSwitch(report);
      detector.takeForPeers(true);
    }
    meter.seal(InputQuality.EXACT);

    PlannedQuery query = plan.queries().getFirst();
    EarlySettings settings = EarlySettings.of(query.query(), query.envelope());
    assertThat((double) bytes)
        .isLessThanOrEqualTo(settings.mostReports() * (4 + EarlySettings.REPORT_BYTES));
    assertThat(meter.stats().getCountersPeak()).isBetween(settings.counters(), Budgets.COUNTERS);
    assertThat(notices).extracting(EarlyNotice::key).containsExactly(List.of(VICTIM));
  }

  @Test
  void aSmallCustomersFloodIsNoticedBesideAFewLargeCustomers() {
    assertASmallCustomersFloodIsNoticedBeside(20);
  }

  @Test
  @ExpectedToFail(
      value = "K-214: with thresholds by label, large customers crowd out a small one's notice",
      withExceptions = AssertionError.class)
  void aSmallCustomersFloodIsNoticedBesideManyLargeCustomers() {
    assertASmallCustomersFloodIsNoticedBeside(1_500);
  }

  /** The others have a twentieth of their own limit each, and the flood three times its own. */
  private void assertASmallCustomersFloodIsNoticedBeside(int largeHosts) {
    ask("SELECT dst_ip HAVING SUM(packets) > dst_ip@customers.limit ELSE 10000 WITHIN 10% EARLY");
    Meter meter = meter(0);
    for (int step = 0; step < 50; step++, nowMs += 100) {
      for (int host = 1; host <= largeHosts; host++) {
        see(meter, "2001:db8::" + Integer.toHexString(host), 100);
      }
      see(meter, VICTIM, 60);
      EarlyReport report = meter.early().report(nowMs, InputQuality.EXACT);
      if (report != null) {
        detector.hearSwitch(report);
      }
    }
    assertThat(notices).extracting(EarlyNotice::key).containsExactly(List.of(VICTIM));
  }

  @Test
  void aDamagedReportOrOneByOtherListsIsIgnored() {
    ask(VICTIMS.replace("dst_ip", "dst_ip@customers"));
    EarlyReport report = reportOf(0, see(meter(0), VICTIM, 2_000_000));
    ByteString cut = report.getCredits(0).getKeys().substring(0, 6);

    detector.hearSwitch(
        report.toBuilder().setCredits(0, report.getCredits(0).toBuilder().setKeys(cut)).build());
    detector.hearSwitch(report.toBuilder().clearLists().addLists(99).build());
    assertThat(notices).isEmpty();

    detector.hearSwitch(report);
    assertThat(notices).hasSize(1);
  }

  private void ask(String text) {
    Query query = QueryText.parse(text);
    PlannedQuery planned =
        new PlannedQuery(
            1,
            query,
            Planner.measurementFor(query, 1, Plan.NONE),
            new Envelope(2e7, 1e7),
            0,
            PlannedQuery.STANDING,
            1,
            1);
    plan =
        new Plan(2, 1, 0, 0, 4, List.of(planned))
            .withList(new ListVersion(2, "customers", 1, 0, PlannedQuery.STANDING, 0, CUSTOMERS));
    detector.setPlan(plan);
  }

  private Meter meter(int device) {
    Meter meter = new Meter(device, (epoch, frame, isLast) -> {}, random.split(), false);
    meter.open(EPOCH, plan, new PlanCompiler().compile(plan, EPOCH, device));
    return meter;
  }

  private Meter see(Meter meter, String destination, long packets) {
    Prefix to = address(destination);
    RecordBatch batch = new RecordBatch();
    batch.add(
        nowMs,
        0,
        1,
        to.high(),
        to.low(),
        Header.of(to.v6(), 1_234, 53, 17, 0),
        packets,
        100 * packets);
    meter.measure(batch, 0, 1);
    return meter;
  }

  private EarlyReport reportOf(int device, Meter meter) {
    return Objects.requireNonNull(meter.early().report(nowMs, InputQuality.EXACT)).toBuilder()
        .setDevice(device)
        .build();
  }

  private static Prefix address(String text) {
    return Prefixes.parse(text).orElseThrow();
  }

  private static ColumnValue count(int packets) {
    return new ColumnValue(packets, ColumnValue.Unit.AMOUNT);
  }
}
