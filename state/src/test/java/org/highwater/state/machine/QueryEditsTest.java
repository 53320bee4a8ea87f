package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.state.message.Command;
import org.highwater.state.message.Delivered;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Publish;
import org.highwater.state.message.SavedQueries;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.StoredQuery;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.message.PlanUpdate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each epoch of an edited query has one version, which every switch that counts has measured. */
class QueryEditsTest {
  @TempDir Path directory;
  private Replica replica;

  @BeforeEach
  void submit() throws IOException {
    replica = new Replica(directory.resolve("state")).formed(1);
    replica.submit();
    replica.run(3);
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void aRenamingNeedsNoNewPlanAtASwitchButAnotherFilterDoes() {
    replica.request(edit(53));
    deliver();
    long filtered = query().planned().addedVersion();
    assertThat(query().planned().measuredSinceVersion()).isEqualTo(filtered);

    for (String name : List.of("one", "two")) {
      PlannedQuery base = query().planned();
      replica.request(
          AdmissionCodec.editKeepingReservation(
              base, base.query().withName(name), plan().version()));
      deliver();
    }

    assertThat(query().planned().addedVersion()).isGreaterThan(filtered);
    assertThat(plan().standing().getFirst().measuredSinceVersion()).isEqualTo(filtered);
    assertThat(StoredQuery.load(query().save()).planned().measuredSinceVersion())
        .isEqualTo(filtered);
  }

  @Test
  void aTighterBoundNeedsANewPlanThoughTheMeasurementIsTheSame() {
    PlannedQuery base = query().planned();
    long added = base.addedVersion() + 1;
    PlannedQuery tighter =
        base.withPlanVersions(added, added)
            .withQuery(base.query().withEpsilon(base.query().epsilon() / 2));

    assertThat(tighter.following(base).measuredSinceVersion()).isEqualTo(added);
  }

  @Test
  void throughAnOutageTheOldVersionIsAnsweredAndSwitchesMeasureBoth() {
    replica.request(edit(53));
    replica.run(4);

    assertThat(plan().activeIn(now())).extracting(PlannedQuery::queryVersion).containsExactly(1);
    assertThat(measured(updated(new TreeMap<>(), 0), now())).containsExactly(1, 2);
    assertThat(plan().standing()).extracting(PlannedQuery::queryVersion).containsExactly(2);
    assertThat(replica.state.firstUnpublishedEpoch(1)).isEqualTo(now());

    deliver();

    assertThat(query().at(now()).queryVersion()).isEqualTo(1);
    assertThat(query().at(now() + 1).queryVersion()).isEqualTo(2);
  }

  @Test
  void theLogKeepsNoAnswerOrRevisionOfAnotherVersionThanItsEpochs() {
    Catalog beforeEdit = replica.state.catalog();
    replica.request(edit(53));
    Catalog whilePending = replica.state.catalog();
    deliver();
    long from = query().newest().planned().firstEpoch();

    assertThat(isKept(from - 1, 0, beforeEdit)).isTrue();
    assertThat(isKept(from, 0, beforeEdit)).isFalse();
    assertThat(isKept(from, 0, whilePending)).isFalse();
    assertThat(isKept(from, 0, replica.state.catalog())).isTrue();
    assertThat(isKept(from, 1, whilePending)).isFalse();
    assertThat(isKept(from - 1, 1, replica.state.catalog())).isTrue();
  }

  @Test
  void anEditOrALargerEnvelopeForAFormerVersionDoesNothing() {
    Command.Builder overtaken = edit(123);
    Command.Builder raise = replica.raising(1, new Envelope(1e9, 1e9));
    raise.setRaiseEnvelopes(raise.getRaiseEnvelopes().toBuilder().setFreeCapacity(0, 1_000));
    replica.request(edit(53));

    replica.apply(raise);

    assertThat(replica.request(overtaken).getCode()).isEqualTo(Outcome.Code.CAPACITY_CHANGED);
    assertThat(query().planned().envelope().total()).isEqualTo(1e6);
  }

  @Test
  void anEditTakesRoomFromAQueryThatWasAssessedBeforeIt() {
    Command.Builder submission = replica.submission("", 9);
    replica.request(edit(53));

    assertThat(replica.request(submission).getCode()).isEqualTo(Outcome.Code.CAPACITY_CHANGED);
  }

  @Test
  void aCancelEndsThePendingEditsTooAndThePlanEmpties() {
    replica.request(edit(53));
    replica.request(edit(123));
    replica.run(3);

    assertThat(replica.cancel(1).lastEpoch()).isEqualTo(now());
    assertThat(query().at(now()).queryVersion()).isEqualTo(1);
    assertThat(measured(updated(new TreeMap<>(), 0), now() + 1)).isEmpty();
    replica.run(20);
    assertThat(plan().queries()).isEmpty();
  }

  @Test
  void formerVersionsAreForgottenWithTheirAnswers() {
    for (int port = 1; port <= 5; port++) {
      replica.request(edit(port));
      deliver();
    }
    replica.run(20);
    assertThat(plan().queries()).hasSize(1);
    assertThat(query().versions()).hasSize(6);

    replica.run(60);

    assertThat(query().versions())
        .extracting(each -> each.planned().queryVersion())
        .containsExactly(1, 6);
  }

  @Test
  void aBackupRestoresTheNewestVersionAndNoIdIsUsedAgain() throws IOException {
    replica.request(edit(53));
    deliver();
    replica.request(edit(123));
    PlannedQuery newest = query().planned();
    try (Replica lost = replica) {
      replica = new Replica(directory.resolve("restored")).formed(2);
      replica.nowMs = lost.nowMs + 60_000;
      replica.request(Command.newBuilder().setRestore(lost.state.backup()));
    }
    replica.run(3);

    assertThat(plan().activeIn(now()))
        .singleElement()
        .returns(3, PlannedQuery::queryVersion)
        .returns(newest.query(), PlannedQuery::query);
    assertThat(replica.state.firstUnpublishedEpoch()).isEqualTo(now());
    assertThat(replica.request(edit(80)).getQueryVersion()).isEqualTo(4);
    assertThat(query().planned().measurement().id()).isGreaterThan(newest.measurement().id());
  }

  @Test
  void ofTwoOwnersWhoShareANameInAnEarlierLogTheFirstHoldsIt() {
    for (String owner : List.of("ana", "bo")) {
      replica.apply(submission(53, "floods").setCaller(replica.operator(owner).setRules(4)));
    }

    assertThat(replica.state.queries().all())
        .extracting(replica.state.queries().publicNames()::of)
        .containsExactly("q-1", "floods", "q-3");
  }

  /** Commit d24b93b8 wrote the file: a raised, a namesake's, a cancelled and a pending query. */
  @Test
  void queriesFromBeforeVersionsOpenWholeAsVersion1() throws IOException {
    SavedQueries saved;
    try (InputStream file = getClass().getResourceAsStream("queries-format-2.pb")) {
      saved = SavedQueries.parseFrom(file);
    }

    QueryState queries = new QueryState(saved, 16, replica.state.wireVersion());

    assertThat(queries.save()).isEqualTo(saved);
    assertThat(queries.plan().queries())
        .hasSize(4)
        .allMatch(entry -> entry.queryVersion() == 1 && entry.entryId() == entry.number());
    assertThat(queries.all())
        .extracting(queries.publicNames()::of)
        .containsExactly("floods", "q-2", "q-3", "q-4");
  }

  /** One switch hears of the plan only now and then, and is at times minutes behind. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void whateverTheOrderEachEpochHasTheVersionThatWasAcknowledged(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    NavigableMap<Long, Integer> versionFromEpoch = new TreeMap<>();
    NavigableMap<Long, PlannedQuery> atSwitch = new TreeMap<>();
    List<Long> planVersions = new ArrayList<>();
    long heldVersion = 0;
    int acknowledged = 0;
    for (int step = 0; step < 400; step++) {
      planVersions.add(plan().version());
      switch (random.nextInt(6)) {
        case 0, 1 -> replica.request(edit(random.nextInt(3)));
        case 2 -> deliver(planVersions.get(Math.max(0, step - random.nextInt(4))));
        case 3 -> replica.nowMs += random.nextLong(Epochs.closeMs(now()) - replica.nowMs);
        case 4 -> replica.cancel(replica.submit().number());
        default -> replica.run(1);
      }
      if (step % 150 == 100) {
        replica.state.saveTo(directory.resolve("snapshot-" + step));
        replica.state.loadFrom(directory.resolve("snapshot-" + step));
      }
      if (random.nextInt(40) == 0) {
        assertThat(updated(atSwitch, heldVersion)).hasSameSizeAs(plan().queries());
        heldVersion = plan().version();
      }
      StoredQuery confirmed = replica.state.queries().findConfirmed(1).orElseThrow();
      while (acknowledged < confirmed.planned().queryVersion()) {
        long from = confirmed.version(++acknowledged).orElseThrow().toldFirstEpoch();
        if (acknowledged > 1) {
          assertThat(Epochs.startMs(from) - replica.nowMs).isBetween(1L, 10_000L);
        }
        versionFromEpoch.put(from, acknowledged);
      }
      for (long epoch = Math.max(versionFromEpoch.firstKey(), now() - 8); epoch <= now(); epoch++) {
        assertThat(plan().activeIn(epoch))
            .filteredOn(entry -> entry.number() == 1)
            .extracting(PlannedQuery::queryVersion)
            .containsExactly(versionFromEpoch.floorEntry(epoch).getValue());
      }
      if (heldVersion >= query().at(now()).addedVersion()) {
        assertThat(measured(atSwitch, now())).contains(query().at(now()).queryVersion());
      }
      assertThat(replica.state.firstUnpublishedEpoch()).isEqualTo(now());
      assertThat(plan().queries()).extracting(PlannedQuery::entryId).doesNotHaveDuplicates();
    }
    assertThat(acknowledged).isGreaterThan(100);
  }

  /** Brings a switch's entries, by id, up to date. */
  private NavigableMap<Long, PlannedQuery> updated(
      NavigableMap<Long, PlannedQuery> held, long heldVersion) {
    PlanUpdate update = PlanCodec.update(plan(), plan().baseVersion(), heldVersion);
    if (heldVersion != 0) {
      PlanCodec.dropRetired(held, update);
    }
    update.getEntriesList().stream()
        .map(PlanCodec::decode)
        .forEach(entry -> held.put(entry.entryId(), entry));
    return held;
  }

  private static List<Integer> measured(NavigableMap<Long, PlannedQuery> held, long epoch) {
    return held.values().stream()
        .filter(entry -> entry.number() == 1 && entry.isActiveIn(epoch))
        .map(PlannedQuery::queryVersion)
        .toList();
  }

  private Command.Builder submission(int port, String name) {
    String text =
        "SELECT src_ip WHERE dst_port = %d HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%%"
            .formatted(port);
    Command.Builder submission = replica.submission("", 1_000);
    String json = QueryJson.write(QueryText.parse(text).withName(name)).toString();
    return submission.setSubmit(
        submission.getSubmit().toBuilder().setQueryJson(ByteString.copyFromUtf8(json)));
  }

  private Command.Builder edit(int port) {
    return AdmissionCodec.edit(query().planned(), submission(port, ""));
  }

  private void deliver() {
    deliver(plan().version());
  }

  private void deliver(long planVersion) {
    replica.apply(
        Command.newBuilder().setDelivered(Delivered.newBuilder().setPlanVersion(planVersion)));
  }

  private boolean isKept(long epoch, int revision, Catalog madeBy) {
    long before = replica.state.answers().lastPosition();
    replica.apply(
        Command.newBuilder()
            .setPublish(
                Publish.newBuilder()
                    .addAllBatches(
                        AnswerBatchCodec.pack(
                            List.of(Samples.answer(1, epoch, revision, "0-" + (1 + revision))),
                            madeBy,
                            "cluster"))));
    return replica.state.answers().lastPosition() > before;
  }

  private StoredQuery query() {
    return replica.state.queries().find(1).orElseThrow();
  }

  private Plan plan() {
    return replica.state.catalog().plan();
  }

  private long now() {
    return Epochs.at(replica.nowMs);
  }
}
