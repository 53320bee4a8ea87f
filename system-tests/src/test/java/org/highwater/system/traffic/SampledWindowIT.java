package org.highwater.system.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.language.QueryText;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A window has enough of a router's samples for a rate that one epoch could not show. */
class SampledWindowIT {
  private static final String CUSTOMERS =
      "SELECT dst_ip HAVING SUM(bytes) > 200 Mbps %s WITHIN 15%%";

  @Test
  @Timeout(120)
  void twoHundredMegabitsForFiveMinutesIsOkOnSflow(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    try (LiveLab lab = new LiveLab(dir, 1)) {
      lab.startSampledSwitch(1, 7);
      assertThatThrownBy(() -> lab.client.submit(QueryText.parse(CUSTOMERS.formatted(""))))
          .hasMessageContaining("1 packet in 1,024");
      SavedQuery window = lab.client.submit(QueryText.parse(CUSTOMERS.formatted("OVER 5m")));

      Shell.await(
          "a key", () -> lab.answers(window).stream().anyMatch(each -> !each.keys().isEmpty()));

      List<Answer> answers = lab.answers(window);
      assertThat(answers).noneMatch(each -> each.status() == Answer.Status.DEGRADED);
      Answer last = answers.getLast();
      long epochs = last.epoch() - last.windowStartEpoch() + 1 - last.gaps().size();
      Answer.ListedKey key = LiveLab.key(last, "203.0.113.7");
      assertThat(epochs * 7 * 625e6).isBetween(key.lower(), key.upper());
      assertThat(last.sampled()).hasToString("0");
    }
  }
}
