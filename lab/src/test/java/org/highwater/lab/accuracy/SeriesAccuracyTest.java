package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.highwater.aggregation.window.StepTotal;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.flow.Header;
import org.highwater.core.history.HistoryCost;
import org.highwater.core.history.Point;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Prefix;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.lab.oracle.SeriesRules;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Five minutes of 2,000 customers, on real meters and merges, rolled up as the leader does. */
@Tag("slow")
class SeriesAccuracyTest {
  private static final int LABELS = 2_000;
  private static final int EPOCHS = 60;
  private static final int PACKET_BYTES = 1_500;
  private static final double TEN_MBPS_FOR_FIVE_MINUTES = 10e6 / 8 * 300;

  private final SplittableRandom random = new SplittableRandom(20_270_110);
  private final Map<Long, Map<String, Long>> exact = new HashMap<>();

  @Test
  void everyCustomerOverTenMbpsIsWithinOnePercent() {
    WindowRun run = run("10 Mbps WITHIN 2%", new Envelope(1e11, 1e11));
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      List<Row> rows = new ArrayList<>();
      Map<String, Long> sums = new HashMap<>();
      for (int label = 0; label < LABELS; label++) {
        // From 8 Gbps down to 4 Mbps, in trains of uneven length.
        for (int train = 0; train < 24; train++) {
          long packets =
              1 + (long) (random.nextExponential() * 5e9 / (label + 1) / 24 / PACKET_BYTES);
          rows.add(row(label, packets));
          sums.merge("c" + label, packets * PACKET_BYTES, Long::sum);
        }
      }
      exact.put(run.play(rows).epoch(), sums);
    }
    List<ListedKey> large =
        rolledUp(run).keys().stream()
            .filter(key -> trueSum(key) > TEN_MBPS_FOR_FIVE_MINUTES)
            .toList();
    double worst =
        large.stream()
            .mapToDouble(
                key -> Math.max(key.upper() / trueSum(key) - 1, 1 - key.lower() / trueSum(key)))
            .max()
            .orElseThrow();
    assertThat(large).hasSizeGreaterThan(750);
    assertThat(worst).isLessThan(0.01);
  }

  /**
   * Sampling alone forces 6.1 standard deviations to each side, for 2,000 intervals that all hold
   * but for a chance of one in a million.
   */
  @Test
  void onSamplesAnIntervalIsLittleWiderThanTheSamplingForces() {
    int rate = 4_096;
    WindowRun run = run("10 Gbps WITHIN 50%", new Envelope(2e12, 2e12).withEpsilonPart(0.001));
    run.seeOnlySamplesOfOneIn(rate);
    IntToDoubleFunction meanSamples = label -> 8_000.0 / (label + 1);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      List<Row> samples = new ArrayList<>();
      Map<String, Long> sums = new HashMap<>();
      for (int label = 0; label < LABELS; label++) {
        long packets = (long) (rate * meanSamples.applyAsDouble(label));
        sums.put("c" + label, packets * PACKET_BYTES);
        for (long at = gap(rate); at <= packets; at += gap(rate)) {
          samples.add(row(label, rate));
        }
      }
      exact.put(run.play(samples).epoch(), sums);
    }
    Point point = rolledUp(run);
    assertThat(point.keys()).hasSize(LABELS);
    for (ListedKey key : point.keys()) {
      double samples = trueSum(key) / rate / PACKET_BYTES;
      double forced = 2 * 6.1 * Math.sqrt(samples) * rate * PACKET_BYTES;
      assertThat((key.upper() - key.lower()) / forced)
          .as("%s, of %.0f samples", key, samples)
          .isLessThan(samples >= 3_000 ? 1.3 : 1.5);
    }
  }

  /** Packets until the next sample, for independent samples of one in so many. */
  private long gap(int rate) {
    return 1 + (long) (Math.log(1 - random.nextDouble()) / Math.log1p(-1.0 / rate));
  }

  private static WindowRun run(String accuracy, Envelope envelope) {
    WindowRun run =
        new WindowRun(
            "SELECT dst_ip@names HAVING SUM(bytes) > " + accuracy + " KEEP 40d", envelope, 7);
    Map<Prefix, String> labels = new HashMap<>();
    for (int label = 0; label < LABELS; label++) {
      labels.put(new Prefix(false, 0, addressOf(label), 24), "c" + label);
    }
    run.saveList(labels);
    return run;
  }

  private static long addressOf(int label) {
    return (10L << 24) + 256L * label;
  }

  private Row row(int label, long packets) {
    long header = Header.of(false, random.nextInt(65_536), 443, 6, 0);
    return new Row(
        0,
        random.nextInt(1 << 30),
        0,
        addressOf(label) + 1,
        header,
        packets,
        packets * PACKET_BYTES);
  }

  private double trueSum(ListedKey key) {
    return exact.values().stream().mapToDouble(sums -> sums.get(key.key().getFirst())).sum();
  }

  /** Through five steps of a minute, each with room for all customers. */
  private Point rolledUp(WindowRun run) {
    List<Answer> answers = run.answers();
    assertThat(answers).extracting(Answer::reason).containsOnlyNulls();
    StepTotal all = new StepTotal(run::version);
    for (int first = 0; first < EPOCHS; first += 12) {
      StepTotal minute = new StepTotal(run::version);
      answers.subList(first, first + 12).forEach(answer -> minute.addPane(answer.pane().content()));
      minute.trimTo(HistoryCost.MAX_KEYS);
      all.addStep(minute.pooled());
    }
    Point point = all.points(0).getFirst();
    assertThat(
            SeriesRules.faults(
                point,
                answers,
                run.version(1).query().epsilon(),
                answer -> exact.get(answer.epoch()),
                key -> (String) key.getFirst()))
        .isEmpty();
    return point;
  }
}
