package org.highwater.coordinator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.coordinator.incident.ModelRecorder.Flood;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One rule's destination should not delay the incidents of another rule. */
class SlowDestinationTest {
  @TempDir Path directory;

  @Test
  void aFloodIsRecordedAtOnceBesideAPromptDestination() throws IOException {
    assertThat(incidentsAfterAFloodsFirstEpoch(false)).isOne();
  }

  @Test
  void aFloodIsRecordedAtOnceBesideASlowDestination() throws IOException {
    assertThat(incidentsAfterAFloodsFirstEpoch(true)).isOne();
  }

  private int incidentsAfterAFloodsFirstEpoch(boolean isSlow) throws IOException {
    try (ModelRecorder recorder = new ModelRecorder(directory)) {
      recorder.addRule("dst_ip", 123, "SUM(bytes) > 10000", 12);
      recorder.addRule("dst_ip", 53, "SUM(bytes) > 10000", 12);
      recorder.run(2);
      if (isSlow) {
        recorder.stallNewestRule();
      }
      recorder.run(1);
      recorder.run(1, new Flood("203.0.113.7", 90_000));
      return recorder.incidents().size();
    }
  }
}
