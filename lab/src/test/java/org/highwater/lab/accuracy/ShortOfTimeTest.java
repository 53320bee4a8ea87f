package org.highwater.lab.accuracy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.highwater.agent.count.Meter;
import org.highwater.agent.count.PreparedBatch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.InputQuality;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A flood that 40 queries sample, on a virtual processor where each sample takes a fixed time. The
 * first query matches only the other traffic. Every answer is held to the exact counts.
 */
@Tag("slow")
class ShortOfTimeTest {
  private static final int PACKETS = 2_000_000;
  private static final int HOSTS = 16;
  private static final int MOST_LATE_MS = 400;
  private static final Envelope SMALL = new Envelope(100, 100);
  private static final Envelope AMPLE = new Envelope(1e10, 1e10);
  private static final String SUM =
      "'measure': 'bytes', 'threshold': {'share': 0.01, 'of': 'matched'}, 'epsilon': 0.05";
  private static final String COUNT =
      "'measure': {'distinct': ['src_ip']}, 'threshold': {'absolute': 100}, 'epsilon': 0.2";
  private static final Query BYSTANDER = query(SUM, "'proto': [6]");

  private final SplittableRandom random = new SplittableRandom(1);
  private final Meter meter = new Meter(0, this::send, random.split(), false);
  private LocalMerge merge;
  private long epoch = Pipeline.EPOCH;
  private double lateMs;

  @Test
  void sumsBeyondTheirEnvelopesGiveWayAndTheBystanderDoesNot() {
    Plan plan = plan(SUM, SMALL);
    for (int flooded = 0; flooded < 3; flooded++) {
      List<Answer> answers = play(plan, 250, 0);

      assertThat(lateMs).isLessThan(MOST_LATE_MS);
      assertThat(answers.getFirst().status()).isEqualTo(Answer.Status.OK);
    }
  }

  @Test
  void distinctCountsWhoseFewPairsKeepComingGiveWayAndTheBystanderDoesNot() {
    List<Answer> answers = play(plan(COUNT, SMALL), 350, 0);

    assertThat(lateMs).isLessThan(MOST_LATE_MS);
    assertThat(answers.getFirst().status()).isEqualTo(Answer.Status.OK);
  }

  @Test
  void sumsInsideTheirEnvelopesGiveWayRatherThanLoseTheSwitch() {
    List<Answer> answers = play(plan(SUM, AMPLE), 250, 0);

    assertThat(answers.getLast().reason()).startsWith("a switch's processor budget was exceeded:");
    assertThat(lateMs).isLessThan(MOST_LATE_MS);
    assertThat(answers.getFirst().status()).isEqualTo(Answer.Status.OK);
  }

  @Test
  void nothingInsideItsEnvelopeGivesWayOnAProcessorThatJustKeepsUp() {
    assertUntouched(play(plan(SUM, AMPLE), 60, 0));
  }

  @Test
  void spareTimeIsUsedBeyondTheEnvelopesEvenAfterAPause() {
    assertUntouched(play(plan(SUM, SMALL), 30, 4_000));
  }

  @Test
  void accuracyReturnsWithTheTime() {
    Plan plan = plan(SUM, SMALL);
    play(plan, 250, 0);
    assertThat(meter.stats().getThrottled()).isEqualTo(40);

    play(plan, 20, 0);

    assertUntouched(play(plan, 20, 0));
  }

  private void assertUntouched(List<Answer> answers) {
    assertThat(meter.stats().getThrottled()).isZero();
    assertThat(answers).extracting(Answer::status).containsOnly(Answer.Status.OK);
  }

  /** Host n gets one packet in 2ⁿ⁺¹, from 1,024 >> n sources. One packet in 100 is TCP. */
  private List<Answer> play(Plan plan, long nanosASample, long pauseMs) {
    merge =
        new LocalMerge(epoch, new Catalog(plan, DeviceSet.parse("0"), List.of(), Set.of()), 1, 1);
    meter.open(epoch, plan, new PlanCompiler().compile(plan, epoch, 0));
    RecordBatch batch = new RecordBatch();
    BatchSampler sampler = new BatchSampler(random.split());
    PreparedBatch prepared = new PreparedBatch();
    long[][] bytes = new long[2][HOSTS];
    boolean[][] seen = new boolean[HOSTS][1_024];
    long[] sources = new long[HOSTS];
    double nowMs = lateMs;
    for (int packet = 0, observedMs = 0; packet < PACKETS; ) {
      int elapsedMs = (int) ((long) Epochs.LENGTH_MS * packet / PACKETS);
      for (batch.size = 0; packet < PACKETS && !batch.isFull(); packet++) {
        int host = Math.min(HOSTS - 1, Long.numberOfTrailingZeros(random.nextLong()));
        int source = random.nextInt(1_024) >> host;
        boolean tcp = packet % 100 == 0;
        long header = Header.of(false, 53, 4444, tcp ? 6 : 17, 0);
        batch.add(Epochs.startMs(epoch) + elapsedMs, 0, source, 0, host, header, 1, 1_000);
        bytes[tcp ? 0 : 1][host] += 1_000;
        sources[host] += tcp || seen[host][source] ? 0 : 1;
        seen[host][source] |= !tcp;
      }
      meter.prepare(batch, sampler, prepared);
      long nanos = nanosASample * (prepared.selection.sumCount + prepared.selection.pairCount / 4);
      if (elapsedMs >= 1_000) {
        nanos += 1_000_000 * pauseMs;
        pauseMs = 0;
      }
      meter.measure(batch, 0, batch.size, prepared);
      meter.spend(nanos, elapsedMs);
      nowMs = Math.max(nowMs, elapsedMs) + nanos / 1e6;
      if (elapsedMs >= observedMs + 25) {
        observedMs = elapsedMs;
        meter.observe(elapsedMs, 0);
      }
    }
    meter.seal(InputQuality.EXACT);
    lateMs = Math.max(0, nowMs - Epochs.LENGTH_MS);
    epoch++;
    List<Answer> answers = merge.merge();
    for (int n = 0; n < answers.size(); n++) {
      boolean distinct = plan.queries().get(n).query().measure().isDistinct();
      assertTrue(answers.get(n), distinct ? sources : bytes[Math.min(1, n)]);
    }
    return answers;
  }

  private static void assertTrue(Answer answer, long[] truth) {
    assertThat(answer.keys().getFirst().key()).as("the victim").containsExactly("0.0.0.0");
    for (int host = 0; host < HOSTS; host++) {
      List<String> key = List.of("0.0.0." + host);
      double value = (double) truth[host];
      answer.keys().stream()
          .filter(listed -> listed.key().equals(key))
          .findAny()
          .ifPresentOrElse(
              listed ->
                  assertThat(value)
                      .isBetween(listed.lower(), listed.upper())
                      .isGreaterThanOrEqualTo((1 - answer.epsilon()) * answer.threshold()),
              () ->
                  assertThat(value)
                      .isLessThanOrEqualTo((1 + answer.epsilon()) * answer.threshold()));
    }
  }

  private void send(long frameEpoch, byte[] frame, boolean last) {
    merge.add(0, frame);
  }

  private static Plan plan(String flooded, Envelope envelope) {
    List<Query> queries = new ArrayList<>(List.of(BYSTANDER));
    for (int port = 1; port <= 40; port++) {
      queries.add(query(flooded, "'proto': [17], 'src_port': [[%d, 53]]".formatted(port)));
    }
    return Pipeline.planOf(queries, query -> query.equals(BYSTANDER) ? AMPLE : envelope, 1, 7);
  }

  private static Query query(String question, String filter) {
    String json = "{'key': ['dst_ip'], %s, 'filter': {%s}}".formatted(question, filter);
    return QueryJson.parse(json.replace('\'', '"').getBytes(UTF_8));
  }
}
