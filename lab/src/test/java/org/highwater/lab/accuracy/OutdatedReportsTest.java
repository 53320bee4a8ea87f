package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.plan.Superseded;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Replay;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Switches that have not heard of a change, on real meters and merges, held to the oracle. */
class OutdatedReportsTest {

  private static final long EPOCH = Pipeline.EPOCH;
  private static final int SWITCHES = 4;
  private static final DeviceSet ALL = DeviceSet.parse("0-3");
  private static final String SCANS =
      "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%";
  private static final String BY_LABEL =
      "SELECT src_ip@names HAVING SUM(bytes) > 100000 WITHIN 10%";

  private static final String[] OF_LISTS = {
    BY_LABEL,
    "SELECT src_ip@names, dst_ip@names HAVING SUM(packets) > 5% WITHIN 10%",
    "SELECT src_ip, dst_ip@names HAVING SUM(bytes) > 20000 WITHIN 10% LIMIT 5",
    "SELECT src_ip WHERE src_ip IN @names HAVING SUM(bytes) > 5% OF MATCHED WITHIN 10%",
    "SELECT src_ip WHERE src_ip NOT IN @names HAVING SUM(bytes) > 50000 WITHIN 10%",
    "SELECT src_ip@names HAVING COUNT(DISTINCT dst_ip) > 20 WITHIN 10%",
    "SELECT src_ip, src_port, dst_port, src_ip@names HAVING COUNT(DISTINCT dst_ip) > 500 WITHIN 30%",
    "SELECT src_ip HAVING COUNT(DISTINCT dst_ip@names) > 2 WITHIN 10%"
  };

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<List<Row>> traffic =
      Stream.<List<Row>>generate(ArrayList::new).limit(SWITCHES).toList();

  @Test
  void aThresholdThatFellALittleCostsNothing() {
    sendAtRandom();
    Plan old = planOf("SELECT src_ip HAVING SUM(bytes) > 5% WITHIN 10%");

    List<Answer> answers = run(edited(old, 0.0495), old, 1);
    assertThat(answers)
        .extracting(each -> each.contributors().toString())
        .containsExactly("1-3", "0-3");
    assertThat(answers).extracting(Answer::reason).containsOnlyNulls();
  }

  @Test
  void aThresholdThatFellFarWidensOnlyTheRevision() {
    scan(0, 1, 1_000);
    Plan old = planOf(SCANS);

    List<Answer> answers = run(edited(old, 500), old, 1);
    assertThat(answers)
        .extracting(Answer::status)
        .containsExactly(Answer.Status.OK, Answer.Status.DEGRADED);
    assertThat(answers.getLast().reason()).startsWith("switch 0 had not heard of the query's edit");
    assertThat(answers.getLast().keys()).hasSize(1);
  }

  @Test
  void aSwitchThatMadeAnotherMeasurementSpoilsNoAnswer() {
    assertThat(answersAfterANewFilter()).extracting(Answer::reason).containsOnlyNulls();
  }

  @Test
  void aSwitchThatMissedANewFilterIsNamedAsMissing() {
    assertThat(answersAfterANewFilter())
        .isNotEmpty()
        .allMatch(answer -> answer.missing().equals(DeviceSet.parse("0")))
        .allMatch(answer -> answer.status() == Answer.Status.OK);
  }

  private List<Answer> answersAfterANewFilter() {
    sendAtRandom();
    Plan old = planOf("SELECT src_ip WHERE proto = 6 HAVING SUM(bytes) > 5% WITHIN 10%");

    return run(edited(old, old.queries().getFirst().query().withFilter(Filter.ALL)), old, 1);
  }

  @Test
  void aSecretThatNoSwitchHeardOfCostsNothingAndTheAnswerSaysSo() {
    IntStream.range(0, SWITCHES).forEach(id -> scan(id, 1, 2_600));
    IntStream.range(0, SWITCHES).forEach(id -> scan(id, 2, 1_400));
    Plan old = planOf(SCANS);

    Answer first = run(withNewSecret(old), old, SWITCHES).getFirst();
    assertThat(first.contributors()).isEqualTo(ALL);
    assertThat(first.status()).isEqualTo(Answer.Status.OK);
    assertThat(first.reason()).contains("whoever knew the old secret");
  }

  @Test
  void aScanAtASwitchWithTheOldSecretIsFoundInARevision() {
    scan(0, 1, 6_000);
    Plan old = planOf(SCANS);

    List<Answer> answers = run(withNewSecret(old), old, 1);
    assertThat(answers).extracting(Answer::status).containsOnly(Answer.Status.OK);
    assertThat(answers).extracting(each -> each.keys().size()).containsExactly(0, 1);
    assertThat(answers.getFirst().reason()).isNull();
  }

  @Test
  void pairsThatAreSeenUnderBothSecretsAreStillInTheirInterval() {
    assertThat(revisionOfPairsUnderBothSecrets().reason()).contains("counted 2 times");
  }

  @Test
  void aRevisionWhosePairsMayCountTwiceHasEverySwitchAndIsDegraded() {
    Answer revision = revisionOfPairsUnderBothSecrets();

    assertThat(revision.contributors()).isEqualTo(ALL);
    assertThat(revision.status()).isEqualTo(Answer.Status.DEGRADED);
  }

  private Answer revisionOfPairsUnderBothSecrets() {
    scan(0, 1, 1_400);
    scan(1, 1, 1_400);
    Plan old = planOf(SCANS);
    return run(withNewSecret(old), old, 1).getLast();
  }

  @Test
  void aLabelThatHasOnlyAnotherNumberKeepsItsNarrowInterval() {
    traffic.get(0).addAll(Collections.nCopies(1_000, Row.v4(1 << 24, 1, 1_000)));
    Plan old = withLists(planOf(BY_LABEL), version(1, 0, Map.of(block(false, 1), "zenith")));
    Plan now =
        begun(old, version(2, EPOCH, Map.of(block(false, 1), "zenith", block(false, 2), "acme")));

    Answer revision = run(now, old, 1).getLast();
    assertThat(revision.reason()).contains("up to 1000000 bytes were labelled by an older version");
    assertThat(revision.keys())
        .singleElement()
        .satisfies(
            key -> {
              assertThat(key.key()).containsExactly("zenith");
              assertThat(key.upper() - key.lower()).isLessThan(100_000);
            });
  }

  /** In the last case no address moves, but the filter's own spelling has left the list. */
  @ParameterizedTest
  @CsvSource({"A\u00a0B, other, OK", "other, other, DEGRADED", "A B, A\u00a0B, DEGRADED"})
  void anOlderListIsJudgedByWhatTheFiltersLabelMeantInIt(
      String ofBusyBlock, String ofIdleBlock, Answer.Status status) {
    traffic.get(0).addAll(Collections.nCopies(1_000, Row.v4(1 << 24, 1, 1_000)));
    Plan old =
        withLists(
            planOf(
                "SELECT src_ip WHERE src_ip@names = 'A\u00a0B' HAVING bytes > 100000 WITHIN 10%"),
            version(1, 0, Map.of(block(false, 1), ofBusyBlock, block(false, 2), ofIdleBlock)));
    Plan now = begun(old, version(2, EPOCH, Map.of(block(false, 1), "A B")));
    LocalMerge merge = measured(now, old, 1, _ -> InputQuality.EXACT);

    merge.merge();
    assertThat(merge.merge()).extracting(Answer::status).containsExactly(status);
  }

  /** The other query shows that the switch is lost only where no exact total exists. */
  @Test
  void aTotalOfExactInputIsExact() {
    List<Answer> answers = answersAfterALabelIsRemoved();

    assertThat(answers).extracting(Answer::sampled).containsOnly(DeviceSet.EMPTY);
    assertThat(answers)
        .filteredOn(each -> each.contributors().equals(ALL))
        .extracting(Answer::query)
        .containsExactly(2L);
  }

  @Test
  void aShareOfMatchingTrafficNamesTheSwitchThatMissedTheListAsMissing() {
    assertThat(answersAfterALabelIsRemoved())
        .filteredOn(each -> each.query() == 1)
        .isNotEmpty()
        .allMatch(answer -> answer.missing().equals(DeviceSet.parse("0")));
  }

  private List<Answer> answersAfterALabelIsRemoved() {
    sendAtRandom();
    Plan old =
        withLists(
            planOf(OF_LISTS[3], OF_LISTS[4]),
            version(1, 0, Map.of(block(false, 1), "zenith", block(false, 2), "acme")));
    Plan now = begun(old, version(2, EPOCH, Map.of(block(false, 1), "zenith")));
    return run(now, old, 1);
  }

  @Test
  void addressesThatOnlyChangeLabelsLeaveItExactWithEverySwitch() {
    sendAtRandom();
    Plan old =
        withLists(
            planOf("SELECT src_ip@names HAVING SUM(bytes) > 5% OF MATCHED WITHIN 10%"),
            version(1, 0, Map.of(block(false, 1), "zenith", block(false, 2), "acme")));
    Plan now =
        begun(old, version(2, EPOCH, Map.of(block(false, 1), "zenith", block(false, 2), "zenith")));

    Answer revision = run(now, old, 1).getLast();
    assertThat(revision.contributors()).isEqualTo(ALL);
    assertThat(revision.sampled()).isEqualTo(DeviceSet.EMPTY);
  }

  @Test
  void aListWhoseAddressesKeepTheirLabelsCostsNothing() {
    sendAtRandom();
    Map<Prefix, String> entries = randomEntries();
    Plan old = withLists(planOf(OF_LISTS), version(1, 0, entries));

    List<Answer> answers = run(begun(old, version(2, EPOCH, entries)), old, 2);
    assertThat(answers).hasSize(2 * OF_LISTS.length).extracting(Answer::reason).containsOnlyNulls();
  }

  @Test
  void everyAnswerIsTrueOfTheNewListWhateverChanged() {
    for (int round = 0; round < 40; round++) {
      traffic.forEach(List::clear);
      sendAtRandom();
      // With one source, all that the switch saw can go to one key, which tries the bound's ends.
      Row kept = traffic.get(0).getFirst();
      if (round % 2 == 0) {
        traffic
            .get(0)
            .removeIf(row -> row.srcLow() != kept.srcLow() || row.srcHigh() != kept.srcHigh());
      }
      Map<Prefix, String> before = randomEntries();
      Map<Prefix, String> after = new HashMap<>(before);
      for (int changes = 1 + round / 3; changes > 0; changes--) {
        after.compute(block(random.nextBoolean(), random.nextInt(8)), (_, _) -> randomLabel());
      }
      Plan old = withLists(planOf(OF_LISTS), version(1, 0, before));

      assertThat(run(begun(old, version(2, EPOCH, after)), old, 1))
          .allMatch(each -> each.sampled().isEmpty())
          .filteredOn(each -> each.contributors().equals(ALL))
          .hasSize(OF_LISTS.length - (listedBlocks(before).equals(listedBlocks(after)) ? 0 : 1));
    }
  }

  /** The wide entry covers the first four. */
  private static Set<Prefix> listedBlocks(Map<Prefix, String> entries) {
    Set<Prefix> blocks = new HashSet<>(entries.keySet());
    IntStream.range(0, 4).forEach(number -> blocks.add(block(false, number)));
    return blocks;
  }

  /** Two versions are pending, and the log has begun none, the first or both. */
  @ParameterizedTest
  @CsvSource({"0, 4", "1, 1", "1, 4", "2, 2", "2, 4"})
  void switchesThatHoldPendingVersionsAreInTheFirstAnswerWhicheverHolds(int begun, int unaware) {
    sendAtRandom();
    Plan old = withLists(planOf(OF_LISTS), version(1, 0, randomEntries()));
    ListVersion second = version(2, EPOCH + ListVersion.PENDING - 1, randomEntries());
    ListVersion third = version(3, EPOCH + ListVersion.PENDING, randomEntries());
    Plan pending =
        withLists(
            old,
            old.lists().getFirst().endingWith(second.firstEpoch() - 1),
            second.endingWith(second.firstEpoch()),
            third);
    Plan now = begun == 0 ? pending : begun(old, pending.lists().get(begun).startingWith(EPOCH));

    List<Answer> answers = run(now, pending, unaware);
    assertThat(answers).hasSize(OF_LISTS.length).extracting(Answer::contributors).containsOnly(ALL);
    assertThat(answers).extracting(Answer::reason).containsOnlyNulls();
  }

  /** With the larger reservations, an uplink has room for only two measurements. */
  @ParameterizedTest
  @CsvSource({"30000, 300000, true", "45000, 450000, false"})
  void aSecondMeasurementGivesWayOnlyIfTheReservationsLeaveNoRoom(
      int pairs, int reservedBytes, boolean fitsTwice) {
    scan(0, 1, pairs);
    List<Query> queries =
        Stream.of("src_ip@names", "src_ip")
            .map(
                key ->
                    QueryText.parse(
                        "SELECT " + key + " HAVING COUNT(DISTINCT dst_ip) > 20 WITHIN 10%"))
            .toList();
    ListVersion next = version(2, EPOCH + ListVersion.PENDING, randomEntries());
    Plan pending =
        withLists(
            Pipeline.planOf(
                queries,
                _ -> new Envelope(2 * pairs, 2 * pairs).withReservation(1_000, reservedBytes, 0),
                SWITCHES,
                1),
            version(1, 0, randomEntries()).endingWith(next.firstEpoch() - 1),
            next);

    assertThat(run(pending, pending, SWITCHES)).extracting(Answer::reason).containsOnlyNulls();
    assertThat(run(begun(pending, next.startingWith(EPOCH)), pending, SWITCHES))
        .extracting(answer -> answer.status() == Answer.Status.OK)
        .containsExactly(fitsTwice, true);
  }

  /** */
  @Test
  void aWindowThatHasTakenAQuietSwitchStillRefusesABusyOneAndTakesALateOne() {
    traffic.get(0).add(Row.v4(1 << 24, 1, 100));
    IntStream.range(1, SWITCHES).forEach(id -> scan(id, 1 << 24, 5_000));
    Map<Prefix, String> kept = Map.of(block(false, 1), "zenith");
    Plan old =
        withLists(
            planOf("SELECT src_ip@names HAVING SUM(bytes) > 500000 OVER 1m WITHIN 10%"),
            version(1, 0, Map.of(block(false, 1), "zenith", block(false, 2), "acme")));
    old =
        old.withQueries(List.of(old.queries().getFirst().withEpochs(EPOCH, PlannedQuery.STANDING)));
    LocalMerge merge =
        measured(begun(old, version(2, EPOCH, kept)), old, 2, _ -> InputQuality.EXACT);

    List<Answer> answers =
        Stream.of("2", "0,2", "0-2", "0-3")
            .flatMap(held -> merge.merge(DeviceSet.parse(held)).stream())
            .toList();
    assertThat(answers)
        .extracting(each -> each.contributors().toString())
        .containsExactly("2", "0,2", "0,2-3");
    assertThat(answers).extracting(Answer::status).containsOnly(Answer.Status.OK);
  }

  /** */
  @Test
  void aSampledSwitchThatIsLeftOutHoldsUpNoOutdatedReport() {
    scan(0, 1, 5_000);
    Plan old = planOf("SELECT src_ip HAVING SUM(bytes) > 100000 WITHIN 10%");
    InputQuality sampled = new InputQuality(true, new InputSampling(1_024, 1_500, 0, 0));
    LocalMerge merge =
        measured(edited(old, 99_000), old, 1, id -> id == 3 ? sampled : InputQuality.EXACT);

    assertThat(merge.merge())
        .extracting(each -> each.contributors().toString())
        .containsExactly("1-2");
    assertThat(merge.merge())
        .extracting(each -> each.contributors().toString())
        .containsExactly("0-2");
  }

  private LocalMerge measured(Plan now, Plan old, int unaware, IntFunction<InputQuality> inputs) {
    LocalMerge merge = new LocalMerge(EPOCH, new Catalog(now, ALL, List.of(), Set.of()), 2, 1);
    IntStream.range(0, SWITCHES)
        .forEach(
            id -> {
              Plan own = id < unaware ? old : now;
              Meter meter =
                  new Meter(id, (_, frame, _) -> merge.add(id, frame), random.split(), false);
              meter.open(EPOCH, own, new PlanCompiler().compile(own, EPOCH, id));
              Pipeline.measure(meter, traffic.get(id), null);
              meter.seal(inputs.apply(id));
            });
    return merge;
  }

  /** Every revision, once it is checked. The first so many switches have the old plan. */
  private List<Answer> run(Plan now, Plan old, int unaware) {
    Pipeline.Result result =
        Pipeline.run(now, id -> id < unaware ? old : now, traffic, 0, random, 1);
    List<Answer> answers = new ArrayList<>(result.answers());
    answers.addAll(result.revisions().get());
    List<Oracle.Claim> claims = new ArrayList<>();
    for (Answer answer : answers) {
      Query query = now.versionsOf(answer.query()).getLast().query();
      assertThat(AnswerForm.faults(query, answer, ALL)).isEmpty();
      claims.add(new Oracle.Claim(query, answer));
    }
    Replay replay = (device, _, consumer) -> Pipeline.inBatches(traffic.get(device), consumer);
    assertThat(
            new Oracle(
                    replay,
                    (name, _) -> now.list(name, EPOCH).orElseThrow().content().entries(),
                    10_000)
                .check(claims))
        .isEmpty();
    return answers;
  }

  private Plan planOf(String... texts) {
    return Pipeline.planOf(
        Stream.of(texts).map(QueryText::parse).toList(),
        _ -> new Envelope(4e6, 1e6),
        SWITCHES,
        random.nextLong());
  }

  private static Plan edited(Plan old, double threshold) {
    return edited(old, old.queries().getFirst().query().withThreshold(threshold));
  }

  /** Long enough ago for the first version to have left the plan. */
  private static Plan edited(Plan old, Query query) {
    PlannedQuery first = old.queries().getFirst();
    PlannedQuery second =
        new PlannedQuery(
                1,
                query,
                Planner.measurementFor(query, 2, old),
                first.envelope(),
                EPOCH,
                PlannedQuery.STANDING,
                2,
                2,
                2,
                2,
                false)
            .following(first);
    return new Plan(
        2,
        1,
        EPOCH,
        old.secrets(),
        SWITCHES,
        List.of(second),
        List.of(),
        new Superseded(old.queries(), List.of()));
  }

  private Plan withNewSecret(Plan old) {
    HashSecrets secrets =
        old.secrets().with(new HashSecrets.Secret(2, EPOCH, random.nextLong()), 0);
    return new Plan(2, 1, 0, secrets, SWITCHES, old.queries(), List.of());
  }

  private static Plan withLists(Plan plan, ListVersion... lists) {
    return new Plan(lists.length, 1, 0, plan.secrets(), SWITCHES, plan.queries(), List.of(lists));
  }

  private static Plan begun(Plan old, ListVersion next) {
    return new Plan(
        4,
        1,
        EPOCH,
        old.secrets(),
        SWITCHES,
        old.queries(),
        List.of(next),
        new Superseded(List.of(), old.lists()));
  }

  private static ListVersion version(int number, long firstEpoch, Map<Prefix, String> entries) {
    return new ListVersion(
        number, "names", number, firstEpoch, PlannedQuery.STANDING, 1, PrefixList.of(entries));
  }

  private Map<Prefix, String> randomEntries() {
    Map<Prefix, String> entries = new HashMap<>(Map.of(new Prefix(false, 0, 0, 6), "wide"));
    for (int each = 0; each < 16; each++) {
      entries.compute(block(each >= 8, each % 8), (_, _) -> randomLabel());
    }
    return entries;
  }

  /** Null for none. */
  private String randomLabel() {
    return random.nextInt(4) == 0 ? null : "label-" + random.nextInt(9);
  }

  private static Prefix block(boolean v6, long number) {
    return new Prefix(v6, v6 ? number << 56 : 0, v6 ? 0 : number << 24, 8);
  }

  /** From one source in each block, to many destinations. */
  private void sendAtRandom() {
    for (int row = 0; row < 12_000; row++) {
      boolean v6 = random.nextBoolean();
      Prefix from = block(v6, random.nextInt(8));
      Prefix to = block(v6, random.nextInt(8));
      traffic
          .get(row % SWITCHES)
          .add(
              new Row(
                  from.high(),
                  from.low(),
                  to.high(),
                  to.low() + random.nextInt(500),
                  Header.of(v6, 1, 2, 17, 0),
                  1,
                  100));
    }
  }

  private void scan(int device, long source, int destinations) {
    IntStream.range(0, destinations)
        .forEach(to -> traffic.get(device).add(Row.v4(source, to, 100)));
  }
}
