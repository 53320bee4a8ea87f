package org.highwater.aggregation.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.time.Clock;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.PairPacker;
import org.highwater.wire.frame.Summary;

/**
 * Has the JIT compiler compile decoding, merging and the encoding of answers before a coordinator
 * takes part in anything, so that its first epoch is as quick as any other. It merges epochs of
 * synthetic frames on the real workers. Nothing of them is kept.
 */
public final class MergeWarmUp {
  /** The system property that sets the most time to spend. 0 skips the warm-up. */
  public static final String BUDGET_PROPERTY = "highwater.mergeWarmUp.ms";

  private static final long DEFAULT_BUDGET_MS = 1_500;
  private static final int FURTHER_BUDGETS = 5;

  /** A smaller fleet's first merge is quick enough without more. */
  private static final int LARGE_FLEET = 1_000;

  /**
   * Two epochs' frames and rows of a switch that counts the standard mix on a carrier's traffic.
   * See journal/a-switch-by-itself.md.
   */
  private static final long FIRST_BYTES_A_SWITCH = 2 << 20;

  /** Idle switches' reports take less than this. */
  private static final int IDLE_BYTES = 16 << 20;

  private static final long EPOCH = 1_000;
  private static final int BUSY_SWITCHES = 48;

  /**
   * Any further switches have little but summaries, of which a large fleet's epoch has millions.
   */
  private static final int LIGHT_KINDS = 61;

  /**
   * Of switches. The last is in a storm, and takes part in every second epoch. A branch that the
   * compiler has never seen taken would send a real storm's first epoch back to the interpreter.
   */
  private static final int KINDS = 4;

  private static final int STORM_LEVEL = 3 * PairSampling.LEVELS_PER_HALVING;

  /** Together these have every shape of row, and every kind of bound. */
  private static final List<String> QUERIES =
      List.of(
          "'key': ['dst_ip/24'], 'measure': 'bytes', 'threshold': {'share': 0.01}",
          "'key': ['src_ip', 'dst_ip'], 'measure': 'packets', 'threshold': {'absolute': 9000}",
          "'key': ['dst_port'], 'measure': 'bytes', 'threshold': {'share': 0.1, 'of': 'matched'}",
          "'key': ['src_ip', 'dst_ip', 'proto'], 'measure': 'bytes', 'threshold': {'share': 0.02}",
          "'key': ['src_ip'], 'measure': {'distinct': ['dst_ip']}, 'threshold': {'absolute': 900}",
          "'key': ['dst_ip', 'dst_port'], 'measure': {'distinct': ['src_ip']},"
              + " 'threshold': {'absolute': 300}");

  private final SplittableRandom random = new SplittableRandom(1);
  private final Plan plan;
  private final List<PlannedQuery> distinct;

  private MergeWarmUp() {
    List<PlannedQuery> queries = new ArrayList<>();
    for (int id = 1; id <= 4 * QUERIES.size(); id++) {
      String json = "{'name': 'q', 'epsilon': 0.3, " + QUERIES.get(id % QUERIES.size()) + "}";
      Query query = QueryJson.parse(json.replace('\'', '"').getBytes(UTF_8));
      Measurement measurement =
          new Measurement(
              id,
              query.filter(),
              query.key(),
              query.measure(),
              false,
              id / QUERIES.size() % 2 == 0);
      queries.add(new PlannedQuery(id, query, measurement, new Envelope(1e9, 1e8), 0, EPOCH, 1, 1));
    }
    plan = new Plan(1, 1, 0, 1, BUSY_SWITCHES, queries);
    distinct = queries.stream().filter(each -> each.query().measure().isDistinct()).toList();
  }

  /** Returns the last epoch's answers; none if it has no time to spend. */
  static List<Answer> run(ChunkPool pool, Executor workers, int threads, Clock clock) {
    long endMs = clock.monotonicMs() + budgetMs();
    return runWhile(() -> clock.monotonicMs() < endMs, BUSY_SWITCHES, pool, workers, threads);
  }

  /**
   * Goes on with it on a thread of its own, until reports come, if the fleet is large. The compiler
   * needs several times as long as a start may be delayed, and a large fleet takes that long to
   * connect.
   *
   * @param reports the pool of the real ones
   */
  static void continueFor(Catalog catalog, ChunkPool reports, Clock clock) {
    if (catalog.enrolled().size() < LARGE_FLEET) {
      return;
    }
    long endMs = clock.monotonicMs() + FURTHER_BUDGETS * budgetMs();
    BooleanSupplier isIdle = () -> clock.monotonicMs() < endMs && reports.usedBytes() < IDLE_BYTES;
    Thread.ofPlatform()
        .name("warm-up")
        .daemon()
        .priority(Thread.MIN_PRIORITY)
        .start(
            () ->
                runWhile(
                    isIdle,
                    LARGE_FLEET,
                    ChunkPool.offHeap(reports.limitBytes() / 2),
                    Runnable::run,
                    1));
  }

  /**
   * The memory that this coordinator should have touched before a large fleet's first reports. A
   * pool's reserve follows what has been used, so the first epochs would take all their page faults
   * as they decode.
   */
  static long firstEpochsBytes(Catalog catalog, String coordinator) {
    List<Member> aggregators = catalog.aggregators();
    return catalog.enrolled().size() >= LARGE_FLEET
            && aggregators.stream().anyMatch(each -> each.name().equals(coordinator))
        ? FIRST_BYTES_A_SWITCH * catalog.enrolled().size() / aggregators.size()
        : 0;
  }

  private static long budgetMs() {
    return Long.getLong(BUDGET_PROPERTY, DEFAULT_BUDGET_MS);
  }

  private static List<Answer> runWhile(
      BooleanSupplier hasTime, int switches, ChunkPool pool, Executor workers, int threads) {
    MergeWarmUp synthetic = new MergeWarmUp();
    Catalog catalog =
        new Catalog(synthetic.plan, DeviceSet.parse("0-" + (switches - 1)), List.of(), Set.of());
    // A few switches' frames stand for all, since making them is not what needs to be warm.
    List<List<byte[]>> frames = new ArrayList<>();
    List<List<byte[]>> light = new ArrayList<>();
    List<Answer> answers = List.of();
    for (int round = 0; hasTime.getAsBoolean(); round++) {
      if (frames.size() < KINDS) {
        frames.add(synthetic.frames(frames.size() == KINDS - 1 ? STORM_LEVEL : 0, 400));
      }
      while (switches > BUSY_SWITCHES && light.size() < LIGHT_KINDS) {
        light.add(synthetic.frames(0, 1 + light.size() % 4));
      }
      try (LocalMerge merge =
          new LocalMerge(EPOCH, catalog, 2, frames.size(), pool, workers, threads)) {
        for (int id = BUSY_SWITCHES; id < switches; id++) {
          int device = id;
          light.get(id % LIGHT_KINDS).forEach(frame -> merge.add(device, frame));
        }
        for (int id = 0; id < BUSY_SWITCHES; id++) {
          int device = id;
          frames
              .get(id % (round % 2 == 0 ? Math.min(frames.size(), KINDS - 1) : frames.size()))
              .forEach(frame -> merge.add(device, frame));
          if (id == BUSY_SWITCHES * 7 / 8) {
            merge.sortAhead();
            // From this merge it learns which coupons to combine ahead of the next.
            merge.merge();
            merge.forgetAnswers();
            merge.sortAhead();
            merge.sendSetsAhead();
          }
        }
        if (round % 3 == 0) {
          merge.merge(DeviceSet.parse("0-" + (round % 2 == 0 ? switches - 2 : KINDS - 2)));
        }
        answers = merge.merge();
        answers.forEach(AnswerJson::write);
      }
    }
    return answers;
  }

  /**
   * One switch's frames. Keys follow Zipf's law, and a tenth of them are IPv6.
   *
   * @param reports about the most that a measurement gets
   */
  private List<byte[]> frames(int lastLevel, int reports) {
    List<byte[]> frames = new ArrayList<>();
    FrameBuilder builder = new FrameBuilder((epoch, frame, last) -> frames.add(frame));
    builder.open(EPOCH);
    int[] pairs = addPairs(builder, reports);
    long total = 0;
    for (PlannedQuery query : plan.queries()) {
      int slot = distinct.indexOf(query);
      BlockBuilder block = new BlockBuilder();
      if (slot < 0 && random.nextInt(4) == 0) {
        // An early block has no summary.
        builder.add(query.number(), block, 1, null);
      }
      long mass =
          slot < 0 ? addSums(block, new KeyLayout(query.query().key()), reports) : pairs[slot];
      Summary summary =
          slot < 0
              ? summaryOfSum(mass)
              : Summary.ofPairs(mass, 0, 0, query.measurement().lossyFilter());
      builder.add(query.number(), block, slot < 0 ? 1 : lastLevel, summary);
      total = Math.max(total, mass);
    }
    builder.seal(
        new EpochTrailer(1, 1, total, total, 1).withSecret(plan.secrets().newest().version()));
    return frames;
  }

  /** With each kind of error, or none. */
  private Summary summaryOfSum(long mass) {
    double[] variances = {0, Block.roundedOnce(1), 9, mass % 16 == 0 ? 0x1p54 : 100};
    return new Summary(
        mass,
        random.nextInt(2),
        variances[random.nextInt(variances.length)],
        random.nextInt(2),
        random.nextInt(2),
        0);
  }

  private long addSums(BlockBuilder block, KeyLayout layout, int reports) {
    long mass = 0;
    // Closing blocks are mostly short, and some are empty.
    for (int i = (int) Math.pow(reports, random.nextDouble()) - 1; i > 0; i--) {
      long rank = rank();
      long count = 1 + (long) random.nextInt(3) * random.nextInt(i % 16 == 0 ? 1 << 30 : 200);
      long header = Header.of(false, 0, (int) rank & 0xffff, 17, 0);
      if (rank % 10 == 0 && (layout.headerMask & Header.V6) != 0) {
        block.addV6(layout, rank << 32, 1, rank << 32, 1, header, count);
      } else {
        block.addV4(layout, rank << 40 | rank << 8, header, count);
      }
      mass += count;
    }
    return mass;
  }

  /** Returns how many pairs each distinct count got. */
  private int[] addPairs(FrameBuilder builder, int reports) {
    PairPacker.Slots slots =
        new PairPacker.Slots() {
          @Override
          public int count() {
            return distinct.size();
          }

          @Override
          public long id(int slot) {
            return distinct.get(slot).number();
          }

          @Override
          public PairSampling sampling(int slot) {
            return PairSampling.of(distinct.get(slot).measurement());
          }

          @Override
          public int level(int slot) {
            return 0;
          }
        };
    PairPacker packer = new PairPacker();
    RecordBatch record = new RecordBatch();
    int[] pairs = new int[distinct.size()];
    for (int slot = 0; slot < distinct.size(); slot++) {
      KeyLayout layout = new KeyLayout(distinct.get(slot).query().key());
      // The first count is large enough to be partitioned.
      for (int i = 0; i < (slot == 0 ? 10 : 1) * reports; i++) {
        long rank = rank();
        long high = rank % 10 == 0 ? rank << 32 : 0;
        record.size = 0;
        record.add(0, high, rank, high, rank, Header.of(high != 0, 0, 53, 17, 0), 1, 1);
        PairSampling sampling = slots.sampling(slot);
        packer.add(slot, layout, record, 0, sampling, sampling.coupon(random.nextLong()));
      }
      packer.takeAll(
          slots,
          pack -> {
            pack.addReportsTo(pairs);
            builder.add(pack);
          });
    }
    return pairs;
  }

  private long rank() {
    return (long) Math.pow(1_000_000, random.nextDouble());
  }
}
