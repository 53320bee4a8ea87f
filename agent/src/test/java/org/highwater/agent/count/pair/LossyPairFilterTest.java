package org.highwater.agent.count.pair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.DistinctBound;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.junit.jupiter.api.Test;

class LossyPairFilterTest {
  private static final double PASS = PairSampling.LOSSY_PASS;

  private final SplittableRandom random = new SplittableRandom(1);
  private final LossyPairFilter filter = new LossyPairFilter();

  /** The filter grows during the second stage, and is full from about the sixth. */
  @Test
  void aNewCouponPassesWithTheSameChanceAtEveryFill() {
    int trials = 400;
    int each = 1_000;
    double[] passed = new double[10];
    for (int trial = 0; trial < trials; trial++) {
      filter.reset(100, 0, 0);
      for (int i = 0; i < passed.length * each; i++) {
        if (i == 1_100) {
          filter.grow(300);
        }
        passed[i / each] += filter.add(random.nextLong()) ? 1 : 0;
      }
    }
    double deviation = Math.sqrt(trials * each * PASS * (1 - PASS));
    for (double stage : passed) {
      assertThat(stage).isCloseTo(PASS * trials * each, within(4 * deviation));
    }
  }

  @Test
  void aCouponThatWasHeldBackNeverGetsASecondChance() {
    long[] hashes = random.longs(60_000).toArray();
    boolean[] passed = new boolean[hashes.length];
    filter.reset(200, 0, 0);
    for (int seen = 0; seen < hashes.length; seen++) {
      passed[seen] = filter.add(hashes[seen]);
      if (seen == 2_000 || seen == 40_000) {
        filter.grow(3 * filter.counters());
      }
      for (int repeat = 0; repeat < 5; repeat++) {
        int earlier = random.nextInt(seen + 1);
        assertThat(filter.add(hashes[earlier]) && !passed[earlier]).isFalse();
      }
    }
  }

  @Test
  void nothingIsSentTwiceUpToTheStatedCapacity() {
    filter.reset(10_000, 0, 0);
    long[] hashes = random.longs((int) (9_950 * PairSampling.LOSSY.pairsACounter())).toArray();
    for (long hash : hashes) {
      filter.add(hash);
    }
    assertThat(filter.countersWanted()).isCloseTo(9_950, within(50));
    for (long hash : hashes) {
      assertThat(filter.add(hash)).isFalse();
    }
  }

  /**
   * Each of three switches has all of a key's pairs five times over, among other traffic that fills
   * its filter half way through. Whether a filter grows depends on what it has let through.
   */
  @Test
  void filtersThatOverflowStillGiveTheMergeATrueCount() {
    int items = 2_000;
    int trials = 200;
    int level = 32;
    long cut = PairSampling.LOSSY.cut(level);
    int outside = 0;
    double estimates = 0;
    CouponCount count = new CouponCount();
    for (int trial = 0; trial < trials; trial++) {
      long[] coupons =
          random.longs(items).map(PairSampling.LOSSY::coupon).filter(each -> each < cut).toArray();
      long[] arrived = new long[3 * 5 * items];
      int size = 0;
      for (int device = 0; device < 3; device++) {
        long secret = random.nextLong();
        filter.reset(30, 0, 0);
        for (int record = 0; record < 5 * coupons.length; record++) {
          long coupon = coupons[record % 5 == 0 ? record / 5 : random.nextInt(record / 5 + 1)];
          if (filter.add(Hashing.draw(secret, coupon))) {
            arrived[size++] = CouponCount.report(coupon, device);
          }
          filter.add(random.nextLong());
          if (record == 50 && size % 2 == 0) {
            filter.grow(150);
          }
        }
      }
      int reports = size;
      count.setReports(PairSampling.LOSSY, arrived, size, trial);
      size = count.size();
      assertThat(reports).as("the scene must cause repeats").isGreaterThan(size * 11 / 10);
      long observed = count.observation(PairSampling.LOSSY, cut, random.nextLong());
      DistinctBound bound = new DistinctBound(PairSampling.LOSSY, level, level, reports, 0.1);
      outside += items < bound.lower(observed) || items > bound.upper(observed) ? 1 : 0;
      estimates += bound.estimate(observed);
    }
    assertThat(outside).isLessThanOrEqualTo(trials / 10);
    assertThat(estimates / trials).isCloseTo(items, within(0.008 * items));
  }

  @Test
  void noKeyIsNewTwiceThroughGrowthAndOverflow() {
    long[] keys = random.longs(50_000).toArray();
    filter.reset(200, 0, 0.25);
    for (int seen = 0; seen < keys.length; seen++) {
      filter.isNewKey(keys[seen]);
      if (seen == 100) {
        filter.grow(1_500);
      }
      assertThat(filter.isNewKey(keys[random.nextInt(seen + 1)])).isFalse();
    }
  }

  @Test
  void aFullFilterDoesNotResendAFastFlow() {
    filter.reset(1_000, 0, 0);
    random.longs(50_000).forEach(filter::add);
    long[] flows = random.longs(3).toArray();
    int sent = 0;
    for (int packet = 0; packet < 3_000; packet++) {
      sent += filter.add(flows[packet % flows.length]) ? 1 : 0;
    }
    assertThat(sent).isBetween(1, flows.length);
  }
}
