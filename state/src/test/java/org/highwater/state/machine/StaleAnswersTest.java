package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.SavedPane;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Command;
import org.highwater.state.message.Publish;
import org.highwater.state.message.RotateSecret;
import org.highwater.state.message.SavedList;
import org.highwater.state.model.StoredQuery;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All of a merge's participants may have missed the same change, so the log checks too. */
class StaleAnswersTest {
  private Replica replica;
  private PlannedQuery query;
  private Catalog before;

  @BeforeEach
  void submit(@TempDir Path directory) throws IOException {
    replica = new Replica(directory).formed(1);
    putList("zenith");
    Command.Builder submission = replica.submission("", 1_000);
    String json =
        "{'key': ['src_ip@customers'], 'measure': {'distinct': ['dst_ip']},"
            + " 'threshold': {'absolute': 2000}, 'epsilon': 0.25}";
    submission.setSubmit(
        submission.getSubmit().toBuilder()
            .setQueryJson(ByteString.copyFromUtf8(json.replace('\'', '"'))));
    query = StoredQuery.load(replica.request(submission).getQuery()).planned();
    replica.nowMs = Epochs.startMs(query.firstEpoch());
    before = replica.state.catalog();
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void anAnswerByAFormerListIsRefusedFromTheEpochOfTheChangeOn() {
    putList("acme");
    long changed = replica.state.catalog().plan().newestList("customers").get().firstEpoch();

    assertThat(isKept(changed - 1, before)).isTrue();
    assertOnlyACurrentAnswerIsKept(changed);
  }

  @Test
  void aWindowThatCountsAPaneWhichAnotherMergeHasOvertakenIsRefused() {
    Command.Builder submission = replica.submission("", 1_000);
    String json =
        "{'key': ['src_ip'], 'measure': 'bytes', 'threshold': {'absolute': 2000}, 'epsilon': 0.25, 'window_seconds': 60}";
    submission.setSubmit(
        submission.getSubmit().toBuilder()
            .setQueryJson(ByteString.copyFromUtf8(json.replace('\'', '"'))));
    query = StoredQuery.load(replica.request(submission).getQuery()).planned();
    long first = query.firstEpoch();
    replica.publish(ofWindow(first));

    replica.publish(ofWindow(first), ofWindow(first + 1));
    assertThat(replica.state.firstUnpublishedEpoch(query.number())).isEqualTo(first + 1);

    replica.publish(ofWindow(first + 1), ofWindow(first + 2));
    assertThat(replica.state.firstUnpublishedEpoch(query.number())).isEqualTo(first + 3);
  }

  private Answer ofWindow(long epoch) {
    List<Integer> earlier = Collections.nCopies((int) (epoch - query.firstEpoch()), 0);
    return Samples.answer(query.number(), epoch, 0, "0")
        .withPane(
            new SavedPane(new byte[1], earlier), null, new Answer.Traffic(0, 0), DeviceSet.EMPTY);
  }

  @Test
  void anAnswerByAFormerSecretIsRefusedFromTheEpochOfTheChangeOn() {
    replica.apply(Command.newBuilder().setRotateSecret(RotateSecret.newBuilder().setSecret(2)));
    long changed = replica.state.catalog().plan().secrets().newest().firstEpoch();

    assertThat(isKept(changed - 1, before)).isTrue();
    assertOnlyACurrentAnswerIsKept(changed);
  }

  @Test
  void anAnswerThatMissedAnEnrolmentBeforeItsEpochClosedIsRefused() {
    replica.nowMs = Epochs.closeMs(query.firstEpoch());
    replica.request(Command.newBuilder().setEnrol("16"));

    assertThat(isKept(query.firstEpoch(), before)).isTrue();
    assertOnlyACurrentAnswerIsKept(query.firstEpoch() + 1);
  }

  @Test
  void anAnswerThatMissedAnEnrolmentIsRefusedThoughAnotherEnrolmentFollowedTheClose() {
    replica.request(Command.newBuilder().setEnrol("16"));
    replica.nowMs = Epochs.closeMs(query.firstEpoch() + 1);
    replica.request(Command.newBuilder().setEnrol("17"));

    assertThat(isKept(query.firstEpoch() + 1, before)).isFalse();
  }

  @Test
  void anAnswerThatMissedAnEnrolmentIsRefusedAfterAFastStartHadStampedAnother() {
    long trueMs = replica.nowMs;
    replica.nowMs += 86_400_000;
    replica.request(Command.newBuilder().setEnrol("16"));
    replica.found();
    replica.nowMs = trueMs;
    replica.begin();
    before = replica.state.catalog();
    replica.request(Command.newBuilder().setEnrol("17"));

    assertOnlyACurrentAnswerIsKept(query.firstEpoch() + 1);
  }

  @Test
  void changesAfterTheCloseDelayNoAnswerAndASnapshotKeepsTheOneBefore(@TempDir Path directory)
      throws IOException {
    replica.request(Command.newBuilder().setEnrol("16"));
    Catalog atTheClose = replica.state.catalog();
    for (int epochs = 0; epochs < 3; epochs++) {
      replica.nowMs = Epochs.closeMs(query.firstEpoch() + epochs);
      replica.request(Command.newBuilder().setRetire(String.valueOf(epochs)));
    }
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));

    assertThat(isKept(query.firstEpoch(), before)).isFalse();
    assertThat(isKept(query.firstEpoch(), atTheClose)).isTrue();
  }

  @Test
  void theLogOfAnEarlierReleaseKeepsTheAnswersThatItKept() {
    for (int epochs = 0; epochs < 2; epochs++) {
      replica.nowMs = Epochs.startMs(query.firstEpoch() + epochs);
      replica.apply(
          Command.newBuilder()
              .setEnrol(String.valueOf(16 + epochs))
              .setCaller(replica.administrator().setRules(1)));
    }

    assertThat(isKept(query.firstEpoch(), before)).isTrue();
  }

  @Test
  void aNewQueryMakesNoAnswerStale() {
    replica.submit();

    assertThat(isKept(query.firstEpoch() + 3, before)).isTrue();
  }

  private void assertOnlyACurrentAnswerIsKept(long epoch) {
    assertThat(isKept(epoch, before)).isFalse();
    assertThat(isKept(epoch, replica.state.catalog())).isTrue();
  }

  private boolean isKept(long epoch, Catalog madeBy) {
    Publish.Builder publish =
        Publish.newBuilder()
            .addAllBatches(
                AnswerBatchCodec.pack(
                    List.of(Samples.answer(query.number(), epoch, 0, "0-15")), madeBy, "cluster"));
    replica.apply(Command.newBuilder().setPublish(publish));
    return replica.state.latest(query.number(), epoch) != null;
  }

  private void putList(String label) {
    PrefixList list = PrefixList.of(Map.of(Prefixes.parse("10.0.0.0/8").orElseThrow(), label));
    replica.request(
        Command.newBuilder()
            .setPutList(
                SavedList.newBuilder()
                    .setName("customers")
                    .setContent(ByteString.copyFrom(list.encoded()))));
  }
}
