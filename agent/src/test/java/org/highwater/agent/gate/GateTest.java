package org.highwater.agent.gate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.agent.count.account.BatchTotals;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.agent.sample.Draws;
import org.highwater.agent.sample.PairHashSampler;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.agent.stats.FlowSample;
import org.highwater.agent.stats.MixSample;
import org.highwater.agent.stats.TrafficSamples;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Field;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gate and its queue, against a sampler that sees every record with the same draws. */
class GateTest {
  private static final long UNTIL_MS = 5_000;
  private static final int QUEUE_BYTES = 3_000_000;
  private static final long V6_HOME = 0x2001_0db8_0000_0000L;
  private static final long V4_HOME = 0xc633_6400L;
  private static final long[] NO_EARLY_NOTICES = {};

  private static final List<String> FILTERS =
      List.of(
          "",
          "'proto': [17]",
          "'dst_ip': ['198.51.100.7/32', '2001:db8::7/128']",
          "'dst_ip': ['198.51.100.0/28', '2001:db8::/126'], 'src_port': [[0, 20000]]",
          "'src_ip': ['10.0.0.0/7', '2001:db8::/33'], 'dst_port': [443]",
          "'tcp_flags': {'mask': 258, 'value': 2}",
          "'not': {'src_ip': ['198.51.100.0/29']}",
          "'dst_ip': ['@customers']",
          "'in_if': [3]");

  private static final List<String> MEASURES =
      List.of(
          "'bytes'",
          "'packets'",
          "{'distinct': ['src_ip']}",
          "{'distinct': ['src_ip/16']}",
          "{'distinct': ['src_port']}",
          "{'distinct': ['src_ip', 'in_if']}");

  private static final List<String> KEYS = List.of("dst_ip", "dst_ip/24", "dst_ip@customers");

  private static final PrefixList CUSTOMERS =
      PrefixList.of(
          Map.of(
              new Prefix(false, 0, V4_HOME, 29), "one", new Prefix(true, V6_HOME, 0, 125), "two"));

  private SplittableRandom random = new SplittableRandom(1);
  private final PacketQueue queue = new PacketQueue(QUEUE_BYTES);
  private final TrafficSamples samples = new TrafficSamples(new SplittableRandom(2));
  private final Gate gate = new Gate(queue, () -> this.epoch, new SplittableRandom(3));

  /** The gate's own seeds, one for each parcel. */
  private final SplittableRandom seeds = new SplittableRandom(3).split();

  /** What the gate has taken, and the meter has not yet accounted for. */
  private final Deque<RecordBatch> taken = new ArrayDeque<>();

  private final BatchSampler sampler = new BatchSampler(new SplittableRandom(4));
  private final TrafficTotals trueTotals = new TrafficTotals();
  private final TrafficTotals counted = new TrafficTotals();
  private final LongStream.Builder trueSamples = LongStream.builder();
  private final LongStream.Builder samplesTaken = LongStream.builder();
  private GatedEpoch epoch;
  private SamplingRules rules;
  private long passed;
  private long unseen;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noSampleIsLostAndNoTotalDiffersInCalmOrFlood(long seed) {
    random = new SplittableRandom(seed);
    open(randomPlan());
    boolean floodIsV6 = seed % 2 == 0;
    for (int number = 0; number < 2_000; number++) {
      if (number % 400 == 0) {
        sampleLess();
      }
      if (number == 50 || number == 400) {
        caughtUp();
      }
      // The calm ones fill a parcel too, and so make the gate try an example in vain.
      take(batch(number < 400 ? 0 : 0.95, floodIsV6, number % 97 == 0));
    }
    caughtUp();

    assertThat(counted.words()).isEqualTo(trueTotals.words());
    assertThat(epoch.arrived(counted).words()).isEqualTo(trueTotals.words());
    assertThat(samplesTaken.build().sorted().toArray())
        .hasSizeGreaterThan(1_000)
        .isEqualTo(trueSamples.build().sorted().toArray());
    assertThat(passed + unseen).as("not stopped").isLessThan(trueTotals.records * 3 / 4);
  }

  @Test
  void batchesOutsideTheOpenEpochGoThroughUnchangedAndSoDoAllAfterItsEnd() {
    open(randomPlan());
    sampleLess();
    for (int number = 0; number < 600; number++) {
      RecordBatch batch = batch(0, false, number % 3 == 0);
      batch.timeMs[0] = number == 0 ? UNTIL_MS : number % 2;
      take(batch);
    }
    caughtUp();

    assertThat(unseen).isEqualTo(trueTotals.records).isPositive();
  }

  @Test
  void whatAnEarlyNoticeSamplesPassesThoughItsSumWouldNotSampleIt() {
    open(randomPlan());
    CompiledPlan plan = rules.compiled;
    rules =
        rules
            .with(rules.thresholds.raised(slot -> 1e12), false)
            .withPairCuts(new long[plan.pairs.length]);
    SamplingThresholds ofNotices = new SamplingThresholds(plan).raised(slot -> 900);
    epoch.follow(rules, IntStream.range(0, plan.sums.length).mapToLong(ofNotices::of).toArray());
    rules = rules.with(ofNotices, false);
    for (int number = 0; number < 20; number++) {
      take(batch(0, false, false));
    }
    caughtUp();

    assertThat(samplesTaken.build().sorted().toArray())
        .hasSizeGreaterThan(1_000)
        .isEqualTo(trueSamples.build().sorted().toArray());
  }

  @Test
  void loadSheddingSeesTheTotalsThatStillWait() {
    open(randomPlan());
    sampleLess();
    RecordBatch batch = batch(0, false, false);
    batch.timeMs[batch.size - 1] = 70;
    take(batch);
    gate.caughtUp();

    assertThat(counted.records).isZero();
    assertThat(epoch.arrived(counted).records).isEqualTo(batch.size);
    assertThat(epoch.arrivedMs()).isEqualTo(70);
  }

  @ParameterizedTest(name = "IPv6: {0}")
  @ValueSource(booleans = {false, true})
  void packetsThatComeAFewAtATimeFindTheRoomThatAdmissionCountsOn(boolean v6) {
    open(randomPlan());
    epoch.follow(rules, NO_EARLY_NOTICES);
    RecordBatch few = new RecordBatch();
    for (int row = 0; row < 50; row++) {
      add(few, Header.of(v6, 9, 443, Header.UDP, 0), 0, 7, 1, 60);
    }
    int held = 0;
    for (; gate.hasRoom(); held += few.size) {
      gate.take(few);
      gate.rest();
    }

    assertThat(held).isGreaterThan(v6 ? Budgets.queuedRecords(QUEUE_BYTES) : QUEUE_BYTES / 22);
  }

  @Test
  void aSmallParcelIsHeldBackOnlyWhileTheMeterHasOtherWork() {
    open(randomPlan());
    sampleLess();
    take(batch(0, false, false));
    assertThat(gate.rest()).isTrue();
    take(batch(0, false, false));
    assertThat(gate.rest()).isFalse();
    drain();
    assertThat(gate.rest()).isTrue();
    drain();

    assertThat(taken).isEmpty();
    assertThat(counted.words()).isEqualTo(trueTotals.words());
  }

  @Test
  void aParcelsTotalsAreCountedInStepWithItsRecords() {
    open(randomPlan());
    epoch.follow(rules, NO_EARLY_NOTICES);
    for (int number = 0; number < 100; number++) {
      take(batch(0, false, false));
    }
    gate.caughtUp();
    long records = epoch.arrived(counted).records;
    RecordBatch batch = new RecordBatch();
    GatedRows rows = new GatedRows();
    queue.read(batch, rows);
    double recordsARow = (double) records / rows.parcelRows;

    for (long read = batch.size; batch.size > 0; queue.read(batch, rows), read += batch.size) {
      epoch.takeTotals(rows, counted);
      assertThat(counted.records / recordsARow).isBetween(read - 1.0, read + 1_024.0);
    }
    assertThat(counted.records).isEqualTo(records);
  }

  @Test
  void aLoneFilteredCountPassesLittleOfAFloodThatItHardlySamples() {
    open(planOf(List.of(query("src_ip", "{'distinct': ['dst_port']}", "'dst_port': [443]"))));
    sampleLess();
    for (int number = 0; number < 20; number++) {
      take(batch(1, false, false));
    }
    caughtUp();

    assertThat(passed).isLessThan(trueTotals.records / 4);
  }

  @Test
  void rulesThatSampleMoreThanEarlierOnesBreakTheEpoch() {
    open(randomPlan());
    SamplingRules first = rules;
    sampleLess();
    assertThat(epoch.isBroken()).isFalse();

    epoch.follow(first, NO_EARLY_NOTICES);

    assertThat(epoch.isBroken()).isTrue();
  }

  @Test
  void aParcelOfAnEpochThatWasGivenUpIsRefused() {
    open(randomPlan());
    sampleLess();
    take(batch(0, false, false));
    gate.caughtUp();
    open(rules.compiled);
    GatedRows rows = new GatedRows();
    queue.read(new RecordBatch(), rows);

    assertThat(epoch.takeTotals(rows, counted)).isFalse();
  }

  @Test
  void theSamplesForAdmissionAreOfAllRecordsAndNotOfThoseThatPassed() {
    open(randomPlan());
    sampleLess();
    TrafficSamples alone = new TrafficSamples(new SplittableRandom(2));
    alone.open(0, 0, 1);
    FlowSample.Rows thinned = new FlowSample.Rows();
    for (int number = 0; number < 200; number++) {
      RecordBatch batch = batch(0.5, false, false);
      alone.thin(batch, 0, batch.size, thinned);
      alone.offer(batch, 0, batch.size, thinned, random);
      take(batch);
    }
    StatsMessage.Builder gated = StatsMessage.newBuilder();
    StatsMessage.Builder expected = StatsMessage.newBuilder();
    samples.addTo(gated, 1);
    alone.addTo(expected, 1);

    // Half the records are the flood's, of 46 bytes, which a sum of bytes seldom samples.
    assertThat(gated.getSampleList().stream().filter(word -> word == 46).count())
        .isBetween(150L, 250L);
    assertThat(gated.clearSample().build()).isEqualTo(expected.clearSample().build());
  }

  private CompiledPlan randomPlan() {
    List<Query> queries = new ArrayList<>();
    for (int number = 0; number < 24; number++) {
      queries.add(
          query(pick(KEYS), number < 4 ? MEASURES.get(number % 2) : pick(MEASURES), pick(FILTERS)));
    }
    return planOf(queries);
  }

  private static Query query(String key, String measure, String filter) {
    String json =
        "{'key': ['%s'], 'measure': %s, 'filter': {%s}, 'threshold': {'absolute': 2000}, 'epsilon': 0.2}"
            .formatted(key, measure, filter);
    return QueryJson.parse(json.replace('\'', '"').getBytes(UTF_8));
  }

  private static CompiledPlan planOf(List<Query> asked) {
    List<PlannedQuery> queries = new ArrayList<>();
    for (Query query : asked) {
      int number = queries.size();
      queries.add(
          new PlannedQuery(
              number,
              query,
              Planner.measurementFor(query, number, Plan.NONE),
              new Envelope(1e6, 1e6),
              0,
              PlannedQuery.STANDING,
              1,
              1));
    }
    return new CompiledPlan(queries, unused -> 0, 1, Map.of("customers", CUSTOMERS), List.of());
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void open(CompiledPlan plan) {
    samples.open(0, 0, 1);
    trueTotals.open(plan);
    counted.open(plan);
    epoch = new GatedEpoch(plan, samples, new MixSample(), 0, UNTIL_MS);
    rules =
        new SamplingRules(
            0,
            plan,
            new SamplingThresholds(plan),
            PairHashSampler.secretsOf(random.nextLong()),
            PairHashSampler.secretsOf(random.nextLong()),
            false);
  }

  private void sampleLess() {
    CompiledPlan plan = rules.compiled;
    long[] cuts =
        LongStream.of(rules.shapes.cuts)
            .map(cut -> Math.min(cut, (1L << 62) / random.nextInt(20, 200)))
            .toArray();
    rules =
        rules
            .with(
                rules.thresholds.raised(
                    slot -> (plan.sums[slot].countsBytes() ? 500 : 1) * random.nextInt(20, 200)),
                false)
            .withPairCuts(cuts);
    epoch.follow(rules, NO_EARLY_NOTICES);
  }

  /**
   * @param odd whether some records are trains, or have rare flags, interfaces or routing fields
   */
  private RecordBatch batch(double floodPart, boolean floodIsV6, boolean odd) {
    RecordBatch batch = new RecordBatch();
    for (int left = random.nextInt(4) == 0 ? random.nextInt(1, 257) : 256; left > 0; left--) {
      if (random.nextDouble() < floodPart) {
        long header = Header.of(floodIsV6, random.nextInt(19_000, 65_536), 443, Header.TCP, 2);
        add(batch, header, random.nextLong(), 7, 1, 46);
        continue;
      }
      boolean rare = odd && random.nextInt(20) == 0;
      long header =
          Header.of(
              random.nextInt(3) == 0,
              random.nextInt(65_536),
              440 + random.nextInt(5),
              random.nextBoolean() ? Header.TCP : Header.UDP,
              random.nextInt(rare ? 512 : 4));
      long packets = rare ? random.nextInt(100) : 1;
      add(batch, header, 0, random.nextInt(20), packets, packets * random.nextInt(60, 1_500));
      if (rare) {
        batch.setLastInIf(random.nextInt(5));
        batch.setLast(pick(Field.ROUTING), random.nextInt());
      }
    }
    return batch;
  }

  /** A source of 0 stands for one near the destinations. */
  private void add(RecordBatch to, long header, long forged, int host, long packets, long bytes) {
    int near = random.nextInt(20);
    if (Header.isV6(header)) {
      to.add(1, forged == 0 ? V6_HOME : forged, near, V6_HOME, host, header, packets, bytes);
    } else {
      long source = forged == 0 ? V4_HOME + near : forged >>> 32;
      to.add(1, 0, source, 0, V4_HOME + host, header, packets, bytes);
    }
  }

  private void take(RecordBatch batch) {
    if (!gate.hasRoom()) {
      drain();
      assertThat(gate.hasRoom()).isTrue();
    }
    taken.add(batch);
    gate.take(batch);
  }

  private void caughtUp() {
    gate.caughtUp();
    drain();
    assertThat(taken).isEmpty();
  }

  private void drain() {
    RecordBatch batch = new RecordBatch();
    GatedRows rows = new GatedRows();
    for (queue.read(batch, rows); batch.size > 0; queue.read(batch, rows)) {
      if (rows.draws() == null) {
        RecordBatch original = taken.remove();
        assertThat(fingerprints(batch)).isEqualTo(fingerprints(original));
        assertThat(batch.timeMs)
            .startsWith(LongStream.of(original.timeMs).limit(batch.size).toArray());
        select(batch, new long[RecordBatch.CAPACITY], counted, LongStream.builder());
        select(original, new long[RecordBatch.CAPACITY], trueTotals, LongStream.builder());
        unseen += batch.size;
        continue;
      }
      if (rows.parcelRows > 0) {
        assertThat(counted.words()).isEqualTo(trueTotals.words());
        TrafficTotals ofParcel = new TrafficTotals();
        ofParcel.open(rules.compiled);
        ofParcel.addWords(rows.totals, 1);
        selectWholeParcel(ofParcel.records);
      }
      assertThat(epoch.takeTotals(rows, counted)).isTrue();
      select(batch, rows.draws(), null, samplesTaken);
      passed += batch.size;
    }
  }

  private void selectWholeParcel(long records) {
    long seed = seeds.nextLong();
    long[] draws = new long[RecordBatch.CAPACITY];
    for (int ticket = 0; ticket < records; ) {
      RecordBatch original = taken.remove();
      Draws.drawAll(seed, ticket, 0, original.size, draws);
      select(original, draws, trueTotals, trueSamples);
      ticket += original.size;
    }
  }

  /** Notes each sample as a hash of its record, its measurement, and what it counts as. */
  private void select(
      RecordBatch batch, long[] draws, TrafficTotals totals, LongStream.Builder found) {
    SampledBatch selection = new SampledBatch();
    sampler.select(batch, 0, batch.size, draws, rules, selection);
    long[] records = fingerprints(batch);
    for (int i = 0; i < selection.sumCount; i++) {
      int item = selection.sums[i];
      found.add(hash(records[item >>> 1 & 0xff], item >>> 9, selection.sumWeights[i]));
    }
    for (int i = 0; i < selection.pairCount; i++) {
      int item = selection.pairs[i];
      found.add(hash(records[item & 0xff], ~(item >>> 8), selection.hashes[i]));
    }
    if (totals != null) {
      BatchTotals all = new BatchTotals();
      all.addUp(batch, 0, batch.size);
      totals.addAll(all.records, all.bytes, all.packets);
      totals.add(batch, all, selection);
    }
  }

  private static long[] fingerprints(RecordBatch batch) {
    long[] all = new long[batch.size];
    for (int row = 0; row < batch.size; row++) {
      all[row] = hash(batch.srcHigh[row], batch.srcLow[row], batch.dstHigh[row], batch.dstLow[row]);
      all[row] = hash(all[row], batch.header[row], batch.packets[row], batch.bytes[row]);
      for (Field field : Field.COLUMNS) {
        all[row] = hash(all[row], batch.shows(field, row) ? batch.column(field)[row] : -1L << 32);
      }
    }
    return all;
  }

  private static long hash(long... words) {
    return LongStream.of(words).reduce(0, Hashing::chain);
  }
}
