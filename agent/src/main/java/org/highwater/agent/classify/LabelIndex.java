package org.highwater.agent.classify;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.list.LabelTable;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListCondition;

/** The row for any address, by its label in one prefix list. */
final class LabelIndex implements FieldIndex {
  private final FilterSets rows = new FilterSets();
  private final boolean source;
  private final LabelTable table;
  private final int[] rowOfLabel;

  /**
   * @param part the address and the list's name
   */
  LabelIndex(List<Filter> filters, KeyPart part, PrefixList list) {
    source = part.field() == Field.SRC_IP;
    table = list.table();
    BitSet unlisted = new BitSet();
    unlisted.set(0, filters.size());
    BitSet anyLabel = (BitSet) unlisted.clone();
    Map<String, BitSet> naming = new HashMap<>();
    for (int filter = 0; filter < filters.size(); filter++) {
      for (ListCondition condition : filters.get(filter).lists()) {
        if (condition.part().equals(part)) {
          unlisted.clear(filter);
          anyLabel.set(filter, condition.labels().isEmpty());
          for (String label : condition.labels()) {
            naming.computeIfAbsent(label, unused -> new BitSet()).set(filter);
          }
        }
      }
    }
    rowOfLabel = new int[1 + list.labelCount()];
    Arrays.fill(rowOfLabel, rows.numberOf(anyLabel));
    rowOfLabel[LabelTable.NONE] = rows.numberOf(unlisted);
    list.numbersOf(naming.keySet())
        .forEach(
            (label, number) -> {
              requireNonNull(naming.get(label)).or(anyLabel);
              rowOfLabel[number] = rows.numberOf(naming.get(label));
            });
  }

  @Override
  public FilterSets rows() {
    return rows;
  }

  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    table.labelsOf(batch, from, to, source, numbers, rest);
    for (int row = from; row < to; row++) {
      numbers[row] = rowOfLabel[numbers[row]];
    }
  }
}
