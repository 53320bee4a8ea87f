package org.highwater.agent.count.table;

/** One batch's updates of the {@link SumTables}, once their keys have been looked up. */
public final class SumUpdates {
  final Lookups shortKeys = new Lookups();
  final Lookups longKeys = new Lookups();

  /** How many found no entry. Each may need a new one. */
  public int missed() {
    return shortKeys.missed + longKeys.missed;
  }

  /** Reads each cache line of the lists, and returns anything. */
  public long fetch() {
    return shortKeys.fetch() + longKeys.fetch();
  }

  /** What the lists hold, at 64 bits each. */
  public int counters() {
    return shortKeys.counters() + longKeys.counters();
  }
}
