package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.SplittableRandom;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportDisk;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.junit.jupiter.api.Test;

/** Prometheus sees no increase in a series that begins above 0. */
class RefusalCountersTest {
  @Test
  void theyExistBeforeAnySwitchIsRefused() {
    ReportNode.Environment on =
        new ReportNode.Environment(
            Clock.of(() -> 0),
            (address, listener) -> {
              throw new UnsupportedOperationException();
            },
            task -> {},
            task -> {},
            1,
            new SplittableRandom(1),
            new ChunkPool(1 << 20),
            ReportDisk.NONE,
            TimeBudget.DEFAULT);
    MeterRegistry metrics = new SimpleMeterRegistry();
    var unused = new ReportNode("a", new ReportNodeFixture(), on, metrics);

    assertThat(metrics.find("highwater.switches.refused").counters()).isNotEmpty();
  }
}
