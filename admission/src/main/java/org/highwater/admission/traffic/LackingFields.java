package org.highwater.admission.traffic;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.highwater.admission.Shortage;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Budget;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.query.Query;
import org.jspecify.annotations.Nullable;

/** The switches whose kind of input does not show some of a packet's fields, such as its flags. */
public final class LackingFields {
  /** By the set of fields that they lack. A fleet has only a few kinds of input. */
  private final Map<Integer, BitSet> switches = new HashMap<>();

  /**
   * @param bySwitch each switch's statistics messages, newest first
   */
  LackingFields(List<List<TrafficStats>> bySwitch) {
    for (List<TrafficStats> all : bySwitch) {
      if (!all.isEmpty() && all.get(0).input().lackingFields() != UnknownFields.NONE) {
        thoseLacking(all.get(0).input().lackingFields()).set(all.get(0).device());
      }
    }
  }

  private BitSet thoseLacking(int fields) {
    return switches.computeIfAbsent(fields, _ -> new BitSet());
  }

  void addAll(LackingFields other, DeviceSet among) {
    other.switches.forEach(
        (fields, ids) ->
            thoseLacking(fields).or(DeviceSet.copyOf(ids).intersect(among).toBitSet()));
  }

  /** The switches that cannot serve the query. */
  public DeviceSet unfitFor(Query query) {
    int read = UnknownFields.readBy(query);
    BitSet unfit = new BitSet();
    switches.forEach(
        (fields, ids) -> {
          if ((fields & read) != 0) {
            ids.stream().filter(query.filter()::includesDevice).forEach(unfit::set);
          }
        });
    return DeviceSet.copyOf(unfit);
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
    return UnknownFields.readBy(query)
        & switches.entrySet().stream()
            .filter(kind -> kind.getValue().get(device))
            .mapToInt(Map.Entry::getKey)
            .reduce(UnknownFields.NONE, (some, more) -> some | more);
  }
}
