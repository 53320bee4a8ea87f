package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.highwater.coordinator.api.call.Json;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Prefix;
import org.jspecify.annotations.Nullable;

/** How a list that is offered differs from the saved one, for a person to check before saving. */
final class ListDifference {
  /** Of each kind of change. It is enough to see that the right columns were read. */
  private static final int EXAMPLES = 5;

  private final ObjectNode json =
      Json.object().put("added", 0).put("removed", 0).put("relabelled", 0);
  private final ArrayNode examples = json.putArray("examples");

  private ListDifference() {}

  static ObjectNode of(Optional<PrefixList> saved, PrefixList next) {
    ListDifference difference = new ListDifference();
    PrefixList before = saved.orElse(PrefixList.EMPTY);
    Map<Prefix, String> was = before.entries();
    Map<Prefix, String> is = next.entries();
    is.forEach((prefix, label) -> difference.compare(prefix, was.get(prefix), label));
    was.forEach(
        (prefix, label) -> {
          if (!is.containsKey(prefix)) {
            difference.compare(prefix, label, null);
          }
        });
    Map<String, ColumnValue> values = valuesOf(before);
    valuesOf(next)
        .forEach((cell, value) -> values.merge(cell, value, (a, b) -> a.equals(b) ? null : b));
    next.columnNames().forEach(difference.json.putArray("column_names")::add);
    return difference
        .json
        .put(
            "action",
            saved.isEmpty() ? "add" : before.encoded().equals(next.encoded()) ? "keep" : "replace")
        .put("prefixes", next.size())
        .put("labels", next.labelCount())
        .put("changed_values", values.size());
  }

  private void compare(Prefix prefix, @Nullable String was, @Nullable String label) {
    if (was == null || !was.equals(label)) {
      String kind = was == null ? "added" : label == null ? "removed" : "relabelled";
      int count = json.path(kind).asInt() + 1;
      json.put(kind, count);
      if (count <= EXAMPLES) {
        examples.addObject().put("prefix", prefix.toString()).put("was", was).put("label", label);
      }
    }
  }

  /**
   * By column and label. Keys that can be compared stay quick to find even if their hashes are
   * equal.
   */
  private static Map<String, ColumnValue> valuesOf(PrefixList list) {
    Map<String, ColumnValue> values = new HashMap<>();
    List<String> labels = list.labels();
    for (String name : list.columnNames()) {
      var column = list.column(name).orElseThrow();
      for (int row = 0; row < labels.size(); row++) {
        String cell = name + " " + labels.get(row);
        column.of(row + 1).ifPresent(value -> values.put(cell, value));
      }
    }
    return values;
  }
}
