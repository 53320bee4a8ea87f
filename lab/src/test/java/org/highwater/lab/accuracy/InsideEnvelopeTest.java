package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.cost.CostModel;
import org.highwater.admission.decision.AdmissionPolicy;
import org.highwater.agent.count.Meter;
import org.highwater.agent.count.PreparedBatch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Queries are admitted on real meters' statistics of calm traffic. The traffic then changes, but
 * stays inside the envelopes that they were given, so every answer must be {@code ok}.
 */
@Tag("slow")
class InsideEnvelopeTest {
  private static final int STEPS = 10;
  private static final long EPOCH = Pipeline.EPOCH;

  private final SplittableRandom random = new SplittableRandom(1);
  private final PlanCompiler compiler = new PlanCompiler();
  private final List<PlannedQuery> admitted = new ArrayList<>();
  private final List<Meter> meters = new ArrayList<>();
  private final Tuner tuner = new Tuner();
  private LocalMerge merge;
  private int switches;
  private long epoch = EPOCH;

  /** Routers sample one packet in so many. */
  private int inputRate = 1;

  /** Of each router's samples in an epoch, so many never reach its switch. */
  private long lostSamples;

  private long jumboBytes;

  /** Of an epoch's records. The others come evenly. */
  private double firstStepPart = 1.0 / STEPS;

  /** Further records at the first switch, which all come in one step. */
  private List<Row> burst = List.of();

  private int burstStep;

  /** Whether measuring takes the time at which admission prices it, on one virtual thread. */
  private boolean takesTime;

  @Test
  void theSameTrafficIsAnsweredAsAsked() {
    admit(4, this::fewSources, sourcesAboveAShare());

    assertThat(admitted).isNotEmpty();
    assertThat(degradedInside(this::fewSources, 4)).isEmpty();
  }

  @Test
  void theSamePacketsFromForgedSourcesAreAnsweredAsAsked() {
    admit(4, this::fewSources, sourcesAboveAShare());

    assertThat(admitted).isNotEmpty();
    assertThat(degradedInside(id -> rows(20_000, () -> Row.v4(anyAddress(), 7, 500)), 4)).isEmpty();
  }

  @Test
  void aFloodOfSmallPacketsThatFillsTheEnvelopeIsAnsweredAsAsked() {
    IntFunction<List<Row>> calm = id -> rows(20_000, () -> Row.v4(random.nextLong(200), 7, 1_000));
    admit(2, calm, withOwnFilters("SUM(bytes) > 100000 WITHIN 10%"));
    Supplier<Row> small = () -> Row.v4(anyAddress(), 7, random.nextInt(40, 160));

    assertThat(admitted).hasSizeGreaterThan(10);
    assertThat(degradedInside(id -> id > 0 ? calm.apply(id) : rows(380_000, small), 2)).isEmpty();
  }

  /** The keys fit the counters, but their reports do not fit the close. */
  @Test
  void aFloodOfLongKeysIsReportedBeforeTheClose() {
    admit(
        1,
        id -> rows(20_000, () -> v6(random.nextLong(200))),
        Stream.of("SELECT src_ip HAVING SUM(packets) > 2.5 WITHIN 10%"));

    assertThat(admitted).isNotEmpty();
    assertThat(degradedInside(id -> rows(38_000, () -> v6(random.nextLong())), 1)).isEmpty();
  }

  /** They fill the table, and the uplink has room for them once, but not twice. */
  @Test
  void aBurstOfLongKeysIsReportedInTheRoomThatWasKeptForIt() {
    assertThat(degradedByABurstOfLongKeys(5)).isEmpty();
    assertThat(admitted).isNotEmpty();
  }

  @Test
  void aLateBurstOfLongKeysIsAnsweredAsAsked() {
    assertThat(degradedByABurstOfLongKeys(STEPS - 1)).isEmpty();
    assertThat(admitted).isNotEmpty();
  }

  /** It comes in one step, beside other sums, and stops just short of the envelope. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 8})
  void aLowThresholdBySourceIsAnsweredAsAskedThroughAShortFlood(int step) {
    IntFunction<List<Row>> calm = id -> rows(60_000, () -> Row.v4(random.nextLong(200), 7, 500));
    admit(
        2,
        calm,
        Stream.concat(
            Stream.of("SELECT src_ip HAVING SUM(packets) > 40 WITHIN 20%"),
            withOwnFilters("SUM(bytes) > 0.5% WITHIN 10%")));
    burst = rows(59_000, () -> Row.v4(anyAddress(), 7, 500));
    burstStep = step;

    assertThat(admitted.getFirst().query().threshold().value()).isEqualTo(40);
    assertThat(degradedInside(calm, 2)).isEmpty();
  }

  private List<String> degradedByABurstOfLongKeys(int step) {
    admit(
        1,
        id -> rows(45_000, () -> v6(random.nextLong(200))),
        Stream.of("SELECT src_ip/24 HAVING SUM(bytes) > 10000 WITHIN 10%"));
    burst = rows(85_500, () -> v6(random.nextLong()));
    burstStep = step;
    return degradedInside(id -> List.of(), 1);
  }

  /** The first query's traffic does not change, and no packet of the flood matches it. */
  @Test
  void aSteadyCountIsAnsweredAsAskedWhenOthersKeysTurnToIpv6() {
    long tcp = Header.of(false, 1, 2, 6, 0);
    Supplier<Row> steady = () -> new Row(0, 1, 0, anyAddress(), tcp, 1, 500);
    Supplier<Row> calm = () -> Row.v4(random.nextLong(100), anyAddress(), 60);
    String count = "SELECT src_ip WHERE proto = 17 AND src_port < %d HAVING COUNT(DISTINCT dst_ip)";
    admit(
        1,
        id -> rows(60_000, () -> random.nextInt(3) == 0 ? calm.get() : steady.get()),
        Stream.of(
            "SELECT proto WHERE proto = 6 HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 10%",
            "SELECT src_ip WHERE proto = 17 HAVING SUM(packets) > 10 WITHIN 10%",
            count.formatted(3) + " > 500 WITHIN 20%",
            count.formatted(4) + " > 500 WITHIN 20%"));

    run(
        id -> rows(78_000, () -> random.nextInt(78) < 38 ? v6(random.nextLong()) : steady.get()),
        1);

    assertThat(merge.merge().get(0).status()).isEqualTo(Answer.Status.OK);
  }

  /** Every key is just above the local threshold, which costs more than keys that come once. */
  @Test
  @ExpectedToFail(
      value = "Q-8: the most expensive shape of traffic is not reserved",
      withExceptions = AssertionError.class)
  void aBotnetOfTheMostExpensiveSizeIsAnsweredAsAsked() {
    admit(1, id -> rows(100_000, () -> v6(random.nextLong(200))), sourcesAboveAShare());
    long[] bots = random.longs(12_000).toArray();

    assertThat(degradedInside(id -> rows(190_000, () -> v6(bots[random.nextInt(12_000)])), 1))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Q-8: a query is charged only where its traffic enters today",
      withExceptions = AssertionError.class)
  void customersThatAllMoveToOneSwitchAreAnsweredAsAsked() {
    IntFunction<Row> ofCustomer = id -> Row.v4(((id + 1L) << 24) + random.nextInt(1 << 20), 7, 500);
    String form =
        "SELECT src_ip WHERE src_ip = %d.0.0.0/8 AND src_port < %d"
            + " HAVING SUM(packets) > 0.2%% OF matched WITHIN 5%%";
    admit(
        16,
        id -> rows(4_000, () -> ofCustomer.apply(id)),
        IntStream.range(0, 128).mapToObj(n -> form.formatted(1 + n % 16, 3 + n / 16)));

    assertThat(
            degradedInside(
                id -> rows(id > 0 ? 0 : 100_000, () -> ofCustomer.apply(random.nextInt(16))), 16))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "K-12: a query is not assessed again when a router begins to sample",
      withExceptions = AssertionError.class)
  void aRouterThatBeginsToSampleDegradesNothing() {
    admit(4, this::fewSources, Stream.of("SELECT src_ip HAVING SUM(packets) > 1000 WITHIN 10%"));
    inputRate = 1_000;

    assertThat(degradedInside(id -> samples(20), 4)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "K-12: admission allows only for a little more than the recent loss of samples",
      withExceptions = AssertionError.class)
  void aRouterThatBeginsToLoseSamplesDegradesNothing() {
    inputRate = 1_000;
    admit(1, id -> samples(50_000), Stream.of("SELECT src_ip HAVING SUM(packets) > 5% WITHIN 40%"));
    lostSamples = 4_000;

    assertThat(degradedInside(id -> samples(46_000), 1)).isEmpty();
  }

  @Test
  void anotherCustomersOrdinaryFramesDegradeNothing() {
    assertThat(degradedBesideAGigabitInFramesOf(1_500)).isEmpty();
  }

  @Test
  void anotherCustomersJumboFramesDegradeNothing() {
    assertThat(degradedBesideAGigabitInFramesOf(9_000)).isEmpty();
  }

  private List<String> degradedBesideAGigabitInFramesOf(int frameBytes) {
    inputRate = 256;
    long header = Header.of(false, 1, 2, 17, 0);
    List<Row> own =
        rows(
            8_000,
            () -> new Row(0, 1, 0, random.nextLong(10), header, inputRate, 1_500L * inputRate));
    admit(
        1,
        id -> own,
        Stream.of(
            "SELECT dst_ip WHERE dst_ip IN (0.0.0.0/24) HAVING SUM(bytes) > 1 Gbps WITHIN 30%"));
    assertThat(admitted).hasSize(1);

    List<Row> all = new ArrayList<>(own);
    Row other = new Row(0, 1, 0, 1 << 24, header, inputRate, (long) frameBytes * inputRate);
    all.addAll(Collections.nCopies(625_000_000 / inputRate / frameBytes, other));
    jumboBytes = frameBytes > 1_500 ? 625_000_000 : 0;
    return degradedInside(id -> all, 1);
  }

  /**
   * Traffic falls to 10,000 packets. Source 77 has 2.5% of them in one history, and must not be
   * listed. In the other it has 7.5%, and must be. A router that picks one in 1,000 sends the same
   * samples of both with a chance of over a sixth each, so no answer can be both ok and right.
   */
  @Test
  void aShareOfTooFewSamplesIsTrueOfBothHistoriesThatGiveThem() {
    inputRate = 1_000;
    admit(1, id -> samples(50_000), Stream.of("SELECT src_ip HAVING SUM(packets) > 5% WITHIN 40%"));
    long header = Header.of(false, 1, 2, 17, 0);
    IntFunction<List<Row>> samplesIfItSends =
        packets ->
            IntStream.of(100, 900, 2_300, 3_000, 4_700, 5_100, 6_600, 7_200, 8_800, 9_500)
                .mapToObj(
                    picked -> new Row(0, picked < packets ? 77 : 1, 0, 7, header, 1_000, 500_000))
                .toList();
    assertThat(samplesIfItSends.apply(250)).isEqualTo(samplesIfItSends.apply(750));

    run(id -> samplesIfItSends.apply(250), 1);

    Answer answer = merge.merge().getFirst();
    List<Answer.ListedKey> listed =
        answer.keys().stream().filter(key -> key.key().contains("0.0.0.77")).toList();
    assertThat(answer.epsilon()).as("250 and 750 are both in doubt").isGreaterThanOrEqualTo(0.5);
    assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(listed).allMatch(key -> key.lower() <= 250 && key.upper() >= 750);
  }

  @Test
  @ExpectedToFail(
      value = "Q-9: too few samples cannot tell a share, whatever a switch does",
      withExceptions = AssertionError.class)
  void aShareOfSampledTrafficThatHasFallenIsAnsweredAsAsked() {
    inputRate = 1_000;
    admit(1, id -> samples(50_000), Stream.of("SELECT src_ip HAVING SUM(packets) > 5% WITHIN 40%"));

    assertThat(degradedInside(id -> samples(1_000), 1)).isEmpty();
  }

  /**
   * Source 77 has 850 packets in one history, and must not be listed. In the other it has 1,150,
   * and must be. A router that now picks one in 1,000 shows none of them with a chance of over 0.3
   * each.
   */
  @Test
  void aRouterThatBeginsToSampleIsAnsweredTrulyOfBothHistoriesThatGiveItsSamples() {
    admit(1, this::fewSources, Stream.of("SELECT src_ip HAVING SUM(packets) > 1000 WITHIN 10%"));
    inputRate = 1_000;

    run(id -> samples(20), 1);
    Answer answer = merge.merge().getFirst();

    assertThat(answer.keys()).noneMatch(key -> key.key().contains("0.0.0.77"));
    assertThat((1 + answer.epsilon()) * answer.threshold()).isGreaterThanOrEqualTo(1_150);
    assertThat(answer.reason()).startsWith("too few samples: switch 0 sees only 1 packet in 1000");
  }

  private List<Row> samples(int count) {
    long header = Header.of(false, 1, 2, 17, 0);
    return rows(
        count, () -> new Row(0, random.nextLong(10), 0, 7, header, inputRate, 500L * inputRate));
  }

  private static Row v6(long source) {
    return new Row(source, source, 0, 7, Header.of(true, 1, 2, 17, 0), 1, 500);
  }

  @Test
  void sharesAreAnsweredAsAskedWhenMostOfALargeFleetIsLost() {
    loseMostOfALargeFleet(
        Stream.of("src_ip", "dst_ip/24")
            .map(key -> "SELECT " + key + " HAVING SUM(bytes) > 0.5% WITHIN 10%"));
  }

  @Test
  @ExpectedToFail(
      value = "Q-9: under a full plan, switches of a large fleet count on each other's traffic",
      withExceptions = AssertionError.class)
  void sharesThatLeaveNothingSpareAreAnsweredAsAskedWhenMostOfALargeFleetIsLost() {
    loseMostOfALargeFleet(withOwnFilters("SUM(bytes) > 0.5% WITHIN 10%").limit(30));
  }

  private void loseMostOfALargeFleet(Stream<String> queries) {
    IntFunction<List<Row>> calm =
        id ->
            rows(
                id < 20 ? 1_000 : 8_000,
                () -> Row.v4(anyAddress(), anyAddress(), random.nextInt(40, 1_500)));
    admit(120, calm, queries);

    assertThat(admitted).isNotEmpty();
    assertThat(degradedInside(calm, 20)).isEmpty();
  }

  @Test
  void aFloodOfSmallPacketsThatAddsFewBytesIsAnsweredAsAsked() {
    IntFunction<List<Row>> calm = id -> rows(100_000, () -> Row.v4(1, random.nextLong(10), 1_500));
    admit(4, calm, Stream.of("SELECT dst_ip HAVING SUM(bytes) > 1000 WITHIN 10%"));
    IntFunction<List<Row>> flooded =
        id ->
            id > 0
                ? calm.apply(id)
                : rows(
                    300_000,
                    () ->
                        random.nextInt(3) == 0
                            ? Row.v4(1, random.nextLong(10), 1_500)
                            : Row.v4(anyAddress(), anyAddress(), random.nextInt(40, 160)));

    assertThat(degradedInside(flooded, 4)).isEmpty();
  }

  /** The storm goes on for a tenth of its last epoch, whose pairs are 86% of the envelope. */
  @Test
  void theEpochInWhichAStormEndsIsAnsweredAsAsked() {
    admit(
        1,
        id -> scans(20_000),
        IntStream.range(3, 9)
            .mapToObj(
                "SELECT src_ip WHERE src_port < %d HAVING COUNT(DISTINCT dst_ip) > 200 WITHIN 30%%"
                    ::formatted));
    run(id -> scans(300_000), 1);
    run(id -> scans(300_000), 1);
    firstStepPart = 30_000 / 34_500.0;

    assertThat(admitted).isNotEmpty();
    assertThat(degradedInside(id -> scans(34_500), 1)).isEmpty();
  }

  /** The flood comes late, so its switch has sent many pairs before its cut falls. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aCountThatIsThinnedInMidEpochStatesItsTrueTraffic(int fleet) {
    IntFunction<List<Row>> calm = id -> rows(20_000, () -> Row.v4(anyAddress(), 7, 60));
    admit(fleet, calm, Stream.of("SELECT dst_ip HAVING COUNT(DISTINCT src_ip) > 200 WITHIN 30%"));
    burst = rows(2_000_000, () -> Row.v4(anyAddress(), 7, 60));
    burstStep = STEPS - 2;

    run(calm, fleet);

    Answer answer = merge.merge().getFirst();
    assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(answer.traffic().total())
        .isCloseTo(2_000_000 + fleet * 20_000L, withinPercentage(5));
    assertThat(answer.traffic().busiestSwitch()).isCloseTo(2_020_000, withinPercentage(5));
  }

  @Test
  void aCountOfOneHugeKeyStatesItsTrueTraffic() {
    IntFunction<List<Row>> flood = id -> rows(700_000, () -> Row.v4(anyAddress(), 7, 60));
    admit(1, flood, Stream.of("SELECT dst_ip HAVING COUNT(DISTINCT src_ip) > 2000 WITHIN 30%"));

    run(flood, 1);

    assertThat(merge.merge().getFirst().traffic().total()).isCloseTo(700_000, withinPercentage(5));
  }

  /** Each switch has its own sources of the key, or all have the same. */
  @ParameterizedTest
  @CsvSource({
    "4, 175000, false, 0",
    "32, 22000, false, 0",
    "64, 11000, false, 0",
    "2, 700000, true, 0",
    "1, 700000, false, 700000"
  })
  void soDoesOneWhoseHugeKeyIsAtManySwitchesOrAmongOthers(
      int fleet, int sources, boolean same, int otherPairs) {
    List<Row> shared = rows(same ? sources : 0, () -> Row.v4(anyAddress(), 7, 60));
    IntFunction<List<Row>> flood =
        id ->
            Stream.of(
                    same ? shared : rows(sources, () -> Row.v4(anyAddress(), 7, 60)),
                    rows(otherPairs, () -> Row.v4(anyAddress(), random.nextLong(8, 20_000), 60)))
                .flatMap(List::stream)
                .toList();
    admit(fleet, flood, Stream.of("SELECT dst_ip HAVING COUNT(DISTINCT src_ip) > 2000 WITHIN 30%"));

    run(flood, fleet);

    Answer answer = merge.merge().getFirst();
    Answer.Traffic traffic = answer.traffic();
    long atEach = (long) sources + otherPairs;
    assertThat(traffic.total())
        .isCloseTo(fleet * atEach, withinPercentage(8))
        .isGreaterThanOrEqualTo((long) answer.keys().getFirst().lower());
    assertThat(traffic.busiestSwitch()).isCloseTo(atEach, withinPercentage(12));
    assertThat(AnswerJson.parse(AnswerJson.write(answer)).traffic()).isEqualTo(traffic);
  }

  @Test
  void aFloodOfSmallPacketsIsCountedInTimeAsAsked() {
    assertThat(degradedBySmallPackets(12_000_000, "1%")).isEmpty();
    assertThat(admitted).hasSizeGreaterThanOrEqualTo(10);
  }

  @Test
  void aFloodOfSmallPacketsThatComesInHalfASecondIsCountedInTimeAsAsked() {
    burst = Collections.nCopies(12_000_000, Row.v4(1, 7, 40));
    burstStep = STEPS - 1;
    assertThat(degradedBySmallPackets(0, "1%")).isEmpty();
  }

  /** A flooded switch presumes more only of a share of the whole traffic. */
  @Test
  @ExpectedToFail(
      value = "S-102: no time is reserved for over 2.5 million packets a second on one thread",
      withExceptions = AssertionError.class)
  void sharesOfMatchedBytesAreCountedInTimeThroughAFloodThatComesInHalfASecond() {
    burst = Collections.nCopies(12_000_000, Row.v4(1, 7, 40));
    burstStep = STEPS - 1;
    assertThat(degradedBySmallPackets(0, "1% OF matched")).isEmpty();
  }

  private List<String> degradedBySmallPackets(int packets, String share) {
    admit(
        1,
        id -> rows(500_000, () -> Row.v4(random.nextLong(100), 7, 1_400)),
        withOwnFilters("SUM(bytes) > " + share + " WITHIN 10%"));
    takesTime = true;
    return degradedInside(id -> Collections.nCopies(packets, Row.v4(1, 7, 40)), 1);
  }

  @Test
  void anIdleNetworkPromisesNoMorePacketsThanASwitchHasTimeFor() {
    admit(1, id -> List.of(), withOwnFilters("SUM(packets) > 90% WITHIN 1%").limit(18));
    double least = admitted.stream().mapToDouble(one -> one.envelope().total()).min().orElseThrow();
    takesTime = true;

    assertThat(admitted).hasSize(18);
    assertThat(
            degradedInside(
                id -> Collections.nCopies((int) Math.min(least, 12e6), Row.v4(1, 7, 40)), 1))
        .isEmpty();
  }

  @Test
  void anIdleNetworksEnvelopeHasOnlyThePairsThatCanBeCountedAsAsked() {
    String form = "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 20 WITHIN 1%% DELTA %s";
    admit(16, id -> List.of(), Stream.of("1e-9", "1e-6").map(form::formatted));

    assertThat(admitted.getLast().envelope().total()).isGreaterThan(20_000);
    assertThat(admitted)
        .allMatch(one -> CostModel.bestEpsilon(one.query(), one.envelope().total()) <= 0.01);
  }

  @Test
  void anEnvelopeCoversAPortScan() {
    List<Row> traffic = new ArrayList<>(scans(250_000));
    for (int port = 1; port <= 65_535; port++) {
      traffic.add(new Row(0, 1, 0, 2, Header.of(false, 40_000, port, 6, 2), 1, 100));
    }
    Query ports =
        QueryText.parse(
            "SELECT src_ip WHERE proto = 6 HAVING COUNT(DISTINCT dst_port) > 1000 WITHIN 50%");
    admit(1, id -> traffic, Stream.of());

    for (int trial = 0; trial < 5; trial++) {
      run(id -> traffic, 1);
      assertThat(policyOnLastEpoch().assess(ports, catalog()).envelope().total())
          .isGreaterThanOrEqualTo(65_535);
    }
  }

  @Test
  void aCustomersEnvelopeCoversItsTunnel() {
    long tunnelBytes = 625_000_000;
    List<Row> traffic = new ArrayList<>(rows(100_000, () -> Row.v4(anyAddress(), 7, 14_000)));
    for (long customer = 1; customer <= 20; customer++) {
      long host = customer << 24;
      traffic.addAll(rows(500, () -> Row.v4(anyAddress(), host, 14_000)));
      traffic.add(new Row(0, 1, 0, host, Header.of(false, 0, 0, 50, 0), 440_000, tunnelBytes));
    }
    String form =
        "SELECT src_ip WHERE dst_ip = %d.0.0.0/8 HAVING SUM(bytes) > 5%% OF matched WITHIN 20%%";
    admit(1, id -> traffic, IntStream.rangeClosed(1, 20).mapToObj(form::formatted));
    checkPremise(!admitted.isEmpty());

    assertThat(admitted)
        .extracting(query -> query.envelope().total())
        .allMatch(total -> total >= (double) tunnelBytes);
  }

  @Test
  void smallFlowsToOneServerDoNotLowerThePriceOfAWindow() {
    assertWindowCostsAsMuchBeside(100_000);
  }

  @Test
  void smallFlowsThatFillTheSampleDoNotLowerThePriceOfAWindow() {
    assertWindowCostsAsMuchBeside(2_000_000);
  }

  private void assertWindowCostsAsMuchBeside(int smallFlows) {
    List<Row> traffic = new ArrayList<>(rows(600, () -> Row.v4(1, anyAddress(), 3_500_000)));
    Query window = QueryText.parse("SELECT dst_ip HAVING SUM(bytes) > 1% OVER 5m WITHIN 10%");
    admit(1, id -> traffic, Stream.of());
    long alone = windowBytes(window);

    traffic.addAll(Collections.nCopies(smallFlows, Row.v4(1, 7, 40)));
    run(id -> traffic, 1);

    assertThat(windowBytes(window)).isGreaterThan(alone / 2);
  }

  private long windowBytes(Query query) {
    return policyOnLastEpoch()
        .assess(query, catalog())
        .cost()
        .toArray()[Budget.WINDOW_MEMORY.ordinal()];
  }

  /** Fails in a way that no marked test expects. */
  private static void checkPremise(boolean holds) {
    if (!holds) {
      throw new IllegalStateException("the test no longer stages its case");
    }
  }

  private List<Row> scans(int count) {
    return rows(count, () -> Row.v4(random.nextLong(1 << 14) * 65_537, anyAddress(), 60));
  }

  private List<Row> fewSources(int id) {
    return rows(20_000, () -> Row.v4(((id + 1L) << 24) + random.nextInt(200), 7, 500));
  }

  private static Stream<String> sourcesAboveAShare() {
    return withOwnFilters("SUM(packets) > 0.1% WITHIN 5%");
  }

  /** Each has a filter of its own, which all traffic passes. */
  private static Stream<String> withOwnFilters(String condition) {
    return IntStream.range(3, 103)
        .mapToObj(n -> "SELECT src_ip WHERE src_port < " + n + " HAVING " + condition);
  }

  private long anyAddress() {
    return random.nextLong(1L << 32);
  }

  private static List<Row> rows(int count, Supplier<Row> each) {
    return Stream.generate(each).limit(count).toList();
  }

  /** Offers the queries after one calm epoch, and runs another with those that fit. */
  private void admit(int fleet, IntFunction<List<Row>> calm, Stream<String> queries) {
    switches = fleet;
    for (int id = 0; id < fleet; id++) {
      int device = id;
      meters.add(
          new Meter(
              id,
              (unused, frame, last) -> merge.add(device, frame),
              random.split(),
              inputRate > 1));
    }
    run(calm, fleet);
    AdmissionPolicy policy = policyOnLastEpoch();
    for (Query query : queries.map(QueryText::parse).toList()) {
      if (policy.assess(query, catalog()) instanceof Verdict.Admitted verdict) {
        long number = admitted.size() + 1L;
        Plan sharing = verdict.ownMeasurement() ? Plan.NONE : catalog().plan();
        admitted.add(
            new PlannedQuery(
                number,
                query,
                Planner.measurementFor(query, number, sharing),
                verdict.envelope(),
                epoch,
                PlannedQuery.STANDING,
                number + 1,
                number + 1));
      }
    }
    run(calm, fleet);
  }

  private AdmissionPolicy policyOnLastEpoch() {
    List<TrafficStats> stats =
        IntStream.range(0, switches)
            .mapToObj(
                id ->
                    TrafficStatsCodec.decode(
                        TrafficStatsCodec.put(quality().sampling(), meters.get(id).stats())
                            .setDevice(id)
                            .build()))
            .toList();
    AdmissionPolicy policy = new AdmissionPolicy(AdmissionSettings.withHeadroom(2));
    policy.refresh(stats, catalog());
    return policy;
  }

  private Catalog catalog() {
    Plan plan = new Plan(admitted.size() + 1L, 1, 0, 7, switches, admitted);
    return new Catalog(plan, DeviceSet.parse("0-" + (switches - 1)), List.of(), Set.of());
  }

  private List<String> degradedInside(IntFunction<List<Row>> traffic, int survivors) {
    run(traffic, survivors);
    List<Answer> answers = merge.merge();
    assertThat(answers).hasSameSizeAs(admitted).allMatch(this::isInside);
    if (takesTime) {
      assertThat(meters.getFirst().stats().getThrottled()).as("sums that gave way").isZero();
    }
    return answers.stream()
        .filter(answer -> answer.status() != Answer.Status.OK)
        .map(answer -> "epsilon " + answer.epsilon() + ": " + answer.reason())
        .toList();
  }

  private boolean isInside(Answer answer) {
    Envelope envelope = admitted.get((int) answer.query() - 1).envelope();
    return answer.traffic().total() <= envelope.total()
        && answer.traffic().busiestSwitch() <= envelope.busiestSwitch();
  }

  private InputQuality quality() {
    return inputRate == 1
        ? InputQuality.EXACT
        : new InputQuality(
            true,
            new InputSampling(
                inputRate, InputSampling.JUMBO_PACKET_BYTES, jumboBytes, lostSamples * inputRate));
  }

  /** How many of so many records come before the step. */
  private int before(int step, int records) {
    double part = firstStepPart + (1 - firstStepPart) * (step - 1) / (STEPS - 1);
    return step == 0 ? 0 : (int) Math.round(part * records);
  }

  private void measure(Meter meter, List<Row> rows, int step) {
    if (!takesTime) {
      Pipeline.measure(meter, rows, null);
      return;
    }
    BatchSampler sampler = new BatchSampler(random.split());
    PreparedBatch prepared = new PreparedBatch();
    long first = meter.records();
    Pipeline.inBatches(
        rows,
        batch -> {
          double steps = step + (double) (meter.records() - first) / rows.size();
          meter.prepare(batch, sampler, prepared);
          meter.measure(batch, 0, batch.size, prepared);
          meter.spend(
              39L * batch.size + 53L * prepared.selection.sumCount,
              (int) (steps * Epochs.LENGTH_MS / STEPS));
        });
  }

  /** One epoch, at whose close all but the first so many switches die. */
  private void run(IntFunction<List<Row>> traffic, int survivors) {
    Catalog catalog = catalog();
    merge = new LocalMerge(epoch, catalog, 2, 1);
    List<List<Row>> rows = IntStream.range(0, switches).mapToObj(traffic).toList();
    for (int id = 0; id < switches; id++) {
      meters.get(id).open(epoch, catalog.plan(), compiler.compile(catalog.plan(), epoch, id));
    }
    for (int step = 0; step < STEPS; step++) {
      Tuning tuning = tuner.tuning(Epochs.startMs(epoch) + step * Epochs.LENGTH_MS / STEPS);
      int elapsedMs = (step + 1) * Epochs.LENGTH_MS / STEPS - 1;
      for (int id = 0; id < switches; id++) {
        Meter meter = meters.get(id);
        int size = rows.get(id).size();
        meter.tune(tuning);
        measure(meter, rows.get(id).subList(before(step, size), before(step + 1, size)), step);
        if (id == 0 && step == burstStep && !burst.isEmpty()) {
          measure(meter, burst, step);
        }
        meter.observe(elapsedMs, 0);
        Progress progress = meter.progress(elapsedMs);
        if (progress != null) {
          tuner.hearSwitch(id, progress);
        }
      }
    }
    meters.subList(0, survivors).forEach(meter -> meter.seal(quality()));
    epoch++;
  }
}
