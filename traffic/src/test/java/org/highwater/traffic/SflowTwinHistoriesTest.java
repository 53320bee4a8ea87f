package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.ScriptedSflowAgent.NO_INTERFACE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What no receiver of sFlow can know. In each test a faulty agent and a sound one, on different
 * traffic, send the same bytes at the same times. The sound one must be in every epoch.
 */
class SflowTwinHistoriesTest extends DrivenSflowCollector {
  /**
   * The physical ports by which a packet enters and leaves, and the names that samples give them.
   */
  private record Route(int in, int out, int inName, int outName) {}

  private void assertTwins(String edgePorts, LongConsumer faulty, LongConsumer sound) {
    List<String> heard = run(edgePorts, 1, 8, faulty);
    assertThat(run(edgePorts, 1, 8, sound)).isEqualTo(heard);
    assertThat(missing(8)).isEmpty();
  }

  @Test
  void aLongPathOrAnAgentThatStartedLater() {
    pathMs = 2_000;
    List<String> heard = run("", 1, 8, ms -> agent.enter(1, ms < 20_000 ? 1 : 5));
    pathMs = 0;
    bootedMs = 2_000;

    assertThat(run("", 1, 8, ms -> agent.enter(1, ms < 2_000 ? 0 : ms < 22_000 ? 1 : 5)))
        .isEqualTo(heard);
    assertThat(missing(8)).isEmpty();
    assertThat(packetsIn(4)).isEqualTo(40 + 60 * 5);
  }

  static Stream<Named<LongPredicate>> batchTimes() {
    return Stream.of(
        Named.of("every 600 ms", ms -> ms % 600 == 100),
        Named.of("every 900 ms", ms -> ms % 900 == 100),
        Named.of("drifting over a close", ms -> ms % 1_050 == 700),
        Named.of("irregular", ms -> ms % 1_400 == 950 || ms % 1_400 == 1_250),
        Named.of(
            "one comes before a close", ms -> ms == 29_950 || (ms % 1_000 == 0 && ms != 30_000)),
        Named.of("a close falls inside one", ms -> ms == 25_000 || ms % 1_000 == 950));
  }

  @ParameterizedTest
  @MethodSource("batchTimes")
  void steadyTrafficInBatchesOrTrafficInBursts(LongPredicate due) {
    int[] waiting = {0};
    long[] flowed = new long[10];
    long[] firstBurst = new long[10];
    assertTwins(
        "",
        ms -> {
          agent.enter(1, 5);
          holding = !due.test(ms);
        },
        ms -> {
          waiting[0] += 5;
          if (due.test(ms)) {
            agent.enter(1, waiting[0]);
            int epoch = (int) ms / 5_000;
            firstBurst[epoch] += flowed[epoch] == 0 ? waiting[0] : 0;
            flowed[epoch] += waiting[0];
            waiting[0] = 0;
          }
        });
    for (int epoch = 1; epoch <= 8; epoch++) {
      // Every burst is counted, but that the first after a close may be in both bounds instead.
      long unplaced = flowed[epoch] - packetsIn(epoch);
      assertThat(unplaced).isIn(0L, firstBurst[epoch]);
      assertThat(collector.countedLoss(epoch).dropped().packets())
          .isEqualTo(unplaced + flowed[epoch + 1] - packetsIn(epoch + 1));
    }
  }

  /**
   * Two batches wait for the timer's next turn, while datagrams without port counters keep coming.
   */
  @Test
  void batchesHeldBehindEmptyDatagramsOrTrafficInBursts() {
    LongPredicate due = ms -> ms % 1_000 == 700 && (ms < 23_000 || ms > 25_000);
    List<byte[]> held = new ArrayList<>();
    int[] waiting = {0};
    assertTwins(
        "",
        ms -> {
          agent.enter(1, 5);
          held.addAll(agent.unsent);
          agent.unsent.clear();
          if (due.test(ms)) {
            agent.unsent.addAll(held);
            held.clear();
          }
          pollNothingEverySecond(ms);
        },
        ms -> {
          waiting[0] += 5;
          if (due.test(ms)) {
            agent.enter(1, waiting[0]);
            waiting[0] = 0;
          }
          pollNothingEverySecond(ms);
        });
  }

  private void pollNothingEverySecond(long ms) {
    if (ms % 1_000 == 100) {
      agent.unsent.add(Sflow.tagged(2, Octets.big().ints(4, 0, 1, 0)));
    }
  }

  @Test
  void packetsLostBeforeASamplerThatSendsNoCountersOrFewerPackets() {
    assertTwins(
        "",
        ms -> {
          agent.count(1, 5);
          agent.sample(1, 1, 9, 3);
        },
        ms -> agent.enter(1, 3));
  }

  @Test
  void aSmallLossBeforeTheSamplerOrFramesThatAreNeverSampled() {
    int ipPackets = 20;
    int pauseFrames = 1;
    assertTwins(
        "",
        ms -> {
          agent.count(1, ipPackets);
          agent.sample(1, 1, 9, ipPackets - 1);
          pollEverySecond(ms, 1);
        },
        ms -> {
          agent.enter(1, ipPackets - 1);
          agent.count(1, pauseFrames);
          pollEverySecond(ms, 1);
        });
  }

  /**
   * Both state 1 in 100, with true pools and port counters. The first picks 2% too few or too many.
   * The second picks the same packets by a chance that is not far-fetched: over a twentieth of the
   * first's.
   */
  @ParameterizedTest
  @CsvSource({"98", "102"})
  void aSlightlyWrongRateOrChance(double trueRate) {
    LongConsumer traffic =
        ms -> {
          agent.enter(1, 200);
          pollEverySecond(ms, 1);
        };
    List<String> heard =
        run(
            "",
            100,
            8,
            ms -> {
              agent.pickOneIn(trueRate);
              traffic.accept(ms);
            });
    ScriptedSflowAgent faulty = agent;
    assertThat(run("", 100, 8, traffic)).as("the wrong rate changes the picks").isNotEqualTo(heard);

    assertThat(
            run(
                "",
                100,
                8,
                ms -> {
                  if (ms == 0) {
                    agent.drawAs(faulty);
                  }
                  traffic.accept(ms);
                }))
        .isEqualTo(heard);
    assertThat(agent.logLikelihoodRatio(trueRate)).isLessThan(Math.log(20));
    assertThat(missing(8)).isEmpty();
  }

  /** The first takes 1 in 110, states 100, and derives its pool from that. No counters are sent. */
  @Test
  void aWrongRateThatThePoolFollowsOrLessTraffic() {
    List<String> heard =
        run(
            "",
            100,
            8,
            ms -> {
              agent.count(1, 220);
              agent.sample(1, 1, 9, 220 * 100 / 110);
            });

    assertThat(run("", 100, 8, ms -> agent.enter(1, 200))).isEqualTo(heard);
    assertThat(missing(8)).isEmpty();
  }

  @Test
  void aSamplerThatStoppedAfterTheLastPollOrTrafficThatDid() {
    assertTwins(
        "",
        ms -> {
          agent.enter(1, 5);
          agent.count(3, 5);
          agent.sample(3, 3, 9, ms < 33_000 ? 5 : 0);
          pollEveryHalfMinute(ms);
        },
        ms -> {
          agent.enter(1, 5);
          agent.enter(3, ms < 33_000 ? 5 : 0);
          pollEveryHalfMinute(ms);
        });
  }

  private void pollEveryHalfMinute(long ms) {
    if (ms % 30_000 == 300) {
      agent.poll(1, 3);
    }
  }

  @Test
  void aPauseOfASecondThatLosesEverythingOrAnIdleSecond() {
    assertTwins(
        "",
        ms -> {
          holding = ms / 1_000 == 22;
          agent.count(1, 5);
          agent.sample(1, 1, 9, holding ? 0 : 5);
        },
        ms -> agent.enter(1, ms / 1_000 == 22 ? 0 : 5));
  }

  @Test
  void anEdgePortWithNeitherSamplerNorPollingOrAQuietOne() {
    assertTwins(
        "1 3",
        ms -> {
          agent.enter(1, 5);
          agent.count(3, 5);
        },
        ms -> agent.enter(1, 5));
  }

  private void assertCountedOnceOrMissing(String edgePorts, Route entering, Route leaving) {
    run(
        edgePorts,
        1,
        8,
        ms -> {
          sampleEntering(entering);
          sampleLeaving(leaving);
        });
    if (collector.isComplete(4)) {
      assertThat(100L)
          .isBetween(packetsIn(4), packetsIn(4) + collector.countedLoss(4).dropped().packets());
    }
  }

  @Test
  void aPacketThatLeavesByItsInputPortIsNotCountedTwice() {
    Route round = new Route(1, 1, 1, 1);
    assertCountedOnceOrMissing("1", round, round);
  }

  @Test
  void aPacketBetweenTwoBundlesIsNotCountedTwice() {
    Route across = new Route(1, 2, 1_000, 2_000);
    assertCountedOnceOrMissing("", across, across);
    assertThat(counters.snapshot()).containsKey("records_unknown_direction");
  }

  @Test
  void aPacketWhoseOtherPortIsNeverKnownIsNotCountedTwice() {
    assertCountedOnceOrMissing(
        "", new Route(1, 2, 1, NO_INTERFACE), new Route(1, 2, NO_INTERFACE, 2));
  }

  @Test
  void membersThatSampleBothWaysAreNotCountedTwice() {
    run(
        "",
        1,
        8,
        ms -> {
          for (Route route :
              List.of(new Route(1, 2, 1_000, 2_000), new Route(2, 1, 2_000, 1_000))) {
            sampleEntering(route);
            sampleLeaving(route);
          }
        });

    assertBoundHolds(4, 200);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, true"})
  void aHostsOwnPacketsCountBothWaysIfThatIsStatedAndAreOtherwiseInTheBound(
      int out, boolean stated) {
    if (stated) {
      facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    }
    run(
        "",
        1,
        8,
        ms -> {
          sampleEntering(new Route(1, NO_INTERFACE, 1, NO_INTERFACE));
          sampleLeaving(new Route(NO_INTERFACE, out, NO_INTERFACE, out));
        });
    assertThat(missing(8)).isEmpty();
    assertThat(packetsIn(4)).isEqualTo(stated ? 200 : 100);
    assertBoundHolds(4, 200);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void twoMembersOfABundleEachCountTheirOwnPacketsIfOnlyIngressIsSampled(boolean polled) {
    facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    run(
        "",
        1,
        8,
        ms -> {
          sampleEntering(new Route(1, 9, 1_000, polled ? 9 : 2_000));
          sampleEntering(new Route(2, 9, 1_000, polled ? 9 : 2_000));
          if (polled) {
            agent.count(1, 1);
            agent.count(2, 1);
            pollEverySecond(ms, 1, 2, 9);
          }
        });
    assertThat(missing(8)).isEmpty();
    assertThat(packetsIn(4)).isEqualTo(200);
  }

  @Test
  void aRoutersPacketToItselfDoesNotMakeItAProbe() {
    run(
        "",
        1,
        8,
        ms -> {
          agent.sample(3, NO_INTERFACE, NO_INTERFACE, ms % 20_000 == 0 ? 1 : 0);
          agent.enter(1, 5);
        });
    assertThat(missing(8)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1", "1 100"})
  void aPortThatJoinsABundleWhichSamplesTooIsNotLeftOutUnseen(String edgePorts) {
    run(
        edgePorts,
        1,
        5,
        ms -> {
          sampleEntering(new Route(100, 9, 100, 9));
          sampleEntering(new Route(1, 9, ms < 17_000 ? 1 : 100, 9));
        });
    for (int epoch = 1; epoch <= 5; epoch++) {
      if (edgePorts.contains("100")) {
        assertBoundHolds(epoch, 200);
      } else {
        assertThat(collector.problem(epoch)).startsWith("edge_interfaces_unmatched");
      }
    }
  }

  private void sampleEntering(Route route) {
    agent.sample(route.in(), route.inName(), route.outName(), 1);
  }

  private void sampleLeaving(Route route) {
    agent.sample(route.out(), route.inName(), route.outName(), 1);
  }
}
