package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Command;
import org.highwater.state.message.Tick;
import org.highwater.state.submit.Retention;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
  @Test
  void aStoreThatIsTooLargeLosesItsOldestEpochsAndNoMore(@TempDir Path directory)
      throws IOException {
    try (Replica replica = new Replica(directory).formed(1)) {
      replica.submit();
      AnswerState answers = replica.state.answers();
      // Each epoch takes a byte, and there is room for 30 of the 60 that are asked for.
      Retention retention =
          new Retention(
              Replica.RETENTION_MS, 30, () -> Epochs.at(replica.nowMs) - answers.oldestEpoch());
      for (int epoch = 0; epoch < 80; epoch++) {
        replica.run(1);
        long ms = retention.ms(answers.oldestEpoch(), replica.nowMs);
        replica.apply(Command.newBuilder().setTick(Tick.newBuilder().setRetentionMs(ms)));
      }

      assertThat(Epochs.at(replica.nowMs) - answers.oldestEpoch()).isBetween(26L, 30L);
    }
  }
}
