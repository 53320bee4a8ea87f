package org.highwater.traffic.decode;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;

/** One source's counts. Any thread may add to them or read them. */
public final class Counters {
  private static final Counter[] ALL = Counter.values();

  private final AtomicLongArray counts = new AtomicLongArray(ALL.length);

  public void add(Counter counter) {
    add(counter, 1);
  }

  public void add(Counter counter, long count) {
    counts.addAndGet(counter.ordinal(), count);
  }

  public long get(Counter counter) {
    return counts.get(counter.ordinal());
  }

  /** Those above zero, by label. */
  public Map<String, Long> snapshot() {
    Map<String, Long> snapshot = new TreeMap<>();
    for (Counter counter : ALL) {
      if (get(counter) > 0) {
        snapshot.put(counter.label(), get(counter));
      }
    }
    return snapshot;
  }
}
