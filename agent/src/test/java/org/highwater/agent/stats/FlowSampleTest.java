package org.highwater.agent.stats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Plan;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.junit.jupiter.api.Test;

class FlowSampleTest {
  /** From 4 flows, admission put a distinct count at twice its cost, and refused it. */
  @Test
  void aBusySwitchSendsALargeSampleOfItsFirstEpoch() {
    assertThat(flowsSampledOf(1_100_000)).isEqualTo(128);
  }

  @Test
  void aLightSwitchOfALargeFleetSendsFewFlows() {
    assertThat(flowsSampledOf(10_000)).isEqualTo(4);
  }

  private static int flowsSampledOf(int records) {
    Plan plan = new Plan(1, 1, 0, 1, 4_000, List.of());
    Meter meter = new Meter((epoch, frame, isLast) -> {}, new SplittableRandom(1), false);
    meter.open(1, plan, new PlanCompiler().compile(plan, 1));
    RecordBatch batch = new RecordBatch();
    for (int source = 0; source < records; ) {
      for (batch.size = 0; !batch.isFull(); source++) {
        batch.add(0, 0, source, 0, 1, Header.of(false, 1, 2, 17, 0), 1, 100);
      }
      meter.measure(batch, 0, batch.size);
    }
    meter.seal(InputQuality.EXACT);
    return meter.stats().getFlowSampleCount() / TrafficStatsCodec.FLOW_WORDS;
  }
}
