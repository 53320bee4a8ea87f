package org.highwater.aggregation.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.message.Scan;
import org.junit.jupiter.api.Test;

class CouponListsTest {
  @Test
  void oneKeyWithMillionsOfCouponsCrossesInSmallPieces() {
    KeyLayout layout = new KeyLayout(List.of(KeyPart.whole(Field.SRC_IP)));
    PairSampling exact = PairSampling.EXACT;
    ByteSink[] lists = {new ByteSink()};
    CouponLists.Writer writer = new CouponLists.Writer(layout, exact, 0, lists);
    SplittableRandom random = new SplittableRandom(1);
    int coupons = 3_000_000;
    for (int i = 0; i < coupons; i++) {
      writer.add(0, false, new long[] {7}, 0, 1, i / 1_000, random.nextLong(exact.cut(0)));
    }

    List<byte[]> sets =
        CouponLists.combine(List.of(lists[0].toArray()), new KeyTable(layout, 1), exact, 0)
            .sinks
            .stream()
            .map(ByteSink::toArray)
            .toList();
    KeyTable counted = new KeyTable(layout, 1);
    CouponLists.count(sets, counted, exact, Scan.newBuilder().setCutoff(1).build(), 1);

    assertThat(sets)
        .allSatisfy(set -> assertThat(set.length).isLessThan(2 * MessageSplitter.FULL_BYTES));
    assertThat(counted.size()).isOne();
    assertThat(counted.sum(0)).isEqualTo(coupons);
  }
}
