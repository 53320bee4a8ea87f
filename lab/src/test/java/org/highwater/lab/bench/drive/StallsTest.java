package org.highwater.lab.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StallsTest {
  @Test
  void eachVictimMeetsEachMomentBeforeAnyIsRepeated() {
    var stalls = new Stalls(List.of("leader", "4"), List.of(0, 300));

    assertThat(
            IntStream.rangeClosed(0, stalls.epochs())
                .mapToObj(turn -> stalls.victim(turn) + "@" + stalls.momentMs(turn)))
        .containsExactly("leader@0", "4@0", "leader@300", "4@300", "leader@0");
  }
}
