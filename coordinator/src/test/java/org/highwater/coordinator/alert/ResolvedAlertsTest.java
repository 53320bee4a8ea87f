package org.highwater.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.highwater.language.QueryText;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.junit.jupiter.api.Test;

class ResolvedAlertsTest {
  private static final Alert FIRING =
      new Alert(
          AlertRule.getDefaultInstance(),
          QueryText.parse("SELECT dst_port HAVING bytes > 100 WITHIN 10%"),
          AlertTrack.newBuilder().setKey("53").build(),
          true,
          1);

  private final ResolvedAlerts resolved = new ResolvedAlerts();

  @Test
  void aResolvedAlertIsRepeatedEachMinuteForFive() {
    resolved.note(List.of(FIRING.resolvedAt(2)), 0);
    List<Long> seconds = new ArrayList<>();
    for (long nowMs = 0; nowMs < 900_000; nowMs += 1_000) {
      List<Alert> due = resolved.due(nowMs, 1);
      resolved.repeated(due, nowMs);
      if (!due.isEmpty()) {
        seconds.add(nowMs / 1_000);
      }
    }
    assertThat(seconds).containsExactly(60L, 120L, 180L, 240L, 300L);
  }

  @Test
  void aRepeatNeverResolvesAnAlertThatHasFiredAgain() {
    resolved.note(List.of(FIRING.resolvedAt(2)), 0);
    resolved.note(List.of(FIRING), 10_000);
    assertThat(resolved.due(60_000, 1)).isEmpty();
  }
}
