package org.highwater.admission.traffic;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.core.list.LabelTable;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Filter;

/**
 * Recent measurements' views of one snapshot. A query is priced when it is assessed, and again
 * moments later when the plan has it. Safe for any thread.
 */
public final class FilteredTrafficCache {
  /** Enough for a batch of the usual size. Each takes about 30 kB, besides its rows. */
  public static final int KEPT = 512;

  /** The matching rows of all views, at four bytes each. */
  private static final int KEPT_ROWS = 8 << 20;

  private record View(Measurement shape, Map<String, PrefixList> lists) {}

  public final TrafficSnapshot snapshot;

  /** The least recently used comes first. It guards {@link #rows} too. */
  private final SequencedMap<View, FilteredTraffic> recent = new LinkedHashMap<>(16, 0.75f, true);

  private long rows;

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
      if (recent.putIfAbsent(new View(shape, lists), matching) == null) {
        rows += matching.rows;
      }
      while (recent.size() > KEPT || rows > KEPT_ROWS) {
        rows -= recent.pollFirstEntry().getValue().rows;
      }
    }
    return matching;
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
