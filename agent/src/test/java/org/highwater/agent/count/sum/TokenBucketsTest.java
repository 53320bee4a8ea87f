package org.highwater.agent.count.sum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.agent.count.sum.TokenBuckets.Depth.DEEP;
import static org.highwater.agent.count.sum.TokenBuckets.Depth.SHALLOW;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.highwater.agent.count.table.EntryValue;
import org.highwater.core.flow.Hashing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenBucketsTest {
  /** Buckets, and exact accounts of what each key has lost and what its entry holds. */
  private static final class Modelled {
    final TokenBuckets buckets;
    final long[] lost;
    final long[] entries;

    Modelled(int keys, long usualWeight) {
      buckets =
          new TokenBuckets(
              keys % 2 == 0 ? SHALLOW : DEEP, (double) usualWeight, 0, 1e15, 1e14, 100);
      lost = new long[keys];
      entries = new long[keys];
    }

    void offer(int key, long weight) {
      if (entries[key] != 0) {
        entries[key] += weight;
      } else if (buckets.takeUnits(new long[] {Hashing.scramble(key)}, new long[] {weight}, 0, 1)
              == 1
          || buckets.take(Hashing.scramble(key), weight)) {
        lost[key] += weight;
      } else {
        entries[key] = EntryValue.of(weight, buckets.mostLost(Hashing.scramble(key)));
      }
    }

    void evict(int key) {
      long count = EntryValue.count(entries[key]);
      if (count > 0
          && buckets.absorbEntry(
              Hashing.scramble(key), count, EntryValue.lostBefore(entries[key]))) {
        lost[key] += count;
        entries[key] = 0;
      }
    }

    boolean isWithinItsBound(int key) {
      long most = buckets.mostLost(Hashing.scramble(key));
      return lost[key] <= most && most <= buckets.slack();
    }
  }

  @Test
  void noKeyLosesMoreThanTheSlackThroughAnyChangeOfSizeOrUnit() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int keys = 1 + random.nextInt(300);
      long scale = 1L << random.nextInt(30);
      Modelled model = new Modelled(keys, scale);
      long declared = 0;
      for (int step = 0; step < 60; step++) {
        long usual = random.nextLong(1, 4 * scale);
        long granted = random.nextLong(usual << random.nextInt(6));
        long taken = model.buckets.refill((double) granted, step + 1);
        assertThat(taken).isBetween(0L, granted);
        declared += taken;
        random
            .ints(random.nextInt(500), 0, keys)
            .forEach(
                key ->
                    model.offer(
                        key,
                        random.nextInt(3) == 0
                            ? model.buckets.unit()
                            : 1 + random.nextLong(2 * usual)));
        int most = model.buckets.counters() + random.nextInt(40);
        switch (random.nextInt(4)) {
          case 0 -> IntStream.range(0, keys).forEach(model::evict);
          case 1 -> model.buckets.follow(usual);
          default -> model.buckets.review(0, 1e18, most);
        }
        assertThat(model.buckets.counters()).isLessThanOrEqualTo(most);
        assertThat(model.buckets.slack()).isEqualTo(declared);
        assertThat(IntStream.range(0, keys).allMatch(model::isWithinItsBound)).isTrue();
      }
    }
  }

  /** Misra-Gries would need 2,000 counters. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2_000, 20_000})
  void aFloodOfNewKeysIsAbsorbedByAFifthOfACounterEachWhateverWasExpected(int expectedLoad) {
    TokenBuckets buckets = new TokenBuckets(SHALLOW, 1, 0, expectedLoad, 1, 10_000);
    int refused = 0;
    for (int key = 0; key < 2_000_000; key++) {
      if (buckets.isRefillDue()) {
        buckets.refill(key / 2_000.0 - (double) buckets.slack(), key);
        if (buckets.isReviewDue()) {
          buckets.review(0, key / 2_000.0, 10_000);
        }
      }
      refused += buckets.take(Hashing.scramble(key), 1) || key < 1_000_000 ? 0 : 1;
    }
    assertThat(refused).isLessThan(100);
    assertThat(buckets.counters()).isLessThan(2_000 / 5);
  }

  @Test
  void aWeightTakesItsUnitsRoundedUp() {
    TokenBuckets buckets = new TokenBuckets(SHALLOW, 1, 1_000, 1, 1, 100);
    buckets.refill(15_000, 0);

    assertThat(buckets.take(1, 15_001)).isFalse();
    assertThat(buckets.take(1, 1_000)).isTrue();
    assertThat(buckets.mostLost(1)).isEqualTo(1_000);
    assertThat(buckets.take(1, 1_001)).isTrue();
    assertThat(buckets.mostLost(1)).isEqualTo(3_000);
  }

  @Property(seed = "1")
  void anEntryKeepsItsCountAndNeverUnderstatesItsLoss(
      @ForAll @LongRange(max = 1L << 51) long count,
      @ForAll @LongRange(max = EntryValue.MAX_LOSS) long lost) {
    long value = EntryValue.of(count, lost);

    assertThat(EntryValue.count(value)).isEqualTo(count);
    assertThat(EntryValue.lostBefore(value)).isBetween(lost, lost + lost / 63);
    assertThat(EntryValue.lostBefore(count)).isZero();
  }
}
