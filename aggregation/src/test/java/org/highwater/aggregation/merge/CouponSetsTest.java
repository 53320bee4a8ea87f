package org.highwater.aggregation.merge;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.work.DividedTask;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.message.Scan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CouponSetsTest {
  @Test
  void oneKeyWithMillionsOfCouponsCrossesInSmallPieces() {
    KeyLayout layout = new KeyLayout(List.of(KeyPart.whole(Field.SRC_IP)));
    PairSampling exact = PairSampling.EXACT;
    KeyTable scanned = new KeyTable(layout, 1);
    int key = scanned.number(0, false, new long[] {7}, 0, 1);
    CouponSets writer = CouponSets.ofThread();
    SplittableRandom random = new SplittableRandom(1);
    int coupons = 3_000_000;
    writer.reserve(coupons);
    writer.setKey(key);
    for (int i = 0; i < coupons; i++) {
      writer.add(random.nextLong(exact.cut(0)));
    }

    List<byte[]> sets =
        writer.write(scanned, exact, 1, CouponSets.ReportFilter.ALL).sinks.stream()
            .map(ByteSink::toArray)
            .toList();
    KeyTable counted = new KeyTable(layout, 1);
    CouponSets.count(sets, counted, exact, Scan.newBuilder().setCutoff(1).build(), 1).runHere();

    assertThat(sets)
        .allSatisfy(set -> assertThat(set.length).isLessThan(2 * MessageSplitter.FULL_BYTES));
    assertThat(counted.size()).isOne();
    assertThat(counted.sum(0)).isEqualTo(coupons);
  }

  @ParameterizedTest
  @EnumSource
  void aKeyThatIsCountedInPiecesHasTheCountOfTheWhole(PairSampling sampling) {
    KeyLayout layout = new KeyLayout(List.of(KeyPart.whole(Field.SRC_IP)));
    SplittableRandom random = new SplittableRandom(1);
    Long2IntOpenHashMap senders = new Long2IntOpenHashMap();
    List<byte[]> sets = new ArrayList<>();
    for (int slice = 0, device = 0; slice < 16; slice++) {
      KeyTable scanned = new KeyTable(layout, 1);
      int key = scanned.number(0, false, new long[] {7}, 0, 1);
      CouponSets writer = CouponSets.ofThread();
      for (int end = device + 4; device < end; device++) {
        writer.reserve(20_000);
        writer.setKey(key);
        LongSet sent = new LongOpenHashSet();
        for (int i = 0; i < 20_000; i++) {
          long coupon = sampling.coupon(Hashing.draw(1, random.nextLong(2_000_000)));
          writer.add(CouponCount.report(coupon, sampling == PairSampling.LOSSY ? device : 0));
          senders.addTo(coupon, sent.add(coupon) ? 1 : 0);
        }
      }
      writer
          .write(scanned, sampling, 1, CouponSets.ReportFilter.ALL)
          .sinks
          .forEach(sink -> sets.add(sink.toArray()));
    }
    Scan scan = Scan.newBuilder().setCutoff(1).setLevel(3).build();

    DividedTask<KeyTable> count =
        CouponSets.count(sets, new KeyTable(layout, 1), sampling, scan, 5);

    assertThat(count.pieces().size() > 1)
        .as("only sorting needs pieces")
        .isEqualTo(sampling == PairSampling.EXACT);
    assertThat(count.runHere().sum(0))
        .isEqualTo(
            senders
                .keySet()
                .longStream()
                .filter(coupon -> coupon < sampling.cut(3))
                .filter(coupon -> CouponCount.counts(sampling, coupon, senders.get(coupon), 5))
                .count());
  }
}
