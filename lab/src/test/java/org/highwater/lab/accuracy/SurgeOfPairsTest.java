package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.UnpackedPairs;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A few switches of a large fleet, of which the first two have five times the others' traffic. */
@Tag("slow")
class SurgeOfPairsTest {
  private static final int SWITCHES = 8;
  private static final int STEP_MS = 50;
  private static final int CALM_PAIRS = 60_000;
  private static final int SPREADERS = 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Plan plan =
      Pipeline.planOf(
          List.of(QueryText.parse("SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%")),
          _ -> new Envelope(32.0 * CALM_PAIRS, 10.0 * CALM_PAIRS),
          4_000,
          7);
  private final Tuner tuner = new Tuner();
  private final List<byte[]> frames = new ArrayList<>();
  private final List<Meter> meters = IntStream.range(0, SWITCHES).mapToObj(this::meter).toList();
  private LocalMerge merge;
  private long epoch = Pipeline.EPOCH;

  /** Of the epoch's packets. Each has a destination of its own. */
  private int packets;

  @Test
  void mostOfWhatATenfoldStormSendsIsBelowItsFinalCut() {
    run(1, Epochs.LENGTH_MS);

    Answer answer = run(10, Epochs.LENGTH_MS);

    assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
    assertThat(pairsBelow(finalCut())).isGreaterThan(pairsBelow(Long.MAX_VALUE) * 3 / 4);
    assertThat(meters).allMatch(meter -> meter.ownBacklog() <= Budgets.PROMPT_CLOSING_BYTES);
    assertSpreadersAreListedRight(answer);
  }

  @Test
  void thePairsThatWaitedAreAllSentIfTheSurgeStopsInsideTheEnvelope() {
    run(1, Epochs.LENGTH_MS);

    Answer answer = run(10, 900);

    assertThat(answer.status()).isEqualTo(Answer.Status.OK);
    assertThat(meters).allMatch(meter -> meter.ownBacklog() <= Budgets.PROMPT_CLOSING_BYTES);
    assertSpreadersAreListedRight(answer);
  }

  private void assertSpreadersAreListedRight(Answer answer) {
    double items = packets / 10.0 / SPREADERS;
    assertThat(answer.keys())
        .hasSize(SPREADERS)
        .allSatisfy(key -> assertThat(items).isBetween(key.lower(), key.upper()));
  }

  private long finalCut() {
    int level = 0;
    for (byte[] frame : frames) {
      UnpackedPairs pairs = Frame.fromSwitch(frame).pairs();
      for (int place = 0; place < pairs.measurements(); place++) {
        level = Math.max(level, pairs.level(place));
      }
    }
    return PairSampling.LOSSY.cut(level);
  }

  private int pairsBelow(long cut) {
    int count = 0;
    for (byte[] frame : frames) {
      UnpackedPairs pairs = Frame.fromSwitch(frame).pairs(_ -> cut);
      count += pairs.first(pairs.measurements());
    }
    return count;
  }

  private Meter meter(int id) {
    return new Meter(
        id,
        (_, frame, _) -> {
          frames.add(frame);
          merge.add(id, frame);
        },
        random.split(),
        false);
  }

  private Answer run(int load, int untilMs) {
    frames.clear();
    packets = 0;
    DeviceSet enrolled = DeviceSet.parse("0-" + (SWITCHES - 1));
    merge = new LocalMerge(epoch, new Catalog(plan, enrolled, List.of(), Set.of()), 1, 1);
    tuner.setPlan(plan);
    meters.forEach(meter -> meter.open(epoch, plan, new PlanCompiler().compile(plan, epoch)));
    for (int ms = 0; ms < Epochs.LENGTH_MS; ms += STEP_MS) {
      Tuning tuning = tuner.tuning(Epochs.startMs(epoch) + ms);
      for (int id = 0; id < SWITCHES; id++) {
        Meter meter = meters.get(id);
        meter.tune(tuning);
        int calm = (id < 2 ? 5 : 1) * CALM_PAIRS * STEP_MS / Epochs.LENGTH_MS;
        measure(meter, ms < untilMs ? load * calm : 0);
        meter.observe(ms + STEP_MS, 0);
        Progress progress = meter.progress(ms + STEP_MS);
        if (progress != null) {
          tuner.hearSwitch(id, progress);
        }
      }
    }
    meters.forEach(meter -> meter.seal(InputQuality.EXACT));
    epoch++;
    return merge.merge().getFirst();
  }

  /** One packet in ten is from a spreader. */
  private void measure(Meter meter, int count) {
    RecordBatch batch = new RecordBatch();
    while (count > 0) {
      for (batch.size = 0; count > 0 && !batch.isFull(); count--, packets++) {
        long source = packets % 10 == 0 ? packets / 10 % SPREADERS : random.nextLong(100, 1L << 32);
        batch.add(0, 0, source, 0, packets, Header.of(false, 1, 2, 17, 0), 1, 60);
      }
      meter.measure(batch, 0, batch.size);
    }
  }
}
