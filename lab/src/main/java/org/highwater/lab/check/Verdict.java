package org.highwater.lab.check;

import java.util.List;
import java.util.Map;

/**
 * What the checker made of a record.
 *
 * @param broken each failure of each promise that failed
 * @param answers how many were owed and read
 */
public record Verdict(Map<Promise, List<String>> broken, long answers, String report) {
  /** A record without answers proves nothing. */
  public boolean passed() {
    return broken.isEmpty() && answers > 0;
  }
}
