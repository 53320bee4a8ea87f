package org.highwater.aggregation.window;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CouponBagTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itCountsEachCouponOfASlidingSetOfPanesOnce(boolean exactPairs) {
    SplittableRandom random = new SplittableRandom(1);
    CouponBag bag = CouponBag.of(exactPairs, 1);
    Deque<long[]> panes = new ArrayDeque<>();
    long cut = 0;
    for (int step = 0; step < 2_000; step++) {
      int range = 1 << random.nextInt(1, 21);
      panes.add(random.longs(random.nextInt(1 << random.nextInt(9)), 0, range).toArray());
      LongStream.of(panes.getLast()).distinct().forEach(coupon -> bag.change(coupon, 1));
      for (int kept = random.nextInt(12); panes.size() > kept; ) {
        LongStream.of(panes.remove()).distinct().forEach(coupon -> bag.change(coupon, -1));
      }
      cut = step % 5 == 0 ? random.nextInt(range) : cut;
      long below = cut;
      long[] all = panes.stream().flatMapToLong(LongStream::of).distinct().toArray();

      assertThat(bag.size()).isEqualTo(all.length);
      assertThat(bag.countBelow(below))
          .isEqualTo(LongStream.of(all).filter(coupon -> coupon < below).count());
    }
  }
}
