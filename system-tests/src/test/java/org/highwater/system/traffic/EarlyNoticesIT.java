package org.highwater.system.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.highwater.lab.flood.FloodInput;
import org.highwater.lab.flood.FloodResult;
import org.highwater.lab.flood.FloodTrial;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short form of {@code lab flood}. */
@Timeout(240)
class EarlyNoticesIT {

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  /** Answers alone would be in time for at most three of the eight. */
  @Test
  @Tag("timed")
  void aRuleAloneBringsFloodsInSflowToAWebhookWithinTwoSeconds() throws Exception {
    FloodResult result = run(false);

    assertThat(result.falseNotices()).isEmpty();
    assertThat(result.notices()).hasSize(3).allMatch(count -> count >= 8);
    assertThat(result.tries().stream().filter(FloodResult.Try::isInTime).count())
        .as("%s", result)
        .isGreaterThanOrEqualTo(7);
  }

  @Test
  void noNoticeIsFalseWhileCoordinatorsAndListenersAreKilledAndPaused() throws Exception {
    FloodResult result = run(true);

    assertThat(result.falseNotices()).isEmpty();
    assertThat(result.notices()).anyMatch(count -> count > 0);
  }

  private FloodResult run(boolean faults) throws Exception {
    try (FloodTrial trial =
        new FloodTrial(
            new FloodTrial.Settings(FloodInput.SFLOW, 16, 4, 100, null, faults, 0, 1), dir)) {
      return trial.run();
    }
  }
}
