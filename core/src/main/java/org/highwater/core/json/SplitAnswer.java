package org.highwater.core.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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

  /**
   * An answer from a stream that sends long lists only when they change.
   *
   * @param lastLists what {@link #listsOf} made of the last such event; null before any
   */
  public static SplitAnswer streamed(byte[] json, byte @Nullable [] lastLists) {
    // No string can hold these marks, since its quotes are escaped.
    String text = lastLists == null ? "" : new String(json, ISO_8859_1);
    int totalAt = text.indexOf(",\"total\":");
    return lastLists == null || totalAt < 0 || text.contains("\"contributors\":\"")
        ? whole(json)
        : new SplitAnswer(json, totalAt + 1, lastLists);
  }

  /** The fields of a JSON object, in the form of {@link #lists}. */
  public static byte[] listsOf(byte[] object) {
    byte[] fields = Arrays.copyOfRange(object, 1, object.length);
    fields[fields.length - 1] = ',';
    return fields;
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
