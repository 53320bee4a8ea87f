package org.highwater.admission.traffic;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.core.list.LabelTable;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Filter;

/**
 * The last few measurements' views of one snapshot. A query is costed when it is assessed and again
 * moments later when the plan has it, but all of a plan's views would be too large to keep.
 */
public final class FilteredTrafficCache {
  private static final int KEPT = 32;

  private record View(Measurement shape, Map<String, PrefixList> lists) {}

  public final TrafficSnapshot snapshot;

  private final Map<View, FilteredTraffic> recent =
      new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<View, FilteredTraffic> eldest) {
          return size() > KEPT;
        }
      };

  /** Held so that each is built once for this snapshot. */
  private final Set<LabelTable> tables = ConcurrentHashMap.newKeySet();

  public FilteredTrafficCache(TrafficSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** By the newest version of each prefix list that it uses. */
  public FilteredTraffic of(Measurement measurement, Plan plan) {
    Map<String, PrefixList> lists = listsOf(measurement.filter(), plan);
    Measurement shape =
        new Measurement(0, measurement.filter(), measurement.key(), measurement.measure(), false);
    synchronized (recent) {
      FilteredTraffic known = recent.get(new View(shape, lists));
      if (known != null) {
        return known;
      }
    }
    FilteredTraffic matching = new FilteredTraffic(snapshot, shape, lists);
    synchronized (recent) {
      recent.put(new View(shape, lists), matching);
    }
    return matching;
  }

  /** How many of the sampled records pass the filter, at whichever switch. */
  public int sampledRecords(Filter filter, Plan plan) {
    return snapshot.recordSample.select(filter, listsOf(filter, plan)).length;
  }

  private Map<String, PrefixList> listsOf(Filter filter, Plan plan) {
    Map<String, PrefixList> lists = new HashMap<>();
    for (String name : filter.listNames()) {
      lists.put(name, plan.newestList(name).map(ListVersion::content).orElse(PrefixList.EMPTY));
      tables.add(lists.get(name).table());
    }
    return lists;
  }
}
