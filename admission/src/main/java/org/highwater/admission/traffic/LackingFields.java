package org.highwater.admission.traffic;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.highwater.admission.Shortage;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Budget;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.query.Query;
import org.jspecify.annotations.Nullable;

/** The switches whose kind of input does not show some of a packet's fields, such as its flags. */
public final class LackingFields {
  private final Map<Integer, Integer> byDevice = new TreeMap<>();

  /**
   * @param bySwitch each switch's statistics messages, newest first
   */
  LackingFields(List<List<TrafficStats>> bySwitch) {
    for (List<TrafficStats> all : bySwitch) {
      if (!all.isEmpty() && all.get(0).input().lackingFields() != UnknownFields.NONE) {
        byDevice.put(all.get(0).device(), all.get(0).input().lackingFields());
      }
    }
  }

  void addAll(LackingFields other, DeviceSet among) {
    other.byDevice.forEach(
        (device, fields) -> {
          if (among.contains(device)) {
            byDevice.merge(device, fields, (old, more) -> old | more);
          }
        });
  }

  /** The switches that cannot serve the query. */
  public DeviceSet unfitFor(Query query) {
    BitSet ids = new BitSet();
    byDevice.keySet().forEach(device -> ids.set(device, lacking(query, device) != 0));
    return DeviceSet.copyOf(ids);
  }

  /** Null if every switch can serve it. */
  public @Nullable Shortage shortage(Query query) {
    DeviceSet unfit = unfitFor(query);
    if (unfit.isEmpty()) {
      return null;
    }
    int first = unfit.stream().findFirst().orElseThrow();
    String sentence =
        String.format(
            Locale.ROOT,
            (lacking(query, first) & UnknownFields.ALL) == 0
                ? "Switch %d%s has records without %s."
                : "Switch %d%s gets flow records, which do not show each packet's %s.",
            first,
            unfit.size() > 1 ? ", one of " + unfit.size() + " that cannot serve this query," : "",
            UnknownFields.describe(lacking(query, first)));
    return new Shortage(Budget.ACCURACY, query.epsilon(), 1, sentence);
  }

  private int lacking(Query query, int device) {
    return byDevice.getOrDefault(device, UnknownFields.NONE) & UnknownFields.readBy(query, device);
  }
}
