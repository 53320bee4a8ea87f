package org.highwater.agent.uplink;

import java.util.Map;
import java.util.TreeMap;

/** Counts of a switch's drops, retries and stalls since it started, by name. */
public final class EventCounters {
  private final Map<String, Long> counts = new TreeMap<>();

  public void count(String name) {
    count(name, 1);
  }

  public void count(String name, long amount) {
    if (amount != 0) {
      counts.merge(name, amount, Long::sum);
    }
  }

  public Map<String, Long> snapshot() {
    return Map.copyOf(counts);
  }
}
