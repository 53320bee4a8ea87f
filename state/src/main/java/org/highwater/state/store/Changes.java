package org.highwater.state.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Writes that take effect together. */
public final class Changes {
  record Put(Table table, byte[] key, byte[] value) {}

  record DropBelow(Table table, long firstKept) {}

  final List<Put> puts = new ArrayList<>();
  final List<DropBelow> drops = new ArrayList<>();

  /** Shows the rows that it puts into one table. */
  public void forEachPut(Table table, BiConsumer<byte[], byte[]> visitor) {
    puts.stream()
        .filter(put -> put.table() == table)
        .forEach(put -> visitor.accept(put.key(), put.value()));
  }

  public Changes put(Table table, byte[] key, byte[] value) {
    puts.add(new Put(table, key, value));
    return this;
  }

  /**
   * Gives up every row whose key starts with a number below this one. Rows go a file at a time, and
   * not alike on every replica, so readers must not ask for them.
   */
  public Changes dropBelow(Table table, long firstKept) {
    drops.add(new DropBelow(table, firstKept));
    return this;
  }
}
