package org.highwater.aggregation.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.aggregation.merge.OneDistinctCount;
import org.highwater.core.answer.Answer;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.PairPacker;
import org.highwater.wire.frame.Summary;

/**
 * Four queries in one shard and an honest switch with one heavy key for each, which a hostile
 * switch tries to break. It may lie about its own traffic, and so add keys or widen a bound, but it
 * must not stop an answer, take from the honest switch's counts or make a bound untrue of them.
 */
final class FuzzTargets {
  static final long EPOCH = 20;
  static final int HONEST = 0;
  static final int HOSTILE = 1;
  static final int SHARD = 1;
  static final long HEAVY = 400;

  static final Plan PLAN =
      new Plan(
          2,
          1,
          0,
          7,
          2,
          List.of(
              planned(0, "['src_ip']", "'bytes'", "{'absolute': 100}"),
              planned(1, "['src_ip', 'dst_ip/20', 'proto']", "'packets'", "{'share': 0.25}"),
              planned(2, "['dst_port']", "'bytes'", "{'share': 0.25, 'of': 'matched'}"),
              planned(3, "['src_ip']", "{'distinct': ['dst_ip']}", "{'absolute': 100}")));

  static final EpochTrailer SEAL =
      new EpochTrailer(PLAN.version(), PLAN.baseVersion(), HEAVY, HEAVY, 1);
  static final byte[] HONEST_FRAME = honestFrame();

  private FuzzTargets() {}

  private static PlannedQuery planned(int index, String key, String measure, String threshold) {
    String json =
        "{'name': 'q', 'key': %s, 'measure': %s, 'threshold': %s, 'epsilon': 0.5}"
            .formatted(key, measure, threshold);
    Query query = QueryJson.parse(json.replace('\'', '"').getBytes(UTF_8));
    long id = SHARD + (long) index * Measurement.SHARDS;
    Measurement measurement =
        new Measurement(id, query.filter(), query.key(), query.measure(), false);
    return new PlannedQuery(id, query, measurement, new Envelope(1e6, 1e6), EPOCH, EPOCH, 2, 2);
  }

  /** The heavy key is the one that is all zeros, which a fuzzer finds soonest. */
  private static byte[] honestFrame() {
    List<byte[]> frames = new ArrayList<>();
    FrameBuilder builder = new FrameBuilder((epoch, frame, last) -> frames.add(frame));
    builder.open(EPOCH);
    SplittableRandom random = new SplittableRandom(1);
    for (PlannedQuery planned : PLAN.queries()) {
      KeyLayout layout = new KeyLayout(planned.query().key());

      BlockBuilder block = new BlockBuilder();
      boolean distinct = planned.query().measure().isDistinct();
      if (distinct) {
        PairPacker packer = new PairPacker();
        RecordBatch zeros = new RecordBatch();
        zeros.add(0, 0, 0, 0, 0, 0, 1, 1);
        PairSampling sampling = PairSampling.COMPACT;
        for (int i = 0; i < HEAVY; i++) {
          packer.add(0, layout, zeros, 0, sampling, sampling.coupon(random.nextLong()));
        }
        new OneDistinctCount(planned.measurement().id(), sampling, 0).flush(packer, builder);
      } else {
        block.addV4(layout, 0, 0, HEAVY);
      }
      builder.add(
          planned.measurement().id(), block, distinct ? 0 : 1, new Summary(HEAVY, 0, 0, 0, 0));
    }
    builder.seal(SEAL);
    return frames.get(0);
  }

  static void check(List<Answer> answers) {
    for (PlannedQuery planned : PLAN.queries()) {
      require(
          answers.stream().anyMatch(answer -> answer.query() == planned.number()),
          "query " + planned.number() + " has no answer");
    }
    answers.forEach(FuzzTargets::check);
  }

  private static void check(Answer answer) {
    require(answer.contributors().contains(HONEST), "the honest switch is missing: " + answer);
    require(Double.isFinite(answer.epsilon() + answer.threshold()), "not finite: " + answer);
    require(AnswerJson.parse(AnswerJson.write(answer)).equals(answer), "not JSON: " + answer);
    boolean listed = false;
    for (Answer.ListedKey key : answer.keys()) {
      require(key.lower() <= key.estimate() && key.estimate() <= key.upper(), "disorder: " + key);
      listed |= key.key().toString().matches("\\[0[0., /2]*]") && key.upper() >= HEAVY;
    }
    require(
        listed || HEAVY <= (1 + answer.epsilon()) * answer.threshold(),
        "the honest switch's key is hidden: " + answer);
    if (!answer.contributors().contains(HOSTILE)) {
      require(
          answer.status() == Answer.Status.OK && answer.keys().size() == 1,
          "a switch that is no contributor left a trace: " + answer);
    }
  }

  static void require(boolean holds, String problem) {
    if (!holds) {
      throw new AssertionError(problem);
    }
  }
}
