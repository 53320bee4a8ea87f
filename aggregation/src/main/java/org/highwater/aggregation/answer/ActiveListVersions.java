package org.highwater.aggregation.answer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.KeyPart;

/**
 * The versions of prefix lists that one query's answer for one epoch is made by. Switches report
 * labels as numbers, which mean something only within one version.
 */
public final class ActiveListVersions {
  private final List<KeyPart> key;
  private final List<String> names;
  private final Map<String, ListVersion> versions = new TreeMap<>();
  private final Map<String, List<String>> labelsByList = new HashMap<>();

  public ActiveListVersions(PlannedQuery query, Plan plan, long epoch) {
    key = query.query().key();
    names = query.listNames();
    names.forEach(name -> plan.list(name, epoch).ifPresent(list -> versions.put(name, list)));
  }

  private boolean isEmpty() {
    return names.isEmpty();
  }

  /** Whether a switch measures by exactly these versions, given the ids of its own. */
  public boolean areAllAmong(List<Long> ids) {
    return versions.size() == names.size()
        && versions.values().stream().allMatch(list -> ids.contains(list.id()));
  }

  /** As an answer states them. */
  Map<String, Integer> numbers() {
    Map<String, Integer> numbers = new TreeMap<>();
    versions.forEach((name, list) -> numbers.put(name, list.number()));
    return numbers;
  }

  /**
   * The key with labels in place of their numbers. One whose number is no label's is made up, and
   * gives nothing.
   */
  public Optional<List<Object>> withLabels(List<Object> reported) {
    if (isEmpty()) {
      return Optional.of(reported);
    }
    List<Object> parts = new ArrayList<>(reported);
    for (int i = 0; i < parts.size(); i++) {
      if (key.get(i).isLabel()) {
        List<String> labels =
            labelsByList.computeIfAbsent(
                key.get(i).list(),
                name -> requireNonNull(requireNonNull(versions.get(name)).content()).labels());
        int number = (Integer) parts.get(i);
        if (number < 1 || number > labels.size()) {
          return Optional.empty();
        }
        parts.set(i, labels.get(number - 1));
      }
    }
    return Optional.of(parts);
  }
}
