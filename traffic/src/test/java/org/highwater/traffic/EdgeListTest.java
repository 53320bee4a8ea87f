package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A list of edge interfaces that the router does not bear out gives no empty answer. */
class EdgeListTest {
  @Nested
  class Flows extends ScriptedRouter {
    private Fields between(int input, int output) {
      return flow(VICTIM, 1).with(10, input).with(14, output).with(61, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"531", "7 531"})
    void aTypoIsNamed(String listed) {
      edges = new EdgeInterfaces(List.of(listed.split(" ")));
      run(40, ms -> export(1, FLOWS, between(513, 9), between(7, 9)));
      assertMissing(4, "edge_interfaces_unmatched");
      assertThat(collector.problem(4)).contains("513]", "the listed [531]");
    }

    @Test
    void soIsAPortThatIsRenumberedWithoutARestart() {
      edges = new EdgeInterfaces(List.of("7", "513"));
      run(40, ms -> export(1, FLOWS, between(ms < 17_000 ? 513 : 529, 9), between(7, 9)));
      assertThat(counted(2, VICTIM)).isEqualTo(100);
      assertMissing(3, "edge_interfaces_unmatched");
      assertMissing(5, "edge_interfaces_unmatched");
    }

    @Test
    void anEdgePortMayOnlySendBesideTheCore() {
      edges = new EdgeInterfaces(List.of("7"));
      run(40, ms -> export(1, FLOWS, between(9, 7)));
      assertThat(counted(4, VICTIM)).isZero();
    }

    @Test
    void itMayFallIdleIfTheCoreIsListed() {
      edges = new EdgeInterfaces(List.of("7", "513"), List.of(9L));
      run(40, ms -> export(1, FLOWS, between(9, 7), between(ms < 3_000 ? 513 : 9, 7)));
      assertThat(counted(4, VICTIM)).isZero();
    }

    @Test
    void soIsATypoAtARouterWithoutACore() {
      edges = new EdgeInterfaces(List.of("7", "531"));
      run(40, ms -> export(1, FLOWS, between(513, 7), between(7, 513)));

      assertMissing(4, "edge_interfaces_unmatched");
    }

    /** Its records and its list are also those of a router whose edge port 9 is mistyped as 513. */
    @Test
    void aBackupPortMayNeverBeSeenWithTheLineThatIsPrinted() {
      LongConsumer script = ms -> export(1, FLOWS, between(9, 7), between(9, 0), between(7, 9));
      edges = new EdgeInterfaces(List.of("7", "513"));
      run(40, script);
      assertMissing(4, "edge_interfaces_unmatched");
      assertThat(collector.problem(4)).contains("add 'core_interfaces: [9]'");

      edges = new EdgeInterfaces(List.of("7", "513"), List.of(9L));
      run(40, script);
      assertThat(counted(4, VICTIM)).isEqualTo(50);
    }

    @Test
    void aPortThatJoinsABusyBundleIsMissedThoughItsTrafficThenChanges() {
      edges = new EdgeInterfaces(List.of("1"));
      run(
          60,
          ms ->
              export(
                  1,
                  FLOWS,
                  flow(OTHER, 1).with(10, 100).with(14, 9).with(61, 0),
                  flow(ms < 17_000 ? VICTIM : "203.0.113.3", 1)
                      .with(10, ms < 17_000 ? 1 : 100)
                      .with(14, 9)
                      .with(61, 0)));

      assertThat(counted(2, VICTIM)).isEqualTo(50);
      assertMissing(3, "edge_interfaces_unmatched");
      assertMissing(8, "edge_interfaces_unmatched");
    }

    /** From 30 to 45 s. */
    private void joinABundleForAWhile(boolean bundleIsBusy) {
      edges = new EdgeInterfaces(List.of("1"));
      delayMs = 17_000;
      run(
          90,
          ms -> {
            export(1, FLOWS, between(ms > 30_000 && ms < 45_000 ? 100 : 1, 9));
            if (bundleIsBusy) {
              export(1, FLOWS, between(100, 9));
            }
          });

      assertThat(counted(5, VICTIM)).isEqualTo(50);
      for (int epoch = 6; epoch <= 8; epoch++) {
        assertMissing(epoch, "edge_interfaces_unmatched");
      }
      assertThat(counted(9, VICTIM)).isEqualTo(50);
    }

    @Test
    void aPortIsMissedThoughItLeavesItsBundleAgain() {
      joinABundleForAWhile(false);
    }

    @Test
    @ExpectedToFail(
        value = "I-911: a short stay in a busy unlisted bundle looks like an idle spell",
        withExceptions = AssertionError.class)
    void soItIsIfTheBundleWasBusyBefore() {
      joinABundleForAWhile(true);
    }

    @Test
    void aNewCorePortBesideASteadyEdgeCostsNothing() {
      edges = new EdgeInterfaces(List.of("1"));
      run(60, ms -> export(1, FLOWS, between(1, 9), between(ms > 32_000 ? 10 : 9, 1)));

      for (int epoch = 5; epoch <= 9; epoch++) {
        assertThat(counted(epoch, VICTIM)).isEqualTo(50);
      }
    }

    @Test
    void withBothListsAnyOtherPortCostsItsEpochs() {
      edges = new EdgeInterfaces(List.of("7"), List.of(9L));
      run(40, ms -> export(1, FLOWS, between(7, 9), between(Epochs.at(ms) == 3 ? 8 : 9, 7)));

      assertThat(counted(2, VICTIM)).isEqualTo(50);
      assertMissing(3, "edge_interfaces_unmatched");
      assertThat(collector.problem(3)).contains("[8], which neither list has");
      assertThat(counted(4, VICTIM)).isEqualTo(50);
    }

    @Test
    @ExpectedToFail(
        value = "S-201: an idle listed port looks like a typo until core_interfaces is stated",
        withExceptions = AssertionError.class)
    void soItMayWithoutThatLine() {
      edges = new EdgeInterfaces(List.of("7", "513"));
      run(40, ms -> export(1, FLOWS, between(9, 10), between(7, 9)));

      assertThat(counted(4, VICTIM)).isEqualTo(50);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_050, 18_050})
    void aPortThatJoinsABundleIsMissedThoughThatOnceCarriedAPacket(int exportedMs) {
      edges = new EdgeInterfaces(List.of("7", "513"));
      delayMs = 17_000;
      run(
          60,
          ms -> {
            export(1, FLOWS, between(ms < 17_000 ? 513 : 100, 9), between(7, 9));
            if (ms == exportedMs) {
              export(1, FLOWS, packets(OTHER, 1).from(2_000, 2_000).with(10, 100).with(14, 9));
            }
          });

      assertThat(counted(2, VICTIM)).isEqualTo(100);
      assertMissing(3, "edge_interfaces_unmatched");
      assertMissing(5, "edge_interfaces_unmatched");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 9_000})
    void aPortAndItsReplacementMayOverlap(int overlapMs) {
      edges = new EdgeInterfaces(List.of("1"));
      run(
          60,
          ms ->
              export(
                  1,
                  FLOWS,
                  between(ms < 12_000 ? 1 : 100, 9),
                  between(ms < 12_000 + overlapMs ? 1 : 100, 9)));

      assertThat(counted(1, VICTIM)).isEqualTo(100);
      assertMissing(4, "edge_interfaces_unmatched");
      assertMissing(8, "edge_interfaces_unmatched");
    }

    @Test
    void aNewCorePortCostsNoEpoch() {
      edges = new EdgeInterfaces(List.of("1"));
      run(100, ms -> export(1, FLOWS, between(1, 9), between(ms < 12_000 ? 10 : 100, 9)));

      assertThat(LongStream.rangeClosed(1, 18)).allMatch(epoch -> counted(epoch, VICTIM) == 50);
    }

    @Test
    void aCorePortMayComeAndGo() {
      edges = new EdgeInterfaces(List.of("7"));
      run(40, ms -> export(1, FLOWS, between(7, 9), between(ms % 7_000 == 50 ? 100 : 10, 9)));

      assertThat(LongStream.rangeClosed(1, 6)).allMatch(epoch -> counted(epoch, VICTIM) == 50);
    }

    @Test
    void oneThatIsNeverSeenCostsNothingIfTheCoreIsListed() {
      edges = new EdgeInterfaces(List.of("7", "513"), List.of(9L));
      run(40, ms -> export(1, FLOWS, between(9, 7), between(9, 10), between(7, 9)));
      assertThat(counted(4, VICTIM)).isEqualTo(50);
    }
  }

  @Nested
  class Samples extends DrivenSflowCollector {
    @Test
    void aRenumberedPortCostsItsEpochs() {
      run("513", 1, 4, ms -> agent.enter(ms < 12_000 ? 513 : 529, 5));
      assertThat(missing(4)).containsExactly(2L, 3L, 4L);
    }

    @Test
    void soDoesOneThatJoinsAnUnlistedBundle() {
      run("1", 1, 4, ms -> agent.sample(1, ms < 12_000 ? 1 : 100, 9, 5));
      assertThat(missing(4)).containsExactly(2L, 3L, 4L);
      assertThat(collector.problem(3)).contains("port 1 samples traffic that enters by 100");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 0x4000_0102})
    void aListedBundlesPacketsMayLeaveAtTheEdgeOrBeDiscarded(int output) {
      run("100 1 3", 1, 4, ms -> agent.sample(1, 100, ms % 1_000 == 500 ? output : 9, 5));
      assertThat(missing(4)).isEmpty();
      assertThat(packetsIn(3)).isEqualTo(500);
    }

    @Test
    void aMembersSamplesAreNotLeftOutBesideItsBundlesOwn() {
      run(
          "1 100",
          1,
          4,
          ms -> {
            agent.sample(100, 100, 9, 5);
            agent.sample(1, ms < 12_000 ? 1 : 100, 9, 5);
          });

      if (!missing(4).contains(3L)) {
        assertThat(packetsIn(3)).isEqualTo(packetsIn(1));
      }
    }

    /** The flood is discarded, or goes to a busy edge port, an idle one, or an unknown one. */
    @ParameterizedTest
    @CsvSource({"0x40000102, 1", "2, 1", "3, 9", "0, 9"})
    void norAreTheyWhateverTheirOutput(int output, int samples) {
      run(
          "1 2 3 100",
          1,
          4,
          ms -> {
            agent.sample(100, 100, 9, 1);
            agent.sample(2, 2, 9, 1);
            agent.sample(1, ms < 12_000 ? 1 : 100, output, samples);
          });

      assertThat(missing(4)).contains(3L).doesNotContain(1L);
    }

    @Test
    void norIfTheBundleIsAsBusy() {
      norAreTheyWhateverTheirOutput(0, 1);
    }

    /** At 12 s the port stops naming itself. It has joined the bundle, or receives nothing. */
    private void stopNamingItself(boolean joins, boolean sentOnBefore, boolean polled) {
      run(
          "1 100",
          1,
          4,
          ms -> {
            agent.enter(100, 1);
            if (ms < 12_000) {
              agent.enter(1, 1);
            } else if (joins) {
              agent.count(1, 1);
            }
            if (ms >= 12_000 || sentOnBefore) {
              agent.sample(1, 100, 0, 1);
            }
            if (polled) {
              pollEverySecond(ms, 1, 100);
            }
          });
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void aPortThatSendsTheBundlesTrafficOnMayStopReceiving(boolean sentOnBefore, boolean polled) {
      stopNamingItself(/* joins= */ false, sentOnBefore, polled);

      assertThat(missing(4)).isEmpty();
    }

    @Test
    void countersShowThatItHasJoinedInstead() {
      stopNamingItself(/* joins= */ true, /* sentOnBefore= */ true, /* polled= */ true);

      assertThat(missing(4)).contains(3L).doesNotContain(1L);
    }

    @Test
    @ExpectedToFail(
        value =
            "PF-814: a new member's samples without an output pass for its busy bundle's egress",
        withExceptions = AssertionError.class)
    void thatIsNoticedWithoutThemToo() {
      stopNamingItself(/* joins= */ true, /* sentOnBefore= */ true, /* polled= */ false);

      assertThat(missing(4)).contains(3L);
    }

    /** The port has sent on a few of the bundle's packets before. The flood lasts for a second. */
    @ParameterizedTest
    @ValueSource(ints = {11_000, 14_000})
    void norIsAShortFlood(int fromMs) {
      run(
          "1 100",
          1,
          5,
          ms -> {
            agent.sample(100, 100, 9, 1);
            if (ms < fromMs) {
              agent.sample(1, ms % 1_000 == 500 ? 100 : 1, 0, 1);
            } else if (ms < fromMs + 1_000L) {
              agent.sample(1, 100, 0, 15);
            }
          });

      assertThat(missing(5)).contains(2L).doesNotContain(1L, 4L, 5L);
      assertThat(collector.problem(2)).contains("port 1 samples traffic that enters by 100");
    }

    @ParameterizedTest
    @CsvSource({"950, 900", "900, 950", "50, 950", "950, 50"})
    void eitherSidesBatchMayComeAlmostASecondLater(int leavingMs, int enteringMs) {
      run(
          "1 100",
          1,
          6,
          ms -> {
            agent.sample(1, 1, 9, 1);
            agent.sample(100, 100, 9, 1);
            if (ms == 14_000L + leavingMs) {
              agent.sample(1, 100, 0, 400);
            }
            if (ms == 14_000L + enteringMs + (enteringMs < leavingMs ? 1_000 : 0)) {
              agent.sample(100, 100, 0, 400);
            }
          });

      assertThat(missing(6)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aPortMaySampleAllThatLeavesItWithoutNamingItself(int output) {
      SplittableRandom random = new SplittableRandom(1);
      run(
          "1 3 100",
          1,
          20,
          ms -> {
            agent.sample(1, 1, 9, 1);
            agent.sample(100, 100, 9, random.nextInt(1, 9));
            agent.sample(1, 100, output, random.nextInt(1, 9));
          });

      assertThat(missing(20)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 400})
    void soItMayIfEachSideSendsInBatches(int batch) {
      run(
          "1 100",
          1,
          4,
          ms -> {
            agent.sample(1, 1, 9, 1);
            agent.sample(100, 100, 9, 1);
            for (int each = 0; ms % 1_000 == 500 && each < 2 * batch; each += 10) {
              agent.sample(each < batch ? 1 : 100, 100, 0, 10);
            }
          });

      assertThat(missing(4)).isEmpty();
    }

    @Test
    void countersVouchForAnIdlePortAndTheCoreMayLeaveAtTheEdge() {
      run(
          "1 3",
          1,
          4,
          ms -> {
            agent.enter(1, 5);
            agent.sample(1, 9, 1, 5);
            pollEverySecond(ms, 1, 3);
          });
      assertThat(missing(4)).isEmpty();
      assertThat(packetsIn(3)).isEqualTo(500);
    }
  }
}
