package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.flow.Header;
import org.highwater.core.plan.Budgets;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Real meters and coordinators against a naive count, on random traffic and queries, and at the
 * ends of the number range. {@code -Dcases=N} runs more of each kind.
 */
class DifferentialTest {
  private static final List<KeyPart> SOURCE = List.of(KeyPart.whole(Field.SRC_IP));

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("cases", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void manyLightSwitches(long seed) throws UnknownHostException {
    run(new RandomCase(2 * seed, 40, 3_000), 150, seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Tag("slow")
  void switchesThatRunOutOfCountersAndUplink(long seed) throws UnknownHostException {
    Pipeline.Result result = run(new RandomCase(2 * seed + 1, 2, 30_000), 90, seed);

    assertThat(result.countersPeak()).isBetween(60_000, Budgets.COUNTERS);
  }

  @Test
  void aCountThatWouldWrapAroundMakesItsSwitchAbstain() throws UnknownHostException {
    List<Row> sane = List.of(Row.v4(1, 1, 1_000));
    List<Row> absurd = List.of(Row.v4(1, 1, 500), Row.v4(2, 1, Long.MAX_VALUE));
    Query query = bytes(Threshold.shareOfTotal(0.5), 0.1);

    Answer answer = Pipeline.run(List.of(query), List.of(sane, absurd), 1).answers().get(0);

    assertThat(answer.contributors()).hasToString("0");
    check(query, new NaiveCount(query, sane), answer);
  }

  @Test
  void intervalsHoldSumsThatADoubleCannot() throws UnknownHostException {
    List<Row> one = List.of(Row.v4(1, 1, (1L << 50) - 1));
    Query query = bytes(Threshold.absolute(1), 0.1);

    Answer answer = Pipeline.run(List.of(query), Collections.nCopies(33, one), 1).answers().get(0);

    check(query, new NaiveCount(query, Collections.nCopies(33, one.get(0))), answer);
  }

  /** Whatever an odd secret word is, XORing {@code ~1} into it negates it. */
  @Test
  void addressesChosenToCollideAreStillToldApart() throws UnknownHostException {
    List<Row> rows = new ArrayList<>();
    for (long host = 0; host < 64; host++) {
      for (long flip : new long[] {0, ~1L}) {
        long header = Header.of(true, 1, 2, 17, 0);
        rows.add(new Row(1, 1, (host & 1) ^ flip, host >> 1 ^ flip, header, 1, 100));
      }
    }
    Measure destinations = Measure.distinct(List.of(KeyPart.whole(Field.DST_IP)));
    Query query =
        new Query("", SOURCE, destinations, Filter.ALL, Threshold.absolute(9), 0.01, 1e-9);

    Answer answer = Pipeline.run(List.of(query), List.of(rows), 1).answers().get(0);

    check(query, new NaiveCount(query, rows), answer);
  }

  /** A report with neither a key nor a count would take no room, and so not be there. */
  @Test
  void aKeyOfNoBytesCountsAlsoWhereItsCountIsOne() throws UnknownHostException {
    List<Row> rows =
        List.of(Row.v4(1, 1, 100), new Row(1, 1, 1, 1, Header.of(true, 1, 2, 17, 0), 1, 100));
    List<KeyPart> family = List.of(KeyPart.prefix(Field.SRC_IP, 0, 0));
    Query query =
        new Query("", family, Measure.PACKETS, Filter.ALL, Threshold.absolute(1), 0.1, 1e-9);

    Answer answer = Pipeline.run(List.of(query), List.of(rows, rows), 1).answers().get(0);

    List<Row> all = Stream.concat(rows.stream(), rows.stream()).toList();
    check(query, new NaiveCount(query, all), answer);
  }

  private static Query bytes(Threshold threshold, double epsilon) {
    return new Query("", SOURCE, Measure.BYTES, Filter.ALL, threshold, epsilon, 1e-9);
  }

  private static Pipeline.Result run(RandomCase scene, int shapes, long seed)
      throws UnknownHostException {
    List<Query> queries = new ArrayList<>();
    List<NaiveCount> truths = new ArrayList<>();
    for (int i = 0; i < shapes; i++) {
      Query shape = scene.shape();
      NaiveCount truth = new NaiveCount(shape, scene.rows);
      // Every third measurement is shared by two queries.
      for (int sharing = i % 3 == 0 ? 2 : 1; sharing > 0; sharing--) {
        queries.add(scene.near(shape, truth));
        truths.add(truth);
      }
    }
    Pipeline.Result result = Pipeline.run(queries, scene.switches, seed);
    for (int i = 0; i < queries.size(); i++) {
      check(queries.get(i), truths.get(i), result.answers().get(i));
    }
    assertThat(result.answers().stream().filter(answer -> !answer.keys().isEmpty()))
        .as("answers that list something")
        .hasSizeGreaterThan(queries.size() / 3);
    return result;
  }

  static void check(Query query, NaiveCount truth, Answer answer) throws UnknownHostException {
    Long total =
        switch (query.threshold()) {
          case Threshold.Absolute _ -> null;
          case Threshold.ShareOfTotal _ -> truth.whole;
          case Threshold.ShareOfMatched _ -> truth.matched;
        };
    double threshold = query.threshold().value() * (total == null ? 1 : total);
    boolean ok = answer.status() == Answer.Status.OK;
    assertThat(answer.total()).as("total of %s", query).isEqualTo(total);
    assertThat(answer.threshold()).isEqualTo(threshold);
    assertThat(ok).isEqualTo(answer.epsilon() <= query.epsilon());

    List<Answer.ListedKey> wrong = new ArrayList<>();
    Map<List<Object>, Long> unlisted = new HashMap<>(truth.values);
    for (Answer.ListedKey key : answer.keys()) {
      Long value = unlisted.remove(NaiveCount.parse(query.key(), key.key()));
      double widest = 3 * query.epsilon() * Math.max(threshold, key.estimate());
      if (value == null
          || value < (long) Math.ceil(key.lower())
          || value > (long) key.upper()
          || value < (1 - answer.epsilon()) * threshold
          || key.estimate() < key.lower()
          || key.estimate() > key.upper()
          || (ok && key.upper() - key.lower() > widest)) {
        wrong.add(key);
      }
    }
    unlisted.values().removeIf(value -> value <= (1 + answer.epsilon()) * threshold);
    assertThat(wrong).as("wrongly listed for %s", query).isEmpty();
    assertThat(unlisted).as("missed for %s", query).isEmpty();
  }
}
