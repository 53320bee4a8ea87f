package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void aSeedReplaysExactly() {
    for (long seed = 1; seed <= 5; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      long hash = Simulation.run(seed, first::add).traceHash();

      assertThat(Simulation.run(seed, second::add).traceHash()).isEqualTo(hash);
      assertThat(second).isNotEmpty().isEqualTo(first);
      assertThat(Simulation.run(seed, null).traceHash()).as("untold").isEqualTo(hash);
      assertThat(Simulation.run(-seed, null).traceHash()).as("another seed").isNotEqualTo(hash);
    }
  }
}
