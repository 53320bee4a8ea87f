package org.highwater.lab.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.Rank;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;

/**
 * The checks of windows, limits and thresholds by label pass right answers, and fail wrong ones.
 */
class WindowsOracleTest {
  private static final DeviceSet BOTH = DeviceSet.parse("0-1");

  /** In each epoch each switch has 100 bytes to 0.0.0.1 and 60 to 0.0.0.2, from one source. */
  private static final Replay TRAFFIC =
      (device, epoch, consumer) -> {
        RecordBatch batch = new RecordBatch();
        batch.add(0, 0, 9, 0, 1, Header.of(false, 1, 2, 17, 0), 1, 100);
        batch.add(0, 0, 9, 0, 2, Header.of(false, 1, 2, 17, 0), 1, 60);
        consumer.accept(batch);
      };

  private static final ListHistory LISTS =
      new ListHistory.OfBodies(
          (name, epoch) ->
              QueryJson.readTree(
                  """
    {"entries": {"0.0.0.2": "small"}, "columns": {"limit": {"small": "80 bps"}}}"""
                      .getBytes(UTF_8)));

  private static final String WINDOW = "bytes > 400 OVER 15s WITHIN 10%";

  @Test
  void aWindowCountsExactlyTheReportsThatItNames() {
    Map<Long, DeviceSet> gap = Map.of(9L, DeviceSet.parse("1"));
    assertThat(faults(WINDOW, answer(10, 400, key(1, 500, null)).withWindow(8, gap))).isEmpty();
    assertThat(faults(WINDOW, answer(10, 400, key(1, 500, null)).withWindow(8, Map.of())))
        .singleElement()
        .asString()
        .contains("is 600");
    assertThat(
            faults(
                "COUNT(DISTINCT src_ip) > 2 OVER 15s WITHIN 10%", answer(10, 2).withWindow(8, gap)))
        .isEmpty();
  }

  @Test
  void aWindowKeepsWhatAnEarlierAnswerCountedAndDoesNotRestartUnasked() {
    Answer first = answer(9, 400);
    assertThat(windowFaults(first, answer(10, 400).withWindow(9, Map.of()))).isEmpty();
    assertThat(windowFaults(first, answer(10, 400).withWindow(9, Map.of(9L, DeviceSet.parse("1")))))
        .singleElement()
        .asString()
        .contains("lacks 1 in epoch 9");
    assertThat(windowFaults(first, answer(10, 400)))
        .singleElement()
        .asString()
        .contains("starts with epoch 10");
  }

  @Test
  void noUnlistedKeyMayPassTheStatedUpperEndEvenBelowTheThreshold() {
    String top = "bytes > 150 WITHIN 10% LIMIT 1";
    List<Answer.ListedKey> keys = List.of(ranked(key(1, 200, null), 1, 1));
    assertThat(faults(top, answer(10, 150).withKeys(keys, 120.0))).isEmpty();
    assertThat(faults(top, answer(10, 150).withKeys(keys, 119.0)))
        .singleElement()
        .asString()
        .contains("above an unlisted_upper");
    assertThat(faults(top, answer(10, 150).withKeys(keys, 261.0)))
        .singleElement()
        .asString()
        .contains("too high");
  }

  @Test
  void aRankMustHoldTheTrueOneAndBeAsNarrowAsTheBoundsShow() {
    String top = "bytes > 100 WITHIN 10% LIMIT 2";
    Function<Answer.ListedKey, List<String>> besideFirst =
        second ->
            faults(
                top,
                answer(10, 100).withKeys(List.of(ranked(key(1, 200, null), 1, 1), second), 100.0));
    Answer.ListedKey second = key(2, 120, null);
    assertThat(besideFirst.apply(ranked(second, 2, 2))).isEmpty();
    assertThat(besideFirst.apply(ranked(second, 3, 3)))
        .anyMatch(fault -> fault.contains("has rank 2, outside 3"));
    assertThat(besideFirst.apply(ranked(second, 1, 2)))
        .containsExactly("a rank is wider than the bounds show");
    assertThat(besideFirst.apply(second))
        .containsExactly("a rank is for limits, and only for them");
  }

  private static Answer.ListedKey ranked(Answer.ListedKey key, int best, int worst) {
    return new Answer.ListedKey(
        key.key(), key.estimate(), key.lower(), key.upper(), null, new Rank(best, worst));
  }

  @Test
  void aKeyIsHeldToItsOwnThreshold() {
    String own = "bytes > dst_ip@c.limit ELSE 1000 WITHIN 10%";
    assertThat(faults(own, answer(10, 1000, key(2, 120, 50.0)))).isEmpty();
    assertThat(faults(own, answer(10, 1000)))
        .singleElement()
        .asString()
        .contains("[0.0.0.2] is left out");
    assertThat(faults(own, answer(10, 1000, key(2, 120, 60.0))))
        .singleElement()
        .asString()
        .contains("states the threshold");
  }

  private static List<String> faults(String having, Answer answer) {
    Query query = QueryText.parse("SELECT dst_ip HAVING " + having);
    List<String> faults = new ArrayList<>(AnswerForm.faults(query, answer, BOTH));
    new Oracle(TRAFFIC, LISTS, 4)
        .check(List.of(new Oracle.Claim(query, answer)))
        .forEach(wrong -> faults.addAll(wrong.faults()));
    return faults;
  }

  private static List<String> windowFaults(Answer... answers) {
    return WindowRules.faults(
        QueryText.parse("SELECT dst_ip HAVING " + WINDOW),
        9,
        Set.of(),
        Stream.of(answers)
            .map(answer -> new WindowRules.Published(answer, answer.publishedAtMs()))
            .toList());
  }

  private static Answer answer(long epoch, double threshold, Answer.ListedKey... keys) {
    return new Answer(
        1,
        epoch,
        0,
        Answer.Status.OK,
        null,
        Epochs.closeMs(epoch),
        false,
        BOTH,
        DeviceSet.EMPTY,
        null,
        threshold,
        0,
        1e-6,
        List.of(keys));
  }

  private static Answer.ListedKey key(int host, double value, Double threshold) {
    return new Answer.ListedKey(List.of("0.0.0." + host), value, value, value, threshold);
  }
}
