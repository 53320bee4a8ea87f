package org.highwater.agent.count.pair;

import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;

/**
 * Decides once, for each coupon of a key, whether this switch reports it in this epoch. The chance
 * is {@link PairSampling#LOSSY_PASS}, whatever came before.
 *
 * <p>It is a Bloom filter (Bloom 1970) with two probes. When a part f of its bits is set, it takes
 * a new coupon for an old one with the chance f². A coin drops enough of the others to make the
 * loss a quarter in all, so the filter can be filled to a half. That takes 2.9 bits a coupon.
 *
 * <p>It never forgets, since a coupon would then get a second chance. Once it is half full it stops
 * changing, and a coupon that is not in it meets the same bits and the same coin each time. If that
 * passes it is reported again, unless a small cache of whole hashes still has it.
 */
final class LossyPairFilter implements PairFilter {
  /**
   * The cache takes this part of the counters that the filter begins with. Measured:
   * journal/distinct-counts.md.
   */
  private static final int CACHE_ONE_IN = 32;

  /** It asks for no more room until this part of its bits is set. */
  private static final int MIN_FILL_ONE_IN = 32;

  private GrowingBloomFilter coupons = new GrowingBloomFilter(0);

  /** The keys whose first report was withheld. It has no counters unless some are. */
  private GrowingBloomFilter keys = new GrowingBloomFilter(0);

  private long[] cache = {};
  private double keysPart;
  private int passed;
  private int countersExpected;

  @Override
  public boolean add(long hash) {
    if (coupons.contains(hash)) {
      return false;
    }
    double fill = (double) coupons.ones() / coupons.bits();
    double coin = (Hashing.draw(hash, 2) >>> 11) * 0x1p-53;
    boolean passes = coin * (1 - fill * fill) < PairSampling.LOSSY_PASS;
    if (!isFull()) {
      coupons.add(hash);
    } else if (passes) {
      int at = Hashing.index(hash, cache.length);
      passes = cache[at] != hash;
      cache[at] = hash;
    }
    passed += passes ? 1 : 0;
    return passes;
  }

  /** 1 if {@link #add} would find it in the filter, from now on; or else 0. */
  int holds(long hash) {
    return coupons.holds(hash);
  }

  /** True at most once an epoch for a key, and for most keys the first time. */
  boolean isNewKey(long hash) {
    boolean isNew = !keys.contains(hash);
    keys.add(hash);
    return isNew;
  }

  private boolean isFull() {
    return coupons.ones() + 2 > coupons.bits() / 2;
  }

  /**
   * Starts an epoch.
   *
   * @param expected it asks to grow once it has been given more than would fill so many
   * @param partForKeys 0 unless {@link #isNewKey} will be asked
   */
  void reset(int counters, int expected, double partForKeys) {
    keysPart = partForKeys;
    cache = new long[(counters + CACHE_ONE_IN - 1) / CACHE_ONE_IN];
    keys = new GrowingBloomFilter((int) (keysPart * counters));
    coupons = new GrowingBloomFilter(counters - cache.length - keys.counters());
    passed = 0;
    countersExpected = expected;
  }

  /**
   * Grows by the largest whole factor that fits. A full filter stays as it is: if it took coupons
   * again, those that it had dropped without taking them would get a second chance.
   */
  @Override
  public void grow(int counters) {
    if (!isFull()) {
      int times = (counters - cache.length) / (counters() - cache.length);
      coupons.stretch(times);
      keys.stretch(times);
    }
  }

  @Override
  public int leastWorthGrowingTo() {
    return 2 * counters() - cache.length;
  }

  @Override
  public int counters() {
    return coupons.counters() + keys.counters() + cache.length;
  }

  /** Growing leaves the same part of the bits set, so it must come early. */
  @Override
  public boolean wantsToGrow() {
    return coupons.ones() > coupons.bits() / MIN_FILL_ONE_IN
        && countersWanted() > countersExpected
        && !isFull();
  }

  @Override
  public int countersWanted() {
    double sampled = passed / PairSampling.LOSSY_PASS;
    return (int) (sampled * PairSampling.LOSSY.countersAPair(keysPart));
  }
}
