package org.highwater.admission.traffic;

import java.util.Map;
import org.highwater.core.flow.TrafficMix;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Filter;

/**
 * One kind of the switches' samples.
 *
 * @param newest of each switch's last message that has any rows
 * @param recent of the last few epochs
 * @param longer with earlier epochs' rows too, if there are any
 */
record PooledSample(FilterSelectivity newest, FilterSelectivity recent, FilterSelectivity longer) {
  /**
   * The one to estimate a filter from. That is the longer, unless the recent one has more matches
   * than it suggests by two standard errors, as when an attack has just begun. The newest is taken
   * only for a rise that would use up half of the headroom, as its error is largest.
   */
  FilterSelectivity forFilter(Filter filter, Map<String, PrefixList> lists) {
    if (hasJustRisen(filter, lists)) {
      return newest;
    }
    if (longer.sample.size == recent.sample.size) {
      return recent;
    }
    double expected =
        (double) longer.sample.select(filter, lists).length
            * recent.sample.size
            / longer.sample.size;
    boolean risen = recent.sample.select(filter, lists).length > expected + 2 * Math.sqrt(expected);
    return risen ? recent : longer;
  }

  /** If nothing has changed, each of the recent matches is among the newest rows by chance. */
  private boolean hasJustRisen(Filter filter, Map<String, PrefixList> lists) {
    double part = (double) newest.sample.size / Math.max(1, recent.sample.size);
    if (TrafficMix.NOTABLE_RISE * part >= 1) {
      return false;
    }
    double expected = part * recent.sample.select(filter, lists).length;
    double byChance = expected + 3 * Math.sqrt(expected * (1 - part));
    return newest.sample.select(filter, lists).length
        > Math.max(TrafficMix.NOTABLE_RISE * expected, byChance);
  }
}
