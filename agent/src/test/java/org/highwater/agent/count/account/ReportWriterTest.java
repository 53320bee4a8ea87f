package org.highwater.agent.count.account;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.plan.Budgets;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.FrameBuilder;
import org.junit.jupiter.api.Test;

class ReportWriterTest {
  @Test
  void whatCoordinatorsWouldNotDecodeIsDiscardedAndTheEpochIsCutShort() {
    FrameBuilder frames = new FrameBuilder((epoch, message, last) -> {});
    ReportWriter writer = new ReportWriter(frames);
    writer.open();
    BlockBuilder block = new BlockBuilder();

    while (writer.wordRoom() > 0) {
      writer.report(1, block, 1, null);
    }
    assertThat(writer.isCutShort()).isFalse();
    for (int more = 0; more < 100_000; more++) {
      writer.report(1, block, 1, null);
    }

    assertThat(writer.isCutShort()).isTrue();
    assertThat(frames.words()).isLessThanOrEqualTo(Budgets.DECODED_WORDS);
    writer.open();
    assertThat(writer.isCutShort()).isFalse();
  }
}
