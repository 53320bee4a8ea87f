package org.highwater.aggregation.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.Contributor;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.rows.KeyHash;
import org.highwater.aggregation.rows.Schema;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.PairPacker;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.message.MergeMessage;

/** Holds the merge across coordinators to a plain map of sets on one machine. */
class MergeTest {
  private static final long EPOCH = 20;
  private static final long ID = 3;
  private static final int SWITCHES = 12;
  private static final int FLEET = 200;
  private static final String SOURCE = "['src_ip']";
  private static final String BOTH = "['src_ip', 'dst_ip']";
  private static final String DISTINCT = "{'distinct': ['dst_port']}";
  private static final String BYTES = "'bytes'";

  @Property(tries = 300, seed = "1")
  @Tag("slow")
  void countsExactlyWhatTheContributorsReported(@ForAll long seed) {
    Random random = new Random(seed);
    int level = random.nextInt(600);
    boolean distinct = random.nextInt(3) > 0;
    long quantum = distinct ? 1 : 1L << random.nextInt(45);
    double scale = distinct ? 1 / PairSampling.COMPACT.probability(level) : quantum;
    Epoch epoch =
        new Epoch(
            random.nextBoolean() ? SOURCE : BOTH,
            distinct ? DISTINCT : BYTES,
            (long) (scale * (1 + random.nextInt(30))),
            random);
    LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, 1 + random.nextInt(5), seed);
    for (int device = 0; device < SWITCHES; device++) {
      epoch.report(
          merge, device, random.nextInt(400), level + 40 * (random.nextInt(8) / 7), quantum);
      if (random.nextInt(4) == 0) {
        merge.sortAhead();
      }
    }

    do {
      int absent = random.nextInt(2 * SWITCHES);
      epoch.check(merge, device -> device != absent);
    } while (random.nextBoolean());
  }

  @Example
  void aLargeMeasurementIsDividedAmongThreadsAndReducers() {
    for (String measure : List.of(DISTINCT, BYTES)) {
      Epoch epoch = new Epoch(BOTH, measure, measure.equals(BYTES) ? 200 : 5_000, new Random(2));
      ChunkPool pool = new ChunkPool(Long.MAX_VALUE);
      try (LocalMerge merge =
          new LocalMerge(EPOCH, epoch.catalog, 3, 5, pool, ForkJoinPool.commonPool(), 4)) {
        for (int device = 0; device < SWITCHES; device++) {
          epoch.report(merge, device, 60_000, 200, 1);
        }
        assertThat(epoch.check(merge, device -> device > 0).keys()).hasSizeGreaterThan(100);
      }
      assertThat(pool.usedBytes()).as("every chunk is back in the pool").isZero();
    }
  }

  /** With enough rows for three generations of partitions. One sorted switch may be left out. */
  @Property(tries = 16, seed = "1")
  @Tag("slow")
  void sortingAheadChangesNoAnswer(@ForAll long seed) {
    Random random = new Random(seed);
    boolean distinct = random.nextInt(4) > 0;
    // With the larger step most rows end up above the cut.
    int step = random.nextBoolean() ? 2 : 20;
    Epoch epoch =
        new Epoch(
            random.nextBoolean() ? SOURCE : BOTH,
            distinct ? DISTINCT : BYTES,
            distinct ? 5_000 : 200,
            random);
    LocalMerge merge =
        new LocalMerge(
            EPOCH,
            epoch.catalog,
            1 + random.nextInt(2),
            seed,
            ChunkPool.offHeap(1 << 27),
            ForkJoinPool.commonPool(),
            4);
    for (int device = 0; device < SWITCHES; device++) {
      epoch.report(merge, device, 20_000, 200 + step * random.nextInt(device + 1), 1);
      if (random.nextInt(3) == 0) {
        merge.sortAhead();
      }
    }
    int absent = random.nextInt(SWITCHES);
    epoch.check(merge, device -> device != absent);
    merge.sortAhead();
    epoch.check(merge, device -> device <= absent);
  }

  /**
   * The last two switches repeat coupons on both sides of the combining, which may have guessed at
   * another level or switch.
   */
  @Property(tries = 16, seed = "1")
  @Tag("slow")
  void combiningCouponsAheadChangesNoAnswer(@ForAll long seed) {
    checkWithLateCoupons(seed, LocalMerge::sortAhead);
  }

  /**
   * A key then has sets from before the close and from after it, which sorting alone does not
   * cause.
   */
  @Example
  void couponsThatWereCombinedAheadAreTheOnesSent() {
    assertThat(checkWithLateCoupons(1, LocalMerge::sortAhead).all())
        .isGreaterThan(checkWithLateCoupons(1, LocalMerge::decode).all());
  }

  @Example
  void mostCouponsLeaveBeforeTheCandidatesAreKnown() {
    CountBytes sent = checkWithLateCoupons(1, LocalMerge::sortAhead);
    assertThat(sent.early()).isGreaterThan(sent.all() * 3 / 4);
  }

  @Example
  void couponsThatLeftBeforeTheCloseAreNotSentAgain() {
    assertThat(checkWithLateCoupons(1, MergeTest::sendSetsAhead).all())
        .isLessThan(checkWithLateCoupons(1, LocalMerge::sortAhead).all() / 4);
  }

  @Example
  void couponsThatWereLostBeforeTheCloseAreSentWithTheCounts() {
    assertThat(checkWithLateCoupons(1, MergeTest::sendSetsAheadAndLoseSome).all())
        .isGreaterThan(2 * checkWithLateCoupons(1, MergeTest::sendSetsAhead).all());
  }

  @Property(tries = 8, seed = "1")
  @Tag("slow")
  void sendingCouponsAheadChangesNoAnswer(@ForAll long seed) {
    checkWithLateCoupons(seed, MergeTest::sendSetsAhead);
    checkWithLateCoupons(seed, MergeTest::sendSetsAheadAndLoseSome);
  }

  private static void sendSetsAhead(LocalMerge merge) {
    merge.sortAhead();
    merge.sendSetsAhead();
  }

  private static void sendSetsAheadAndLoseSome(LocalMerge merge) {
    sendSetsAhead(merge);
    merge.loseSetsAhead(0);
  }

  private record CountBytes(long early, long all) {}

  /** Returns the bytes of the counts in the merge of all switches. */
  private static CountBytes checkWithLateCoupons(long seed, Consumer<LocalMerge> beforeTheClose) {
    Random random = new Random(seed);
    Epoch epoch = new Epoch(random.nextBoolean() ? SOURCE : BOTH, DISTINCT, 400, random);
    LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, 1 + random.nextInt(2), seed);
    for (int device = 0; device < SWITCHES - 2; device++) {
      epoch.report(merge, device, 12_000, 32, 1);
    }
    merge.merge();
    List<Runnable> afterwards = new ArrayList<>();
    for (int id = SWITCHES - 2; id < SWITCHES; id++) {
      int device = id;
      List<byte[]> frames = new ArrayList<>();
      epoch.report(frames::add, device, 14_000, 32 + 3 * random.nextInt(2), 1);
      int early = random.nextInt(frames.size());
      frames.subList(0, early).forEach(frame -> merge.add(device, frame));
      afterwards.add(() -> frames.forEach(frame -> merge.add(device, frame)));
    }
    beforeTheClose.accept(merge);
    afterwards.forEach(Runnable::run);

    assertThat(epoch.check(merge, _ -> true).keys()).hasSizeGreaterThan(10);
    long early = merge.sentBytes().getOrDefault(MergeMessage.StepCase.EARLY_COUNTS, 0L);
    long bytes = requireNonNull(merge.sentBytes().get(MergeMessage.StepCase.COUNTS));
    int absent = random.nextInt(SWITCHES);
    epoch.check(merge, device -> device != absent);
    epoch.check(merge, device -> device < SWITCHES - 1);
    return new CountBytes(early, early + bytes);
  }

  @Example
  void aDegradedDistinctCountListsNoKeyOfAFewCouponsAndItsBoundSaysSo() {
    Epoch epoch = new Epoch(SOURCE, DISTINCT, 600, new Random(8));
    LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, 2, 5);
    for (int device = 0; device < SWITCHES; device++) {
      epoch.report(merge, device, 5_000, 192, 1);
    }

    Answer answer = epoch.check(merge, _ -> true);

    Answer.ListedKey lightest = answer.keys().getLast();
    assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(Math.round(lightest.estimate() * epoch.sampling.reportedPart(192))).isEqualTo(6);
    assertThat((1 + answer.epsilon()) * 600)
        .as("the most that an unlisted key can have")
        .isBetween(0.9 * lightest.upper(), lightest.upper());
  }

  /** As when spare copies from before the fleet was thinned are decoded after a failover. */
  @Example
  void pairsAboveTheMajoritysCutAreNotDecodedAndNoAnswerCountsOnThem() {
    Epoch epoch = new Epoch(SOURCE, DISTINCT, 300, new Random(7), FLEET);
    LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, 1, 5);
    for (int device = 0; device < FLEET; device++) {
      epoch.report(merge, device, 500, device < FLEET / 2 ? 128 : 0, 1);
      merge.decode();
    }

    assertThat(epoch.check(merge, _ -> true).keys()).isNotEmpty();
    assertThat(merge.reports()).isLessThan(FLEET * 500L);

    // Without the thinned switches, the others' pairs are still only those below that cut.
    epoch.leastLevel = 128;
    assertThat(epoch.check(merge, device -> device >= FLEET / 2).keys()).isNotEmpty();
  }

  @Example
  void aRevisionDecodesOnlyTheLateSwitch() {
    Epoch epoch = new Epoch(BOTH, BYTES, 200, new Random(4));
    ChunkPool pool = new ChunkPool(Long.MAX_VALUE);
    LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, 2, 5, pool, Runnable::run, 1);
    for (int device = 1; device < SWITCHES; device++) {
      epoch.report(merge, device, 10_000, 0, 1);
    }
    merge.merge();
    long before = pool.usedBytes();

    epoch.report(merge, 0, 10_000, 0, 1);
    Answer revised = merge.merge().get(0);

    assertThat(revised.revision()).isOne();
    assertThat(revised.keys()).isEqualTo(epoch.expected(epoch.catalog.enrolled()).keys());
    assertThat(pool.usedBytes()).isLessThan(before * 5 / 4);
  }

  /**
   * Late switches may have been decoded and sorted with the others or not, may raise the level, and
   * may have a fifth of the traffic. The first merge may use coupons that were combined ahead.
   */
  @Property(tries = 40, seed = "1")
  @Tag("slow")
  void eachOfSeveralRevisionsCountsExactlyWhatItsContributorsReported(@ForAll long seed) {
    Random random = new Random(seed);
    boolean distinct = random.nextInt(4) > 0;
    Epoch epoch =
        new Epoch(
            random.nextBoolean() ? SOURCE : BOTH,
            distinct ? DISTINCT : BYTES,
            distinct ? 400 : 200,
            random);
    LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, 1 + random.nextInt(3), seed);
    int timely = SWITCHES - 4;
    int arrived = timely + random.nextInt(2);
    for (int device = 0; device < arrived; device++) {
      epoch.report(merge, device, 12_000, 32, 1);
    }
    for (int round = random.nextInt(2); round < 2; round++) {
      merge.sortAhead();
      epoch.check(merge, device -> device < timely);
    }
    for (int late = timely; late < SWITCHES; late++) {
      if (late >= arrived) {
        epoch.report(merge, late, random.nextInt(20_000), 32 + 3 * (random.nextInt(4) / 3), 1);
      }
      if (random.nextBoolean()) {
        merge.sortAhead();
      }
      int last = late;
      assertThat(epoch.checkNextRevision(merge, device -> device <= last).revision()).isPositive();
    }
  }

  /**
   * Each first merge takes its guesses from one over other switches. Switches differ a thousandfold
   * in size, or widely in their levels, so the cutoff and the level rise and fall between merges.
   */
  @Property(tries = 60, seed = "770001")
  @Tag("slow")
  void wrongGuessesAndKeptCountsChangeNoAnswer(@ForAll long seed) {
    Random random = new Random(seed);
    boolean distinct = random.nextBoolean();
    Epoch epoch =
        new Epoch(
            random.nextBoolean() ? SOURCE : BOTH,
            distinct ? DISTINCT : BYTES,
            distinct
                ? "{'absolute': %d}".formatted(50 << random.nextInt(4))
                : "{'share': 0.004, 'of': 'matched'}",
            random,
            SWITCHES);
    LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, 1 + random.nextInt(5), seed);
    List<Integer> order = new ArrayList<>(epoch.catalog.enrolled().stream().boxed().toList());
    int mostReports = random.nextInt(4) == 0 ? 30_000 : 1_000;
    BitSet arrived = new BitSet();
    for (int round = 0; round < 3; round++) {
      Collections.shuffle(order, random);
      merge.forgetAnswers();
      for (int count = 1 + random.nextInt(8); count <= SWITCHES; count += 1 + random.nextInt(4)) {
        List<Integer> counted = order.subList(0, count);
        for (int device : counted) {
          if (!arrived.get(device)) {
            arrived.set(device);
            int level = 32 + random.nextInt(2) * random.nextInt(3) * random.nextInt(24);
            long quantum = distinct ? 1 : 1L << random.nextInt(11);
            epoch.report(merge, device, random.nextInt(mostReports), level, quantum);
          }
        }
        if (random.nextBoolean()) {
          merge.sortAhead();
        }
        epoch.checkNextRevision(merge, counted::contains);
      }
    }
  }

  @Example
  void aRevisionSendsOnlyTheLateSwitchsCounts() {
    Epoch epoch = new Epoch(SOURCE, DISTINCT, 400, new Random(4));
    LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, 3, 5);
    for (int device = 1; device < SWITCHES; device++) {
      epoch.report(merge, device, 12_000, 32, 1);
    }
    epoch.check(merge, device -> device > 0);
    long first = requireNonNull(merge.sentBytes().get(MergeMessage.StepCase.COUNTS));

    epoch.report(merge, 0, 1_000, 32, 1);
    epoch.checkNextRevision(merge, _ -> true);

    assertThat(merge.sentBytes().get(MergeMessage.StepCase.COUNTS)).isLessThan(first / 10);
  }

  /** More keys tie than an answer may list. */
  @Example
  void answersDoNotDependOnHowSwitchesAreDividedOrOnTheSeed() {
    List<Answer> answers = new ArrayList<>();
    for (int participants : new int[] {1, 2, 5}) {
      Epoch epoch = new Epoch(BOTH, BYTES, 1, new Random(6));
      LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, participants, participants);
      for (int device = 0; device < SWITCHES; device++) {
        epoch.report(merge, device, 20_000, 0, 1);
      }
      answers.add(merge.merge().get(0));
    }

    assertThat(answers.get(0).keys().size()).isEqualTo(ListingCutoff.MAX_KEYS);
    assertThat(answers.stream().distinct().count()).isOne();
  }

  @Example
  void aSwitchThatDoesNotFitInMemoryIsMissingAndTheRestIsRight() {
    Epoch epoch = new Epoch(BOTH, BYTES, 200, new Random(3));
    ChunkPool pool = new ChunkPool(14 << 20);
    LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, 1, 5, pool, Runnable::run, 1);
    for (int device = 0; device < SWITCHES; device++) {
      epoch.report(merge, device, 40_000, 0, 1);
    }

    Answer answer = merge.merge().get(0);

    assertThat(answer.contributors().size()).isBetween(1, SWITCHES - 1);
    assertThat(answer.keys())
        .containsExactlyInAnyOrderElementsOf(epoch.expected(answer.contributors()).keys());
    assertThat(pool.usedBytes()).isLessThanOrEqualTo(14 << 20);
  }

  @Property(tries = 20, seed = "1")
  void aSwitchThatRanAnotherDuplicateFilterIsMissing(@ForAll long seed) {
    Epoch epoch = new Epoch(SOURCE, DISTINCT, 100, new Random(seed));
    epoch.withOtherFilter = 4;
    LocalMerge merge = new LocalMerge(EPOCH, epoch.catalog, 2, seed);
    for (int device = 0; device < SWITCHES; device++) {
      epoch.report(merge, device, 100, 0, 1);
    }
    assertThat(merge.merge().get(0).missing()).isEqualTo(DeviceSet.parse("4"));
  }

  private static final class Epoch {
    private record Key(boolean v6, ByteBuffer packed) {}

    private record Report(int device, Key key, long couponOrAmount) {}

    final Catalog catalog;

    /** A switch that declares the filter which its measurement does not have. */
    int withOtherFilter = -1;

    int leastLevel;

    private final List<Report> reports = new ArrayList<>();
    private final int[] levels = new int[FLEET];
    private final long[] masses = new long[FLEET];
    private final PlannedQuery query;
    private final boolean distinct;
    private final KeyLayout layout;
    private final PairSampling sampling;
    private final Random random;

    Epoch(String key, String measure, long threshold, Random random) {
      this(key, measure, threshold, random, SWITCHES);
    }

    Epoch(String key, String measure, long threshold, Random random, int switches) {
      this(key, measure, "{'absolute': %d}".formatted(threshold), random, switches);
    }

    Epoch(String key, String measure, String threshold, Random random, int switches) {
      this.random = random;
      String json = "{'key': %s, 'measure': %s, 'threshold': %s, 'epsilon': 0.5, 'name': 'q'}";
      Query parsed =
          QueryJson.parse(
              json.formatted(key, measure, threshold).replace('\'', '"').getBytes(UTF_8));
      int kind = random.nextInt(3);
      Measurement measurement =
          new Measurement(
              ID, parsed.filter(), parsed.key(), parsed.measure(), kind == 0, kind == 1);
      query = new PlannedQuery(ID, parsed, measurement, new Envelope(1e6, 1e6), EPOCH, EPOCH, 1, 1);
      Plan plan = new Plan(1, 1, 0, 7, switches, List.of(query));
      catalog = new Catalog(plan, DeviceSet.parse("0-" + (switches - 1)), List.of(), Set.of());
      distinct = parsed.measure().isDistinct();
      layout = new KeyLayout(parsed.key());
      sampling = PairSampling.of(measurement);
    }

    private EpochTrailer seal() {
      return new EpochTrailer(1, 1, 0, 0, 1)
          .withSecret(catalog.plan().secrets().newest().version());
    }

    /** Keys follow Zipf's law, coupons often repeat, and every frame comes twice. */
    void report(LocalMerge merge, int device, int count, int level, long quantum) {
      Consumer<byte[]> add = frame -> merge.add(device, frame);
      report(add.andThen(add), device, count, level, quantum);
    }

    void report(Consumer<byte[]> to, int device, int count, int level, long quantum) {
      FrameBuilder frames = new FrameBuilder((_, frame, _) -> to.accept(frame));
      frames.open(EPOCH);
      BlockBuilder block = new BlockBuilder();
      PairPacker packer = new PairPacker();
      RecordBatch record = new RecordBatch();
      OneDistinctCount slot = new OneDistinctCount(ID, sampling, level);
      long scale = distinct ? level : quantum;
      for (int i = 0; i < count; i++) {
        long rank = (long) Math.pow(50_000, random.nextDouble());
        boolean v6 = rank % 3 == 0;
        ByteSink key = new ByteSink();
        if (v6) {
          layout.writeV6(key, rank % 5, rank / 3, 0, rank % 2, 0);
        } else {
          layout.writeV4(key, (rank / 3) << 32 | rank % 2, 0);
        }
        long value = distinct ? coupon(level) : 1 + random.nextInt(5);
        if (distinct) {
          record.size = 0;
          record.add(0, v6 ? rank % 5 : 0, rank / 3, 0, rank % 2, Header.of(v6, 0, 0, 0, 0), 1, 1);
          packer.add(0, layout, record, 0, sampling, value);
          if (packer.isFull()) {
            slot.flush(packer, frames);
          }
        } else if (v6) {
          block.addV6(layout, rank % 5, rank / 3, 0, rank % 2, 0, value);
        } else {
          block.addV4(layout, (rank / 3) << 32 | rank % 2, 0, value);
        }
        reports.add(
            new Report(device, new Key(v6, ByteBuffer.wrap(key.toArray())), value * quantum));
        masses[device] += distinct ? 1 : value * quantum;
        if (block.size() > BlockBuilder.FULL_BYTES) {
          frames.add(ID, block, scale, null);
        }
      }
      slot.flush(packer, frames);
      levels[device] = distinct ? level : 0;
      frames.add(ID, block, scale, summaryOf(device));
      frames.seal(seal());
    }

    private Summary summaryOf(int device) {
      boolean lossy = distinct && sampling == PairSampling.LOSSY;
      return Summary.ofPairs(masses[device], 0, levels[device], lossy ^ device == withOtherFilter);
    }

    private static long[] wordsOf(byte[] packed, ByteOrder order) {
      long[] words = new long[(packed.length + 7) / 8];
      ByteBuffer.wrap(Arrays.copyOf(packed, 8 * words.length))
          .order(order)
          .asLongBuffer()
          .get(words);
      return words;
    }

    private long coupon(int level) {
      long cut = sampling.cut(level);
      return random.nextLong(random.nextBoolean() ? cut : Math.min(cut, 20));
    }

    Answer check(LocalMerge merge, IntPredicate contributes) {
      merge.forgetAnswers();
      return checkNextRevision(merge, contributes);
    }

    Answer checkNextRevision(LocalMerge merge, IntPredicate contributes) {
      BitSet devices = new BitSet();
      catalog.enrolled().stream().filter(contributes).forEach(devices::set);

      Answer found = merge.merge(DeviceSet.copyOf(devices)).get(0);

      Answer expected = expected(DeviceSet.copyOf(devices));
      assertThat(found.contributors()).isEqualTo(expected.contributors());
      assertThat(found.traffic()).isEqualTo(expected.traffic());
      assertThat(found.epsilon()).isEqualTo(expected.epsilon());
      assertThat(new HashSet<>(found.keys())).isEqualTo(new HashSet<>(expected.keys()));
      return found;
    }

    /** The answer from every key's observation, with no sketch and no partitions. */
    Answer expected(DeviceSet devices) {
      long seed = new Schema(catalog.plan(), EPOCH).couponSeed();
      ErrorSummary declared = new ErrorSummary();
      if (leastLevel > 0) {
        declared.raiseLevel(leastLevel, -1);
      }
      devices.stream()
          .forEach(
              device -> {
                declared.raiseLevel(levels[device], device);
                if (distinct) {
                  declared.addPairs(summaryOf(device), device, sampling);
                } else {
                  declared.add(summaryOf(device), device, 1);
                }
              });
      Map<Key, Long> observed = new HashMap<>();
      Map<Key, Map<Long, Set<Integer>>> senders = new HashMap<>();
      for (Report each : reports) {
        if (devices.contains(each.device()) && !distinct) {
          observed.merge(each.key(), each.couponOrAmount(), Long::sum);
        } else if (devices.contains(each.device())
            && each.couponOrAmount() < sampling.cut(declared.level())) {
          senders
              .computeIfAbsent(each.key(), key -> new HashMap<>())
              .computeIfAbsent(each.couponOrAmount(), coupon -> new HashSet<>())
              .add(each.device());
        }
      }
      senders.forEach(
          (key, coupons) ->
              coupons.forEach(
                  (coupon, from) ->
                      observed.merge(
                          key,
                          CouponCount.counts(sampling, coupon, from.size(), seed) ? 1L : 0L,
                          Long::sum)));
      KeyTable table = new KeyTable(layout, 1);
      observed.forEach(
          (key, value) -> {
            long[] words = wordsOf(key.packed().array(), ByteOrder.LITTLE_ENDIAN);
            long hash = KeyHash.of(1, words, 0, words.length);
            table.add(table.number(hash, key.v6(), words, 0, words.length), value);
          });
      AnswerBuilder.Basis basis =
          AnswerBuilder.Basis.of(
              devices.stream().mapToObj(id -> new Contributor(id, seal())).toList());
      AnswerBuilder.Question question =
          AnswerBuilder.ask(new AnswerBuilder.Wanted(query, 0, null), basis, declared);
      return new AnswerBuilder(EPOCH, catalog, () -> 0).answer(question, table);
    }
  }
}
