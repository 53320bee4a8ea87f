package org.highwater.agent.plan;

import java.util.Arrays;

/**
 * Short lists of slots, back to back. An entry is {@code slot << 1}, plus 1 if its list goes on, so
 * that many lists can be walked in step without a branch.
 *
 * @param starts where each list begins; negative if it is empty
 */
public record SlotLists(int[] starts, int[] entries) {
  static SlotLists of(int[][] lists) {
    int[] starts = new int[lists.length];
    int[] entries = new int[Arrays.stream(lists).mapToInt(list -> list.length).sum()];
    int at = 0;
    for (int list = 0; list < lists.length; list++) {
      starts[list] = lists[list].length == 0 ? -1 : at;
      for (int i = 0; i < lists[list].length; i++) {
        entries[at++] = lists[list][i] << 1 | (i + 1 < lists[list].length ? 1 : 0);
      }
    }
    return new SlotLists(starts, entries);
  }
}
