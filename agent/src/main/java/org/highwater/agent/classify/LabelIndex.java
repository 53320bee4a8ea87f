package org.highwater.agent.classify;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.list.LabelTable;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListCondition;

/** An address's label in one prefix list. Each label that some filter names is an interval. */
final class LabelIndex implements FieldIndex {
  private static final int OTHER_LABEL = 0;
  private static final int UNLISTED = 1;

  private final int[][] edges;
  private final int intervals;
  private final boolean source;
  private final LabelTable table;
  private final int[] intervalOfLabel;

  /**
   * @param part the address and the list's name
   */
  LabelIndex(List<Filter> filters, KeyPart part, PrefixList list) {
    source = part.field() == Field.SRC_IP;
    table = list.table();
    Set<String> named =
        filters.stream()
            .flatMap(filter -> filter.listsRead().stream())
            .filter(condition -> condition.part().equals(part))
            .flatMap(condition -> condition.labels().stream())
            .collect(Collectors.toSet());
    intervalOfLabel = new int[1 + list.labelCount()];
    Arrays.fill(intervalOfLabel, OTHER_LABEL);
    intervalOfLabel[LabelTable.NONE] = UNLISTED;
    Map<String, Integer> intervalOfName = new HashMap<>();
    Map<String, List<String>> spellings = list.spellingsOf(named);
    list.numbersOf(spellings.values().stream().flatMap(List::stream).collect(Collectors.toSet()))
        .forEach(
            (label, number) -> {
              intervalOfLabel[number] = UNLISTED + 1 + intervalOfName.size();
              intervalOfName.put(label, intervalOfLabel[number]);
            });
    intervals = UNLISTED + 1 + intervalOfName.size();
    edges = new int[filters.size()][];
    for (int filter = 0; filter < edges.length; filter++) {
      Filter own = filters.get(filter);
      edges[filter] =
          FieldIndex.without(
              edgesOf(own.lists(), part, spellings, intervalOfName).orElse(FieldIndex.everywhere()),
              edgesOf(own.not().lists(), part, spellings, intervalOfName).orElse(new int[0]));
    }
  }

  /** Empty if none of the conditions is on this part. */
  private static Optional<int[]> edgesOf(
      List<ListCondition> conditions,
      KeyPart part,
      Map<String, List<String>> spellings,
      Map<String, Integer> intervalOfName) {
    return conditions.stream()
        .filter(condition -> condition.part().equals(part))
        .findAny()
        .map(
            condition ->
                condition.labels().isEmpty()
                    ? new int[] {OTHER_LABEL, UNLISTED, UNLISTED + 1}
                    : FieldIndex.edges(
                        condition.labels().stream()
                            .flatMap(label -> requireNonNull(spellings.get(label)).stream())
                            .map(intervalOfName::get)
                            .filter(Objects::nonNull)
                            .mapToLong(at -> FieldIndex.run(at, at + 1))));
  }

  @Override
  public int intervals() {
    return intervals;
  }

  @Override
  public int[] edgesOf(int filter) {
    return edges[filter];
  }

  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    table.labelsOf(batch, from, to, source, numbers, rest);
    for (int row = from; row < to; row++) {
      numbers[row] = intervalOfLabel[numbers[row]];
    }
  }
}
