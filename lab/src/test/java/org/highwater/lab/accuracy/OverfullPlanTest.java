package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameHead;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A plan that was saved without a limit on its measurements does not end a switch. */
@Tag("slow")
class OverfullPlanTest {
  private final List<EpochTrailer> seals = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Meter meter =
      new Meter(
          0,
          (epoch, frame, last) -> {
            if (last) {
              seals.add(FrameHead.read(frame).seal());
            }
          },
          random.split(),
          false);

  @Test
  void aPlanThatDoesNotFitIsDeclinedUntilQueriesAreCancelled() {
    assertThat(isWholeWith(Budgets.MEASUREMENTS)).isTrue();
    assertThat(isWholeWith(5_000)).isFalse();
    assertThat(meter.problem()).contains("cancel some");
    assertThat(isWholeWith(Budgets.MEASUREMENTS)).isTrue();
    assertThat(meter.problem()).isEmpty();
  }

  @Test
  void theLargestPlansThatAreRunKeepWithinTheCounters() {
    int runs = 3_000;
    for (int declined = 5_000; declined - runs > 1; ) {
      int between = (runs + declined) / 2;
      if (isWholeWith(between)) {
        runs = between;
      } else {
        declined = between;
      }
    }
    assertThat(runs).isGreaterThan(3_000);
  }

  private boolean isWholeWith(int measurements) {
    List<Query> queries = IntStream.range(0, measurements).mapToObj(n -> customer(n)).toList();
    Plan plan = Pipeline.planOf(queries, query -> new Envelope(1e6, 1e5), 3, 7);
    long epoch = Pipeline.EPOCH + seals.size();
    meter.open(epoch, plan, new PlanCompiler().compile(plan, epoch, 0));
    for (int ms = 0; ms < 5_000; ms += 500) {
      meter.observe(ms, 0);
      List<Row> rows =
          random
              .ints(4_000, 0, measurements << 8)
              .mapToObj(to -> Row.v4(random.nextInt(1 << 30), (10L << 24) + to, 1_000))
              .toList();
      Pipeline.measure(meter, rows, null);
    }
    meter.seal(InputQuality.EXACT);
    assertThat(meter.stats().getCountersPeak()).isLessThanOrEqualTo(Budgets.COUNTERS);
    return !seals.get(seals.size() - 1).isPartial();
  }

  private static Query customer(int n) {
    String condition =
        switch (n % 8) {
          case 0 -> "COUNT(DISTINCT src_ip) > 2000 WITHIN 25%";
          case 1 -> "COUNT(DISTINCT src_ip) > 500 WITHIN 10%";
          case 2 -> "COUNT(DISTINCT src_ip) > 10 WITHIN 2%";
          default -> "SUM(bytes) > 2000 WITHIN 10%";
        };
    return QueryText.parse(
        "SELECT dst_ip WHERE dst_ip = 10.%d.%d.0/24 HAVING %s"
            .formatted(n >> 8, n & 255, condition));
  }
}
