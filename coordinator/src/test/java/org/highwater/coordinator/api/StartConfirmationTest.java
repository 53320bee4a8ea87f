package org.highwater.coordinator.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.highwater.admission.decision.Proposal;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.coordinator.maintenance.StartConfirmation;
import org.highwater.coordinator.maintenance.StartNotes;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.json.QueryJson;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.machine.Samples;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.SavedList;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.store.NoTables;
import org.highwater.state.submit.DeliveryConfirmer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which clocks a cluster believes about the time at which it began. */
class StartConfirmationTest extends TwoNodes {
  private static final long DAY_MS = 86_400_000;

  @Test
  void clocksThatAgreeCloseNoFurtherEpoch() {
    StartConfirmation confirmation = forceAStart();
    long firstEpoch = a.backend.state().firstUnpublishedEpoch();
    run(confirmation, 60, List.of());
    assertThat(a.proposals.awaitsClocks()).as("with no other clock").isTrue();
    run(confirmation, 3, List.of(200L));
    assertThat(a.proposals.awaitsClocks()).isFalse();
    assertThat(a.backend.state().firstUnpublishedEpoch()).isEqualTo(firstEpoch);
  }

  @Test
  void norDoTheyIfTheStartTookLong() {
    a.submit();
    a.backend.state().noteStart(fleet.nowMs, fleet.nowMs);
    assertNoFurtherEpochIsClosedIfTheStartIsSeenLate();
  }

  @Test
  void norIfTheCoordinatorRestartedBeforeItHeardThem() {
    a.submit();
    restartAfterANote("first boot");
    assertNoFurtherEpochIsClosedIfTheStartIsSeenLate();
  }

  @Test
  @ExpectedToFail("L-38: only the machine that stamped a start knows how long ago, until it boots")
  void norIfItsMachineBootedAgain() {
    a.submit();
    restartAfterANote("second boot");
    assertNoFurtherEpochIsClosedIfTheStartIsSeenLate();
  }

  @Test
  void aNoteByAnotherMonotonicClockIsIgnored() {
    restartAfterANote("second boot");
    assertThat(a.backend.state().whenStamped(fleet.nowMs)).isEmpty();
  }

  private void restartAfterANote(String clockId) {
    ClusterState earlier = new ClusterState(new NoTables(), new SimpleMeterRegistry());
    StartNotes.keep(earlier, directory, "first boot");
    earlier.noteStart(fleet.nowMs, fleet.nowMs);
    StartNotes.keep(a.backend.state(), directory, clockId);
  }

  private void assertNoFurtherEpochIsClosedIfTheStartIsSeenLate() {
    a.backend.state().beginHistory(fleet.nowMs);
    long firstEpoch = a.backend.state().firstUnpublishedEpoch();
    Plan plan = a.backend.state().catalog().plan();
    fleet.nowMs += 20_000;
    StartConfirmation confirmation = confirmation();
    run(confirmation, 20, List.of());
    run(confirmation, 3, List.of(200L));
    assertThat(a.proposals.awaitsClocks()).isFalse();
    assertThat(a.backend.state().firstUnpublishedEpoch()).isEqualTo(firstEpoch);
    assertThat(a.backend.state().catalog().plan()).isEqualTo(plan);
  }

  @Test
  void norIfARestoreTookLong() throws IOException {
    a.submit();
    String backup = a.get("/v1/backup").raw().body();
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      ClusterState state = fresh.backend.state();
      fresh.backend.submitter().onRestoreStamped(unixMs -> state.noteStart(unixMs, fleet.nowMs));
      long firstEpoch = fresh.send(Node.ADMIN, "POST", "/v1/restore", backup).number("first_epoch");
      fleet.nowMs += 20_000;
      run(
          new StartConfirmation(state, fresh.log(), fleet, () -> true, Clock.of(() -> fleet.nowMs)),
          4,
          List.of(0L));
      assertThat(fresh.proposals.awaitsClocks()).isFalse();
      assertThat(state.firstUnpublishedEpoch()).isEqualTo(firstEpoch);
    }
  }

  @Test
  @ExpectedToFail("L-38: no switch has measured those epochs by the plan of the confirmation")
  void aSlowClockClosesTheEpochsUntilItsStartAndNotUntilItsConfirmation() {
    a.submit();
    long trueMs = fleet.nowMs + 60_000;
    a.backend.state().noteStart(fleet.nowMs, fleet.nowMs);
    a.backend.state().beginHistory(fleet.nowMs);
    fleet.nowMs += 20_000;
    StartConfirmation confirmation = confirmation();
    run(confirmation, 120, List.of());
    run(confirmation, 3, List.of(60_000L, 60_000L));
    assertThat(a.proposals.awaitsClocks()).isFalse();
    long firstEpoch = Epochs.at(trueMs + ClusterState.START_TOLERANCE_MS) + 1;
    assertThat(a.backend.state().firstUnpublishedEpoch()).isEqualTo(firstEpoch);
    assertThat(a.get("/v1/queries/q-1/answers/" + (firstEpoch - 1)).status()).isEqualTo(410);
    a.publish(List.of(Samples.answer(1, firstEpoch, 0, "0-15")));
    assertThat(a.get("/v1/queries/q-1/answers/" + firstEpoch).status()).isEqualTo(200);
  }

  @Test
  void switchesThatAreAheadCloseNoFutureEpochAndCanBeOutvoted() {
    StartConfirmation confirmation = forceAStart();
    long firstEpoch = a.backend.state().firstUnpublishedEpoch();
    run(confirmation, 60, List.of(Long.MAX_VALUE));
    assertThat(a.proposals.awaitsClocks()).isTrue();
    run(confirmation, 1, List.of(Long.MAX_VALUE, 0L));
    assertThat(a.proposals.awaitsClocks()).isFalse();
    assertThat(a.backend.state().firstUnpublishedEpoch()).isEqualTo(firstEpoch);
  }

  @Test
  void aSlowSwitchDoesNotVouchForASlowClockByComingFirst() {
    long trueMs = fleet.nowMs + 60_000;
    StartConfirmation confirmation = forceAStart();
    run(confirmation, 1, List.of(0L));
    run(confirmation, 60, List.of(0L, 60_000L, 60_000L));
    assertThat(a.proposals.awaitsClocks()).isFalse();
    assertThat(a.backend.state().firstUnpublishedEpoch()).isGreaterThan(Epochs.at(trueMs));
  }

  @Test
  void noEpochIsPublishedAgainIfTheOtherClocksAreRight() throws IOException {
    assertNoEpochIsPublishedAgain(120_000);
  }

  @Test
  @ExpectedToFail("L-5: clocks that all went back together look like an earlier start")
  void norIfTheyWentBackToo() throws IOException {
    assertNoEpochIsPublishedAgain(0);
  }

  private void assertNoEpochIsPublishedAgain(long othersAheadMs) throws IOException {
    long epoch = a.submit().number("first_epoch") + 21;
    Path survivor = directory.resolve("survivor");
    a.backend.state().saveTo(survivor);
    passEpochs(24);
    a.publish(List.of(Samples.answer(1, epoch, 0, "0-15")));
    String path = "/v1/queries/q-1/answers/" + epoch;
    assertThat(a.get(path).text("contributors")).isEqualTo("0-15");

    a.backend.state().loadFrom(survivor);
    fleet.nowMs -= 24 * Epochs.LENGTH_MS;
    a.backend.state().beginHistory(fleet.nowMs);
    StartConfirmation confirmation = confirmation();
    for (int second = 0; second < 180 && a.proposals.awaitsClocks(); second++) {
      run(confirmation, 1, List.of(othersAheadMs, othersAheadMs));
    }
    assertThat(a.proposals.awaitsClocks()).isFalse();
    passEpochs(24);
    a.publish(List.of(Samples.answer(1, epoch, 0, "3")));
    Node.Response again = a.get(path);
    if (again.status() != 410) {
      assertThat(again.text("contributors")).isEqualTo("0-15");
    }
  }

  @Test
  void aFastClockDropsNoAnswerAndClosesNoEpochThatIsStillToCome() {
    a.submit();
    long oldestEpoch = a.backend.state().answers().oldestEpoch();
    fleet.nowMs += DAY_MS;
    a.backend.state().beginHistory(fleet.nowMs);
    StartConfirmation confirmation = confirmation();
    run(confirmation, 60, List.of(-DAY_MS, -DAY_MS));
    passEpochs(2);
    assertThat(a.proposals.awaitsClocks()).isTrue();
    assertThat(a.backend.state().answers().oldestEpoch()).isEqualTo(oldestEpoch);

    fleet.nowMs -= DAY_MS;
    run(confirmation(), 3, List.of(0L, 0L));
    long firstEpoch = a.backend.state().firstUnpublishedEpoch();
    assertThat(firstEpoch - Epochs.at(fleet.nowMs)).isBetween(0L, 2L);
    assertThat(a.get("/v1/queries/q-1/answers/" + (firstEpoch - 1)).status()).isEqualTo(410);
    assertThat(a.get("/v1/queries/q-1/answers/" + firstEpoch).status()).isEqualTo(404);
  }

  @Test
  void aFastClockIsNotBelievedJustBecauseTheLogHasThreeVotersAgain() {
    a.submit();
    fleet.nowMs += DAY_MS;
    a.backend.state().beginHistory(fleet.nowMs);
    AtomicBoolean rejoined = new AtomicBoolean();
    ReplicatedLog log =
        (ReplicatedLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (proxy, method, arguments) ->
                    rejoined.get() && method.getName().equals("voters")
                        ? Set.of("a", "b", "c")
                        : method.invoke(a.log(), arguments));
    StartConfirmation confirmation =
        new StartConfirmation(
            a.backend.state(), log, fleet, () -> true, Clock.of(() -> fleet.nowMs));
    run(confirmation, 5, List.of(-DAY_MS, -DAY_MS));

    rejoined.set(true);
    run(confirmation, 1, List.of(-DAY_MS, -DAY_MS));
    assertThat(a.proposals.awaitsClocks()).isTrue();
    run(confirmation, 2, List.of(-DAY_MS, -DAY_MS));
    assertThat(a.proposals.awaitsClocks()).as("once their clocks have counted").isFalse();
  }

  @Test
  void aFastClockDoesNotWinATieWithOneSwitch() {
    a.submit();
    fleet.nowMs += DAY_MS;
    a.backend.state().beginHistory(fleet.nowMs);
    run(confirmation(), 60, List.of(-DAY_MS));

    fleet.nowMs -= DAY_MS;
    run(confirmation(), 3, List.of(0L));
    assertThat(a.proposals.awaitsClocks()).isFalse();
    assertThat(a.backend.state().firstUnpublishedEpoch() - Epochs.at(fleet.nowMs))
        .isBetween(0L, 2L);
  }

  @Test
  void changesWaitOnlyWhileTheirEpochsWouldBeFarAhead() {
    StartConfirmation confirmation = forceAStart();
    assertThat(confirmation.holdsUpChanges()).as("with no other clock").isFalse();
    fleet.nowMs += DAY_MS;
    a.backend.state().beginHistory(fleet.nowMs);
    run(confirmation, 1, List.of(-DAY_MS));
    assertThat(confirmation.holdsUpChanges()).as("beside a right clock").isTrue();

    fleet.nowMs -= DAY_MS;
    confirmation = confirmation();
    run(confirmation, 1, List.of(0L));
    assertThat(confirmation.holdsUpChanges()).as("while the next day is closed").isTrue();
    run(confirmation, 2, List.of(0L));
    assertThat(confirmation.holdsUpChanges()).isFalse();
  }

  @Test
  void aBackupThatIsRestoredByAFastClockBeginsInTime() throws IOException {
    a.submit();
    String backup = a.get("/v1/backup").raw().body();
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fleet.nowMs += DAY_MS;
      fresh.send(Node.ADMIN, "POST", "/v1/restore", backup);
      fleet.nowMs -= DAY_MS;
      run(
          new StartConfirmation(
              fresh.backend.state(), fresh.log(), fleet, () -> true, Clock.of(() -> fleet.nowMs)),
          4,
          List.of(0L));
      assertThat(fresh.backend.state().firstUnpublishedEpoch() - Epochs.at(fleet.nowMs))
          .isBetween(0L, 2L);
    }
  }

  @Test
  void soDoTheQueriesThatFollowABackupWithNone() throws IOException {
    String backup = a.get("/v1/backup").raw().body();
    fleet.nowMs += DAY_MS;
    assertThat(a.send(Node.ADMIN, "POST", "/v1/restore", backup).status()).isEqualTo(200);
    fleet.nowMs -= DAY_MS;
    run(confirmation(), 4, List.of(0L));
    passEpochs(1);
    assertThat(Epochs.startMs(a.submit().number("first_epoch")) - fleet.nowMs)
        .isBetween(0L, 10_000L);
  }

  @Test
  void soDoesAQueryThatTheFastClockAddedBeforeTheStartAndItsRetryIsTheSame() {
    fleet.nowMs += DAY_MS;
    Supplier<Node.Response> add =
        () -> a.send(Node.ADMIN, "POST", "/v1/queries", Node.QUERY, "Idempotency-Key", "k");
    Node.Response added = add.get();
    a.backend.state().beginHistory(fleet.nowMs);
    assertThat(add.get().raw().body()).isEqualTo(added.raw().body());
    fleet.nowMs -= DAY_MS;
    run(confirmation(), 4, List.of(0L));

    long firstEpoch = a.get("/v1/queries/" + added.text("id")).number("first_epoch");
    assertThat(firstEpoch - Epochs.at(fleet.nowMs)).isBetween(0L, 2L);
    assertThat(a.backend.state().firstUnpublishedEpoch()).isEqualTo(firstEpoch);
    assertThat(add.get().raw().body()).isEqualTo(added.raw().body());
  }

  @Test
  void soDoesOneThatReachedTheLogAfterAnIdleStart() {
    fleet.nowMs += DAY_MS;
    a.backend.state().beginHistory(fleet.nowMs);
    String id = submitPastTheApi();
    Supplier<Node.Response> retry =
        () -> a.send(Node.ADMIN, "POST", "/v1/queries", Node.QUERY, "Idempotency-Key", "past");
    Node.Response added = retry.get();
    assertThat(added.text("id")).isEqualTo(id);
    fleet.nowMs -= DAY_MS;
    run(confirmation(), 4, List.of(0L));

    long firstEpoch = a.get("/v1/queries/" + id).number("first_epoch");
    assertThat(firstEpoch - Epochs.at(fleet.nowMs)).isBetween(0L, 2L);
    assertThat(a.backend.state().firstUnpublishedEpoch()).isEqualTo(firstEpoch);
    assertThat(retry.get().raw().body()).isEqualTo(added.raw().body());
  }

  @Test
  void soDoesAQueryThatIsAddedLongAfterTheStartByAClockThatIsMinutesFast() {
    a.submit();
    fleet.nowMs += 300_000;
    StartConfirmation confirmation = forceAStart();
    run(confirmation, 400, List.of());
    String id = submitPastTheApi();
    fleet.nowMs -= 300_000;
    run(confirmation(), 4, List.of(0L));
    assertThat(a.get("/v1/queries/" + id).number("first_epoch") - Epochs.at(fleet.nowMs))
        .isBetween(0L, 2L);
  }

  @Test
  void soDoListsThatAreAddedAndReplacedByTheFastClock() throws InterruptedException {
    putList("old", "one");
    fleet.nowMs += DAY_MS;
    putList("old", "two");
    putList("new", "one");
    putList("pending", "one");
    Fleet.Delivery everything = fleet.delivered;
    fleet.delivered = Fleet.Delivery.NONE;
    CompletableFuture<Void> sent =
        CompletableFuture.runAsync(() -> put("pending", "two"), task -> new Thread(task).start());
    while (a.backend.state().catalog().plan().lists().stream().noneMatch(ListVersion::isPending)) {
      Thread.sleep(20);
    }
    a.backend.state().beginHistory(fleet.nowMs);
    fleet.nowMs -= DAY_MS;
    run(confirmation(), 4, List.of(0L));

    long epoch = Epochs.at(fleet.nowMs) + 2;
    assertThat(versionsIn(epoch)).containsExactly("old 2", "new 1", "pending 1");
    passEpochs(1);
    fleet.delivered = everything;
    sent.join();
    new DeliveryConfirmer(a.backend.state(), a.log(), fleet).run();
    assertThat(versionsIn(epoch + 2)).containsExactly("old 2", "new 1", "pending 2");
  }

  @Test
  void soDoListsThatReachedTheLogAfterTheStart() {
    putList("old", "one");
    putList("model", "two");
    fleet.nowMs += DAY_MS;
    a.backend.state().beginHistory(fleet.nowMs);
    sendPastTheApi(copyOfList("old", "pending"));
    copyListPastTheApi("old");
    copyListPastTheApi("new");
    Fleet.Delivery everything = fleet.delivered;
    fleet.delivered = Fleet.Delivery.NONE;
    sendPastTheApi(copyOfList("model", "pending").setAwaitsSwitches(true));
    fleet.nowMs -= DAY_MS;
    run(confirmation(), 4, List.of(0L));

    long epoch = Epochs.at(fleet.nowMs) + 2;
    assertThat(versionsIn(epoch)).containsExactly("model 1", "pending 1", "old 2", "new 1");
    passEpochs(1);
    fleet.delivered = everything;
    new DeliveryConfirmer(a.backend.state(), a.log(), fleet).run();
    assertThat(versionsIn(epoch + 2)).containsExactly("model 1", "old 2", "new 1", "pending 2");
  }

  @Test
  void aRightClockMovesNothing() {
    putList("model", "one");
    StartConfirmation confirmation = forceAStart();
    copyListPastTheApi("old");
    submitPastTheApi();
    Plan plan = a.backend.state().catalog().plan();
    run(confirmation, 3, List.of(0L));
    assertThat(a.proposals.awaitsClocks()).isFalse();
    assertThat(a.backend.state().catalog().plan()).isEqualTo(plan);
  }

  @Test
  void norDoesItIfItsConfirmationIsHeldUpWhileChangesAreSaved() {
    putList("model", "one");
    forceAStart();
    List<byte[]> held = new ArrayList<>();
    ReplicatedLog slow =
        (ReplicatedLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (proxy, method, arguments) ->
                    method.getName().equals("append") && held.add((byte[]) arguments[0])
                        ? new CompletableFuture<byte[]>()
                        : method.invoke(a.log(), arguments));
    run(
        new StartConfirmation(
            a.backend.state(), slow, fleet, () -> true, Clock.of(() -> fleet.nowMs)),
        3,
        List.of(0L));
    fleet.nowMs += 30_000;
    copyListPastTheApi("old");
    submitPastTheApi();
    Plan plan = a.backend.state().catalog().plan();

    a.log().append(held.get(0), Duration.ZERO).join();
    assertThat(a.backend.state().catalog().plan()).isEqualTo(plan);
    run(confirmation(), 3, List.of(0L));
    assertThat(a.proposals.awaitsClocks()).isFalse();
  }

  @Test
  void aQueryIsAddedOnlyOnceAnotherClockIsHeardAndIsToldItsRealFirstEpoch() {
    a.submit();
    assertAQueryIsToldItsRealFirstEpoch();
  }

  @Test
  void soIsAClustersFirstQuery() {
    assertAQueryIsToldItsRealFirstEpoch();
  }

  private void assertAQueryIsToldItsRealFirstEpoch() {
    Node.Response added =
        refusedOnAFastClockAndRetried(
            () -> a.send(Node.ADMIN, "POST", "/v1/queries", Node.QUERY, "Idempotency-Key", "k"));
    assertThat(added.number("first_epoch") - Epochs.at(fleet.nowMs)).isBetween(1L, 2L);
    assertThat(a.get("/v1/queries/" + added.text("id")).number("first_epoch"))
        .isEqualTo(added.number("first_epoch"));
  }

  @Test
  void aQueryThatIsCancelledThenIsNotMeasuredForAnotherDay() {
    String path = "/v1/queries/" + a.submit().text("id");
    Node.Response cancelled =
        refusedOnAFastClockAndRetried(
            () -> a.send(Node.ADMIN, "DELETE", path, null, "Idempotency-Key", "k"));
    assertThat(cancelled.number("last_epoch") - Epochs.at(fleet.nowMs)).isBetween(0L, 2L);
    assertThat(a.backend.state().catalog().plan().activeIn(Epochs.at(fleet.nowMs) + 3)).isEmpty();
  }

  @Test
  void norIsOneWhoseCancelWasWaitingWhenTheStartWasForced() {
    String path = "/v1/queries/" + a.submit().text("id");
    a.log().beforeAppend =
        () -> {
          a.log().beforeAppend = () -> null;
          fleet.nowMs += DAY_MS;
          a.backend.state().beginHistory(fleet.nowMs);
          throw new IOException("the old history has no leader");
        };
    Node.Response early = a.send(Node.ADMIN, "DELETE", path, null, "Idempotency-Key", "k");
    assertThat(early.status()).isEqualTo(503);
    assertThat(early.text("detail")).contains("not known whether", "confirm the time");
    fleet.nowMs -= DAY_MS;
    run(confirmation(), 4, List.of(0L));
    Node.Response cancelled = a.send(Node.ADMIN, "DELETE", path, null, "Idempotency-Key", "k");
    assertThat(cancelled.number("last_epoch") - Epochs.at(fleet.nowMs)).isBetween(0L, 2L);
  }

  @Test
  void aListThatIsSavedThenIsToldItsRealFirstEpoch() {
    a.submit();
    Node.Response saved = refusedOnAFastClockAndRetried(() -> put("new", "one"));
    assertThat(saved.number("first_epoch") - Epochs.at(fleet.nowMs)).isBetween(0L, 2L);
  }

  private Node.Response refusedOnAFastClockAndRetried(Supplier<Node.Response> request) {
    fleet.nowMs += DAY_MS;
    a.backend.state().beginHistory(fleet.nowMs);
    Node.Response early = request.get();
    assertThat(early.status()).isEqualTo(503);
    assertThat(early.text("detail")).contains("nothing was saved", "confirm the time");
    fleet.nowMs -= DAY_MS;
    run(confirmation(), 4, List.of(0L));
    return request.get();
  }

  @Test
  void aQueryThatWasPendingAtTheStartGetsNoFirstEpochFromTheFastClock() {
    Fleet.Delivery everything = fleet.delivered;
    fleet.delivered = Fleet.Delivery.NONE;
    String id = submitPastTheApi(true);
    fleet.nowMs += DAY_MS;
    a.backend.state().beginHistory(fleet.nowMs);
    fleet.delivered = everything;
    a.backend.confirmer().run();
    fleet.nowMs -= DAY_MS;
    run(confirmation(), 4, List.of(0L));

    Node.Response retried =
        a.send(Node.ADMIN, "POST", "/v1/queries", Node.QUERY, "Idempotency-Key", "past");
    assertThat(retried.text("id")).isEqualTo(id);
    assertThat(retried.number("first_epoch") - Epochs.at(fleet.nowMs)).isBetween(1L, 2L);
  }

  @Test
  void aQueryThatWasPendingAtASlowStartIsAnsweredFromItsFirstEpoch() {
    assertAPendingQueryIsAnsweredIfDeliveredAfter(0);
  }

  @Test
  void soIsOneThatReachesTheSwitchesLongAfterTheConfirmation() {
    assertAPendingQueryIsAnsweredIfDeliveredAfter(20_000);
  }

  private void assertAPendingQueryIsAnsweredIfDeliveredAfter(long delayMs) {
    Fleet.Delivery everything = fleet.delivered;
    fleet.delivered = Fleet.Delivery.NONE;
    String id = submitPastTheApi(true);
    a.backend.state().beginHistory(fleet.nowMs);
    // The confirmation comes late in an epoch, and so closes the next one too.
    fleet.nowMs = Epochs.closeMs(Epochs.at(fleet.nowMs + 60_000)) + 1_000;
    run(confirmation(), 3, List.of(0L));
    assertThat(a.proposals.awaitsClocks()).isFalse();
    fleet.nowMs += delayMs;
    fleet.delivered = everything;
    a.backend.confirmer().run();

    long first =
        a.send(Node.ADMIN, "POST", "/v1/queries", Node.QUERY, "Idempotency-Key", "past")
            .number("first_epoch");
    assertThat(a.backend.state().firstUnpublishedEpoch()).isEqualTo(first);
    fleet.nowMs = Epochs.closeMs(first);
    a.publish(List.of(Samples.answer(1, first, 0, "0-15")));
    assertThat(a.get("/v1/queries/" + id + "/answers/" + first).status()).isEqualTo(200);
    assertThat(a.backend.state().firstUnpublishedEpoch()).isEqualTo(first + 1);
  }

  /** A switch may have to be enrolled before any other clock can be heard. */
  @Test
  void whatNamesNoEpochIsSavedBeforeAnyOtherClockIsHeard() {
    forceAStart();
    assertThat(a.send(Node.ADMIN, "PUT", "/v1/devices/16", null).status()).isEqualTo(200);
    assertThat(a.issue("\"owner\": \"ana\", \"role\": \"viewer\"").status()).isEqualTo(201);
  }

  @Test
  @ExpectedToFail("L-18: a restore names its first epoch by a fast clock")
  void aRestoreNamesNoFirstEpochButTheRealOne() throws IOException {
    a.submit();
    String backup = a.get("/v1/backup").raw().body();
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fleet.nowMs += DAY_MS;
      Node.Response restored = fresh.send(Node.ADMIN, "POST", "/v1/restore", backup);
      fleet.nowMs -= DAY_MS;
      fresh.confirmStart();
      if (restored.json().hasNonNull("first_epoch")) {
        assertThat(fresh.get("/v1/queries/q-1").number("first_epoch"))
            .isEqualTo(restored.number("first_epoch"));
      }
    }
  }

  /** As a log of an earlier release may have it, or a request that raced with a restore. */
  private String submitPastTheApi() {
    return submitPastTheApi(false);
  }

  private String submitPastTheApi(boolean awaitsSwitches) {
    Query query = QueryJson.parse(Node.QUERY.getBytes(StandardCharsets.UTF_8));
    Verdict verdict =
        a.backend.admissionWithFreshStats().assess(Proposal.of(query), a.backend.state().catalog());
    Command.Builder submit = AdmissionCodec.submit(query, (Verdict.Admitted) verdict, "past", 0);
    return QueryIds.of(sendPastTheApi(submit.setAwaitsSwitches(awaitsSwitches)).getNumber());
  }

  private void copyListPastTheApi(String name) {
    sendPastTheApi(copyOfList("model", name));
  }

  private Command.Builder copyOfList(String from, String name) {
    PrefixList content =
        requireNonNull(a.backend.state().catalog().plan().newestList(from).orElseThrow().content());
    SavedList.Builder list =
        SavedList.newBuilder().setName(name).setContent(ByteString.copyFrom(content.encoded()));
    return Command.newBuilder().setPutList(list);
  }

  private Outcome sendPastTheApi(Command.Builder command) {
    Caller.Builder caller = Caller.newBuilder().setToken(a.get("/v1/me").text("id"));
    caller.setLastChange(a.backend.state().stamps().last());
    Outcome outcome = a.backend.submitter().request(command, caller).join();
    assertThat(outcome.getCode()).isEqualTo(Outcome.Code.DONE);
    return outcome;
  }

  private void putList(String name, String label) {
    assertThat(put(name, label).status()).isLessThan(300);
  }

  private Node.Response put(String name, String label) {
    String body = "{\"entries\": {\"203.0.112.0/22\": \"" + label + "\"}}";
    return a.send(Node.ADMIN, "PUT", "/v1/lists/" + name, body);
  }

  private List<String> versionsIn(long epoch) {
    return a.backend.state().catalog().plan().lists().stream()
        .filter(list -> list.isActiveIn(epoch))
        .map(list -> list.name() + " " + list.number())
        .toList();
  }

  @Test
  void aBackupThatIsRestoredIntoASmallClusterWaitsToo() throws IOException {
    a.submit();
    String backup = a.get("/v1/backup").raw().body();
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fresh.send(Node.ADMIN, "POST", "/v1/restore", backup);
      assertThat(fresh.proposals.awaitsClocks()).isTrue();
    }
  }

  @Test
  void aClusterThatWasFormedAndRanIdleByAFastClockBeginsItsQueriesInTime() throws IOException {
    fleet.nowMs += DAY_MS;
    try (Node fresh = new Node(directory, "fresh", new ArrayList<>(), fleet, PLAIN)) {
      fresh.periodicCommands.run();
      fleet.nowMs -= DAY_MS;
      assertThat(Epochs.startMs(fresh.submit().number("first_epoch")) - fleet.nowMs)
          .isBetween(0L, 10_000L);
    }
  }

  @Test
  void aLateReportIsRevisedWithoutAForcedStart() {
    assertThat(lastRevisionIfBetween(() -> fleet.nowMs += 3_000)).isEqualTo(1);
  }

  @Test
  @ExpectedToFail("K-11: a forced start closes the epochs before it to revisions")
  void aLateReportIsRevisedAcrossAForcedStart() {
    Runnable forcedStart =
        () -> {
          a.backend.state().beginHistory(fleet.nowMs);
          run(confirmation(), 3, List.of(0L));
        };
    assertThat(lastRevisionIfBetween(forcedStart)).isEqualTo(1);
  }

  private long lastRevisionIfBetween(Runnable event) {
    long epoch = a.submit().number("first_epoch");
    fleet.nowMs = Epochs.closeMs(epoch) + 100;
    a.publish(List.of(Samples.answer(1, epoch, 0, "1-15")));
    event.run();
    a.publish(List.of(Samples.answer(1, epoch, 1, "0-15")));
    return a.get("/v1/queries/q-1/answers/" + epoch + "?revision=latest").number("revision");
  }

  private StartConfirmation forceAStart() {
    a.submit();
    a.backend.state().beginHistory(fleet.nowMs);
    return confirmation();
  }

  private StartConfirmation confirmation() {
    StartConfirmation confirmation =
        new StartConfirmation(
            a.backend.state(), a.log(), fleet, () -> true, Clock.of(() -> fleet.nowMs));
    confirmation.run();
    return confirmation;
  }

  private void run(StartConfirmation confirmation, int seconds, List<Long> othersAheadMs) {
    fleet.otherClocksMs = othersAheadMs;
    for (int second = 0; second < seconds; second++) {
      fleet.nowMs += 1_000;
      confirmation.run();
    }
  }
}
