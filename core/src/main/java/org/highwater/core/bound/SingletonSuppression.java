package org.highwater.core.bound;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.highwater.core.query.Query;

/**
 * Says when switches withhold the first report of each key of a distinct count. Most keys have only
 * one sampled pair at a switch, and a key's first report is its longest, so this saves about half
 * of the bytes. In return each switch can put a key's observation out by one. It declares that as
 * slack, and the sample is made larger to pay for it. The slack grows with the fleet, so only a
 * small fleet can afford it. This decides cost only, never truth.
 */
public final class SingletonSuppression {
  /**
   * About 66/epsilon coupons lie between the two ends of a query's band. With this many switches
   * times epsilon, their slack takes an eighth of those, and costs about a fifth more pairs.
   */
  private static final double MAX_SWITCHES_TIMES_EPSILON = 4;

  private SingletonSuppression() {}

  /**
   * The part of the lossy filter's counters that then remembers keys instead of coupons. It is less
   * where pairs repeat so often that the filter must hold them all, since counters are scarcest
   * there.
   */
  public static double keysPart(FilterEvictionCost eviction) {
    return eviction.equals(FilterEvictionCost.NONE) ? 0.125 : 0.25;
  }

  /**
   * The slack to plan a measurement's sample for; 0 if nothing is to be withheld. It must pay for
   * the query that needs the largest sample, and be possible for all. The same on every machine.
   *
   * @param sharing the measurement's queries
   * @param switches how many are enrolled
   */
  public static int slack(List<Query> sharing, int switches) {
    Query finest =
        Collections.min(
            sharing,
            Comparator.comparingDouble(
                query -> query.epsilon() * query.epsilon() * query.threshold().value()));
    return switches * finest.epsilon() <= MAX_SWITCHES_TIMES_EPSILON
            && sharing.stream().allMatch(query -> isPossible(query, switches))
        ? switches
        : 0;
  }

  /** For a query with a measurement of its own. */
  public static int slack(Query query, int switches) {
    return slack(List.of(query), switches);
  }

  private static boolean isPossible(Query query, int switches) {
    double left = query.epsilon() - switches / PairSampling.LOSSY_PASS / query.threshold().value();
    return PairSampling.neededBy(query) == PairSampling.LOSSY
        && left > 0
        && PairSampling.suitsLossy(query.withEpsilon(left));
  }
}
