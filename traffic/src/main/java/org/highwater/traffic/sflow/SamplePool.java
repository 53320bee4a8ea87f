package org.highwater.traffic.sflow;

/**
 * Finds samples that an sFlow agent lost without counting them, as behind a policer. Each sample
 * states its sampler's pool, the number of packets that it could have picked, and one in n of those
 * must arrive.
 *
 * <p>Two one-sided CUSUM tests (Page 1954) watch the shortfall: one finds a loss of over 10% after
 * about 100 samples, and one a loss of over 1% after about 700. Gaps between random samples are
 * exponential, so by Wald's approximation either is wrong less than once in a billion samples.
 */
final class SamplePool {
  private static final double[] ALLOWED_PARTS = {0.1, 0.01};
  private static final double[] LIMITS = {100, 700};

  /** An alarm leaves this part of the limit, so that a loss which goes on soon raises the next. */
  private static final double KEPT_PART = 0.8;

  private final double[] shortfalls = new double[LIMITS.length];
  private int lastPool;
  private long lastRate;
  private long lastBreaks = -1;
  private long accounted;

  /** Whether two samples have stated the same pool, which may then include samples yet to come. */
  private boolean coarse;

  /**
   * Takes the sampler's next sample, and says whether too few have come.
   *
   * @param dropped the samples that the agent says it has dropped since the last
   * @param breaks changes whenever datagrams are lost, which is accounted for elsewhere
   */
  boolean isShort(int pool, long rate, long dropped, long breaks) {
    accounted += 1 + dropped;
    int packets = pool - lastPool;
    boolean comparable = breaks == lastBreaks && rate == lastRate && rate > 0 && packets >= 0;
    if (comparable && packets == 0) {
      // Some agents read the pool only now and then, and some leave it at 0.
      coarse = true;
      return false;
    }
    boolean tooFew = false;
    for (int test = 0; comparable && test < LIMITS.length; test++) {
      double missing = (double) packets / rate - accounted * (1 + ALLOWED_PARTS[test]);
      // The last step of a coarse pool is judged only at the next, when its samples have come.
      double unjudged = coarse ? (double) packets / rate : 0;
      shortfalls[test] = Math.max(0, shortfalls[test] + missing);
      // A pool that is read now and then is out by as many samples as come between two readings.
      if (shortfalls[test] - unjudged > LIMITS[test] + accounted) {
        shortfalls[test] = KEPT_PART * LIMITS[test] + unjudged;
        tooFew = true;
      }
    }
    lastPool = pool;
    lastRate = rate;
    lastBreaks = breaks;
    accounted = 0;
    return tooFew;
  }
}
