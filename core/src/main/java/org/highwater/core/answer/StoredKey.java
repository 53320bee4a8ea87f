package org.highwater.core.answer;

import java.util.ArrayList;
import java.util.List;

/**
 * A key as one string. It has labels and not their numbers, so it means the same under every
 * version of a list. Each part begins with a control character, which no label has.
 */
public final class StoredKey {
  private static final char TEXT = 1;
  private static final char NUMBER = 2;

  private StoredKey() {}

  /** Takes a key as an answer shows it. */
  public static String write(List<Object> key) {
    StringBuilder text = new StringBuilder();
    key.forEach(part -> text.append(part instanceof String ? TEXT : NUMBER).append(part));
    return text.toString();
  }

  public static List<Object> read(String text) {
    List<Object> key = new ArrayList<>();
    for (int start = 0, end = 1; start < text.length(); start = end++) {
      while (end < text.length() && text.charAt(end) > NUMBER) {
        end++;
      }
      String part = text.substring(start + 1, end);
      key.add(text.charAt(start) == TEXT ? part : boxed(Long.parseLong(part)));
    }
    return key;
  }

  private static Object boxed(long number) {
    return number <= Integer.MAX_VALUE ? (Object) (int) number : (Object) number;
  }
}
