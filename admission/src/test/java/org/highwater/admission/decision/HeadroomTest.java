package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.budget.Budget;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An envelope must cover the present traffic, and what is reserved must cover the envelope. */
class HeadroomTest {
  private static final Query PACKETS =
      QueryText.parse("SELECT dst_ip HAVING SUM(packets) > 5% WITHIN 20%");
  private static final long CALM = 10_000;
  private static final int EXPORT_DELAY_MS = 17_000;

  @Test
  void anEnvelopeCoversAStormThatEverySwitchHasReported() {
    TestNetwork network = new TestNetwork().carry(CALM).carry(3 * CALM);

    assertThat(network.assess(PACKETS).envelope().total())
        .isGreaterThanOrEqualTo(3.0 * CALM * TestNetwork.SWITCHES);
  }

  /** Traffic has tripled everywhere, but most switches still describe the epochs before that. */
  @Test
  void anEnvelopeCoversAStormThatOnlyThePromptSwitchesHaveReported() {
    TestNetwork network = new TestNetwork();
    for (long records : new long[] {CALM, CALM, CALM, 3 * CALM}) {
      network.carry(
          id -> id < 2 ? network.stats(id, records, 0, 1) : delayed(network.stats(id, CALM, 0, 1)));
    }

    assertThat(network.assess(PACKETS).envelope().total())
        .isGreaterThanOrEqualTo(3.0 * CALM * TestNetwork.SWITCHES);
  }

  @Test
  void aStormIsCountedOnceAsTheExportsCatchUpAndNoLongerAfterIt() {
    double calm = envelopeAfter(2, 1, 1, 1, 1, 1, 1);

    assertThat(calm).isEqualTo(envelopeAfter(TestNetwork.SWITCHES, 1, 1, 1, 1, 1, 1));
    assertThat(envelopeAfter(2, 1, 1, 1, 1, 3, 3, 3)).isCloseTo(3 * calm, withinPercentage(5));
    assertThat(envelopeAfter(2, 1, 1, 1, 1, 3, 3, 3, 3)).isCloseTo(3 * calm, withinPercentage(5));
    assertThat(envelopeAfter(2, 1, 1, 3, 3, 1, 1, 1, 1, 1, 1, 1)).isEqualTo(calm);
  }

  /** Switch 0 has most of the traffic until a storm takes it to one that waits for exports. */
  @Test
  void anEnvelopeCoversTrafficThatHasLeftThePromptSwitches() {
    long busy = 100 * CALM;
    TestNetwork network = new TestNetwork();
    for (long times : new long[] {1, 1, 1, 1, 3, 3, 3}) {
      network.carry(
          id ->
              id < 4
                  ? network.stats(id, id == 0 && times == 1 ? busy : times * CALM, 0, 1)
                  : delayed(network.stats(id, CALM, 0, 1)));
    }

    assertThat(network.assess(PACKETS).envelope().busiestSwitch())
        .isGreaterThanOrEqualTo(3.0 * busy);
  }

  @Test
  void aStormIsSeenThoughItChangesWhichSwitchesAreBusy() {
    TestNetwork network = new TestNetwork();
    long[] calm = {100, 1_000, 10_000, 100_000};
    long[] storm = {300_000, 30_000, 3_000, 300};
    for (long[] prompt : new long[][] {calm, calm, calm, calm, storm}) {
      network.carry(
          id ->
              id < 4
                  ? network.stats(id, prompt[id], 0, 1)
                  : delayed(network.stats(id, 500_000, 0, 1)));
    }

    assertThat(network.assess(PACKETS).envelope().busiestSwitch()).isGreaterThan(3.0 * 500_000);
  }

  @Test
  void oneSwitchsWordDoesNotRaiseTheOthersTraffic() {
    TestNetwork network = new TestNetwork();
    for (long claim : new long[] {CALM, CALM, CALM, CALM, 3 * CALM}) {
      network.carry(
          id ->
              id < 2
                  ? network.stats(id, id == 0 ? claim : CALM, 0, 1)
                  : delayed(network.stats(id, CALM, 0, 1)));
    }

    assertThat(network.assess(PACKETS).envelope().total())
        .isCloseTo(2.0 * CALM * (TestNetwork.SWITCHES + 2), withinPercentage(5));
  }

  /** The least busy claims to be the busiest, which moves each of the others down by a rank. */
  @Test
  void oneSwitchsWordDoesNotRaiseTheOthersTrafficWherePromptSwitchesDifferInSize() {
    TestNetwork network = new TestNetwork();
    long[] calm = {100, 1_000, 10_000, 100_000};
    long[] lie = {400_000, 1_000, 10_000, 100_000};
    for (long[] prompt : new long[][] {calm, calm, calm, calm, lie}) {
      network.carry(
          id ->
              id < 4
                  ? network.stats(id, prompt[id], 0, 1)
                  : delayed(network.stats(id, 500_000, 0, 1)));
    }

    assertThat(network.assess(PACKETS).envelope().busiestSwitch())
        .isCloseTo(2.0 * 500_000, withinPercentage(5));
  }

  /** Every listener has been sent only part of the storm so far, and says so. */
  @Test
  void aListenersForecastOfPartOfAStormHidesNoneOfIt() {
    TestNetwork network = new TestNetwork();
    List<TrafficStats> all = new ArrayList<>();
    for (long times : new long[] {1, 1, 1, 1, 4, 4}) {
      all.clear();
      network.carry(
          id -> {
            all.add(
                id < 2
                    ? network.stats(id, times * CALM, 0, 1)
                    : delayed(network.stats(id, CALM, 0, 1)));
            return all.get(id);
          });
    }
    for (int id = 2; id < TestNetwork.SWITCHES; id++) {
      TrafficStats part = network.stats(id, CALM * 3 / 2, 0, 1);
      all.add(with(part, part.epoch(), part.input(), true));
    }
    network.policy.refresh(all, network.catalog());

    assertThat(network.assess(PACKETS).envelope().total())
        .isCloseTo(2 * 4.0 * CALM * TestNetwork.SWITCHES, withinPercentage(5));
  }

  @Test
  @ExpectedToFail(
      value = "PF-6: where every switch waits for exports, nobody knows of a storm yet",
      withExceptions = AssertionError.class)
  void anEnvelopeCoversAStormThatNoSwitchHasReported() {
    assertThat(envelopeAfter(0, 1, 1, 1, 1, 3))
        .isGreaterThanOrEqualTo(3.0 * CALM * TestNetwork.SWITCHES);
  }

  /** Each epoch's traffic is so many times the calm. All but the prompt switches tell it late. */
  private static double envelopeAfter(int prompt, int... times) {
    TestNetwork network = new TestNetwork();
    for (int epoch = 0; epoch < times.length; epoch++) {
      long now = CALM * times[epoch];
      long then = CALM * times[Math.max(0, epoch - 3)];
      network.carry(
          id ->
              id < prompt ? network.stats(id, now, 0, 1) : delayed(network.stats(id, then, 0, 1)));
    }
    return network.assess(PACKETS).envelope().total();
  }

  @Test
  void aSwitchHasTheProcessorTimeForTrafficInsideTheEnvelopes() {
    long records = 30_000_000;
    TestNetwork network = new TestNetwork().carry(records);
    for (int n = 0; n < 500; n++) {
      network.submit(
          QueryText.parse(
              "SELECT proto WHERE src_port > " + n + " HAVING SUM(packets) > 20% WITHIN 20%"));
    }
    assertThat(network.envelope().busiestSwitch()).isGreaterThan(1.9 * records);

    network.carry(records * 19 / 10);

    assertThat(network.use(Budget.PROCESSOR).reserved())
        .isLessThanOrEqualTo(network.use(Budget.PROCESSOR).limit());
  }

  /** The link is full of large packets. Half as large, twice as many fit it and the envelope. */
  @Test
  @ExpectedToFail(
      value = "K-16: a full link has no processor time reserved for smaller packets",
      withExceptions = AssertionError.class)
  void aFullLinkHasTheProcessorTimeForTwiceThePackets() {
    long records = 62_500_000;
    TestNetwork network = new TestNetwork().carry(records);

    if (network.submit(PACKETS)) {
      assertThat(network.envelope().busiestSwitch()).isGreaterThan(1.9 * records);
      network.carry(records * 19 / 10);
      assertThat(network.use(Budget.PROCESSOR).reserved())
          .isLessThanOrEqualTo(network.use(Budget.PROCESSOR).limit());
    }
  }

  private static TrafficStats delayed(TrafficStats stats) {
    TrafficStats.Input late =
        new TrafficStats.Input(stats.input().sampling(), EXPORT_DELAY_MS, 0, 0);
    return with(stats, stats.epoch() - 3, late, false);
  }

  private static TrafficStats with(
      TrafficStats stats, long epoch, TrafficStats.Input input, boolean forecast) {
    return new TrafficStats(
        stats.device(),
        epoch,
        stats.planVersion(),
        stats.records(),
        stats.packets(),
        stats.bytes(),
        stats.sample(),
        stats.flowSample(),
        stats.pairSample(),
        stats.flows(),
        stats.addressPairs(),
        stats.countersPeak(),
        stats.countersNeeded(),
        stats.reportBytes(),
        stats.sampledPairs(),
        stats.throttled(),
        input,
        stats.helpers(),
        forecast);
  }
}
