package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.export.Protocol;
import org.junit.jupiter.api.Test;

/** sFlow samples that entered by no interface, at a switch whose edge is interface 7. */
class SflowWithoutInputsTest extends DrivenCollector {
  private static final int EPOCH = 2;
  private static final int NONE = 0x3FFF_FFFF;
  private static final int EDGE = 7;
  private static final int CORE = 8;

  /** That of every {@link Sflow#sample}. */
  private static final int OUTPUT = 9;

  SflowWithoutInputsTest() {
    protocol = Protocol.SFLOW;
    delayMs = 0;
    facts.add(StatedFact.SAMPLES_PACKETS_ONCE);
    edges = new EdgeInterfaces(List.of("" + EDGE), List.of((long) CORE));
  }

  /** Sends one packet a second from each input, and returns how many the epoch has, or -1. */
  private long counted(int sampler, int... inputs) {
    byte[][] samples =
        Arrays.stream(inputs)
            .mapToObj(input -> Sflow.sample(sampler, input, 1, 0, Sflow.RAW_TCP_V4))
            .toArray(byte[][]::new);
    start();
    for (int second = 1; second <= 30; second++) {
      send(second * 1_000L + 500, Sflow.datagram(second, samples));
    }
    return collector.isComplete(EPOCH)
        ? given.stream().filter(row -> Epochs.at(row.timeMs()) == EPOCH).count()
        : -1;
  }

  @Test
  void anAgentThatNamesNoInputSpoilsItsEpochs() {
    assertThat(counted(1, NONE)).isEqualTo(-1);
    assertThat(collector.problem(EPOCH)).startsWith("records_unknown_interface");
  }

  @Test
  void anAgentThatNamesNoInputIsCountedWithoutEdgeInterfaces() {
    edges = EdgeInterfaces.ALL;
    assertThat(counted(1, NONE)).isEqualTo(5);
  }

  /** pmacct's hash of "eth1". Its top two bits are sFlow's format. */
  @Test
  void anInputThatIsNoIndexIsNotTransit() {
    int hash = 1_612_239_669;
    edges = new EdgeInterfaces(List.of("" + EDGE, "" + hash));
    assertThat(counted(0, hash)).isEqualTo(-1);
    assertThat(collector.problem(EPOCH)).startsWith("records_unknown_interface");
    assertThat(counted(0, EDGE, hash)).isEqualTo(-1);
  }

  @Test
  void anInputThatIsNoIndexCountsWithoutEdgeInterfacesAndTheGreatestIndexWithThem() {
    edges = EdgeInterfaces.ALL;
    assertThat(counted(0, 1_612_239_669)).isEqualTo(5);
    edges = new EdgeInterfaces(List.of("" + (NONE - 1)));
    assertThat(counted(0, NONE - 1)).isEqualTo(5);
  }

  @Test
  void aPacketThatMayHaveEnteredAtTheEdgeIsInTheBound() {
    for (int sampler : new int[] {0, EDGE}) {
      for (int input : new int[] {0, NONE}) {
        assertThat(counted(sampler, input, EDGE)).isEqualTo(5);
        assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.dropped(5, 5 * 40));
      }
    }
  }

  @Test
  void aRoutersOwnPacketsAreLeftOut() {
    assertThat(counted(0, NONE, EDGE)).isEqualTo(5);
    assertThat(counted(0, NONE, CORE)).isEqualTo(0);
    assertThat(counted(OUTPUT, NONE)).isEqualTo(0);
  }
}
