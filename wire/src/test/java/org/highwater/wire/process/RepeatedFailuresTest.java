package org.highwater.wire.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RepeatedFailuresTest {
  private long seconds;
  private final RepeatedFailures failures =
      new RepeatedFailures(() -> TimeUnit.SECONDS.toNanos(seconds));

  @Test
  void workIsNamedWhileItKeepsFailingAndNotForAPassingFailure() {
    failures.note("Alerting", new IOException("once"));
    assertThat(failures.lasting()).isEmpty();

    for (seconds = 20; seconds <= 35; seconds += 5) {
      failures.note("Writing steps", new IOException("bad disk"));
    }
    failures.note("Alerting", new IOException("twice"));
    assertThat(failures.lasting())
        .containsExactly("Writing steps keeps failing: java.io.IOException: bad disk");

    seconds += 10;
    assertThat(failures.lasting()).isEmpty();
    assertThat(failures.count()).isEqualTo(6);
  }
}
