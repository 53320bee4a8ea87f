package org.highwater.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.invariant.Invariant;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEEDS = 1_000;
  private static final int SEEDS_PER_CORE = 125;

  @Test
  void everyPromiseHoldsThroughSeededFaults() {
    int cores = Runtime.getRuntime().availableProcessors();
    boolean ci = Boolean.parseBoolean(System.getenv("CI"));
    int seeds = ci ? SEEDS : Math.min(SEEDS, SEEDS_PER_CORE * cores);

    Sweep sweep = Sweep.run(1, seeds, Math.min(12, cores), failure -> {});

    assertThat(sweep.failures()).isEmpty();
    assertThat(sweep.faults()).containsOnlyKeys(FaultKind.values());
    assertThat(sweep.checks())
        .hasSameSizeAs(Invariant.all())
        .allSatisfy((name, checks) -> assertThat(checks).as(name).isGreaterThan(seeds));
  }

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
