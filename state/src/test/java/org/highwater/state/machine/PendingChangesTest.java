package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.ListVerdict;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Command;
import org.highwater.state.message.Delivered;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.SavedList;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.StoredQuery;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A query, or a list's new version, gets its first epoch once the switches have it. */
class PendingChangesTest {
  private static final long NOW = Epochs.at(Replica.START_MS);

  private Replica replica;

  @BeforeEach
  void form(@TempDir Path directory) throws IOException {
    replica = new Replica(directory).formed(1);
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void aQueryThatIsDeliveredInTimeKeepsItsFirstEpoch() {
    PlannedQuery query = submit();
    deliver(query.addedVersion() - 1);
    assertThat(replica.state.queries().findConfirmed(query.number())).isEmpty();

    replica.nowMs += 4_000;
    deliver(query.addedVersion());
    assertThat(confirmed(query)).isEqualTo(query);
  }

  @Test
  void aQueryThatWaitsThroughAnOutageAndASnapshotBeginsAfterIt(@TempDir Path directory)
      throws IOException {
    PlannedQuery query = submit();
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));
    replica.run(3);
    assertThat(replica.state.latest(query.number(), query.firstEpoch())).isNull();

    deliver(query.addedVersion());
    assertThat(confirmed(query).firstEpoch()).isEqualTo(NOW + 4);
    assertThat(replica.state.firstUnpublishedEpoch(query.number())).isEqualTo(NOW + 4);
  }

  @Test
  void aConfirmationThatWasHeldUpFixesNothing() {
    PlannedQuery query = submit();
    replica.run(3);
    replica.nowMs = Replica.START_MS;
    deliver(query.addedVersion());

    assertThat(replica.state.queries().findConfirmed(query.number())).isEmpty();
  }

  @Test
  void aQueryThatIsCancelledWhileItWaitsIsOwedNoAnswer() {
    PlannedQuery query = submit();
    replica.run(3);
    PlannedQuery cancelled = replica.cancel(query.number());

    assertThat(cancelled.lastEpoch()).isEqualTo(cancelled.firstEpoch() - 1);
    assertThat(confirmed(query)).isEqualTo(cancelled);
  }

  @Test
  void aListKeepsItsVersionUntilTheNewestIsDelivered() {
    putList("zenith");
    long replaced = putList("acme");
    long newest = putList("zulu");
    replica.run(3);
    deliver(replaced);
    assertThat(versionIn(NOW + 100)).isEqualTo(1);

    deliver(newest);
    assertThat(versionIn(NOW + 3)).isEqualTo(1);
    assertThat(versionIn(NOW + 4)).isEqualTo(3);
  }

  @Test
  void aListThatChangesFasterThanItIsSentStillTakesEveryChange() {
    putList("zenith");
    long before = putList("label-0");
    for (int change = 1; change <= 3; change++) {
      replica.run(1);
      long newest = putList("label-" + change);
      deliver(before);
      before = newest;
    }

    assertThat(LongStream.rangeClosed(NOW + 1, NOW + 5).mapToInt(this::versionIn))
        .containsExactly(1, 2, 3, 4, 4);
  }

  @Test
  void versionsThatWaitedThroughOneOutageGiveWayToTheNewest() {
    putList("zenith");
    putList("acme");
    replica.run(1);
    long newest = putList("zulu");
    replica.run(3);
    deliver(newest);

    assertThat(versionIn(NOW + 4)).isEqualTo(1);
    assertThat(versionIn(NOW + 5)).isEqualTo(3);
  }

  @Test
  void aRetryLearnsTheFirstEpochOfAVersionThatBeganLateAndIsForgotten(@TempDir Path directory)
      throws IOException {
    deliver(submit().addedVersion());
    putList("zenith");
    SavedList replaced = save("acme");
    SavedList late = save("zulu");
    replica.run(3);
    assertThat(firstEpochOf(replaced)).isEmpty();
    assertThat(firstEpochOf(late)).isEmpty();
    deliver(late.getId());
    assertThat(firstEpochOf(late)).contains(NOW + 4);

    replica.run(2);
    deliver(putList("newest"));
    replica.run(20);
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));
    assertThat(replica.state.catalog().plan().lists()).hasSize(1);
    assertThat(firstEpochOf(late)).contains(NOW + 4);
    assertThat(firstEpochOf(replaced)).contains(NOW + 4);
  }

  @Test
  void formerVersionsOfAListGoThoughThereHasBeenNoQuery() {
    for (int minute = 0; minute < 20; minute++) {
      deliver(putList("label-" + minute));
      replica.run(12);
    }
    replica.run(12);
    assertThat(replica.state.catalog().plan().lists())
        .extracting(ListVersion::number)
        .containsExactly(20);
  }

  @Test
  void aListAndAQueryThatWereAssessedTogetherDoNotTakeTheSameRoom() {
    putList("zenith");
    Command.Builder query = replica.submission("", 1_000);
    Command.Builder tight = replacementLeaving(9);
    Command.Builder roomy = replacementLeaving(10);
    submit();

    assertThat(replica.request(tight).getCode()).isEqualTo(Outcome.Code.CAPACITY_CHANGED);
    assertThat(replica.request(roomy).getCode()).isEqualTo(Outcome.Code.DONE);
    assertThat(replica.request(query).getCode()).isEqualTo(Outcome.Code.CAPACITY_CHANGED);
  }

  /** A query takes 10 counters. */
  private Command.Builder replacementLeaving(long counters) {
    ListVerdict verdict =
        new ListVerdict(
            Optional.empty(), Optional.of(new Cost(counters, 0, 0, 0, 0, 0, 0, 0, 0)), Map.of());
    return replacement("acme")
        .setListClaim(AdmissionCodec.claim(verdict, replica.state.catalog().plan().version()));
  }

  private Optional<Long> firstEpochOf(SavedList saved) {
    return replica.state.queries().lists().firstEpochOf(saved, replica.state.catalog().plan());
  }

  private PlannedQuery submit() {
    Command.Builder submission = replica.submission("", 1_000).setAwaitsSwitches(true);
    return StoredQuery.load(replica.request(submission).getQuery()).planned();
  }

  private PlannedQuery confirmed(PlannedQuery query) {
    return replica.state.queries().findConfirmed(query.number()).orElseThrow().planned();
  }

  private void deliver(long version) {
    replica.apply(
        Command.newBuilder()
            .setDelivered(Delivered.newBuilder().setPlanVersion(version).setListsVersion(version)));
  }

  private int versionIn(long epoch) {
    return replica.state.catalog().plan().list("customers", epoch).map(ListVersion::number).get();
  }

  private long putList(String label) {
    return save(label).getId();
  }

  private SavedList save(String label) {
    return replica.request(replacement(label)).getList();
  }

  private static Command.Builder replacement(String label) {
    PrefixList list = PrefixList.of(Map.of(Prefixes.parse("10.0.0.0/8").orElseThrow(), label));
    SavedList.Builder saved =
        SavedList.newBuilder().setName("customers").setContent(ByteString.copyFrom(list.encoded()));
    return Command.newBuilder().setPutList(saved).setAwaitsSwitches(true);
  }
}
