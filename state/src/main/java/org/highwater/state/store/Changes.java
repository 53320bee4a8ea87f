package org.highwater.state.store;

import java.util.ArrayList;
import java.util.List;

/** Writes that take effect together. */
public final class Changes {
  record Put(Table table, byte[] key, byte[] value) {}

  record DropBelow(Table table, long firstKept) {}

  final List<Put> puts = new ArrayList<>();
  final List<DropBelow> drops = new ArrayList<>();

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
