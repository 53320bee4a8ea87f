package org.highwater.coordinator.api.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;

/**
 * Where an answer's listed keys begin, in the bytes that {@code AnswerJson} wrote. There the keys
 * come last, and a listed key has no brace inside it except in a label. An answer is scanned once,
 * however many readers want excerpts of it. Safe for any thread.
 */
final class KeyOffsets {
  /** Cannot occur inside a string, where a quote follows a backslash. */
  private static final byte[] KEYS = ",\"keys\":[".getBytes(US_ASCII);

  /** By the array's identity, for as long as somebody else holds it. Four bytes a key. */
  @SuppressWarnings("ArrayAsKeyOfSetOrMap")
  private static final Map<byte[], int[]> KNOWN = Collections.synchronizedMap(new WeakHashMap<>());

  private KeyOffsets() {}

  /** One for each key, and a last where another would begin, after a comma. Do not modify it. */
  static int[] of(byte[] answer) {
    int[] offsets = KNOWN.get(answer);
    if (offsets == null) {
      offsets = scan(answer);
      KNOWN.put(answer, offsets);
    }
    return offsets;
  }

  static boolean holds(byte[] bytes, int at, byte[] part) {
    return Arrays.equals(bytes, at, Math.min(bytes.length, at + part.length), part, 0, part.length);
  }

  private static int[] scan(byte[] answer) {
    int head = 0;
    while (!holds(answer, head, KEYS)) {
      head++;
    }
    IntStream.Builder offsets = IntStream.builder().add(head + KEYS.length);
    boolean inString = false;
    for (int at = head + KEYS.length; at < answer.length - 1; at++) {
      if (answer[at] == '\\') {
        at++;
      } else if (answer[at] == '"') {
        inString = !inString;
      } else if (answer[at] == '}' && !inString) {
        offsets.add(at + 2);
      }
    }
    return offsets.build().toArray();
  }
}
