package org.highwater.state.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Writes that take effect together. */
public final class Changes {
  record Put(Table table, byte[] key, byte[] value) {}

  record DropBelow(Table table, long firstKept) {}

  record DropRange(Table table, byte[] first, byte[] end) {}

  final List<Put> puts = new ArrayList<>();
  final List<DropBelow> drops = new ArrayList<>();
  final List<DropRange> ranges = new ArrayList<>();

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

  /**
   * Gives up the rows whose key starts with this number, but for those whose second number is
   * spared. Readers must not ask for them. It has files rewritten, so it is only for rows that
   * {@link #dropBelow} cannot reach.
   *
   * @param spared in rising order
   */
  public Changes dropAllBut(Table table, long number, long[] spared) {
    long next = 0;
    for (long kept : spared) {
      if (next < kept) {
        ranges.add(new DropRange(table, Keys.of(number, next), Keys.of(number, kept)));
      }
      next = kept + 1;
    }
    ranges.add(new DropRange(table, Keys.of(number, next), Keys.of(number + 1)));
    return this;
  }
}
