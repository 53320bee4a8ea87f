package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.state.machine.Samples.answer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.highwater.core.budget.Budget;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.model.StreamEvent;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterStateTest {
  @TempDir Path directory;
  private Replica replica;
  private ClusterState state;

  @BeforeEach
  void form() throws IOException {
    replica = new Replica(directory.resolve("store")).formed(7);
    state = replica.state;
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void theFirstFormationWinsAndAnUnchangedCatalogStaysTheSameObject() {
    Catalog first = state.catalog();
    replica.formed(8).run(3);
    assertThat(state.catalog()).isSameAs(first);
    assertThat(first.plan().secrets().newest().value()).isEqualTo(7);
    assertThat(first.plan().baseVersion()).isEqualTo(Replica.START_MS);
    assertThat(first.plan().switches()).isEqualTo(16);
  }

  @Test
  void theFirstEpochStartsAfterTheNoticeAtEveryPhase() {
    for (int i = 0; i < 24; i++, replica.nowMs += i % 2 == 0 ? 499 : 1) {
      long noticeMs = Epochs.startMs(replica.submit().firstEpoch()) - replica.nowMs;
      assertThat(noticeMs).isBetween(2_500L, 7_499L);
    }
  }

  @Test
  void oneTimestampFromAWildClockHarmsNeitherNewQueriesNorKeptAnswers() {
    PlannedQuery query = replica.submit();
    replica.run(40);
    replica.cancel(query.number());
    replica.run(2);
    long trueMs = replica.nowMs;
    replica.nowMs += 365 * 86_400_000L;
    replica.tick();
    replica.nowMs = trueMs;
    assertThat(Epochs.startMs(replica.submit().firstEpoch()) - trueMs).isBetween(2_500L, 10_000L);
    assertThat(state.answers().read(query.number(), query.firstEpoch() + 4, 0)).isNotNull();
  }

  @Test
  void aCopyOfACommandChangesNothingHoweverLateItComes() {
    replica.request(Command.newBuilder().setEnrol("16"));
    replica.submit();
    replica.request(Command.newBuilder().setRetire("16"));
    Catalog before = state.catalog();
    List.copyOf(replica.commands.subList(0, 3)).forEach(replica::replay);
    assertThat(state.catalog()).isSameAs(before);
    assertThat(state.audit().lastSequence()).isEqualTo(3);
  }

  /** An entry from before the lossy filter says nothing of it, and must replay as it first ran. */
  @Test
  void aDistinctCountsFilterIsTheOneThatTheLogNames() {
    Command.Builder old = replica.submission("old", 1_000);
    old.setSubmit(old.getSubmit().toBuilder().clearLossyFilter());
    PlannedQuery lossless = StoredQuery.load(replica.request(old).getQuery()).planned();
    PlannedQuery lossy = replica.submit();

    assertThat(lossless.measurement().lossyFilter()).isFalse();
    assertThat(lossy.measurement().lossyFilter()).isTrue();
    assertThat(lossy.measurement().id()).isNotEqualTo(lossless.measurement().id());
  }

  @Test
  void queriesAssessedTogetherCannotClaimTheSameCapacity() {
    List<Command.Builder> racing =
        List.of(
            replica.submission("a", 15), replica.submission("b", 15), replica.submission("c", 15));
    assertThat(racing.stream().map(replica::request).map(Outcome::getCode))
        .containsExactly(Outcome.Code.DONE, Outcome.Code.DONE, Outcome.Code.CAPACITY_CHANGED);
  }

  @Test
  void ofAnAttemptAndARefusalWithOneKeyTheFirstIsFinal() {
    PlannedQuery saved =
        StoredQuery.load(replica.request(replica.submission("a", 99)).getQuery()).planned();
    assertThat(
            replica
                .request(AdmissionCodec.refuse(saved.query(), "a", Budget.UPLINK, 0))
                .getNumber())
        .isEqualTo(saved.number());

    assertThat(
            replica.request(AdmissionCodec.refuse(saved.query(), "b", Budget.UPLINK, 0)).getCode())
        .isEqualTo(Outcome.Code.REFUSED);
    assertThat(replica.request(replica.submission("b", 99)))
        .returns(Outcome.Code.REFUSED, Outcome::getCode)
        .returns(Budget.UPLINK.label(), Outcome::getExceededBudget);
  }

  @Test
  void aRefusalDoesNotHoldOnceRoomHasBeenFreed() {
    PlannedQuery standing = replica.submit();
    long before = state.catalog().plan().version();
    replica.cancel(standing.number());
    long after = state.catalog().plan().version();

    assertThat(
            replica
                .request(AdmissionCodec.refuse(standing.query(), "a", Budget.UPLINK, before))
                .getCode())
        .isEqualTo(Outcome.Code.CAPACITY_CHANGED);
    assertThat(replica.request(replica.submission("a", 99)).getCode()).isEqualTo(Outcome.Code.DONE);
    assertThat(
            replica
                .request(AdmissionCodec.refuse(standing.query(), "b", Budget.UPLINK, after))
                .getCode())
        .isEqualTo(Outcome.Code.REFUSED);
  }

  @Test
  void keepsTheFirstAnswerAndOnlyRevisionsThatAddContributors() {
    long epoch = replica.submit().firstEpoch();
    long start = state.answers().lastPosition();
    replica.publish(
        answer(1, epoch, 1, "0-15"), // no revision 0 yet
        answer(1, epoch - 1, 0, "0-9"), // before its first epoch
        answer(2, epoch, 0, "0-9"), // no such query
        answer(1, epoch, 0, "0-9"),
        answer(1, epoch, 0, "0-15"), // second
        answer(1, epoch, 1, "0-9"), // adds nobody
        answer(1, epoch, 1, "1-15"), // loses one
        answer(1, epoch, 2, "0-15"), // skips a number
        answer(1, epoch, 1, "0-10"));
    assertThat(state.answers().lastPosition()).isEqualTo(start + 2);
    assertThat(state.answers().read(1, epoch, 0))
        .isEqualTo(AnswerJson.write(answer(1, epoch, 0, "0-9")));
    assertThat(state.answers().readLatest(1, epoch))
        .isEqualTo(AnswerJson.write(answer(1, epoch, 1, "0-10")));
  }

  @Test
  void aCancelNeverOrphansAPublishedAnswerEvenWithASlowClock() {
    PlannedQuery query = replica.submit();
    replica.run(6);
    replica.nowMs -= 10_000;
    long last = replica.cancel(query.number()).lastEpoch();
    assertThat(last).isEqualTo(state.answers().highestEpoch());
    replica.nowMs += 20_000;
    assertThat(replica.cancel(query.number()).lastEpoch()).isEqualTo(last);
    replica.publish(answer(query.number(), last + 1, 0, "0-15"));
    assertThat(state.answers().read(query.number(), last + 1, 0)).isNull();
  }

  @Test
  void aCancelledQueryLeavesThePlanAfterAMinuteAndTheStateAfterTheRetention() {
    long number = replica.request(replica.submission("key", 1_000)).getNumber();
    replica.submit();
    replica.run(4);
    long last = replica.cancel(number).lastEpoch();
    replica.run(13);
    assertThat(state.catalog().plan().queries()).hasSize(2);
    replica.run(2);
    assertThat(state.catalog().plan().queries()).hasSize(1);
    assertThat(state.catalog().plan().validFromEpoch()).isEqualTo(last + 1);

    replica.run(46);
    assertThat(state.answers().read(number, last, 0)).isNotNull();
    assertThat(state.queries().submittedWith("admin", "key")).isPresent();
    replica.run(2);
    assertThat(state.answers().oldestEpoch()).isGreaterThan(last);
    assertThat(state.answers().read(number, last, 0)).isNull();
    assertThat(state.queries().isForgotten(number)).isTrue();
    assertThat(state.queries().submittedWith("admin", "key")).isEmpty();
  }

  @Test
  void anOutageLongerThanTheRetentionLeavesNoGapAndLateAnswersAreKeptInFull() {
    PlannedQuery query = replica.submit();
    long first = query.firstEpoch();
    replica.run(1);
    replica.nowMs += 2 * Replica.RETENTION_MS;
    for (int i = 0; i < 50; i++) {
      replica.tick();
    }
    assertThat(state.firstUnpublishedEpoch(query.number())).isEqualTo(first);
    for (long epoch = Epochs.at(replica.nowMs) - 1; epoch >= first; epoch--) {
      replica.publish(answer(query.number(), epoch, 0, "0-3"));
    }
    assertThat(state.firstUnpublishedEpoch(query.number())).isEqualTo(Epochs.at(replica.nowMs));
    replica.run(6);
    replica.publish(answer(query.number(), first, 1, "0-15"));
    replica.run(50);
    assertThat(state.answers().read(query.number(), first, 1)).isNotNull();
  }

  @Test
  void aForcedStartReusesNoIdOrPositionAndOldAnswersStillStream() {
    PlannedQuery query = replica.submit();
    replica.run(3);
    long lost = state.answers().lastPosition() + 500;
    replica.nowMs += 1_000;
    replica.found();
    replica.begin();
    replica.run(2);

    Plan plan = state.catalog().plan();
    assertThat(plan.baseVersion()).isGreaterThan(query.addedVersion());
    assertThat(plan.queries().get(0).addedVersion()).isEqualTo(plan.baseVersion());
    assertThat(replica.submit().number()).isGreaterThan(1_000_000);
    AnswerState answers = state.answers();
    assertThat(answers.goneThroughPosition()).isGreaterThan(lost);
    assertThat(
            answers.storedAfter(answers.positionBefore(0), (q, e) -> true, 1 << 20).get().events())
        .extracting(StreamEvent::epoch)
        .containsExactly(query.firstEpoch(), query.firstEpoch() + 1, query.firstEpoch() + 3);
  }

  @Test
  void aRestoredClusterKeepsIdsAndNeverAnswersAnEpochThatTheLostOneMayHave() throws IOException {
    PlannedQuery standing = replica.submit();
    replica.cancel(replica.submit().number());
    replica.request(Command.newBuilder().setEnrol("16-19"));
    Backup backup = state.backup();
    long unsaved = replica.submit().number();
    replica.run(5);

    try (Replica fresh = new Replica(directory.resolve("fresh"))) {
      fresh.nowMs = replica.nowMs + 1_000;
      long formedAt = fresh.formed(9).state.catalog().plan().version();
      fresh.request(Command.newBuilder().setRestore(backup));
      Plan plan = fresh.state.catalog().plan();
      PlannedQuery restored = plan.queries().get(0);
      assertThat(plan.queries()).hasSize(1);
      assertThat(plan.switches()).isEqualTo(20);
      assertThat(plan.baseVersion()).isGreaterThan(formedAt).isEqualTo(restored.addedVersion());
      assertThat(restored.changedVersion()).isEqualTo(plan.baseVersion());
      assertThat(restored.number()).isEqualTo(standing.number());
      assertThat(restored.firstEpoch()).isGreaterThan(state.answers().highestEpoch());
      assertThat(fresh.state.answers().oldestEpoch()).isEqualTo(restored.firstEpoch());
      assertThat(fresh.state.answers().goneThroughPosition())
          .isGreaterThan(state.answers().lastPosition());
      assertThat(fresh.submit().number()).isGreaterThan(unsaved);
      assertThat(fresh.request(Command.newBuilder().setRestore(backup)).getCode())
          .isEqualTo(Outcome.Code.CONFLICT);
    }
  }

  @Test
  void anEnvelopeGrowsFromALaterEpochAndNeverShrinks() {
    PlannedQuery query = replica.submit();
    replica.run(3);
    replica.apply(replica.raising(query.number(), new Envelope(3e6, 1)));

    StoredQuery raised = state.queries().find(query.number()).orElseThrow();
    assertThat(raised.planned().envelope().total()).isEqualTo(3e6);
    assertThat(raised.planned().envelope().busiestSwitch()).isEqualTo(1e5);
    assertThat(raised.newest().firstEnvelope()).isEqualTo(query.envelope());
    assertThat(raised.newest().envelopeFromEpoch()).isGreaterThan(Epochs.at(replica.nowMs));
    assertThat(state.catalog().plan().queries()).containsExactly(raised.planned());
  }

  @Test
  void aRaiseIsDroppedIfAnotherQueryTookTheRoom() {
    PlannedQuery query = replica.submit();
    Command.Builder raise = replica.raising(query.number(), new Envelope(3e6, 3e5));
    replica.submit();
    replica.apply(raise);
    assertThat(state.queries().find(query.number()).orElseThrow().planned()).isEqualTo(query);
  }
}
