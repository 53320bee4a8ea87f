package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.highwater.lab.accuracy.WindowRun.FIRST;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.DistinctBound;
import org.highwater.core.bound.PairLevels;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Windows on real meters and merges, with keys planted just outside the band on both sides. */
@Tag("slow")
class SlidingWindowsTest {
  private static final String SCANS =
      "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 OVER 1m WITHIN 25%";

  private static List<Row> scan(long source, long first, int destinations) {
    return LongStream.range(first, first + destinations)
        .mapToObj(destination -> Row.v4(source, destination, 100))
        .toList();
  }

  private static List<Row> packets(long source, int count, int bytesEach) {
    return Collections.nCopies(count, Row.v4(source, 1, bytesEach));
  }

  @SafeVarargs
  private static List<Row> all(List<Row>... parts) {
    List<Row> rows = new ArrayList<>();
    for (List<Row> part : parts) {
      rows.addAll(part);
    }
    return rows;
  }

  /** So many sources with one packet each, all new in every epoch. */
  private static List<Row> crowd(int epoch, int sources) {
    return IntStream.range(0, sources)
        .mapToObj(i -> Row.v4(1_000 + (long) epoch * sources + i, 1, 100))
        .toList();
  }

  private static List<Object> listed(Answer answer) {
    return answer.keys().stream().map(key -> key.key().getFirst()).toList();
  }

  @Test
  void aSlowScanIsFoundAndItemsThatComeAgainCountOnce() {
    WindowRun run = new WindowRun(SCANS, 1e4, 1);
    for (int epoch = 0; epoch < 26; epoch++) {
      if (epoch == 15) {
        run.rotateSecret(false);
      }
      Answer answer =
          run.play(
              all(
                  scan(1, 300L * epoch, 300),
                  scan(2, 209L * epoch, 209),
                  scan(3, 124L * epoch, 124),
                  scan(4, 0, 1_499),
                  scan(5, 0, epoch == 2 ? 2_501 : 0),
                  crowd(epoch, 500)));

      assertThat(answer.windowStartEpoch()).isEqualTo(FIRST + Math.max(0, epoch - 11));
      assertThat(listed(answer).contains("0.0.0.5")).isEqualTo(epoch >= 2 && epoch < 14);
    }
    assertThat(listed(run.answers().getLast())).containsExactly("0.0.0.1", "0.0.0.2");
    run.assertAllOkAndRight();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUM(bytes) HAVING SUM(bytes) > 1000",
        "COUNT(DISTINCT src_ip) HAVING COUNT(DISTINCT src_ip) > 400"
      })
  void aTotalSlidesWithItsWindow(String total) {
    WindowRun run = new WindowRun("SELECT " + total + " OVER 15s WITHIN 20%", 2e5, 3);
    for (int epoch = 0; epoch < 6; epoch++) {
      assertThat(run.play(crowd(epoch, 700)).keys())
          .extracting(Answer.ListedKey::key)
          .containsExactly(List.of());
    }
    run.assertAllOkAndRight();
  }

  /** One source stays under every pane's floor but one, and is still within its interval. */
  @ParameterizedTest
  @ValueSource(strings = {"6000000", "5%", "5% OF matched"})
  void aSumAllowsForWhatItsPanesLeaveOut(String threshold) {
    WindowRun run =
        new WindowRun(
            "SELECT src_ip HAVING SUM(bytes) > " + threshold + " OVER 5m WITHIN 20%", 2e7, 2);
    for (int epoch = 0; epoch < 66; epoch++) {
      run.play(
          all(
              packets(1, 121, 1_000),
              packets(2, 79, 1_000),
              packets(3, epoch == 30 ? 7_000 : 5, 1_000),
              packets(4, 100, 15_000),
              crowd(epoch, 700)));
    }
    Answer last = run.answers().getLast();
    assertThat(last.windowStartEpoch()).isEqualTo(FIRST + 6);
    assertThat(listed(last)).containsExactlyInAnyOrder("0.0.0.1", "0.0.0.3", "0.0.0.4");
    assertThat(last.pane().content().length).as("a pane without the crowd").isLessThan(500);
    run.assertAllOkAndRight();
  }

  @Test
  void aLateSwitchRevisesItsOwnEpochAndFillsTheGapOfLaterWindows() {
    WindowRun run =
        new WindowRun("SELECT src_ip HAVING SUM(packets) > 10% OVER 15s WITHIN 10%", 1e4, 3);
    List<Row> rows = all(packets(1, 500, 100), crowd(0, 500));
    run.play(rows, DeviceSet.parse("0-2"));

    assertThat(run.play(rows, DeviceSet.parse("1-3")).gaps())
        .isEqualTo(Map.of(FIRST, DeviceSet.parse("3"), FIRST + 1, DeviceSet.parse("0")));
    assertThat(run.revise().gaps()).containsOnlyKeys(FIRST);
    assertThat(run.play(rows).gaps()).containsOnlyKeys(FIRST);
    assertThat(run.play(rows).total()).isEqualTo(3_000);
    assertThat(run.play(rows, DeviceSet.EMPTY).total()).isEqualTo(2_000);
    run.play(rows, DeviceSet.EMPTY);
    assertThat(run.play(rows, DeviceSet.EMPTY).status()).isEqualTo(Answer.Status.NO_DATA);
    run.assertAllOkAndRight();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " LIMIT 3"})
  void aFloodOnOneKeyTakesAFewKilobytes(String limit) {
    WindowRun run = new WindowRun(SCANS.replace("1m", "15s") + limit, 2e5, 4);
    for (int epoch = 0; epoch < 6; epoch++) {
      Answer answer =
          run.play(
              all(
                  scan(1, 40_000L * epoch, epoch < 2 ? 80_000 : 0),
                  scan(2, 0, 9_000),
                  scan(3, 2_900L * epoch, 2_900),
                  scan(4, 0, 8_000),
                  scan(5, 0, 2_501),
                  scan(6, 0, 1_499)));

      assertThat(answer.pane().content().length).isLessThan(16_000);
    }
    run.assertAllOkAndRight();
  }

  @Test
  void aFinerQueryOnTheSameMeasurementChangesNeitherAPaneNorItsTraffic() {
    Query fine = QueryText.parse(SCANS);
    List<Row> rows = new ArrayList<>();
    IntStream.range(0, 50).forEach(source -> rows.addAll(scan(source, 0, 400)));

    List<Answer> answers =
        Pipeline.run(List.of(fine, fine.withThreshold(1e6)), List.of(rows), 11).answers();

    assertThat(answers.getLast().pane().content().length)
        .isLessThan(answers.getFirst().pane().content().length / 50);
    assertThat(answers)
        .allSatisfy(answer -> assertThat(answer.traffic().total()).isBetween(19_000L, 21_000L));
  }

  @Test
  void aSmallDistinctCountIsExact() {
    WindowRun run =
        new WindowRun(
            "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 4 OVER 15s WITHIN 10%", 100, 5);
    for (int epoch = 0; epoch < 5; epoch++) {
      run.play(all(scan(1, epoch, 3), scan(2, epoch, 1), scan(3, 0, 3)));
    }
    assertThat(run.answers().getLast().keys())
        .containsExactly(new Answer.ListedKey(List.of("0.0.0.1"), 5, 5, 5));
    run.assertAllOkAndRight();
  }

  /** The first loosening also changes the length of the coupons. */
  @ParameterizedTest
  @ValueSource(strings = {"COUNT(DISTINCT dst_ip)", "SUM(packets)"})
  void onlyAnEditThatAsksForMoreRestartsTheWindow(String measure) {
    String text = "SELECT src_ip %s HAVING " + measure + " > %d OVER 1m WITHIN %d%% %s";
    WindowRun run = new WindowRun(text.formatted("", 1_000, 5, ""), 1e4, 6);
    List<Long> starts = new ArrayList<>();
    for (String edit :
        List.of(
            text.formatted("", 1_000, 5, "LIMIT 2"),
            text.formatted("", 1_000, 10, ""),
            text.formatted("", 1_000, 50, ""),
            text.formatted("", 3_000, 50, ""),
            text.formatted("", 2_000, 50, ""),
            text.formatted("", 2_000, 30, ""),
            text.formatted("WHERE proto = udp", 2_000, 30, ""))) {
      run.play(growingScans(starts.size()));
      run.edit(edit);
      starts.add(run.play(growingScans(starts.size())).windowStartEpoch() - FIRST);
    }
    assertThat(starts).containsExactly(0L, 0L, 0L, 0L, 9L, 11L, 13L);
    run.assertAllOkAndRight();
  }

  private static List<Row> growingScans(int step) {
    return IntStream.rangeClosed(1, 10)
        .boxed()
        .flatMap(source -> scan(source, 150L * source * step, 160 * source).stream())
        .toList();
  }

  /** A new label ahead of the others changes their numbers. */
  @ParameterizedTest
  @ValueSource(strings = {"SUM(packets) > 5000", "COUNT(DISTINCT dst_ip) > 2000"})
  void labelsKeepTheirCountsThroughAListsNewVersion(String condition) {
    WindowRun run =
        new WindowRun("SELECT src_ip@names HAVING " + condition + " OVER 20s WITHIN 25%", 1e4, 7);
    IntFunction<Prefix> host = source -> new Prefix(false, 0, source, 32);
    List<Row> rows = all(scan(1, 0, 1_499), scan(2, 0, 3_200), scan(3, 0, 3_200));
    run.saveList(Map.of(host.apply(1), "globex", host.apply(2), "hooli", host.apply(3), "initech"));
    run.play(rows);
    run.play(rows);
    run.saveList(
        Map.of(
            host.apply(0),
            "abc",
            host.apply(1),
            "globex",
            host.apply(2),
            "hooli",
            host.apply(3),
            "acme"));
    run.play(rows);

    Answer last = run.play(rows);
    assertThat(last.windowStartEpoch()).isEqualTo(FIRST);
    assertThat(listed(last)).contains("acme", "hooli", "initech");
    run.assertAllOkAndRight();
  }

  @Test
  void aDistinctCountStatesNoLessThanTheBoundThatHoldsAtAnyLevel() {
    WindowRun run = new WindowRun(SCANS.replace("1m", "10s"), 1e4, 8);
    run.play(scan(1, 0, 10_000));
    Answer full = run.play(scan(2, 0, 10_000));

    PlannedQuery planned = run.version(1);
    Query query = planned.query();
    int level = new PairLevels().ample(query, planned.envelope(), 0);
    assertThat(full.epsilon())
        .isCloseTo(
            DistinctBound.epsilonAt(query, PairSampling.neededBy(query), level, 1e4, 0),
            withinPercentage(3));
  }

  @Test
  void aWindowThatSpansAnExposedSecretIsDegradedButTrue() {
    WindowRun run = new WindowRun(SCANS.replace("1m", "15s"), 1e4, 8);
    List<Row> rows = all(scan(1, 0, 1_499), scan(2, 0, 2_501));
    run.play(rows);
    run.rotateSecret(true);
    run.play(rows);

    assertThat(run.play(rows).reason()).contains("hash secret was replaced");
    assertThat(run.play(rows).status()).isEqualTo(Answer.Status.OK);
    assertThat(run.wrong()).isEmpty();
  }

  @Test
  void aDistinctCountStaysOkThroughARevocation() {
    WindowRun run = new WindowRun(SCANS, 1e4, 8);
    run.play(scan(1, 0, 2_501));
    run.rotateSecret(true);

    assertThat(run.play(scan(1, 0, 2_501)).status()).isEqualTo(Answer.Status.OK);
    assertThat(run.wrong()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "W-2: a window cannot match pairs across an exposed secret",
      withExceptions = AssertionError.class)
  void aDistinctCountStaysOkThroughARevocationThoughAKeysPairsWouldPassIfNew() {
    WindowRun run = new WindowRun(SCANS, 1e4, 8);
    run.play(scan(1, 0, 1_400));
    run.rotateSecret(true);

    assertThat(run.play(scan(1, 0, 1_400)).status()).isEqualTo(Answer.Status.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COUNT(DISTINCT dst_ip)", "SUM(packets)"})
  void aPaneThatOutgrowsItsMemoryStillHasItsLargestKeys(String measure) {
    WindowRun run =
        new WindowRun("SELECT src_ip HAVING " + measure + " > 2000 OVER 15s WITHIN 2%", 2e5, 10);
    run.leaveForAPane(40_000);
    List<Row> flood = new ArrayList<>(scan(1, 0, 30_000));
    IntStream.range(2, 500).forEach(source -> flood.addAll(scan(source, 0, 100 + source / 4)));

    Answer answer = run.play(flood);
    assertThat(answer.pane().content().length).isLessThan(40_000 / 6);
    assertThat(listed(answer)).contains("0.0.0.1");
    assertThat(answer.reason()).contains("memory for windows was exceeded");
    run.play(scan(1, 0, 500));
    run.play(scan(1, 0, 500));
    assertThat(run.play(scan(1, 0, 500)).status()).isEqualTo(Answer.Status.OK);
    assertThat(run.wrong()).isEmpty();
  }

  @Test
  void samplesThatAreTooFewForOneEpochAreEnoughForAWindow() {
    WindowRun run =
        new WindowRun("SELECT src_ip HAVING SUM(bytes) > 20% OVER 1m WITHIN 40%", 1e8, 9);
    run.sampleOneIn(64);
    for (int epoch = 0; epoch < 13; epoch++) {
      run.play(all(packets(1, 11_300, 1_400), packets(2, 4_700, 1_400), packets(3, 24_000, 1_400)));
    }
    assertThat(run.answers().getFirst().reason()).contains("too few samples", "1 of its 12 epochs");
    assertThat(run.answers().getLast().reason()).isNull();
    assertThat(run.answers().getLast().sampled().size()).isEqualTo(WindowRun.SWITCHES);
    assertThat(run.wrong()).isEmpty();
  }

  /** Delta is large, so that failures could be counted. */
  @Test
  void errorsStayWithinTheirChance() {
    long wrong = 0;
    for (int seed = 0; seed < 30; seed++) {
      WindowRun run = new WindowRun(SCANS.replace("1m", "10s") + " DELTA 0.3", 1e5, seed);
      for (int epoch = 0; epoch < 2; epoch++) {
        List<Row> rows = new ArrayList<>(scan(99, 10_000L * epoch, 20_000));
        for (int source = 0; source < 10; source++) {
          rows.addAll(scan(source, 500L * epoch, source % 2 == 0 ? 2_001 : 999));
        }
        assertThat(run.play(rows).reason()).isNull();
      }
      wrong += run.wrong().size();
    }
    assertThat(wrong).isLessThanOrEqualTo(18);
  }
}
