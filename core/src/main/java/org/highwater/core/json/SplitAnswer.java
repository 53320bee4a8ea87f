package org.highwater.core.json;

import java.nio.ByteBuffer;

/**
 * An answer's JSON, with its lists of switches apart if they are long. When the switches that an
 * epoch lacks are scattered over a large fleet, those lists take up to 100 kB, and are the same in
 * thousands of answers, which then share one array. No array is ever modified.
 *
 * @param rest the JSON without the lists, which is a JSON object too
 * @param listsAt where in the rest they belong
 * @param lists whole fields, each followed by a comma; empty if they are in the rest
 */
public record SplitAnswer(byte[] rest, int listsAt, byte[] lists) {
  private static final byte[] NO_LISTS = {};

  public static SplitAnswer whole(byte[] json) {
    return new SplitAnswer(json, 0, NO_LISTS);
  }

  public boolean isWhole() {
    return lists.length == 0;
  }

  public int length() {
    return rest.length + lists.length;
  }

  /** The answer as clients read it. */
  public byte[] join() {
    return isWhole()
        ? rest
        : ByteBuffer.allocate(length())
            .put(rest, 0, listsAt)
            .put(lists)
            .put(rest, listsAt, rest.length - listsAt)
            .array();
  }
}
