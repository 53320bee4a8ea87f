package org.highwater.agent.count.sum;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The {@link SumTable}s of all partitions, seen as one by eviction passes and reports. It may be
 * used only while no helper thread counts.
 */
final class SumTables implements Iterable<SumTable> {
  private final List<SumTable> tables = new ArrayList<>();

  void add(SumTable table) {
    tables.add(table);
  }

  int count() {
    return tables.size();
  }

  SumTable get(int index) {
    return tables.get(index);
  }

  /** The entries of all sums. */
  int entries() {
    int entries = 0;
    for (int i = 0; i < tables.size(); i++) {
      entries += tables.get(i).size();
    }
    return entries;
  }

  /** The entries of one sum. */
  int entriesOf(int slot) {
    int entries = 0;
    for (int i = 0; i < tables.size(); i++) {
      entries += tables.get(i).entriesOf(slot);
    }
    return entries;
  }

  @Override
  public Iterator<SumTable> iterator() {
    return tables.iterator();
  }
}
