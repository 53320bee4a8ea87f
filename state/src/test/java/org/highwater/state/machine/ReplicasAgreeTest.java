package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.assertj.core.util.introspection.FieldSupport;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.plan.Superseded;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Command;
import org.highwater.state.message.Command.KindCase;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.SavedMember;
import org.highwater.state.message.Snapshot;
import org.highwater.state.model.RecentEvents;
import org.highwater.state.model.RereadEvents;
import org.highwater.state.model.StoredList;
import org.highwater.state.store.AnswerTable;
import org.highwater.state.store.Store;
import org.highwater.wire.disk.DurableFiles;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that goes through snapshots ends exactly as one that never stopped. */
class ReplicasAgreeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void afterAnyHistory(long seed) throws IOException {
    Random random = new Random(seed);
    try (Replica steady = new Replica(directory.resolve("steady")).formed(seed);
        Replica restarted = new Replica(directory.resolve("restarted"))) {
      for (int step = 0; step < 1_500; step++) {
        act(steady, random);
      }
      assertThat(steady.state.answers().goneThroughPosition())
          .as("the history reaches past the retention")
          .isGreaterThan(Replica.START_MS * 1000);
      for (int i = 0; i < steady.commands.size(); i++) {
        restarted.replay(steady.commands.get(i));
        if (random.nextInt(300) == 0) {
          Path snapshot = directory.resolve("snapshot-" + i);
          restarted.state.saveTo(snapshot);
          restarted.tick(); // Something that loading must undo.
          restarted.state.loadFrom(snapshot);
        }
      }
      assertThat(restarted.state.catalog()).isEqualTo(steady.state.catalog());
      assertThat(snapshotOf(restarted, "a")).isEqualTo(snapshotOf(steady, "b"));
      assertThat(stream(restarted)).isNotEmpty().isEqualTo(stream(steady));
      assertThat(restarted.state.audit().after(0, 10_000))
          .isEqualTo(steady.state.audit().after(0, 10_000));
    }
  }

  /**
   * A total that drifts shows in an outcome only at a limit, so every field is compared. Each
   * history is offered the backup of the one before.
   */
  @Test
  @Tag("slow")
  void inEveryOutcomeAndFieldAfterEveryKindOfCommand() throws IOException {
    Set<KindCase> carriedOut = EnumSet.of(KindCase.KIND_NOT_SET);
    SavedMember voter =
        SavedMember.newBuilder()
            .setName("voter")
            .setVoter(true)
            .setLog("v:1")
            .setPeer("v:2")
            .setSwitches("v:3")
            .setApi("http://v:4")
            .build();
    Backup backup = Backup.getDefaultInstance();
    for (int seed = 0; seed < Integer.getInteger("state.seeds", 6); seed++) {
      Random random = new Random(seed);
      try (Replica steady = new Replica(directory.resolve("steady")).formed(seed, voter);
          Replica reloaded = new Replica(directory.resolve("reloaded")).formed(seed, voter)) {
        RandomCommands commands = new RandomCommands(steady, random, backup);
        for (KindCase kind : history(random, seed % 2 == 1)) {
          steady.nowMs += random.nextInt(1_000);
          String administrator =
              steady.state.tokens().all().stream()
                  .filter(TokenState::isLastingAdministrator)
                  .findFirst()
                  .orElseThrow()
                  .getId();
          Command.Builder command =
              commands
                  .of(kind)
                  .setAwaitsSwitches(random.nextBoolean())
                  .setCaller(
                      steady
                          .administrator()
                          .setToken(administrator)
                          .setBodyDigest(random.nextInt(2)));
          Outcome outcome = steady.apply(command);
          assertThat(reloaded.replay(steady.commands.getLast()))
              .as("seed %d", seed)
              .isEqualTo(outcome);
          if (outcome.getCode() == Outcome.Code.DONE) {
            carriedOut.add(command.getKindCase());
          }
          if (random.nextInt(100) == 0 || kind == KindCase.SEAL) {
            reload(reloaded);
            assertSameFields(reloaded.state, steady.state, seed);
          }
        }
        backup = TokenState.suspendedIn(steady.state.backup());
      }
    }
    assertThat(carriedOut).containsExactlyInAnyOrder(KindCase.values());
  }

  private static List<KindCase> history(Random random, boolean restores) {
    List<KindCase> kinds = new ArrayList<>(EnumSet.complementOf(EnumSet.of(KindCase.SEAL)));
    kinds.addAll(List.of(KindCase.TICK, KindCase.PUBLISH, KindCase.CANCEL, KindCase.CANCEL));
    List<KindCase> history = new ArrayList<>(List.of(KindCase.RESTORE_PART, KindCase.ENROL));
    history.add(restores ? KindCase.RESTORE : KindCase.SUBMIT);
    random.ints(1_500, 0, kinds.size()).mapToObj(kinds::get).forEach(history::add);
    history.add(KindCase.SEAL);
    return history;
  }

  private void reload(Replica replica) throws IOException {
    Path snapshot = directory.resolve("snapshot");
    DurableFiles.delete(snapshot);
    replica.state.saveTo(snapshot);
    replica.state.loadFrom(snapshot);
  }

  /** But for the store, and caches. */
  private static void assertSameFields(ClusterState loaded, ClusterState replayed, int seed) {
    assertThat(partsOf(loaded))
        .as("seed %d", seed)
        .usingRecursiveComparison()
        .usingOverriddenEquals()
        .withEqualsForType((one, other) -> one.encoded().equals(other.encoded()), PrefixList.class)
        .ignoringOverriddenEqualsForTypes(
            Plan.class, Superseded.class, StoredList.class, ListVersion.class)
        .ignoringFieldsOfTypes(
            Store.class, AnswerTable.class, RecentEvents.class, RereadEvents.class)
        .ignoringFields("answers.revisions.recentSets")
        // These are read alike whether a rule has an empty list or none, and are saved whole.
        .ignoringFields("alerts.sent", "alerts.decisions")
        .isEqualTo(partsOf(replayed));
    assertThat(loaded.snapshot()).isEqualTo(replayed.snapshot());
  }

  private static StateParts partsOf(ClusterState state) {
    return FieldSupport.extraction().fieldValue("parts", StateParts.class, state);
  }

  private static void act(Replica replica, Random random) {
    List<PlannedQuery> queries = replica.state.catalog().plan().queries();
    long some = queries.isEmpty() ? 0 : queries.get(random.nextInt(queries.size())).number();
    switch (queries.isEmpty() ? 0 : random.nextInt(8)) {
      case 0 -> replica.submit();
      case 1 -> replica.cancel(some);
      case 2 -> replica.run(1);
      case 3 -> replica.replay(replica.commands.get(random.nextInt(replica.commands.size())));
      case 4 -> replica.request(Command.newBuilder().setEnrol("" + random.nextInt(40)));
      case 7 -> replica.apply(replica.raising(some, new Envelope(random.nextInt(1 << 22), 2e5)));
      default ->
          replica.publish(
              Samples.answer(
                  some,
                  Epochs.at(replica.nowMs) - 1 - random.nextInt(16),
                  random.nextInt(3),
                  "0-" + (13 + random.nextInt(4))));
    }
  }

  private Snapshot snapshotOf(Replica replica, String name) throws IOException {
    replica.state.saveTo(directory.resolve(name));
    return Snapshot.parseFrom(Files.readAllBytes(directory.resolve(name).resolve("ledger.pb")));
  }

  private static List<String> stream(Replica replica) {
    AnswerState answers = replica.state.answers();
    List<String> events = new ArrayList<>();
    for (long position = answers.goneThroughPosition(); position < answers.lastPosition(); ) {
      AnswerState.Page page =
          answers.storedAfter(position, (query, epoch) -> true, 10_000).orElseThrow();
      page.events()
          .forEach(event -> events.add(event.position() + ":" + Arrays.hashCode(event.json())));
      position = page.throughPosition();
    }
    assertThat((long) events.size())
        .isEqualTo(answers.lastPosition() - answers.goneThroughPosition());
    return events;
  }
}
