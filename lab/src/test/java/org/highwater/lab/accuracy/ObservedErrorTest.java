package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SingletonSuppression;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Holds the estimators, as they are really coded, to their stated bounds. Delta is large, so that
 * failures could be counted, and keys sit just outside the band on both sides.
 */
@Tag("slow")
class ObservedErrorTest {
  private static final double DELTA = 0.3;
  private static final int TRIALS = 300;
  private static final List<KeyPart> SOURCE = List.of(KeyPart.whole(Field.SRC_IP));
  private static final Measure DESTINATIONS =
      Measure.distinct(List.of(KeyPart.whole(Field.DST_IP)));

  /** Traffic whose true values are known by construction. */
  private static final class Scene {
    final List<List<Row>> switches = new ArrayList<>();
    final Map<String, Long> truth = new HashMap<>();
    final SplittableRandom random = new SplittableRandom(7);

    Scene(int count) {
      IntStream.range(0, count).forEach(id -> switches.add(new ArrayList<>()));
    }

    void addBytes(long source, int records, int bytesEach) {
      for (int i = 0; i < records; i++) {
        switches.get(random.nextInt(switches.size())).add(Row.v4(source, 1, bytesEach));
      }
      truth.put(text(source), (long) records * bytesEach);
    }

    /** One packet each, and on the first switch. Most come twice. */
    void addFlows(long source, int packets) {
      for (int i = 0; i < packets; i++) {
        switches.get(0).add(Row.v4(source, random.nextInt(packets / 2), 1));
      }
      truth.put(text(source), (long) packets);
    }

    /** Every pair enters twice, often at two switches. */
    void addDestinations(long source, int count) {
      for (int i = 0; i < 2 * count; i++) {
        switches.get(random.nextInt(switches.size())).add(Row.v4(source, i / 2, 100));
      }
      truth.put(text(source), (long) count);
    }

    /** Every pair enters at each of the first so many switches. */
    void addDestinationsAt(long source, int count, int entries) {
      for (int i = 0; i < entries * count; i++) {
        switches.get(i % entries).add(Row.v4(source, i / entries, 100));
      }
      truth.put(text(source), (long) count);
    }

    /** Every pair enters once, at the switches in turn. */
    void spreadDestinations(long source, int count) {
      for (int i = 0; i < count; i++) {
        switches.get(i % switches.size()).add(Row.v4(source, i, 100));
      }
      truth.put(text(source), (long) count);
    }

    Scene shuffled() {
      switches.forEach(rows -> Collections.shuffle(rows, new Random(1)));
      return this;
    }

    private static String text(long address) {
      return new Prefix(false, 0, address, 32).addressText();
    }

    boolean contradicts(Answer answer) {
      Set<String> listed = new HashSet<>();
      for (Answer.ListedKey key : answer.keys()) {
        long value = truth.get((String) key.key().get(0));
        listed.add((String) key.key().get(0));
        if (value < key.lower()
            || value > key.upper()
            || value < (1 - answer.epsilon()) * answer.threshold()) {
          return true;
        }
      }
      double mustList = (1 + answer.epsilon()) * answer.threshold();
      return truth.entrySet().stream()
          .anyMatch(key -> key.getValue() > mustList && !listed.contains(key.getKey()));
    }

    /** The largest part of the way from an estimate to its interval's end that the truth went. */
    double strain(Answer answer) {
      double most = 0;
      for (Answer.ListedKey key : answer.keys()) {
        double error = truth.get((String) key.key().get(0)) - key.estimate();
        most = Math.max(most, error / ((error > 0 ? key.upper() : key.lower()) - key.estimate()));
      }
      return most;
    }
  }

  private static Query query(Measure measure, Threshold threshold, double epsilon, double delta) {
    return new Query("", SOURCE, measure, Filter.ALL, threshold, epsilon, delta);
  }

  private static List<Answer> trials(Query query, Scene scene, int count) {
    return IntStream.range(0, count)
        .parallel()
        .mapToObj(seed -> Pipeline.run(List.of(query), scene.switches, seed).answers().get(0))
        .toList();
  }

  private static void assertHeldToBound(String name, Scene scene, List<Answer> answers) {
    long failures = answers.stream().filter(scene::contradicts).count();
    double strain = answers.stream().mapToDouble(scene::strain).max().orElseThrow();
    System.out.printf(
        "%s: %d of %d answers wrong, stated epsilon %.3f, worst error %.2f of its bound%n",
        name, failures, answers.size(), answers.get(0).epsilon(), strain);
    assertThat(answers).allMatch(answer -> answer.status() == Answer.Status.OK);
    assertThat((double) failures).isLessThanOrEqualTo(DELTA * answers.size());
    assertThat(strain).as("the scene must make real errors").isGreaterThan(0.3);
  }

  @Test
  void sumsSpreadOverManySwitches() {
    Scene scene = new Scene(300);
    for (int key = 0; key < 20; key++) {
      scene.addBytes(1 + key, key % 2 == 0 ? 2_402 : 1_598, 100);
    }
    Query query = query(Measure.BYTES, Threshold.shareOfTotal(0.05), 0.2, DELTA);
    assertHeldToBound("spread sums", scene, trials(query, scene.shuffled(), TRIALS));
  }

  @Test
  void sumsOnFewSwitchesWithMoreKeysThanCounters() {
    Scene scene = new Scene(2);
    for (int key = 0; key < 20; key++) {
      scene.addBytes(1 + key, key % 2 == 0 ? 1_201 : 799, 100);
    }
    for (int key = 0; key < 180_000; key++) {
      scene.addBytes(1_000 + key, 1, 100);
    }
    Query query = query(Measure.BYTES, Threshold.shareOfMatched(0.005), 0.2, DELTA);
    assertHeldToBound("crowded sums", scene, trials(query, scene.shuffled(), TRIALS / 10));
  }

  @Test
  void sumsThatALargeFleetSendsInAdvance() {
    Scene scene = new Scene(150);
    for (int key = 0; key < 20; key++) {
      scene.addBytes(1 + key, key % 2 == 0 ? 2_402 : 1_598, 100);
    }
    for (int key = 0; key < 360_000; key++) {
      scene.addBytes(1_000 + key, 1, 100);
    }
    Query query = query(Measure.BYTES, Threshold.shareOfTotal(0.005), 0.2, DELTA);
    List<List<Row>> traffic = scene.shuffled().switches;
    List<Pipeline.Result> results =
        IntStream.range(0, TRIALS / 10)
            .parallel()
            .mapToObj(
                seed ->
                    Pipeline.run(
                        List.of(query), any -> new Envelope(1, 1), traffic, 0, 60_000, seed))
            .toList();

    assertHeldToBound(
        "sums in advance", scene, results.stream().map(each -> each.answers().get(0)).toList());
    long allAtTheClose = Pipeline.run(List.of(query), traffic, 0).closingBytes();
    assertThat(results).allMatch(each -> each.closingBytes() < 0.6 * allAtTheClose);
  }

  /** So few keys are reported exactly, which leaves only the errors of sampling. */
  @Test
  void sumsWhoseFlowsWaitBeforeTheyAreSampled() {
    Scene scene = new Scene(1);
    for (int key = 0; key < 20; key++) {
      scene.addFlows(1 + key, key % 2 == 0 ? 22_000 : 18_000);
    }
    List<Query> queries = new ArrayList<>();
    for (int length = 32; length > 28; length--) {
      List<KeyPart> key = length == 32 ? SOURCE : List.of(KeyPart.prefix(Field.SRC_IP, length, 0));
      Threshold threshold = Threshold.absolute(20_000);
      queries.add(new Query("", key, Measure.PACKETS, Filter.ALL, threshold, 0.9, DELTA));
    }
    List<List<Row>> traffic = scene.shuffled().switches;
    List<Answer> answers =
        IntStream.range(0, TRIALS / 3)
            .parallel()
            .mapToObj(seed -> Pipeline.run(queries, traffic, seed).answers().get(0))
            .toList();
    assertHeldToBound("sums of cached flows", scene, answers);
  }

  @Test
  void distinctCounts() {
    Scene scene = new Scene(20);
    for (int key = 0; key < 20; key++) {
      scene.addDestinations(1 + key, key % 2 == 0 ? 1_251 : 749);
    }
    Query query = query(DESTINATIONS, Threshold.absolute(1_000), 0.25, DELTA);
    assertThat(PairSampling.neededBy(query)).isEqualTo(PairSampling.LOSSY);
    assertThat(SingletonSuppression.slack(query, 20)).isZero();
    assertHeldToBound("distinct counts", scene, trials(query, scene.shuffled(), TRIALS));
  }

  @Test
  void distinctCountsTooLowForALossyFilter() {
    Scene scene = new Scene(20);
    for (int key = 0; key < 20; key++) {
      scene.addDestinations(1 + key, key % 2 == 0 ? 251 : 149);
    }
    Query query = query(DESTINATIONS, Threshold.absolute(200), 0.25, DELTA);
    assertThat(PairSampling.neededBy(query)).isEqualTo(PairSampling.COMPACT);
    assertHeldToBound("low distinct counts", scene, trials(query, scene.shuffled(), TRIALS));
  }

  /** A merge that counted every coupon that came would be a third too high for the last keys. */
  @Test
  void distinctCountsWhosePairsEnterAtOneToTwelveSwitches() {
    Scene scene = new Scene(20);
    for (int key = 0; key < 24; key++) {
      scene.addDestinationsAt(1 + key, key % 2 == 0 ? 1_251 : 749, 1 + key / 2);
    }
    Query query = query(DESTINATIONS, Threshold.absolute(1_000), 0.25, DELTA);
    List<Answer> answers = trials(query, scene.shuffled(), TRIALS);
    assertHeldToBound("shared pairs", scene, answers);
    assertUnbiased(scene, answers, 0.005);
  }

  /**
   * In a fleet this small each switch withholds a report of each key, which the bound must allow.
   */
  @Test
  void distinctCountsWhoseFirstReportsAreWithheld() {
    Scene scene = new Scene(16);
    for (int key = 0; key < 24; key++) {
      int count = key % 2 == 0 ? 1_251 : 749;
      if (key < 12) {
        scene.addDestinationsAt(1 + key, count, 1 + key / 2 * 3);
      } else {
        scene.spreadDestinations(1 + key, count);
      }
    }
    Query query = query(DESTINATIONS, Threshold.absolute(1_000), 0.25, DELTA);
    assertThat(SingletonSuppression.slack(query, 16)).isEqualTo(16);
    assertHeldToBound("withheld reports", scene, trials(query, scene.shuffled(), TRIALS));
  }

  /** Most of these keys' pairs share a coupon with others. */
  @Test
  void distinctCountsFarAboveTheThreshold() {
    Scene scene = new Scene(3);
    for (int key = 0; key < 2; key++) {
      scene.addDestinationsAt(1 + key, 200_000, 1 + key);
    }
    Query query = query(DESTINATIONS, Threshold.absolute(1_000), 0.25, DELTA);
    List<Answer> answers = trials(query, scene.shuffled(), TRIALS / 5);
    assertHeldToBound("large distinct counts", scene, answers);
    assertUnbiased(scene, answers, 0.005);
  }

  /** Over the keys that are always listed. */
  private static void assertUnbiased(Scene scene, List<Answer> answers, double tolerance) {
    double bias =
        answers.stream()
            .flatMap(answer -> answer.keys().stream())
            .filter(key -> scene.truth.get((String) key.key().get(0)) > 1_250)
            .mapToDouble(key -> key.estimate() / scene.truth.get((String) key.key().get(0)) - 1)
            .average()
            .orElseThrow();
    System.out.printf("  mean error %+.2f%%%n", 100 * bias);
    assertThat(Math.abs(bias)).isLessThan(tolerance);
  }

  @Test
  void theSmallestDistinctThresholdsAreExact() {
    Scene scene = new Scene(3);
    for (int key = 1; key <= 5; key++) {
      scene.addDestinations(key, key);
    }
    Answer answer = trials(query(DESTINATIONS, Threshold.absolute(2), 0.1, 1e-6), scene, 1).get(0);
    assertThat(answer.epsilon()).isZero();
    assertThat(answer.keys())
        .extracting(Answer.ListedKey::upper)
        .containsExactly(5.0, 4.0, 3.0, 2.0);
    assertThat(answer.keys())
        .extracting(Answer.ListedKey::lower)
        .containsExactly(5.0, 4.0, 3.0, 2.0);
  }

  @Test
  void anOverloadWidensOnlyTheBoundOfItsCause() {
    Scene scene = new Scene(1);
    for (int key = 0; key < 700; key++) {
      scene.addDestinations(1 + key, 300 + key);
    }
    Query modest = query(Measure.BYTES, Threshold.shareOfTotal(0.01), 0.1, 1e-6);
    Query greedyPairs = query(DESTINATIONS, Threshold.absolute(900), 0.07, 1e-6);
    Query greedySums =
        new Query(
            "",
            List.of(KeyPart.whole(Field.SRC_IP), KeyPart.whole(Field.DST_IP)),
            Measure.PACKETS,
            Filter.ALL,
            Threshold.absolute(3),
            0.01,
            1e-6);
    Pipeline.Result result =
        Pipeline.run(List.of(modest, greedyPairs, greedySums), scene.shuffled().switches, 1);

    assertThat(result.countersPeak()).isBetween(60_000, Budgets.COUNTERS);
    assertThat(result.reportBytes()).isLessThan(Budgets.SEND_BUFFER_BYTES * 3 / 4);
    assertThat(result.answers())
        .extracting(Answer::status)
        .containsExactly(Answer.Status.OK, Answer.Status.DEGRADED, Answer.Status.DEGRADED);
    assertThat(result.answers().get(1).reason()).contains("uplink budget of switch 0");
    assertThat(scene.contradicts(result.answers().get(1))).isFalse();
  }
}
