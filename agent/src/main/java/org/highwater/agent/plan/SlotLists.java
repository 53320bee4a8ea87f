package org.highwater.agent.plan;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * For each class, the slots of one kind of measurement, back to back. The last list is that of the
 * class of all records.
 *
 * @param starts where each list begins, and where the last one ends
 */
public record SlotLists(int[] starts, int[] slots) {
  static SlotLists of(int[][] lists) {
    int[] starts = new int[lists.length + 1];
    for (int list = 0; list < lists.length; list++) {
      starts[list + 1] = starts[list] + lists[list].length;
    }
    return new SlotLists(starts, Arrays.stream(lists).flatMapToInt(Arrays::stream).toArray());
  }

  /** The same lists with only these slots. */
  SlotLists only(IntPredicate kept) {
    return of(
        IntStream.range(0, starts.length - 1)
            .mapToObj(list -> Arrays.stream(slots, starts[list], starts[list + 1]))
            .map(list -> list.filter(kept).toArray())
            .toArray(int[][]::new));
  }
}
