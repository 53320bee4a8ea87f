package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.SavedPane;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Command;
import org.highwater.state.message.Form;
import org.highwater.state.message.SavedCluster;
import org.highwater.state.message.Tick;
import org.highwater.state.submit.Retention;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** A log of the earlier wire version is applied as its release applied it. */
  @ParameterizedTest
  @CsvSource({"9, true", "10, false"})
  void anOutageThatOutlastsTheRetentionFinishesNoEpochThatTheLeaderKeepsOpen(
      int wireVersion, boolean isFinished, @TempDir Path directory) throws IOException {
    try (Replica replica = new Replica(directory)) {
      SavedCluster.Builder cluster =
          SavedCluster.newBuilder().setEnrolled("0-15").setWireVersion(wireVersion);
      replica.apply(
          Command.newBuilder()
              .setForm(
                  Form.newBuilder()
                      .setUnixMs(replica.nowMs)
                      .setAdminTokenSha256(Replica.ADMIN_HASH)
                      .setCluster(cluster)));
      replica.submit();
      replica.run(4);
      long open = Epochs.at(replica.nowMs) - 2;
      replica.nowMs += 660_000;

      Tick.Builder tick = Tick.newBuilder().setRetentionMs(600_000).setFinishesEpochs(true);
      replica.apply(Command.newBuilder().setTick(tick.setFirstRevisableEpoch(open)));

      assertThat(replica.state.answers().finalizedBelowEpoch() > open).isEqualTo(isFinished);
    }
  }

  /** A coordinator of the earlier release, which settles nothing, may apply the same log. */
  @ParameterizedTest
  @CsvSource({"9, 1", "10, 0"})
  void aSettledEpochTakesRevisionsOnlyOfQueriesWithoutASeries(
      int wireVersion, int revisionOfTheKept, @TempDir Path directory) throws IOException {
    try (Replica replica = new Replica(directory)) {
      SavedCluster.Builder cluster =
          SavedCluster.newBuilder().setEnrolled("0-15").setWireVersion(wireVersion);
      replica.apply(
          Command.newBuilder()
              .setForm(
                  Form.newBuilder()
                      .setUnixMs(replica.nowMs)
                      .setAdminTokenSha256(Replica.ADMIN_HASH)
                      .setCluster(cluster)));
      long plain = replica.submit().number();
      long kept =
          replica.submit("SELECT dst_ip HAVING SUM(bytes) > 1000000 WITHIN 0.1 KEEP 1d").number();
      replica.run(6);
      long epoch = replica.state.catalog().plan().versionsOf(kept).getFirst().firstEpoch();
      replica.publish(withPane(Samples.answer(kept, epoch, 0, "0-14")));
      replica.nowMs += 120_000;
      Tick.Builder tick = Tick.newBuilder().setRetentionMs(HOUR_MS).setFinishesEpochs(true);
      replica.apply(
          Command.newBuilder()
              .setTick(tick.setFirstRevisableEpoch(epoch).setFirstUnsettledEpoch(epoch + 1)));

      replica.publish(
          Samples.answer(plain, epoch, 1, "0-15"),
          withPane(Samples.answer(kept, epoch, 1, "0-15")));

      AnswerState answers = replica.state.answers();
      assertThat(answers.revisions.latest(plain, epoch).revision()).isEqualTo(1);
      assertThat(answers.revisions.latest(kept, epoch).revision()).isEqualTo(revisionOfTheKept);
    }
  }

  private static Answer withPane(Answer answer) {
    return answer.withPane(
        new SavedPane(new byte[1], List.of()), null, new Answer.Traffic(0, 0), DeviceSet.EMPTY);
  }

  /** Its first hour begins with an hour of epochs that have no answer. */
  @Test
  void aYoungClusterKeepsItsLimitToo(@TempDir Path directory) throws IOException {
    assertThat(largestStore(directory, 80, 1)).isBetween(1_000L, 1_100L);
  }

  @Test
  void aClusterWhoseAnswersHaveGrownFortyfoldKeepsItsLimit(@TempDir Path directory)
      throws IOException {
    assertThat(largestStore(directory, 450, 400)).isBetween(1_000L, 1_400L);
  }

  /** With a limit of 1,000. An epoch takes 1 at first, and from the given one on 40. */
  private static long largestStore(Path directory, int epochs, int firstLarge) throws IOException {
    try (Replica replica = new Replica(directory).formed(1)) {
      replica.submit();
      long query = replica.state.catalog().plan().queries().get(0).number();
      AnswerState answers = replica.state.answers();
      long first = Epochs.at(replica.nowMs);
      LongSupplier stored =
          () ->
              LongStream.range(Math.max(first, answers.oldestEpoch()), Epochs.at(replica.nowMs))
                  .map(epoch -> epoch - first < firstLarge ? 1 : 40)
                  .sum();
      Retention retention = new Retention(HOUR_MS, 1_000, stored::getAsLong);
      long largest = 0;
      for (int epoch = 0; epoch < epochs; epoch++) {
        long closing = Epochs.at(replica.nowMs);
        replica.nowMs = Epochs.closeMs(closing) + 100;
        replica.publish(Samples.answer(query, closing, 0, "0-14"));
        replica.apply(Command.newBuilder().setTick(retention.tick(answers, replica.nowMs)));
        largest = Math.max(largest, stored.getAsLong());
      }
      return largest;
    }
  }

  @Test
  void answersLastTheirRetentionOnADiskThatIsTooSmallForThem() {
    for (long freeGigabytes : new long[] {30, 5, 0}) {
      assertThat(keptMs(freeGigabytes, 600_000)).isEqualTo(24 * HOUR_MS);
      assertThat(keptMs(freeGigabytes, 5 * HOUR_MS)).isEqualTo(24 * HOUR_MS);
    }
  }

  @Test
  void admissionIsToldWhatHalfOfTheDiskKeepsForTheRetention() {
    assertThat(Retention.onDisk(10 * HOUR_MS, 1_440_000_000, () -> 0).keysPerEpoch())
        .isEqualTo(1_000);
    assertThat(Retention.onDisk(HOUR_MS, 1_440_000_000, () -> 0).keysPerEpoch()).isEqualTo(10_000);
    assertThat(new Retention(HOUR_MS, 1 << 20, () -> 0).keysPerEpoch()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void windowsGetAQuarterOfTheDiskWhateverTheRetention() {
    for (long hours : new long[] {1, 168}) {
      assertThat(Retention.onDisk(hours * HOUR_MS, 4_000_000_000L, () -> 0).room().paneBytes())
          .isEqualTo(1_000_000_000);
    }
  }

  @Test
  void spareKeysAreLimitedOnceTheStoreTakesAQuarterOfTheDisk() {
    assertThat(keysWhileFilling(300)).isZero();
    assertThat(keysWhileFilling(400)).isEqualTo(10_000);
    assertThat(keysWhileFilling(850)).isEqualTo(10_000);
  }

  @Test
  void everyNodeLearnsOfThatFromTheTicks(@TempDir Path directory) throws IOException {
    try (Replica replica = new Replica(directory).formed(1)) {
      Tick.Builder tick = Tick.newBuilder().setRetentionMs(HOUR_MS);
      replica.apply(Command.newBuilder().setTick(tick.setKeysOnDisk(10_000)));
      assertThat(replica.state.keysOnDisk()).isEqualTo(10_000);

      replica.apply(Command.newBuilder().setTick(tick.clearKeysOnDisk()));
      assertThat(replica.state.keysOnDisk()).isEqualTo(Long.MAX_VALUE);
    }
  }

  private static long keysWhileFilling(long storedMegabytes) {
    return Retention.onDisk(HOUR_MS, 1_440_000_000, () -> storedMegabytes * 1e6).keysWhileFilling();
  }

  /** With a day configured, on a disk of 100 GB of which the store takes all that is not free. */
  private static long keptMs(long freeGigabytes, long oldestAgeMs) {
    return Retention.onDisk(24 * HOUR_MS, 100L << 30, () -> (100 - freeGigabytes) << 30)
        .ms(Epochs.at(Replica.START_MS - oldestAgeMs), Replica.START_MS);
  }
}
