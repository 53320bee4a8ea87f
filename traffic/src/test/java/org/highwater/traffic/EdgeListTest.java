package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No traffic of a port is left out of an answer unless the operator has listed it as the core. */
class EdgeListTest {
  @Nested
  class Flows extends ScriptedRouter {
    private Fields between(int input, int output) {
      return flow(VICTIM, 1).with(10, input).with(14, output).with(61, 0);
    }

    private void list(String edge, Long... core) {
      edges = new EdgeInterfaces(List.of(edge.split(" ")), List.of(core));
    }

    @ParameterizedTest
    @ValueSource(strings = {"531", "7 531"})
    void aPortThatWasMistypedIsNamed(String listed) {
      list(listed);
      run(40, ms -> export(1, FLOWS, between(513, 7), between(7, 513)));
      assertMissing(4, "edge_interfaces_unmatched");
      assertThat(collector.problem(4)).contains("513], which neither list has", "core_interfaces");
    }

    @Test
    void aPortThatIsRenumberedWithoutARestartCostsItsEpochs() {
      list("7 513", 9L);
      run(40, ms -> export(1, FLOWS, between(ms < 17_000 ? 513 : 529, 9), between(7, 9)));
      assertThat(counted(2, VICTIM)).isEqualTo(100);
      assertMissing(3, "edge_interfaces_unmatched");
      assertMissing(5, "edge_interfaces_unmatched");
    }

    @Test
    void anEdgePortMayBeIdleOrOnlySend() {
      list("7 513", 9L);
      run(40, ms -> export(1, FLOWS, between(9, 7), between(ms < 3_000 ? 513 : 9, 7)));
      assertThat(counted(4, VICTIM)).isZero();
    }

    @Test
    void anEdgePortMayNeverBeSeen() {
      list("7 513", 9L);
      run(40, ms -> export(1, FLOWS, between(9, 7), between(9, 10), between(7, 9)));
      assertThat(counted(4, VICTIM)).isEqualTo(50);
    }

    @Test
    void anUnlistedPortIsNotTakenForTheCoreThoughEveryListedOneIsBusy() {
      list("7");
      run(40, ms -> export(1, FLOWS, between(7, 9), between(8, 7)));
      assertMissing(4, "edge_interfaces_unmatched");
    }

    /** It is in the bundle from 30 to 45 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShortStayInAnUnlistedBundleCostsItsEpochs(boolean bundleIsBusy) {
      list("1");
      delayMs = 17_000;
      run(
          90,
          ms -> {
            export(1, FLOWS, between(ms > 30_000 && ms < 45_000 ? 100 : 1, 9));
            if (bundleIsBusy) {
              export(1, FLOWS, between(100, 9));
            }
          });

      for (int epoch = 5; epoch <= 9; epoch++) {
        if (bundleIsBusy || (epoch >= 6 && epoch <= 8)) {
          assertMissing(epoch, "edge_interfaces_unmatched");
        } else {
          assertThat(counted(epoch, VICTIM)).isEqualTo(50);
        }
      }
    }

    @Test
    void aPortInNeitherListCostsOnlyTheEpochsOfItsTraffic() {
      list("7", 9L);
      run(40, ms -> export(1, FLOWS, between(7, 9), between(Epochs.at(ms) == 3 ? 8 : 9, 7)));

      assertThat(counted(2, VICTIM)).isEqualTo(50);
      assertMissing(3, "edge_interfaces_unmatched");
      assertThat(collector.problem(3)).contains("[8], which neither list has");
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
    void aPortThatJoinsAnUnlistedBundleCostsItsEpochs() {
      run("1", 1, 4, ms -> agent.sample(1, ms < 12_000 ? 1 : 100, 9, 5));
      assertThat(missing(4)).containsExactly(2L, 3L, 4L);
      assertThat(collector.problem(3)).contains("[100], which neither list has");
    }

    @ParameterizedTest
    @CsvSource({"3, true", "0x40000102, true", "3, false", "0x40000102, false"})
    void aListedBundlesPacketsMayLeaveAtTheEdgeOrBeDiscarded(int output, boolean polled) {
      facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
      run(
          "100 1 3",
          1,
          4,
          ms -> {
            agent.count(1, 5);
            agent.sample(1, 100, ms % 1_000 == 500 ? output : 9, 5);
            if (polled) {
              pollEverySecond(ms, 1, 3, 9);
            }
          });
      assertThat(missing(4)).isEmpty();
      assertThat(packetsIn(3)).isEqualTo(500);
    }

    /**
     * At 12 s port 1 joins a bundle that samples too. Its traffic is discarded, or goes to a busy
     * edge port, an idle one, the core, or an unknown one. It may have sent the bundle's traffic on
     * before.
     */
    @ParameterizedTest
    @CsvSource({
      "0x40000102, 1, 0",
      "2, 1, 0",
      "3, 9, 0",
      "9, 5, 0",
      "0, 9, 0",
      "0, 1, 0",
      "0, 1, 1"
    })
    void aNewMembersSamplesAreInTheBoundWhateverTheirOutput(int output, int samples, int sentOn) {
      run(
          "1 2 3 100",
          1,
          4,
          ms -> {
            agent.enter(100, 1);
            agent.enter(2, 1);
            agent.sample(1, ms < 12_000 ? 1 : 100, output, samples);
            agent.sample(1, 100, 0, ms < 12_000 ? sentOn : 0);
          });

      for (int epoch = 1; epoch <= 4; epoch++) {
        assertBoundHolds(epoch, 200 + 100L * samples);
      }
    }

    @Test
    void aNewMembersSamplesCountIfOnlyIngressIsSampled() {
      facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
      run(
          "1 100",
          1,
          4,
          ms -> {
            agent.enter(100, 1);
            agent.sample(1, ms < 12_000 ? 1 : 100, 0, 1);
          });

      assertThat(missing(4)).isEmpty();
      assertThat(packetsIn(3)).isEqualTo(200);
    }

    /** The port was quiet, and its burst of 2,400 samples lasts for 0.6 s. */
    @Test
    void aBurstAtAPortThatHasJoinedABusyBundleCostsItsEpoch() {
      run(
          "1 100",
          100,
          4,
          ms -> {
            agent.enter(100, 4_000);
            agent.enter(1, ms == 0 ? 500 : 0);
            agent.sample(1, 100, 0, ms >= 12_000 && ms < 12_600 ? 20_000 : 0);
          });

      assertThat(missing(4)).containsExactly(2L);
      assertThat(collector.problem(2)).contains(StatedFact.SAMPLES_PACKETS_ONCE.line());
    }

    @Test
    void anEdgePortMayBeIdleAndTheCoreMayLeaveAtTheEdge() {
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
