package org.highwater.aggregation.window;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.highwater.wire.message.Pane;
import org.highwater.wire.message.PaneCounts;
import org.highwater.wire.message.PaneKey;
import org.highwater.wire.message.PaneTerms;
import org.junit.jupiter.api.Test;

class RunningTotalsTest {
  /** An exact pane of one key, with so many coupons in a row from each of these. */
  private static Pane paneOfRuns(int length, long... firsts) {
    PaneKey.Builder key = PaneKey.newBuilder().setText("key");
    long last = 0;
    for (long first : firsts) {
      key.addCouponSteps(first - last).addAllCouponSteps(Collections.nCopies(length - 1, 1L));
      last = first + length - 1;
    }
    return Pane.newBuilder()
        .setTerms(PaneTerms.newBuilder().setExactPairs(true))
        .setCounts(PaneCounts.newBuilder().addKeys(key).build().toByteString())
        .build();
  }

  @Test
  void exactCouponsThatAreShortenedAlikeCountOnceHoweverManyTheyAre() {
    RunningTotals totals = new RunningTotals(false);
    List<Pane> crowded = Collections.nCopies(59, paneOfRuns(10, 1L << 60, 1L << 61));
    totals.add(paneOfRuns(1, 1L << 60));

    crowded.forEach(totals::add);
    assertThat(totals.reaching(1).getFirst().coupons().countBelow(Long.MAX_VALUE)).isEqualTo(2);
    crowded.forEach(totals::remove);
    assertThat(totals.reaching(1).getFirst().coupons().countBelow(Long.MAX_VALUE)).isEqualTo(1);
  }
}
