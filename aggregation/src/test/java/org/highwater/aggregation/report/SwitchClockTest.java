package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.junit.jupiter.api.Test;

class SwitchClockTest {
  @Test
  void aHomeTellsALiveSwitchWhenItsStatusArrived() {
    ReportNodeFixture fixture = new ReportNodeFixture();
    fixture.run(50);
    SwitchStatus.Builder status =
        SwitchStatus.newBuilder().setIncarnation(1).setHome(true).setUnixMs(7).setMonotonicMs(40);
    long arrivalMs = fixture.nodes.get("a").fleet().clusterTimeMs();
    fixture.honest.receive(Messages.control(Upstream.newBuilder().setStatus(status).build()));
    fixture.run(1_200);

    assertThat(answers(fixture.toHonest)).isNotEmpty().containsOnly(arrivalMs - 40);
    assertThat(answers(fixture.toHostile)).as("a switch that did not ask").isEmpty();
  }

  private static List<Long> answers(List<byte[]> messages) {
    return messages.stream()
        .map(message -> Messages.parseControl(message, Downstream.parser()))
        .filter(Downstream::hasClusterAheadMs)
        .map(Downstream::getClusterAheadMs)
        .toList();
  }
}
