package org.highwater.lab.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.highwater.lab.launch.PortBlock.PortRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortBlockTest {
  @ParameterizedTest
  @CsvSource({"32768,60999", "16384,32767", "15000,65000", "10050,10051"})
  void noPortIsEphemeralOnTheMachineOrInANamespace(int first, int last) {
    assertThat(PortBlock.firstPorts(new PortRange(first, last)))
        .hasSizeBetween(50, 150)
        .flatMap(port -> IntStream.range(port, port + PortBlock.PORTS).boxed().toList())
        .noneMatch(port -> port >= first && port <= last)
        .noneMatch(port -> port >= 32_768 && port <= 60_999)
        .allMatch(port -> port <= 65_535);
  }

  @Test
  void aMachineWhosePortsAreAllEphemeralStillGetsBlocks() {
    assertThat(PortBlock.firstPorts(new PortRange(1_024, 65_535))).hasSize(150);
  }
}
