package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tuning decides cost, never truth. {@code -Dcases=N} runs more fleets. */
@Tag("slow")
class HostileFleetTest {
  private static final int SHAPES = 10;
  private static final int RECORDS = 60_000;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("cases", 3));
  }

  /** A sweep once never ended. */
  @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ParameterizedTest
  @MethodSource("seeds")
  void answersHoldThroughEveryKindOfTraffic(long seed) throws UnknownHostException {
    Random random = new Random(seed);
    RandomCase forms = new RandomCase(seed, 1, 0);
    int switches = seed % 3 == 0 ? 3 : 40;
    // Switches that take the fleet for large send their sums in advance.
    HostileFleet fleet = new HostileFleet(switches, seed % 3 == 2 ? 60_000 : switches, seed);
    List<Query> shapes =
        Stream.generate(forms::shape)
            .map(shape -> random.nextInt(4) == 0 ? shape : unfiltered(shape))
            .limit(SHAPES)
            .toList();
    int listing = 0;
    for (HostileTraffic kind : HostileTraffic.values()) {
      List<List<Row>> traffic = kind.deal(switches, RECORDS, random);
      List<Row> all = traffic.stream().flatMap(List::stream).toList();
      Map<List<Object>, NaiveCount> truths = new HashMap<>();
      List<Query> arriving = new ArrayList<>();
      shapes.forEach(shape -> arriving.add(forms.near(shape, new NaiveCount(shape, all))));
      for (Answer answer : fleet.run(arriving, traffic)) {
        Query query = fleet.query(answer.query()).query();
        List<Row> rows =
            answer.contributors().stream().mapToObj(traffic::get).flatMap(List::stream).toList();
        NaiveCount truth =
            truths.computeIfAbsent(
                List.of(fleet.query(answer.query()).measurement(), answer.contributors()),
                unused -> new NaiveCount(query, rows));
        if (answer.status() != Answer.Status.NO_DATA) {
          DifferentialTest.check(query, truth, answer);
        }
        listing += answer.keys().isEmpty() ? 0 : 1;
      }
    }
    assertThat(listing).as("answers that list something").isGreaterThan(SHAPES);
  }

  private static Query unfiltered(Query shape) {
    return new Query(
        "", shape.key(), shape.measure(), Filter.ALL, shape.threshold(), 0.1, shape.delta());
  }
}
