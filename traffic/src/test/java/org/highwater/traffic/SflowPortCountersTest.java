package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An edge port's samples must balance with its counters. A step of 500 packets has 5 samples. */
class SflowPortCountersTest extends DrivenSflowCollector {
  /** Every 2 s on average, the traffic jumps to between 20 and 600 samples a second. */
  @ParameterizedTest
  @CsvSource({
    "100, 1000, 50, 50",
    "100, 1000, 2000, 50",
    "100, 1000, 10000, 50",
    "100, 1000, 15000, 50",
    "100, 5000, 30000, 50",
    "100, 15000, 30000, 50",
    "100, 1000, 950, 1000",
    "100, 5000, 4000, 900",
    "100, 30000, 7000, 50",
    "1, 1000, 2000, 50",
    "1000000, 30000, 50, 50"
  })
  @Tag("slow")
  void aHealthyRouterIsInEveryEpoch(int rate, int pollMs, int cacheMs, int batchMs) {
    SplittableRandom random = new SplittableRandom(2);
    long[] level = {1};
    byte[][] cached = new byte[1][];
    run(
        "1 2",
        rate,
        40,
        ms -> {
          level[0] = random.nextInt(40) == 0 ? (long) Math.pow(30, random.nextDouble()) : level[0];
          agent.enter(1, level[0] * rate);
          cached[0] = ms % cacheMs == 0 ? agent.counters(1) : cached[0];
          if (ms % pollMs == 300) {
            agent.unsent.add(cached[0]);
            agent.count(3, 1_000L * rate);
            agent.poll(2, 3);
          }
          holding = ms % batchMs != 0;
        });

    assertThat(missing(40)).as("%s", counters.snapshot()).isEmpty();
  }

  @Test
  void aRouterIsInEveryEpochThoughItsCountersAreClearedOrStillOrItsCoreIsNotSampled() {
    run(
        "",
        100,
        12,
        ms -> {
          agent.enter(1, 500);
          agent.count(1, ms == 30_000 ? -300_000 : 0);
          agent.sample(2, 2, 9, 500);
          agent.count(3, 5_000);
          pollEverySecond(ms, 1, 2, 3);
        });

    assertThat(missing(12)).isEmpty();
  }

  @Test
  void aBundleAndItsMembersBalanceTogether() {
    facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    run(
        "1 2 1000",
        100,
        12,
        ms -> {
          for (int member = 1; member <= 2; member++) {
            agent.count(member, 500);
            agent.count(1_000, 500);
            agent.sample(member, 1_000, 9, 500);
          }
          pollEverySecond(ms, 1, 2, 9, 1_000);
        });

    assertThat(missing(12)).isEmpty();
  }

  /** Port 1 is the bundle's only member, and port 9 samples the same packets as they leave. */
  @Test
  void aSamplerThatItsOwnCountersContradictIsNotTakenForAMember() {
    run(
        "1 1000",
        100,
        12,
        ms -> {
          agent.count(1, 1_500);
          agent.count(1_000, 500);
          agent.sample(1, 1_000, 9, 500);
          agent.sample(9, 1, 9, 1_500);
          pollEverySecond(ms, 1, 9, 1_000);
        });
    assertThat(missing(12)).hasSize(12);
  }

  @Test
  void aRouterThatNamesTheBundleOnIngressAndItsMemberOnEgressIsCounted() {
    run(
        "1 1000",
        100,
        12,
        ms -> {
          agent.count(1, 500);
          agent.count(1_000, 500);
          agent.sample(1, 1_000, 9, 500);
          agent.sample(9, 1, 9, 500);
          pollEverySecond(ms, 1, 9, 1_000);
        });
    assertThat(missing(12)).doesNotContain(12L);
    assertThat(packetsIn(12)).as("about 500 random samples").isBetween(45_000L, 55_000L);
  }

  @Test
  void anEdgePortThatIsNotSampledAtAllKeepsTheSwitchOutAndIsNamed() {
    run(
        "1 3",
        100,
        12,
        ms -> {
          agent.enter(1, 500);
          agent.count(3, 500);
          pollEverySecond(ms, 1, 3);
        });

    assertThat(missing(12)).hasSize(12);
    assertThat(collector.problem(5))
        .startsWith("ports_unbalanced")
        .contains("port 3 counted", "stand for 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1 3"})
  void aSamplerThatStopsCostsItsEpochsAndTheSwitchComesBack(String edgePorts) {
    run(
        edgePorts,
        100,
        12,
        ms -> {
          agent.enter(1, 500);
          agent.count(3, 500);
          agent.sample(3, 3, 9, ms >= 22_000 && ms < 38_000 ? 0 : 500);
          pollEverySecond(ms, 1, 3);
        });

    assertThat(missing(12)).startsWith(4L, 5L, 6L, 7L).hasSizeLessThanOrEqualTo(6);
  }

  @Test
  void countersShowSamplesThatAreHeldOverAClose() {
    run(
        "",
        100,
        12,
        ms -> {
          agent.count(1, 500);
          agent.sample(1, 1, 9, ms == 25_200 ? 81 * 500 : ms >= 21_200 && ms < 25_200 ? 0 : 500);
          pollEverySecond(ms, 1);
        });

    assertThat(missing(12)).startsWith(4L, 5L).hasSizeLessThanOrEqualTo(4);
  }

  /** Each packet is sampled as it enters and as it leaves, and no sample shows which. */
  @ParameterizedTest
  @CsvSource({"1, 1, 1", "1000, 2, 2000"})
  void packetsThatAreSampledTwiceKeepTheSwitchOut(int input, int secondSampler, int output) {
    run(
        "",
        100,
        12,
        ms -> {
          agent.count(input, 500);
          agent.sample(1, input, output, 500);
          agent.sample(secondSampler, input, output, 500);
          pollEverySecond(ms, input);
        });

    assertThat(missing(12))
        .as("stale counters could explain the first epoch")
        .filteredOn(epoch -> epoch > 1)
        .hasSize(11);
  }

  @ParameterizedTest
  @CsvSource({"50, 1000, 4", "5000, 1000, 4", "300, 1000, 8", "50, 30000, 13"})
  void aRateThatBecomesWrongKeepsTheSwitchOutFromWhenItShows(int pool, int pollMs, int shown) {
    run(
        "",
        100,
        30,
        ms -> {
          agent.count(1, 500);
          agent.sample(1, 1, 9, ms < 20_000 ? 500 : pool);
          if (ms % pollMs == 300) {
            agent.poll(1);
          }
        });

    assertThat(missing(30))
        .allMatch(epoch -> epoch >= 4)
        .filteredOn(epoch -> epoch >= shown)
        .hasSize(31 - shown);
  }

  /** The agent polls every 4 s, and is silent from 21 to 24 s. */
  @ParameterizedTest
  @CsvSource({"0, 0", "500, 1"})
  void aLongSilenceIsBelievedOnlyIfTheCountersAroundItBalance(int unsampled, int spoilt) {
    run(
        "",
        100,
        8,
        ms -> {
          boolean silent = ms >= 21_000 && ms < 24_000;
          agent.enter(1, silent ? 0 : 500);
          agent.count(1, silent ? unsampled : 0);
          if (ms % 4_000 == 300) {
            agent.poll(1);
          }
        });

    assertThat(missing(8)).hasSize(spoilt).allMatch(epoch -> epoch == 4);
  }

  @Test
  void aFewJumboPacketsThatAreNeverSampledShowInTheBytes() {
    run(
        "1",
        1,
        4,
        ms -> {
          agent.enter(1, 100);
          agent.countJumbos(1, 5);
          pollEverySecond(ms, 1);
        });
    assertThat(collector.problem(3)).startsWith("ports_unbalanced");
  }

  @Test
  void aSampleFromEgressWithoutAnInputIsInTheBoundOfADeviceThatForwards() {
    run(
        "",
        1,
        4,
        ms -> {
          agent.sample(1, 1, 0, 1);
          agent.sample(2, ScriptedSflowAgent.NO_INTERFACE, 2, 1);
        });
    assertThat(packetsIn(3)).isEqualTo(100);
    assertThat(collector.countedLoss(3).dropped().packets()).isEqualTo(100);
  }
}
