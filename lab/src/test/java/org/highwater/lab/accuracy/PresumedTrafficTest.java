package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fast links begin an epoch by the last one's traffic, and then get less. */
@Tag("slow")
class PresumedTrafficTest {
  private static final int SWITCHES = 2;

  /** Just over a million a second. */
  private static final int RECORDS = 5_120_000;

  private static final int PORTS = 1 << 16;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] packetsByPort = new long[PORTS];
  private final Tuner tuner = new Tuner();
  private final List<Meter> meters = new ArrayList<>();
  private final Plan plan =
      Pipeline.planOf(
          Stream.of("src_port", "dst_port")
              .map(key -> QueryText.parse("SELECT " + key + " HAVING SUM(packets) > 2% WITHIN 30%"))
              .toList(),
          query -> new Envelope(SWITCHES * RECORDS, RECORDS).withCoarseSampling(true),
          SWITCHES,
          1);
  private LocalMerge merge;

  /** So many more come in the second epoch's first moment. */
  private int recordsBeforeTheFall;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "it stays, 1, 1",
    "it falls to a twentieth, 0.05, 0.05",
    "that twentieth is nearly all at one link, 0.099, 0.001",
    "it falls further, 0.002, 0.002"
  })
  void everyAnswerIsTrueAndIsOk(String what, double first, double second) {
    List<Answer> answers = afterAFullEpoch(first, second);

    assertThat(answers).hasSize(2).allSatisfy(this::assertTrue);
    assertThat(answers).allMatch(answer -> answer.status() == Answer.Status.OK);
  }

  @Test
  void aLinkThatFallsQuietIsAnsweredAsAsked() {
    assertThat(afterAFullEpoch(0.0002, 0.0002)).map(Answer::status).containsOnly(Answer.Status.OK);
  }

  @Test
  void anAnswerThatAFallDegradedNamesTheFall() {
    recordsBeforeTheFall = 5_000;

    assertThat(afterAFullEpoch(0.0002, 0.0002))
        .hasSize(2)
        .allSatisfy(
            answer ->
                assertThat(answer.reason())
                    .startsWith(
                        "a fast link's traffic fell to under a twentieth of the last epoch's, or in a flood to under half:"));
  }

  private List<Answer> afterAFullEpoch(double... loads) {
    for (int id = 0; id < SWITCHES; id++) {
      int device = id;
      meters.add(
          new Meter(id, (epoch, frame, last) -> merge.add(device, frame), random.split(), false));
    }
    run(Pipeline.EPOCH, 1, 1);
    return run(Pipeline.EPOCH + 1, loads);
  }

  private void assertTrue(Answer answer) {
    long[] unlisted = packetsByPort.clone();
    assertThat(answer.keys()).isNotEmpty();
    for (Answer.ListedKey key : answer.keys()) {
      int port = ((Number) key.key().getFirst()).intValue();
      assertThat((double) packetsByPort[port])
          .isBetween(key.lower(), key.upper())
          .isGreaterThanOrEqualTo((1 - answer.epsilon()) * answer.threshold());
      unlisted[port] = 0;
    }
    assertThat((double) Arrays.stream(unlisted).max().orElseThrow())
        .isLessThanOrEqualTo((1 + answer.epsilon()) * answer.threshold());
  }

  private List<Answer> run(long epoch, double... loads) {
    merge =
        new LocalMerge(epoch, new Catalog(plan, DeviceSet.parse("0-1"), List.of(), Set.of()), 2, 1);
    Arrays.fill(packetsByPort, 0);
    meters.forEach(meter -> meter.open(epoch, plan, new PlanCompiler().compile(plan, epoch)));
    int stepMs = 250;
    for (int ms = 0; ms < Epochs.LENGTH_MS; ms += stepMs) {
      Tuning tuning = tuner.tuning(Epochs.startMs(epoch) + ms);
      for (int id = 0; id < SWITCHES; id++) {
        Meter meter = meters.get(id);
        meter.tune(tuning);
        meter.observe(ms, 0);
        int records = (int) Math.round(loads[id] * RECORDS * stepMs / Epochs.LENGTH_MS);
        records += ms == 0 && epoch > Pipeline.EPOCH ? recordsBeforeTheFall : 0;
        Pipeline.measure(meter, Stream.generate(this::packet).limit(records).toList(), null);
        tuner.hearSwitch(id, meter.progress(ms + stepMs));
      }
    }
    meters.forEach(meter -> meter.seal(InputQuality.EXACT));
    return merge.merge();
  }

  /** Ports follow Zipf's law. */
  private Row packet() {
    int port = (int) Math.pow(PORTS, random.nextDouble());
    packetsByPort[port]++;
    return new Row(0, 1, 0, 2, Header.of(false, port, port, 17, 0), 1, 500);
  }
}
