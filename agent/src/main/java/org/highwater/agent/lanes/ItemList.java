package org.highwater.agent.lanes;

import java.util.Arrays;

/** A list of ints that loops write to directly, with the padding that {@link Lanes} needs. */
public final class ItemList {
  public int[] items = {};
  public int size;

  /** Returns its array, with room for so many more. */
  public int[] withRoom(int more) {
    int needed = size + more + Lanes.PADDING;
    if (needed > items.length) {
      items = Arrays.copyOf(items, needed + needed / 4);
    }
    return items;
  }

  /** Empties it, and returns its array, with room for so many. */
  public int[] cleared(int room) {
    size = 0;
    return withRoom(room);
  }
}
