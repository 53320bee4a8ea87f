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
import org.junitpioneer.jupiter.ExpectedToFail;

class RetentionTest {
  private static final long HOUR_MS = 3_600_000;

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

  @Test
  void theDefaultLimitLeavesTheHourWhileTheDiskHasRoom() {
    assertThat(keptMs(30, 600_000)).isGreaterThanOrEqualTo(HOUR_MS);
    assertThat(keptMs(30, 5 * HOUR_MS)).isBetween(4 * HOUR_MS, 5 * HOUR_MS);
  }

  @Test
  void aDiskThatIsAboutToFillKeepsRoomForNewAnswers() {
    assertThat(keptMs(5, 600_000)).isLessThan(600_000);
  }

  @Test
  void admissionIsToldWhatHalfOfTheDiskKeepsForTheHour() {
    assertThat(Retention.onDisk(24 * HOUR_MS, 1_440_000_000, () -> 0, () -> 0).keysPerEpoch())
        .isEqualTo(10_000);
    assertThat(new Retention(HOUR_MS, 1 << 20, () -> 0).keysPerEpoch()).isEqualTo(Long.MAX_VALUE);
  }

  /** It passes once the store cannot grow so fast, and the case above then goes. */
  @Test
  @ExpectedToFail("K-1: revisions and keys beyond the reservations can still outgrow the disk")
  void answersLastTheHourOnADiskThatIsTooSmallForThem() {
    assertThat(keptMs(5, 600_000)).isGreaterThanOrEqualTo(HOUR_MS);
  }

  /** With a day configured, on a disk of 100 GB of which the store takes all that is not free. */
  private static long keptMs(long freeGigabytes, long oldestAgeMs) {
    return Retention.onDisk(
            24 * HOUR_MS, 100L << 30, () -> freeGigabytes << 30, () -> (100 - freeGigabytes) << 30)
        .ms(Epochs.at(Replica.START_MS - oldestAgeMs), Replica.START_MS);
  }
}
