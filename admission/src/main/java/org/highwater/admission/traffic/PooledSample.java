package org.highwater.admission.traffic;

import java.util.Map;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Filter;

/**
 * One kind of the switches' samples.
 *
 * @param recent of the last few epochs
 * @param longer with earlier epochs' rows too, if there are any
 */
record PooledSample(FilterSelectivity recent, FilterSelectivity longer) {
  /**
   * The one to estimate a filter from. That is the longer, unless the recent one has more matches
   * than it suggests by two standard errors, as when an attack has just begun.
   */
  FilterSelectivity forFilter(Filter filter, Map<String, PrefixList> lists) {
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
}
