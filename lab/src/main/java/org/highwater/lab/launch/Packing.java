package org.highwater.lab.launch;

import java.util.ArrayList;
import java.util.List;

/** Which switches share a process. */
final class Packing {
  private Packing() {}

  /**
   * Runs of ids. A generated network's busy switches are every hundredth, so runs spread them
   * evenly, where dealing ids in turn could put them all in one process.
   */
  static List<List<Integer>> of(List<Integer> ids, int perProcess) {
    List<List<Integer>> groups = new ArrayList<>();
    for (int from = 0; from < ids.size(); from += perProcess) {
      groups.add(ids.subList(from, Math.min(ids.size(), from + perProcess)));
    }
    return groups;
  }

  /** A process is named after its lowest id. */
  static String name(List<Integer> group) {
    return "switch-" + group.get(0);
  }
}
