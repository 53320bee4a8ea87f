package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.highwater.core.budget.CapacityClaim;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.ListVerdict;
import org.highwater.core.budget.Verdict;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.KeyThresholds;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.state.message.Command;
import org.highwater.state.message.Delivered;
import org.highwater.state.message.SavedList;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A label that has left its list keeps its last limit while a window holds its traffic. */
class DepartedLabelsTest {
  private static final int WINDOW_EPOCHS = 60;
  private static final Query QUERY =
      QueryText.parse(
          "SELECT dst_ip@customers HAVING SUM(bytes) > dst_ip@customers.limit ELSE 5000 OVER 5m WITHIN 10%");

  private Replica replica;

  @BeforeEach
  void form(@TempDir Path directory) throws IOException {
    replica = new Replica(directory).formed(1);
    put(Map.of("big", 90_000, "small", 10));
    run(3);
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void aRenamedLabelKeepsItsLastLimitThroughLaterVersionsAndASnapshot(@TempDir Path directory)
      throws IOException {
    submit();
    put(Map.of("big", 40_000, "small", 10));
    run(3);
    long left = put(Map.of("big-2", 40_000, "small-2", 1_000));
    for (int later = 0; now() < left + WINDOW_EPOCHS - 3; later++) {
      run(2);
      put(Map.of("big-2", 50_000 + later, "small-2", 1_000));
    }
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));

    KeyThresholds last = KeyThresholds.in(plan(), left + WINDOW_EPOCHS - 2, QUERY);
    assertThat(last.of(List.of("big"))).isEqualTo(40_000);
    assertThat(last.of(List.of("small"))).isEqualTo(10);
    assertThat(last.of(List.of("small-2"))).isEqualTo(1_000);
    assertThat(last.of(List.of("stranger"))).isEqualTo(5_000);
  }

  @Test
  void switchesCountAsFinelyUntilTheSmallestLabelHasLeftTheWindow() {
    submit();
    long left = put(Map.of("big", 90_000));
    run(30);

    Plan sent =
        plan()
            .withLists(
                plan().lists().stream()
                    .map(list -> PlanCodec.decode(PlanCodec.encode(list), list.content()))
                    .toList());
    assertThat(sent.lists()).hasSize(1);
    assertThat(leastIn(sent, left + WINDOW_EPOCHS - 2)).isEqualTo(10);
    assertThat(leastIn(sent, left + WINDOW_EPOCHS - 1)).isEqualTo(5_000);
  }

  @Test
  void aLabelThatReturnsAndLeavesAgainHasItsLatestLimitInEachEpoch() {
    submit();
    put(Map.of("big", 90_000));
    run(3);
    long back = put(Map.of("big", 90_000, "small", 70));
    run(3);
    assertThat(KeyThresholds.in(plan(), back, QUERY).of(List.of("small"))).isEqualTo(70);
    assertThat(leastIn(plan(), back)).as("a fall would restart the window").isEqualTo(10);

    long left = put(Map.of("big", 90_000));
    run(30);
    long lastHeld = left + WINDOW_EPOCHS - 2;
    assertThat(KeyThresholds.in(plan(), lastHeld, QUERY).of(List.of("small"))).isEqualTo(70);
    assertThat(leastIn(plan(), lastHeld)).isEqualTo(70);
  }

  @Test
  void aQueryThatBeginsAfterALabelHasLeftOwesItNothing() {
    put(Map.of("big", 90_000));
    run(3);
    submit();

    assertThat(leastIn(plan(), now())).isEqualTo(5_000);
  }

  @Test
  void aQueryThatBeginsBeforeASavedVersionDoesOwesItsDepartingLabelsTheirLimits(
      @TempDir Path directory) throws IOException {
    replica.request(Command.newBuilder().setEnrol("0-3999"));
    Map<String, Integer> limits = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    while (limits.size() < 20_000) {
      limits.put(Long.toHexString(random.nextLong()), 90_000);
    }
    long left = put(limits);
    submitOnly();
    Plan submitted = plan();

    assertThat(submitted.standing().getFirst().firstEpoch()).isLessThan(left);
    assertThat(leastIn(submitted, left)).isEqualTo(10);
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));
    assertThat(plan().lists().getLast().formerLimits())
        .isEqualTo(submitted.lists().getLast().formerLimits());
  }

  @Test
  void anEditOfOneWindowDoesNotLowerWhatAnotherIsCountedAt() {
    finalizeUpgrade();
    PlannedQuery older =
        replica.submit("SELECT dst_ip@customers HAVING SUM(bytes) > 5000 OVER 5m WITHIN 10%");
    run(3);
    put(Map.of("big", 90_000, "small", 700));
    run(3);
    submit();
    double before = leastOfNewestIn(now());

    edit(older, QUERY);

    assertThat(leastOfNewestIn(now())).as("a fall restarts the window").isEqualTo(before);
  }

  @Test
  void aNewWindowIsCountedAtTheLimitAtWhichItWasPriced() {
    finalizeUpgrade();
    submit();
    put(Map.of("big", 90_000, "small", 700));
    run(3);
    double priced = plan().atLeastThreshold(QUERY, PlannedQuery.STANDING).threshold().value();
    submit();

    assertThat(leastOfNewestIn(now())).isEqualTo(priced);
  }

  @Test
  void aWindowThatIsEditedToUseAColumnIsCountedAtTheLimitAtWhichItWasPriced() {
    finalizeUpgrade();
    submit();
    PlannedQuery plain =
        replica.submit("SELECT dst_ip@customers HAVING SUM(bytes) > 5000 OVER 5m WITHIN 10%");
    run(3);
    put(Map.of("big", 90_000, "small", 700));
    run(3);
    double priced = plan().atLeastThreshold(QUERY, PlannedQuery.STANDING).threshold().value();
    edit(plain, QUERY);

    assertThat(leastOfNewestIn(now())).isEqualTo(priced);
    PlannedQuery edited = plan().activeIn(now()).getLast();
    assertThat(plan().ignoresLimitSince(edited, now(), plain.firstEpoch())).isTrue();
    assertThat(plan().ignoresLimitSince(edited, now(), edited.firstEpoch())).isFalse();

    edit(edited, QUERY.withName("renamed"));
    assertThat(leastOfNewestIn(now())).as("after a further edit").isEqualTo(priced);
  }

  @Test
  void aWindowThatAnEarlierReleaseMayHaveCountedIsCountedAsThatDid(@TempDir Path directory)
      throws IOException {
    submit();
    put(Map.of("big", 90_000, "small", 700));
    run(3);
    submit();
    assertThat(leastOfNewestIn(now())).as("while both releases run").isEqualTo(10);

    finalizeUpgrade();
    assertThat(leastOfNewestIn(now())).as("once they no longer do").isEqualTo(10);

    submit();
    Plan before = plan();
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));
    assertThat(plan().activeIn(now()))
        .isEqualTo(before.activeIn(now()))
        .extracting(entry -> entry.query().threshold().value())
        .containsExactly(10.0, 10.0, 700.0);
  }

  @Test
  void aWindowIsGuaranteedTheMemoryThatItsListsNewVersionWasPricedAt(@TempDir Path directory)
      throws IOException {
    finalizeUpgrade();
    submit();
    Cost needed = new Cost(0, 0, 0, 0, 0, 200, 0, 480_000, 0);
    ListVerdict verdict = new ListVerdict(Optional.empty(), Optional.empty(), Map.of(1L, needed));

    replica.request(
        putting(Map.of("big", 90_000))
            .setListClaim(AdmissionCodec.claim(verdict, plan().version())));
    assertThat(replica.state.catalog().reservedFor(1)).isEqualTo(needed);

    replica.state.saveTo(directory.resolve("snapshot"));
    replica.state.loadFrom(directory.resolve("snapshot"));
    assertThat(replica.state.catalog().reservedFor(1)).isEqualTo(needed);
    assertThat(replica.state.queries().find(1).orElseThrow().first().cost())
        .as("what a retry of its 201 says")
        .isEqualTo(Cost.NONE);
  }

  /** Runs until the new version is in force. */
  private void edit(PlannedQuery base, Query next) {
    replica.request(AdmissionCodec.editKeepingReservation(base, next, plan().version()));
    replica.apply(
        Command.newBuilder()
            .setDelivered(
                Delivered.newBuilder()
                    .setPlanVersion(plan().version())
                    .setListsVersion(plan().version())));
    run(3);
  }

  private void finalizeUpgrade() {
    replica.request(Command.newBuilder().setFinalizeUpgrade(WireVersion.newest()));
  }

  private double leastOfNewestIn(long epoch) {
    return plan().activeIn(epoch).getLast().query().threshold().value();
  }

  private static double leastIn(Plan plan, long epoch) {
    return plan.activeIn(epoch).getFirst().query().threshold().value();
  }

  /** The replica makes no panes, so the epochs are finalized here. */
  private void run(int epochs) {
    replica.run(epochs);
    replica.state.queries().retireBelow(now() - 1, replica.nowMs);
    replica.tick();
  }

  private Plan plan() {
    return replica.state.catalog().plan();
  }

  private long now() {
    return Epochs.at(replica.nowMs);
  }

  private void submit() {
    submitOnly();
    run(3);
  }

  private void submitOnly() {
    CapacityClaim claim = new CapacityClaim(plan().version(), Cost.NONE, Cost.NONE);
    replica.request(
        AdmissionCodec.submit(
            QUERY, new Verdict.Admitted(new Envelope(1e6, 1e5), claim, false), "", 0));
  }

  /** Returns the version's first epoch. */
  private long put(Map<String, Integer> limits) {
    replica.request(putting(limits));
    return plan().newestList("customers").map(ListVersion::firstEpoch).orElseThrow();
  }

  private static Command.Builder putting(Map<String, Integer> limits) {
    Map<Prefix, String> entries = new HashMap<>();
    Map<String, ColumnValue> column = new HashMap<>();
    limits.forEach(
        (label, limit) -> {
          entries.put(
              Prefixes.parse("10.%d.%d.0/24".formatted(entries.size() / 256, entries.size() % 256))
                  .orElseThrow(),
              label);
          column.put(label, new ColumnValue(limit, ColumnValue.Unit.AMOUNT));
        });
    PrefixList list = PrefixList.of(entries, Map.of("limit", column));
    return Command.newBuilder()
        .setPutList(
            SavedList.newBuilder()
                .setName("customers")
                .setContent(ByteString.copyFrom(list.encoded())));
  }
}
