package org.highwater.traffic.sflow;

/**
 * Finds samples that an sFlow agent lost without counting them, as behind a policer. Each sample
 * states its sampler's pool, the number of packets that it could have picked, and one in n of those
 * must arrive.
 *
 * <p>Two one-sided CUSUM tests (Page 1954) watch the shortfall: one finds a loss of over 10% after
 * about 100 samples, and one a loss of over 1% after about 700. Gaps between random samples are
 * exponential, so by Wald's approximation either is wrong less than once in a billion samples. A
 * third finds a burst of about 30, which is counted. A fourth finds a surplus of over 10%, which
 * shows that the sampler's rate is finer than it states.
 */
final class SamplePool {
  private static final double[] ALLOWED_PARTS = {0.1, 0.01};
  private static final double[] LIMITS = {100, 700};

  /** An alarm leaves this part of the limit, so that a loss which goes on soon raises the next. */
  private static final double KEPT_PART = 0.8;

  private static final double BURST_ALLOWED_PART = 1;
  private static final double BURST_LIMIT = 26;

  /**
   * What one sample's pool shows.
   *
   * @param lost the samples that a burst of losses has taken
   * @param unbalanced whether too few or too many have come for a long time
   */
  record Finding(long lost, boolean unbalanced) {
    static final Finding NONE = new Finding(0, false);
  }

  private final double[] shortfalls = new double[LIMITS.length];
  private double burst;
  private double lostInBurst;
  private double surplus;
  private int lastPool;
  private long lastRate;
  private long lastBreaks = -1;
  private long accounted;

  /** Whether two samples have stated the same pool, which may then include samples yet to come. */
  private boolean coarse;

  /**
   * Takes the sampler's next sample.
   *
   * @param dropped the samples that the agent says it has dropped since the last
   * @param breaks changes whenever datagrams are lost, which is accounted for elsewhere
   */
  Finding follow(int pool, long rate, long dropped, long breaks) {
    accounted += 1 + dropped;
    int packets = pool - lastPool;
    boolean comparable = breaks == lastBreaks && rate == lastRate && rate > 0 && packets >= 0;
    if (comparable && packets == 0) {
      // Some agents read the pool only now and then, and some leave it at 0.
      coarse = true;
      return Finding.NONE;
    }
    Finding finding = Finding.NONE;
    if (comparable) {
      double due = (double) packets / rate;
      boolean tooFew = isShort(due);
      boolean tooMany = hasSurplus(packets, due);
      long lost = coarse ? 0 : lostInBurst(due, rate);
      if (lost != 0 || tooFew || tooMany) {
        finding = new Finding(lost, tooFew || tooMany);
      }
    }
    lastPool = pool;
    lastRate = rate;
    lastBreaks = breaks;
    accounted = 0;
    return finding;
  }

  /** Where every packet is a sample, no shortfall is chance. */
  private long lostInBurst(double due, long rate) {
    double missing = due - accounted;
    burst = Math.max(0, burst + missing - accounted * BURST_ALLOWED_PART);
    lostInBurst = burst > 0 ? lostInBurst + missing : 0;
    if (rate == 1 || burst > BURST_LIMIT) {
      long lost = (long) Math.ceil(Math.max(lostInBurst, missing));
      burst = 0;
      lostInBurst = 0;
      return lost;
    }
    return 0;
  }

  private boolean hasSurplus(int packets, double due) {
    if (packets <= accounted) {
      // A pool that counts samples or datagrams, and not packets, says nothing about the rate.
      return false;
    }
    surplus = Math.max(coarse ? -due : 0, surplus + accounted * (1 - ALLOWED_PARTS[0]) - due);
    if (surplus <= LIMITS[0] + accounted) {
      return false;
    }
    surplus = KEPT_PART * LIMITS[0] + accounted;
    return true;
  }

  private boolean isShort(double due) {
    boolean tooFew = false;
    for (int test = 0; test < LIMITS.length; test++) {
      double missing = due - accounted * (1 + ALLOWED_PARTS[test]);
      // The last step of a coarse pool is judged only at the next, when its samples have come.
      double unjudged = coarse ? due : 0;
      shortfalls[test] = Math.max(0, shortfalls[test] + missing);
      // A pool that is read now and then is out by as many samples as come between two readings.
      if (shortfalls[test] - unjudged > LIMITS[test] + accounted) {
        shortfalls[test] = KEPT_PART * LIMITS[test] + unjudged;
        tooFew = true;
      }
    }
    return tooFew;
  }
}
