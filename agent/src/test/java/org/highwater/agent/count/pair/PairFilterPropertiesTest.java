package org.highwater.agent.count.pair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Holds each duplicate filter to a plain set, through repeats, growth and overflow. */
class PairFilterPropertiesTest {
  private static final int STEPS = 3_000;

  @Property(tries = 100, seed = "1")
  void theExactFilterPassesEveryNewPair(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 500) int sets) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] pairs = random.longs(1 + random.nextInt(STEPS)).toArray();
    ExactPairFilter filter = new ExactPairFilter();
    filter.reset(4 * sets);
    Set<Long> seen = new HashSet<>();
    for (int step = 0; step < STEPS; step++) {
      long pair = pairs[random.nextInt(pairs.length)];
      boolean isNew = seen.add(pair);
      assertThat(filter.add(pair) || !isNew).isTrue();
      assertThat(filter.add(pair)).as("an immediate repeat").isFalse();
      if (random.nextInt(1_000) == 0) {
        filter.grow(2 * filter.counters());
      }
    }
  }

  @Property(tries = 100, seed = "1")
  void aGrowingBloomFilterContainsTheSameHashesAfterItHasGrown(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 100) int counters) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] hashes = random.longs(STEPS).toArray();
    GrowingBloomFilter filter = new GrowingBloomFilter(counters);
    Set<Long> model = new HashSet<>();
    for (int round = 0; round < 3; round++) {
      for (int added = random.nextInt(20 * counters); added > 0; added--) {
        long hash = hashes[random.nextInt(hashes.length)];
        filter.add(hash);
        model.add(hash);
      }
      Set<Long> contained = containedOf(filter, hashes);
      assertThat(contained.containsAll(model)).isTrue();
      int ones = filter.ones();
      int times = 1 + random.nextInt(5);
      filter.stretch(times);
      assertThat(containedOf(filter, hashes)).isEqualTo(contained);
      assertThat(filter.ones()).isEqualTo(times * ones);
    }
  }

  /** This is step 2 of the proof in docs/accuracy.md. */
  @Property(tries = 200, seed = "1")
  void theLossyFilterPassesACouponAgainOnlyIfItPassedFirst(
      @ForAll long seed, @ForAll @IntRange(min = 8, max = 200) int counters) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] coupons = random.longs(1 + random.nextInt(STEPS)).toArray();
    LossyPairFilter filter = new LossyPairFilter();
    filter.reset(counters, random.nextInt(counters), random.nextBoolean() ? 0.25 : 0);
    Map<Long, Boolean> firstOutcomes = new HashMap<>();
    for (int step = 0; step < STEPS; step++) {
      long coupon = coupons[random.nextInt(coupons.length)];
      boolean passed = filter.add(coupon);
      firstOutcomes.putIfAbsent(coupon, passed);
      assertThat(!passed || firstOutcomes.getOrDefault(coupon, false)).isTrue();
      if (random.nextInt(1_000) == 0) {
        int most = filter.leastWorthGrowingTo() + random.nextInt(counters);
        filter.grow(most);
        assertThat(filter.counters()).isLessThanOrEqualTo(most);
      }
    }
  }

  private static Set<Long> containedOf(GrowingBloomFilter filter, long[] hashes) {
    Set<Long> contained = new HashSet<>();
    for (long hash : hashes) {
      if (filter.contains(hash)) {
        contained.add(hash);
      }
    }
    return contained;
  }
}
