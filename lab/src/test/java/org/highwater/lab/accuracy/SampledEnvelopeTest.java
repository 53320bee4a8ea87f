package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.budget.Verdict;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.lab.accuracy.SampledFleet.Router;
import org.highwater.language.QueryText;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sampled traffic that changes inside its envelopes. Every answer is held to exact counts. */
@Tag("slow")
class SampledEnvelopeTest {
  private static final long OURS = 10L << 24;
  private static final long THEIRS = 11L << 24;
  private static final double GIGABIT = 625e6;
  private static final String OF_OURS =
      "SELECT dst_ip WHERE dst_ip IN (10.0.0.0/16) HAVING SUM(bytes) > %s WITHIN 30%%";

  private SampledFleet fleet;

  @AfterEach
  void everyAnswerIsTrue() {
    assertThat(fleet.wrong()).isEmpty();
    fleet.close();
  }

  private void start(int rate, List<List<Row>> traffic) {
    fleet = new SampledFleet(Collections.nCopies(traffic.size(), new Router(rate, 0)), 1);
    for (int epoch = 0; epoch < 3; epoch++) {
      fleet.play(traffic);
    }
  }

  private void admit(String text) {
    assertThat(fleet.submit(QueryText.parse(text))).as(text).isInstanceOf(Verdict.Admitted.class);
  }

  private List<Answer> play(int epochs, List<List<Row>> traffic) {
    return IntStream.range(0, epochs)
        .mapToObj(_ -> fleet.play(traffic))
        .flatMap(List::stream)
        .toList();
  }

  /** So many bytes, in equal parts to so many hosts. */
  private static List<Row> to(long firstHost, int hosts, double bytes, int size) {
    long packets = Math.round(bytes / hosts / size);
    long header = Row.v4(1, 1, size).header();
    return IntStream.range(0, hosts)
        .mapToObj(host -> new Row(0, 1, 0, firstHost + host, header, packets, packets * size))
        .toList();
  }

  private static List<Row> both(List<Row> some, List<Row> others) {
    return Stream.concat(some.stream(), others.stream()).toList();
  }

  @Test
  void othersJumboFramesDegradeNothingAtAnyRouterOrInAWindow() {
    List<Row> ours = to(OURS, 3, 5 * GIGABIT, 1_500);
    start(256, List.of(ours, to(THEIRS, 1, GIGABIT, 1_500)));
    admit(OF_OURS.formatted("1 Gbps"));
    admit(OF_OURS.formatted("0.5 Gbps OVER 10s"));
    admit(OF_OURS.formatted("45% OF matched"));
    List<Row> jumbos = to(THEIRS, 1, 40 * GIGABIT, 9_000);

    assertThat(play(3, List.of(both(ours, jumbos), jumbos)))
        .hasSize(9)
        .allSatisfy(answer -> assertThat(answer.reason()).isNull())
        .allMatch(answer -> answer.missing().isEmpty());
  }

  @Test
  void aClusterOfTheLastReleaseIsSentNothingThatItWouldMisread() {
    List<Row> ours = to(OURS, 3, 5 * GIGABIT, 1_500);
    start(256, List.of(ours));
    admit(OF_OURS.formatted("1 Gbps"));
    fleet.setWireVersion(WireVersion.FIRST);

    Answer answer = fleet.play(List.of(both(ours, to(THEIRS, 1, GIGABIT, 9_000)))).getFirst();

    assertThat(answer.reason()).startsWith("too few samples");
  }

  @Test
  void aQuerysOwnJumboFramesStayInItsBound() {
    List<Row> ours = to(OURS, 40, 60 * GIGABIT, 9_000);
    start(256, List.of(to(OURS, 40, 60 * GIGABIT, 1_500)));
    admit(OF_OURS.formatted("1 Gbps"));

    List<Answer> beside = play(10, List.of(both(ours, to(THEIRS, 1, 60 * GIGABIT, 9_000))));
    List<Answer> alone = play(1, List.of(ours));

    assertThat(beside)
        .allMatch(answer -> answer.keys().size() == 40)
        .allMatch(answer -> answer.epsilon() > 0.95 * alone.getFirst().epsilon());
  }

  @Test
  @ExpectedToFail(
      value = "K-12: admission allows only for the jumbo frames that routers have lately shown",
      withExceptions = AssertionError.class)
  void aQuerysOwnTrafficThatTurnsToJumboFramesIsAnsweredAsAsked() {
    start(256, List.of(to(OURS, 3, 5 * GIGABIT, 1_500)));
    if (fleet.submit(QueryText.parse(OF_OURS.formatted("1 Gbps"))) instanceof Verdict.Admitted) {
      assertThat(play(1, List.of(to(OURS, 3, 5 * GIGABIT, 9_000))))
          .allMatch(answer -> answer.reason() == null);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5, 8, 16, 40})
  void anAlarmOnAQuietCustomerIsRefusedOrOkInItsFlood(int gigabits) {
    List<Row> calm = both(to(THEIRS, 500, 13 * GIGABIT, 1_000), to(OURS, 1, 0.05 * GIGABIT, 1_000));
    start(4_096, List.of(calm));

    Verdict verdict = fleet.submit(QueryText.parse(OF_OURS.formatted(gigabits + " Gbps")));

    assertThat(verdict instanceof Verdict.Admitted || gigabits < 16).isTrue();
    assertThat(play(2, List.of(both(calm, to(OURS, 1, 1.5 * gigabits * GIGABIT, 1_000)))))
        .allSatisfy(answer -> assertThat(answer.reason()).isNull());
  }

  /** A quarter of the traffic still has samples enough, if counting adds no error to theirs. */
  @Test
  void aShareIsOkAfterAFallThatLeavesEnoughSamples() {
    start(256, List.of(skewed(60 * GIGABIT)));
    admit("SELECT dst_ip HAVING SUM(bytes) > 10% WITHIN 20%");
    admit("SELECT dst_ip/16..32 HAVING SUM(bytes) > 15% WITHIN 20%");

    assertThat(play(3, List.of(skewed(16 * GIGABIT))))
        .allSatisfy(answer -> assertThat(answer.reason()).isNull());
  }

  private static List<Row> skewed(double bytes) {
    List<Row> trains = new ArrayList<>();
    for (int rank = 1; rank <= 500; rank++) {
      trains.addAll(to(OURS + rank, 1, bytes / 6.8 / rank, 1_500));
    }
    return trains;
  }

  /** About 12 rows of the statistics match each filter, so some estimates are far too high. */
  @Test
  void sharesOfRareFiltersAreNotAdmittedOnALuckyEstimate() {
    List<Row> traffic = new ArrayList<>();
    for (long customer = 0; customer < 100; customer++) {
      traffic.addAll(to(OURS + (customer << 8), 2, 0.6 * GIGABIT, 1_500));
    }
    start(256, List.of(traffic));
    String form =
        "SELECT dst_ip WHERE dst_ip IN (10.0.%d.0/24) HAVING SUM(packets) > 40%% OF matched %s";
    for (int customer = 0; customer < 100; customer++) {
      for (String accuracy :
          List.of("WITHIN 55%", "WITHIN 90%", "OVER 1m WITHIN 16%", "OVER 1m WITHIN 50%")) {
        fleet.submit(QueryText.parse(form.formatted(customer, accuracy)));
      }
    }

    play(11, List.of(traffic));

    assertThat(fleet.play(List.of(traffic)))
        .hasSizeGreaterThan(50)
        .allSatisfy(answer -> assertThat(answer.reason()).isNull());
  }
}
