package org.highwater.core.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.highwater.core.bound.PairSampling.LOSSY;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CouponCountTest {
  private static final double PASS = PairSampling.LOSSY_PASS;

  /** This identity is what the proof rests on. */
  @Test
  void oneMoreSwitchLeavesACouponCountedWithTheFiltersChanceWhateverCameBefore() {
    for (int before = 0; before < 5_000; before++) {
      assertThat(CouponCount.chanceOfCounting(before)).isBetween(0.0, 1.0);
      assertThat(
              PASS * CouponCount.chanceOfCounting(before + 1)
                  + (1 - PASS) * CouponCount.chanceOfCounting(before))
          .isCloseTo(PASS, within(1e-15));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 9})
  void threeQuartersCountHoweverManySwitchesHaveThemAndHoweverOftenTheySend(int switches) {
    int coupons = 200_000;
    SplittableRandom random = new SplittableRandom(switches);
    long[] tagged = new long[3 * switches * coupons];
    int size = 0;
    for (int device = 0; device < switches; device++) {
      for (int coupon = 0; coupon < coupons; coupon++) {
        int sends = random.nextDouble() < PASS ? random.nextInt(1, 4) : 0;
        for (; sends > 0; sends--) {
          tagged[size++] = CouponCount.report(coupon, device);
        }
      }
    }
    CouponCount count = new CouponCount();
    count.setReports(LOSSY, tagged, size, 1);

    double deviation = Math.sqrt(coupons * PASS * (1 - PASS));
    assertThat((double) count.observation(LOSSY, coupons, random.nextLong()))
        .isCloseTo(PASS * coupons, within(4 * deviation));
  }

  @Test
  void otherCouponsCountOnceEachBelowTheCut() {
    CouponCount count = new CouponCount();
    count.setReports(
        PairSampling.COMPACT, new long[] {3, 3, 3, 5, 1 << 18, 1 << 18, 1 << 19}, 7, 1);
    assertThat(count.observation(PairSampling.COMPACT, 1 << 19, 0)).isEqualTo(3);
  }

  @Property(tries = 300, seed = "1")
  void theCountIsThatOfAPlainMapFromCouponsToTheSwitchesThatSentThem(
      @ForAll PairSampling sampling, @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int range = 1 + random.nextInt(200);
    int switches = 1 + random.nextInt(100);
    long cut = random.nextInt(2 * range);
    Map<Long, Set<Integer>> senders = new HashMap<>();
    long[] tagged = new long[random.nextInt(1_000)];
    for (int i = 0; i < tagged.length; i++) {
      long coupon = random.nextInt(range);
      int device = random.nextInt(switches);
      senders.computeIfAbsent(coupon, unused -> new HashSet<>()).add(device);
      tagged[i] = CouponCount.report(coupon, device);
    }
    senders.entrySet().removeIf(sent -> sent.getKey() >= cut);
    senders
        .entrySet()
        .removeIf(
            sent -> !CouponCount.counts(sampling, sent.getKey(), sent.getValue().size(), seed));

    CouponCount count = new CouponCount();
    count.setReports(sampling, tagged, tagged.length, seed);
    assertThat(count.observation(sampling, cut, seed)).isEqualTo(senders.size());
  }
}
