package org.highwater.admission.decision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.AdmissionSettings.ExpectedLoad;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.DiskBudget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.json.QueryJson;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.time.TimeBudget;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionPolicyTest {
  private static final String SPREADERS =
      "'key':['src_ip'],'measure':{'distinct':['dst_ip']},'threshold':{'absolute':2000}";

  private TestNetwork network = new TestNetwork();

  private static Query query(String fields) {
    return QueryJson.parse(("{" + fields + "}").replace('\'', '"').getBytes(UTF_8));
  }

  private static Query spreaders(double epsilon) {
    return query(SPREADERS + ",'epsilon':" + epsilon);
  }

  /** A measurement of its own for each {@code n}, which matches nearly all traffic. */
  private static Query greedy(int n) {
    return query(SPREADERS + ",'epsilon':0.5,'filter':{'src_port':[[" + n + ",65535]]}");
  }

  private static Query heavy(String filter, double share) {
    return query(
        "'key':['dst_ip'],'measure':'bytes','epsilon':0.1,'filter':{%s},".formatted(filter)
            + "'threshold':{'share':%s,'of':'matched'}".formatted(share));
  }

  private int fill(IntFunction<Query> queries) {
    int admitted = 0;
    while (admitted < 1_000 && network.submit(queries.apply(admitted))) {
      admitted++;
    }
    return admitted;
  }

  /** With ever cheaper distinct counts, since expensive ones may take only part of a budget. */
  private void fillUp() {
    for (int times : new int[] {1, 4, 16}) {
      fill(n -> greedy(100 * times + n).withThreshold(2_000.0 * times));
    }
  }

  @Test
  void theEnvelopeIsTheMatchingTrafficWithHeadroom() {
    network.carry(100_000);
    double bytes = 100_000.0 * TestNetwork.RECORD_BYTES;
    assertThat(network.assess(heavy("", 0.01)).envelope())
        .usingRecursiveComparison()
        .ignoringFields("reserved")
        .isEqualTo(
            new Envelope(2 * bytes * TestNetwork.SWITCHES, 2 * bytes).withCoarseSampling(true));
    Envelope tenth = network.assess(heavy("'dst_port':[53]", 0.01)).envelope();
    assertThat(tenth.total() / bytes / TestNetwork.SWITCHES).isBetween(0.2, 0.25);
    Envelope oneSwitch = network.assess(heavy("'src_ip':['3.0.0.0/8']", 0.01)).envelope();
    assertThat(oneSwitch.total() / bytes).isBetween(1.99, 2.2);
    assertThat(oneSwitch.busiestSwitch() / bytes).isBetween(1.99, 2.0);
  }

  @Test
  void onFastLinksARareFiltersEnvelopeNarrowsWithTimeButNotAcrossAChange() {
    Query rare = spreaders(0.5).withFilter(heavy("'src_port':[[0,31]]", 0.1).filter());
    double truth = TestNetwork.SWITCHES * 1_000_000.0 * 32 / 65_536;
    double first = network.carry(1_000_000).assess(rare).envelope().total();
    IntStream.range(0, 8).forEach(epoch -> network.carry(1_000_000));
    assertThat(network.assess(rare).envelope().total()).isBetween(truth, 0.7 * first);

    assertThat(network.carry(3_000_000).assess(rare).envelope().total()).isGreaterThan(6 * truth);
  }

  @Test
  void earlierSamplesDoNotHideTrafficThatHasJustBegun() {
    IntStream.range(0, 8).forEach(epoch -> network.carry(1_000_000));
    network.rarePort = 123;
    Envelope envelope = network.carry(1_000_000).assess(heavy("'dst_port':[123]", 0.1)).envelope();

    assertThat(envelope.total())
        .isGreaterThan(2 * 100_000.0 * TestNetwork.SWITCHES * TestNetwork.RECORD_BYTES);
  }

  @Test
  void devicesInterfacesAndListsNarrowTheEnvelope() {
    network.carry(100_000);
    network.putList(
        "half", Map.of(new Prefix(false, 0, 0, 2), "a", new Prefix(false, 0, 1L << 30, 2), "b"));
    double all = network.assess(heavy("", 0.01)).envelope().total();
    Map.of(
            "'device':[3,[8,10]]",
            0.25,
            "'in_if':[1]",
            0.25,
            "'dst_ip':['@half']",
            0.5,
            "'dst_ip@half':['b']",
            0.25,
            "'device':[3],'dst_ip':['@half']",
            1.0 / 32)
        .forEach(
            (filter, part) ->
                assertThat(network.assess(heavy(filter, 0.01)).envelope().total() / all)
                    .as(filter)
                    .isBetween(0.95 * part, 1.3 * part));
    assertThat(network.assess(heavy("'device':[99]", 0.01))).isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void onlyASumThatCanCostASwitchManyUpdatesSamplesCoarsely() {
    Query strict =
        query("'key':['dst_ip/8'],'measure':'bytes','threshold':{'share':0.01},'epsilon':0.05");
    Query loose =
        query("'key':['dst_ip/8'],'measure':'bytes','threshold':{'share':0.5},'epsilon':0.5");
    assertThat(new TestNetwork().carry(30_000).assess(strict).envelope().samplesCoarsely())
        .isFalse();
    assertThat(new TestNetwork().carry(1_000_000).assess(strict).envelope().samplesCoarsely())
        .as("for a flood")
        .isTrue();
    network.carry(60_000_000);
    assertThat(network.assess(strict).envelope().samplesCoarsely()).isTrue();
    assertThat(network.assess(loose).envelope().samplesCoarsely()).isFalse();
  }

  @Test
  void theFirstQueryIsNotChargedForReadingAFlood() {
    Verdict first =
        network
            .carry(1_000_000)
            .assess(
                query(
                    "'key':['proto'],'measure':'bytes','threshold':{'absolute':1e9},'epsilon':0.5"));

    assertThat(network.policy.shareOf(first.quotaCost(), network.catalog())).isLessThan(0.02);
  }

  @Test
  void aKeyOfLabelsCostsByTheLabelsAndItsLookUpIsPaidForOnce() {
    network.carry(1_000_000);
    network.putList(
        "half", Map.of(new Prefix(false, 0, 0, 2), "a", new Prefix(false, 0, 1L << 30, 2), "b"));
    String rest = "'threshold':{'share':1e-6},'epsilon':0.1";
    Query bytes = query("'key':['dst_ip@half'],'measure':'bytes'," + rest);
    Query packets = query("'key':['dst_ip@half'],'measure':'packets'," + rest);
    assertThat(network.submit(query("'key':['dst_ip'],'measure':'bytes'," + rest))).isFalse();
    // The first query also pays for reading the records of the headroom.
    assertThat(network.submit(query("'key':['proto'],'measure':'bytes'," + rest))).isTrue();
    long first = network.assess(packets).cost().toArray()[Budget.PROCESSOR.ordinal()];
    assertThat(network.submit(bytes)).isTrue();
    assertThat(first - network.assess(packets).cost().toArray()[Budget.PROCESSOR.ordinal()])
        .isBetween(2 * 24_000L, 2 * 26_000L);
    Query everyPair = query("'key':['device','dst_ip@half'],'measure':'bytes'," + rest);
    assertThat(network.assess(everyPair).cost().toArray()[Budget.ANSWER_KEYS.ordinal()])
        .isBetween(30L, 34L);
  }

  @Test
  void aListMayNotChangeSoThatItsQueriesNoLongerFit() {
    network.carry(1_000_000);
    network.putList("all", Map.of(new Prefix(false, 0, 0, 0), "everyone"));
    assertThat(
            network.submit(
                query(
                    "'key':['dst_ip@all'],'measure':'bytes','threshold':{'share':1e-6},'epsilon':0.1")))
        .isTrue();
    assertThat(network.policy.assessList("all", everyPrefixOf(8), network.catalog()).objection())
        .isEmpty();
    assertThat(network.policy.assessList("all", everyPrefixOf(16), network.catalog()).objection())
        .get()
        .asString()
        .contains("Cancel or loosen");
  }

  @Test
  void aThresholdByLabelIsPricedAtTheLeastValueOfItsColumn() {
    network.carry(1_000_000);
    String rest =
        "'measure':'bytes','threshold':{'absolute':1e9,'by_label':'dst_ip@hosts.limit'},'epsilon':0.2";
    network.putList("hosts", withLimit(100));

    assertThat(network.assess(query("'key':['dst_ip']," + rest)))
        .isInstanceOfSatisfying(
            Verdict.Refused.class,
            refused -> assertThat(refused.detail()).contains("least value in dst_ip@hosts.limit"));
    assertThat(network.assess(query("'key':['dst_ip@hosts']," + rest)))
        .isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void aLimitMayBeLoweredOnlyAsFarAsItsQueryStillFits() {
    network.carry(1_000_000);
    network.putList("hosts", withLimit(1e9));
    assertThat(
            network.submit(
                query(
                    "'key':['dst_ip'],'measure':'bytes','threshold':{'absolute':1e9,'by_label':'dst_ip@hosts.limit'},'epsilon':0.2")))
        .isTrue();

    assertThat(network.policy.assessList("hosts", withLimit(1e8), network.catalog()).objection())
        .isEmpty();
    assertThat(network.policy.assessList("hosts", withLimit(100), network.catalog()).objection())
        .get()
        .asString()
        .contains("too low for q-");
  }

  @Test
  void aRefusalByLabelOffersAFloorThatFitsWhateverTheListSaysLater() {
    network.carry(1_000_000);
    network.putList("hosts", withLimit(100));
    Query asked =
        query(
            "'key':['dst_ip'],'measure':'bytes','threshold':{'absolute':1e9,'by_label':'dst_ip@hosts.limit'},'epsilon':0.2");

    Verdict.Refused refused = (Verdict.Refused) network.assess(asked);
    Query offered = asked.withThresholdRaisedTo(refused.offers().threshold().orElseThrow());

    assertThat(refused.detail()).contains("a floor (AT LEAST) of");
    assertThat(offered.threshold().stated()).isEqualTo(1e9);
    assertThat(offered.threshold().atLeast()).isBetween(101.0, 1e8);
    assertThat(network.submit(offered)).isTrue();
    assertThat(network.policy.assessList("hosts", withLimit(1), network.catalog()).objection())
        .isEmpty();
  }

  private static PrefixList withLimit(double bytes) {
    return PrefixList.of(
        Map.of(new Prefix(false, 0, 0, 1), "half"),
        Map.of("limit", Map.of("half", new ColumnValue(bytes, ColumnValue.Unit.AMOUNT))));
  }

  /** Each with a label of its own. */
  private static PrefixList everyPrefixOf(int length) {
    return PrefixList.of(
        LongStream.range(0, 1L << length)
            .boxed()
            .collect(
                Collectors.toMap(
                    n -> new Prefix(false, 0, n << (32 - length), length), Object::toString)));
  }

  @Test
  @Tag("slow")
  void anIdleNetworkAdmitsWhateverItsPlanCanHold() {
    IntStream.range(0, 2_000)
        .forEach(n -> assertThat(network.submit(heavy("'src_port':[" + n + "]", 1e-5))).isTrue());
    Verdict verdict = network.assess(spreaders(0.01));
    assertThat(verdict).isInstanceOf(Verdict.Admitted.class);
    assertThat(verdict.envelope().busiestSwitch()).isPositive();
  }

  @Test
  void theFirstQueriesOnAnIdleNetworkGetEnvelopesWorthHaving() {
    assertThat(network.assess(heavy("", 0.01)).envelope().busiestSwitch()).isGreaterThan(6e10);
    assertThat(network.assess(spreaders(0.25)).envelope().busiestSwitch()).isGreaterThan(2 * 2_000);
  }

  @Test
  void anExpectedLoadRefusesBeforeThereIsTraffic() {
    ExpectedLoad fullLinks = new ExpectedLoad(1.6e12, 1e11);
    TestNetwork expecting = new TestNetwork(new AdmissionSettings(2, fullLinks, 40_000_000));
    assertThat(expecting.submit(heavy("", 0.01))).isTrue();
    assertThat(expecting.submit(spreaders(0.1))).isFalse();
  }

  @Test
  void whatTheConfiguredLinksCannotTakeInIsRefused() {
    assertThat(onLinksOf(2_500_000_000L).assess(spreaders(0.25)))
        .isInstanceOf(Verdict.Admitted.class);

    Verdict refused = onLinksOf(1_000_000).assess(spreaders(0.25));

    assertThat(refused).isInstanceOf(Verdict.Refused.class);
    assertThat(((Verdict.Refused) refused).budget()).isEqualTo(Budget.MERGE);
    assertThat(onLinksOf(1_000_000).submit(heavy("", 0.1))).as("a cheap query").isTrue();
  }

  /** The tutorial shows this refusal. */
  @Test
  void todaysKeysAreNamedAsTheReasonBeforeAFloodsAre() {
    Query query = QueryText.parse("SELECT src_ip, dst_ip HAVING SUM(bytes) > 0.00001% WITHIN 1%");

    assertThat(((Verdict.Refused) new TestNetwork().carry(10_000).assess(query)).budget())
        .isEqualTo(Budget.ANSWER_KEYS);
  }

  @Test
  void keysThatASmallDiskCannotKeepAreRefused() {
    Query query = QueryText.parse("SELECT src_ip HAVING SUM(packets) > 50 WITHIN 10%");
    AdmissionSettings settings = AdmissionSettings.withHeadroom(2);
    long keys = new TestNetwork(settings).carry(20_000).assess(query).cost().answerKeys();

    assertThat(
            new TestNetwork(settings.withDisk(new DiskBudget(2 * keys, Long.MAX_VALUE)))
                .carry(20_000)
                .submit(query))
        .isTrue();
    TestNetwork small =
        new TestNetwork(settings.withDisk(new DiskBudget(keys / 2, Long.MAX_VALUE))).carry(20_000);
    assertThat(((Verdict.Refused) small.assess(query)).budget()).isEqualTo(Budget.ANSWER_KEYS);
    assertThat(
            new TestNetwork(settings.withDisk(new DiskBudget(900, Long.MAX_VALUE)))
                .assess(query)
                .envelope()
                .mostKeys(query))
        .as("on an idle network")
        .isBetween(1.0, 100.0);
  }

  private static TestNetwork onLinksOf(long bitsPerSecond) {
    TimeBudget budget = new TimeBudget(40, bitsPerSecond);
    return new TestNetwork(
            new AdmissionSettings(2, ExpectedLoad.NONE, 40_000_000, DeviceSet.EMPTY, budget, 8))
        .carry(100_000);
  }

  @Test
  void theSwitchesThemselvesTakeSomeOfTheCoordinatorsTime() {
    TestNetwork slow =
        new TestNetwork(new AdmissionSettings(2, ExpectedLoad.NONE, 52_000)).carry(100_000);
    Verdict.Refused refused = (Verdict.Refused) slow.assess(spreaders(0.5));
    assertThat(refused.budget()).isEqualTo(Budget.MERGE);
    assertThat(Math.round(refused.available() + refused.kept()))
        .as("all but the reserve")
        .isEqualTo((5 * 52_000 - 15_000 * TestNetwork.SWITCHES) * 96 / 100);
  }

  @Test
  void bothOffersAreAdmittedEvenAfterAnotherEpoch() {
    network.carry(400_000);
    Verdict.Refused refused = (Verdict.Refused) network.assess(spreaders(0.05));
    assertThat(refused.budget()).isIn(Budget.UPLINK, Budget.COUNTERS);
    assertThat(refused.needed()).isGreaterThan(refused.available());
    assertThat(refused.detail()).contains("(switch ", "It would fit with an epsilon of");
    network.carry(420_000);
    Query looser = spreaders(refused.offers().epsilon().orElseThrow());
    Query higher = spreaders(0.05).withThreshold(refused.offers().threshold().orElseThrow());
    assertThat(network.assess(looser)).isInstanceOf(Verdict.Admitted.class);
    assertThat(network.assess(higher)).isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void anOfferIsAdmittedAfterAnotherSampleOnANearlyFullPlanToo() {
    network.carry(400_000);
    for (int port = 0; port < 40_000; port += 2_000) {
      String filter = "'filter':{'src_port':[[%d,%d]]}".formatted(port, port + 8_000);
      Query wanted = query(SPREADERS + ",'epsilon':0.05," + filter);
      if (network.assess(wanted) instanceof Verdict.Refused refused
          && refused.offers().threshold().isPresent()) {
        network.carry(400_000);
        assertThat(network.submit(wanted.withThreshold(refused.offers().threshold().orElseThrow())))
            .as("the offer for the ports from %d", port)
            .isTrue();
      }
    }
  }

  @Test
  void anOfferWithANarrowMarginIsStillMadeIfThereIsNoOther() {
    network.carry(50_000);
    int most = fill(AdmissionPolicyTest::greedy);
    network.cancelAll();
    for (int n = 0; n < most - 1; n++) {
      network.submit(greedy(n));
    }
    Query wanted = greedy(most).withEpsilon(0.05);
    Verdict.Refused refused = (Verdict.Refused) network.assess(wanted);
    assertThat(network.submit(wanted.withEpsilon(refused.offers().epsilon().orElseThrow())))
        .isTrue();
  }

  @Test
  void everyOfferOfAnEpsilonIsAdmittedAfterAnotherSample() {
    network.carry(400_000);
    for (int port = 0; port < 40_000; port += 1_000) {
      String filter = "'filter':{'src_port':[[%d,%d]]}".formatted(port, port + 8_000);
      Query wanted = query(SPREADERS + ",'epsilon':0.05," + filter);
      if (!(network.assess(wanted) instanceof Verdict.Refused refused)) {
        network.submit(wanted);
      } else if (refused.offers().epsilon().isPresent()) {
        network.carry(400_000);
        assertThat(network.submit(wanted.withEpsilon(refused.offers().epsilon().orElseThrow())))
            .as("the offer for the ports from %d", port)
            .isTrue();
      }
    }
  }

  @Test
  void cancelledCapacityComesBack() {
    network.carry(50_000);
    int admitted = fill(AdmissionPolicyTest::greedy);
    assertThat(admitted).isBetween(5, 50);
    network.cancelAll();
    assertThat(fill(AdmissionPolicyTest::greedy)).isEqualTo(admitted);
  }

  @ParameterizedTest
  @ValueSource(doubles = {300, 600, 2_000, 8_000})
  void expensiveCountsThatComeFirstLeaveRoomForHundredsOfCheapQueries(double threshold) {
    String cheap =
        "'key':['dst_ip'],'measure':'packets','epsilon':0.1,'filter':{'src_port':[[%d,65535]]},"
            + "'threshold':{'share':0.3,'of':'matched'}";
    network.carry(200_000);

    assertThat(fill(n -> greedy(n).withThreshold(threshold))).isBetween(1, 60);
    assertThat(fill(n -> query(cheap.formatted(n)))).isGreaterThan(400);
  }

  @Test
  void expensiveCountsLeaveRoomForHundredsOfBroadSharesOfBytes() {
    for (double threshold : new double[] {300, 600, 2_000, 8_000}) {
      network = new TestNetwork().carry(200_000);

      assertThat(fill(n -> greedy(n).withThreshold(threshold))).isBetween(1, 60);
      assertThat(fill(n -> heavy("'src_port':[[%d,65535]]".formatted(n), 0.3))).isGreaterThan(400);
    }
  }

  @Test
  void oneCountMayTakeMostOfAnUplinkButNoSecondMayTakeTheRest() {
    network.carry(200_000);
    assertThat(network.submit(greedy(0).withThreshold(300))).isTrue();
    assertThat(network.use(Budget.UPLINK).reserved()).isGreaterThan(500_000);

    Verdict.Refused second = (Verdict.Refused) network.assess(greedy(1).withThreshold(600));

    assertThat(second.needed()).isBetween(second.available(), second.available() + second.kept());
    assertThat(second.detail()).contains("kept for cheaper queries");
    assertThat(network.submit(greedy(1).withThreshold(second.offers().threshold().orElseThrow())))
        .isTrue();
  }

  @Test
  void aLargeFleetsChargesLastThroughSteadyEpochsButNotThroughAChange() {
    TestNetwork large = new TestNetwork(AdmissionSettings.withHeadroom(2), 400).carry(20_000);
    assertThat(large.submit(greedy(30_000))).isTrue();
    long reports = large.use(Budget.MERGE).reserved();
    large.rarePort = 123;
    assertThat(large.carry(21_000).use(Budget.MERGE).reserved()).isEqualTo(reports);
    assertThat(large.assess(heavy("'dst_port':[123]", 0.1)).envelope().total())
        .as("a new query is priced from the new sample")
        .isGreaterThan(400.0 * 2 * 2_100 * TestNetwork.RECORD_BYTES);

    large.carry(device -> large.stats(device, device == 7 ? 100_000 : 21_000, 0, 1));
    assertThat(large.use(Budget.UPLINK).device()).isEqualTo(7);

    large.carry(device -> large.stats(device, device == 7 ? 100_000 : 21_000, 0, 1)).cancelAll();
    assertThat(large.use(Budget.MERGE).reserved()).isZero();
  }

  @Test
  void aQuietEpochFreesNoReservation() {
    network.carry(50_000);
    int admitted = fill(AdmissionPolicyTest::greedy);
    long reserved = network.use(Budget.UPLINK).reserved();
    network.carry(device -> network.stats(device, 10_000, (int) reserved / 10, 1));
    assertThat(network.use(Budget.UPLINK).reserved()).isGreaterThan(reserved * 9 / 10);
    assertThat(network.submit(spreaders(0.05))).as("beside %d", admitted).isFalse();
  }

  @Test
  void aSumIsReservedWhereSingleRecordsOutweighItsLocalThreshold() {
    network.carry(20_000);
    // The local threshold is one packet at about 20,000 packets a switch, and two at the envelope.
    String pairs = "'key':['src_ip','dst_ip'],'measure':'packets','epsilon':0.15";
    Cost cost = network.assess(query(pairs + ",'threshold':{'absolute':150}")).cost();
    assertThat(cost.counters()).isBetween(19_000L, 24_000L);
    assertThat(cost.uplinkBytes()).isGreaterThan(19_000L * 8);
  }

  @Test
  void aSumIsReservedWhereSingleRecordsOutweighItsLocalThresholdAtTheEnvelope() {
    network.carry(10_000);
    // Records have 1,000 bytes, and the local threshold is about 700 at the envelope.
    String pairs = "'key':['src_ip','dst_ip'],'measure':'bytes','epsilon':0.15";
    Cost cost = network.assess(query(pairs + ",'threshold':{'absolute':60000}")).cost();
    assertThat(cost.uplinkBytes()).isGreaterThan(19_000L * 8);
  }

  @Test
  void aSumThatReportsLittleTodayKeepsItsReservation() {
    network.carry(50_000);
    String pairs = "'key':['src_ip','dst_ip'],'measure':'packets','epsilon':0.15";
    assertThat(network.submit(query(pairs + ",'threshold':{'absolute':400}"))).isTrue();
    long reserved = network.use(Budget.UPLINK).reserved();
    network.carry(device -> network.stats(device, 50_000, 10, 1));
    assertThat(network.use(Budget.UPLINK).reserved()).isGreaterThan(reserved * 95 / 100);
  }

  @Test
  void aStormLeavesRoomForCheapQueriesButNotForAllOfThem() {
    network.carry(50_000);
    fillUp();
    network.carry(500_000);
    assertThat(network.use(Budget.UPLINK).reserved())
        .isGreaterThan(network.use(Budget.UPLINK).limit());
    assertThat(network.submit(greedy(900))).isFalse();
    assertThat(fill(n -> heavy("'src_port':[[%d,65535]]".formatted(n), 0.05))).isBetween(20, 999);
  }

  @Test
  void anEnvelopeDoesNotGrowForPairsThatSharedReports() {
    network.carry(10_000).submit(spreaders(0.25));

    network.carry(30_000).answerWithSharedReports(30_000 * TestNetwork.SWITCHES, 30_000);

    assertThat(network.raise()).isFalse();
  }

  @Test
  void anEnvelopeGrowsWithItsTrafficWhileThereIsPlentyOfRoom() {
    network.carry(10_000).submit(spreaders(0.25));
    Envelope first = network.envelope();
    network.answer(first.total() / 2, first.busiestSwitch() / 2);
    assertThat(network.raise()).isFalse();

    network.carry(30_000).answer(30_000 * TestNetwork.SWITCHES, 30_000);
    assertThat(network.raise()).isTrue();
    assertThat(network.envelope().busiestSwitch()).isEqualTo(60_000);

    network.carry(1_000_000).answer(1_000_000 * TestNetwork.SWITCHES, 1_000_000);
    assertThat(network.raise()).isFalse();
  }

  /** D-12. */
  @Test
  void anEnvelopeGrowsAsSoonAsTheEstimateHasCaughtUpWithTheAnswers() {
    network.carry(10_000).submit(spreaders(0.25));
    network.carry(1_000).answer(30_000 * TestNetwork.SWITCHES, 30_000);
    assertThat(network.raise()).isFalse();

    network.carry(30_000).answer(30_000 * TestNetwork.SWITCHES, 30_000);
    assertThat(network.raise()).isTrue();
  }

  /** D-12. */
  @Test
  void anAnswerThatLacksSwitchesDoesNotConfirmALowEnvelope() {
    assertThat(growsIntoScarceRoomAfterAnAnswerOver("0")).isTrue();
    assertThat(growsIntoScarceRoomAfterAnAnswerOver("0-15")).isFalse();
  }

  private static boolean growsIntoScarceRoomAfterAnAnswerOver(String switches) {
    TestNetwork busy = new TestNetwork().carry(300_000);
    busy.submit(spreaders(0.25));
    for (int n = 1;
        n < 1_000
            && busy.use(Budget.COUNTERS).reserved() < 0.76 * busy.use(Budget.COUNTERS).limit();
        n++) {
      busy.submit(
          query(
              "'key':['dst_ip'],'measure':'packets','epsilon':0.2,'threshold':{'absolute':20000},'filter':{'src_port':[[%d,65535]]}"
                  .formatted(n)));
    }
    busy.answer(10_000, 10_000, switches);
    assertThat(busy.raise()).isFalse();
    busy.carry(300_000).answer(450_000 * TestNetwork.SWITCHES, 450_000, "0-15");
    return busy.raise();
  }

  @Test
  void aLooseQueryCannotWidenTheEnvelopeOfAStrictOnesMeasurement() {
    Query loose = spreaders(0.25).withThreshold(2e6);
    network.carry(400_000).submit(loose);
    Envelope first = network.envelope();
    assertThat(network.submit(spreaders(0.25))).isTrue();
    network.answer(first.total() / 2, first.busiestSwitch() / 2);
    assertThat(network.raise()).isFalse();

    network.carry(1_200_000).answer(1.5 * first.total(), 1.5 * first.busiestSwitch());
    assertThat(network.raise()).isFalse();
    Verdict.Admitted inTheStorm = (Verdict.Admitted) network.assess(loose);
    assertThat(inTheStorm.ownMeasurement()).isTrue();
    assertThat(inTheStorm.cost().uplinkBytes()).isPositive();
  }

  @Test
  void cheapQueriesFitWhenTheEstimateOfTheOthersHasPassedTheLimit() {
    network.carry(50_000);
    fillUp();
    network.carry(device -> network.stats(device, 50_000, device == 5 ? 1_000_000 : 0, 1));
    assertThat(network.submit(spreaders(0.5).withThreshold(1e5))).isTrue();
    assertThat(fill(n -> heavy("'src_port':[[%d,65535]]".formatted(n), 0.3))).isBetween(3, 999);
  }

  @Test
  void cheapQueriesInCalmTrafficLeaveSomeOfTheReserveForAStorm() {
    network.carry(50_000);
    IntFunction<Query> small = n -> greedy(n).withThreshold(10_000);
    int admitted = fill(AdmissionPolicyTest::greedy);
    int more = fill(n -> small.apply(admitted + n));
    assertThat(network.submit(small.apply(admitted + more))).isFalse();
    fillUp();
    network.carry(150_000);
    assertThat(network.submit(greedy(999).withThreshold(60_000))).isTrue();
  }

  @Test
  void whatOneSwitchDeclaresCannotRaiseAnEnvelopeFar() {
    network.carry(10_000).submit(heavy("", 0.01));
    Envelope first = network.envelope();
    network.answer(1e18, 1e18);
    network.raise();
    assertThat(network.envelope().total()).isLessThanOrEqualTo(2 * first.total());
  }

  @Test
  void aBookingFromBeforeARaiseDoesNotHold() {
    network.carry(10_000).submit(spreaders(0.25));
    Verdict.Admitted early = (Verdict.Admitted) network.assess(greedy(1));
    network.carry(30_000).answer(30_000 * TestNetwork.SWITCHES, 30_000);
    assertThat(network.raise()).isTrue();
    assertThat(network.apply(greedy(1), early)).isFalse();
    assertThat(network.submit(greedy(1))).isTrue();
  }

  @Test
  void aSharedMeasurementIsChargedOnce() {
    network.carry(50_000);
    assertThat(network.submit(spreaders(0.25))).isTrue();
    Cost looser = network.assess(spreaders(0.5)).cost();
    assertThat(List.of(looser.counters(), looser.uplinkBytes())).containsOnly(0L);
  }

  @Test
  void aMeasurementThatIsOverrunTakesNoMoreQueries() {
    network.carry(5_000);
    assertThat(network.submit(spreaders(0.1))).isTrue();
    network.carry(2_000_000);
    Verdict.Refused refused = (Verdict.Refused) network.assess(spreaders(0.15));
    assertThat(refused.budget()).isEqualTo(Budget.UPLINK);
  }

  @Test
  void trafficCostsOnlyWhereItEnters() {
    network.carry(1_000_000);
    IntFunction<IntFunction<Query>> at =
        device ->
            n ->
                heavy(
                    "'src_ip':['%d.0.0.0/8'],'src_port':[[%d,65535]]".formatted(device, n), 0.001);
    int first = fill(at.apply(0));
    assertThat(first).isBetween(2, 200);
    assertThat(fill(at.apply(1))).isGreaterThan(first * 2 / 3);
  }

  @Test
  void useThatTheModelMissedIsReservedToo() {
    network.carry(device -> network.stats(device, 50_000, device == 5 ? 528_000 : 0, 1));
    Verdict.Refused refused = (Verdict.Refused) network.assess(spreaders(0.25));
    assertThat(refused.detail()).contains("(switch 5)");
  }

  @Test
  void whatOneSwitchSentInASingleEpochIsNotReserved() {
    List<TrafficStats> recent = new ArrayList<>();
    for (int bytesOfFifth : new int[] {0, 520_000}) {
      network.carry(
          device -> {
            recent.add(network.stats(device, 50_000, device == 5 ? bytesOfFifth : 0, 1));
            return recent.get(recent.size() - 1);
          });
    }
    network.policy.refresh(recent, network.catalog());

    assertThat(network.assess(spreaders(0.25))).isInstanceOf(Verdict.Admitted.class);
  }

  @Test
  void concurrentAssessmentsCannotOverbook() {
    network.carry(50_000);
    List<Verdict> verdicts =
        IntStream.range(0, 100).mapToObj(n -> network.assess(greedy(n))).toList();
    long saved =
        IntStream.range(0, 100)
            .filter(n -> network.apply(greedy(n), (Verdict.Admitted) verdicts.get(n)))
            .count();
    assertThat(network.use(Budget.UPLINK).reserved())
        .isLessThanOrEqualTo(network.use(Budget.UPLINK).limit());
    network.cancelAll();
    assertThat(saved).isGreaterThanOrEqualTo(fill(AdmissionPolicyTest::greedy) - 1);
  }

  @Test
  void aRefusalForSamplesThatWereHeldUpSaysSo() {
    Query query =
        query("'key':['dst_ip'],'measure':'packets','epsilon':0.25,'threshold':{'absolute':8e6}");
    network.carry(device -> network.stats(device, 1_000, 0, 4096));
    assertThat(network.assess(query)).isInstanceOf(Verdict.Admitted.class);

    InputSampling heldUp = new InputSampling(4096, InputSampling.JUMBO_PACKET_BYTES, 0, 16_000_000);
    network.carry(
        device ->
            device == 2
                ? network.stats(device, 1_000, 0, new TrafficStats.Input(heldUp, 0, 0, 0))
                : network.stats(device, 1_000, 0, 4096));
    assertThat(((Verdict.Refused) network.assess(query)).detail())
        .contains("too few to tell keys", "lately lost or held up, at 1 switch.");
  }

  @Test
  void whatSamplesCannotGiveIsOfferedWithoutTheirSwitch() {
    network.carry(device -> network.stats(device, 1_000, 0, device == 2 ? 4096 : 1));
    String sum = "'key':['dst_ip'],'measure':'bytes','epsilon':0.2,'threshold':{'absolute':%s}";
    for (Query query : List.of(spreaders(0.5), heavy("", 0.1), query(sum.formatted(1e8)))) {
      Verdict.Refused refused = (Verdict.Refused) network.assess(query);
      assertThat(refused.detail()).startsWith("Switch 2 sees only 1 packet in 4,096");
      assertThat(refused.offers().epsilon()).isEmpty();
      Query offered = refused.offers().withoutDevices().orElseThrow();
      assertThat(offered.filter().includesDevice(2)).isFalse();
      assertThat(network.assess(offered).envelope().leavesRoomForSampling()).isFalse();
      assertThat(network.submit(offered)).isTrue();
    }
    // Its envelope lets switch 2 have 750 MB, however little that has today.
    assertThat(network.submit(query(sum.formatted(6e9)))).isFalse();
    Query large = query(sum.formatted(1.5e10));
    assertThat(network.assess(large).envelope().epsilonPart()).isBetween(0.05, 0.5);
    assertThat(network.submit(large)).isTrue();
  }

  @Test
  void aSampledSwitchHasNoSumRefusedWhoseTrafficEntersElsewhere() {
    network.carry(device -> network.stats(device, 1_000, 0, device == 2 ? 4096 : 1));
    String from =
        "'key':['dst_ip'],'measure':'bytes','epsilon':0.2,'threshold':{'absolute':1e5},"
            + "'filter':{'src_ip':['%d.0.0.0/8']}";
    Verdict elsewhere = network.assess(query(from.formatted(5)));
    assertThat(elsewhere).isInstanceOf(Verdict.Admitted.class);
    assertThat(elsewhere.envelope().leavesRoomForSampling()).isFalse();
    assertThat(network.submit(query(from.formatted(2)))).as("seen there").isFalse();
    assertThat(network.submit(query(from.formatted(99)))).as("seen nowhere").isFalse();
  }

  @Test
  void anAnswerThatCouldNotBeListedIsRefused() {
    network.carry(2_000);
    String every = "'key':['dst_ip'],'measure':'bytes','threshold':{'absolute':100},'epsilon':0.2";
    Verdict.Refused refused = (Verdict.Refused) network.assess(query(every));
    assertThat(refused.budget()).isEqualTo(Budget.ANSWER_KEYS);
    assertThat(
            network.submit(query(every).withThreshold(refused.offers().threshold().orElseThrow())))
        .isTrue();
  }

  /** Switch 2 gets flow records. Switch 3 has seen an odd packet. */
  @Test
  void aFilterOnFlagsIsOfferedWithoutTheSwitchesThatGetFlowRecords() {
    network.carry(
        device ->
            network.stats(
                device,
                1_000,
                0,
                new TrafficStats.Input(
                    InputSampling.NONE,
                    0,
                    0,
                    0,
                    device == 3 ? UnknownFields.ALL : UnknownFields.NONE,
                    device == 2 ? UnknownFields.TCP_FLAGS : UnknownFields.NONE,
                    0)));
    Verdict verdict = network.assess(heavy("'tcp_flags':{'mask':18,'value':2}", 0.1));
    assertThat(verdict).isInstanceOf(Verdict.Refused.class);
    Verdict.Refused refused = (Verdict.Refused) verdict;
    assertThat(refused.detail())
        .isEqualTo(
            "Switch 2 gets flow records, which do not show each packet's tcp_flags."
                + " It would fit with a device filter that leaves out 2.");
    assertThat(network.submit(refused.offers().withoutDevices().orElseThrow())).isTrue();
    assertThat(network.submit(heavy("'proto':[17],'dst_port':[53]", 0.1))).isTrue();
    assertThat(network.submit(spreaders(0.5))).isTrue();
  }

  @Test
  void aFieldThatASwitchNewlyLacksDoesNotWaitForARefresh() {
    network.carry(1_000);
    TrafficStats.Input input =
        new TrafficStats.Input(InputSampling.NONE, 0, 0, 0, 0, UnknownFields.PORTS, 0);
    network.policy.noteSampling(List.of(network.stats(2, 1_000, 0, input)));
    assertThat(network.assess(heavy("'dst_port':[53]", 0.1))).isInstanceOf(Verdict.Refused.class);
  }

  @Test
  void noOfferLeavesOutEverySwitchThatHasTraffic() {
    network.carry(
        device -> network.stats(device, device < 4 ? 1_000 : 0, 0, device < 4 ? 1024 : 1));
    assertThat(((Verdict.Refused) network.assess(spreaders(0.25))).offers().withoutDevices())
        .isEmpty();

    network.carry(device -> network.stats(device, 0, 0, 1024));
    assertThat(((Verdict.Refused) network.assess(spreaders(0.25))).offers().withoutDevices())
        .isEmpty();
  }

  @Test
  void ofManySampledSwitchesOnlyTheOneThatIsTooCoarseIsLeftOut() {
    network.carry(device -> network.stats(device, 1_000, 0, device == 4 ? 65_536 : 256));
    Query floods =
        query("'key':['dst_ip'],'measure':'bytes','epsilon':0.2,'threshold':{'absolute':6e9}");

    assertThat(((Verdict.Refused) network.assess(floods)).detail())
        .endsWith("a device filter that leaves out 4.");
  }

  @Test
  void anOfferWithoutSomeSwitchesIsLoosenedToFitTheQuota() {
    network.carry(device -> network.stats(device, 100_000, 0, device == 2 ? 4096 : 1));
    Query narrowed =
        ((Verdict.Refused) network.assess(spreaders(0.25))).offers().withoutDevices().orElseThrow();
    double maxShare =
        network.policy.shareOf(network.assess(narrowed).cost(), network.catalog()) / 2;

    Verdict.Refused refused =
        (Verdict.Refused)
            network.policy.assess(
                new Proposal(spreaders(0.25), OptionalLong.empty(), maxShare), network.catalog());

    assertThat(refused.detail()).contains("leaves out 2 and an epsilon of");
    Verdict offered = network.assess(refused.offers().withoutDevices().orElseThrow());
    assertThat(offered).isInstanceOf(Verdict.Admitted.class);
    assertThat(network.policy.shareOf(offered.cost(), network.catalog())).isLessThan(maxShare);
  }

  @Test
  void followUpsFitInTheRoomThatOthersHadToLeave() {
    network.carry(100_000);
    network.policy.keepRoomForFollowUps(true);
    fillUp();
    IntFunction<Query> byPort =
        port -> heavy("'src_port':[[0," + (60_000 + port) + "]]", 0.04).withEpsilon(0.5);
    int others = fill(byPort);

    assertThat(network.assess(byPort.apply(others + 1))).isInstanceOf(Verdict.Refused.class);
    Cost taken = Cost.NONE;
    for (int length = 14; length <= 32; length += 2) {
      Query followUp =
          query(
              "'key':['src_ip/%d'],'measure':'bytes','filter':{'dst_port':[53]},'threshold':{'share':0.04,'of':'matched'},'epsilon':0.5"
                  .formatted(length));
      Verdict verdict = network.policy.assessFollowUp(followUp, taken, network.catalog());
      assertThat(verdict).as("by /" + length).isInstanceOf(Verdict.Admitted.class);
      assertThat(network.apply(followUp, (Verdict.Admitted) verdict)).isTrue();
      taken = taken.plus(verdict.cost());
    }
  }

  @Test
  void anEditIsPricedInPlaceOfTheVersionBeforeIt() {
    network.carry(100_000);
    Cost alone = network.assess(spreaders(0.3)).cost();
    network.submit(spreaders(0.25));
    long number = network.catalog().plan().queries().get(0).number();

    Verdict edit =
        network.policy.assess(
            new Proposal(spreaders(0.3), OptionalLong.of(number), 1), network.catalog());

    assertThat(network.assess(spreaders(0.3)).cost().uplinkBytes())
        .as("beside it")
        .isLessThan(alone.uplinkBytes());
    assertThat(edit.cost().uplinkBytes()).isPositive().isEqualTo(alone.uplinkBytes());
  }

  @Test
  void anEditMayTakeWhatItReleasesThoughANewcomerCouldNot() {
    network.carry(100_000);
    network.submit(spreaders(0.25));
    long number = network.catalog().plan().queries().get(0).number();
    fillUp();
    Query narrower = spreaders(0.25).withFilter(heavy("'src_port':[[0,50000]]", 0.1).filter());

    Verdict edit =
        network.policy.assess(
            new Proposal(narrower, OptionalLong.of(number), 1), network.catalog());

    assertThat(network.assess(narrower)).isInstanceOf(Verdict.Refused.class);
    assertThat(edit).isInstanceOf(Verdict.Admitted.class);
    assertThat(edit.envelope().reserved().reserves()).isZero();
  }
}
