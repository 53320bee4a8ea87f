package org.highwater.lab.mix;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;

/** Keys written briefly, as in {@code "src_ip/24 dst_port"}. */
final class Keys {
  private Keys() {}

  static List<KeyPart> of(String text) {
    return Arrays.stream(text.split(" ")).map(Keys::part).toList();
  }

  private static KeyPart part(String text) {
    String[] words = text.split("/");
    Field field = Field.valueOf(words[0].toUpperCase(Locale.ROOT));
    if (words.length == 1) {
      return KeyPart.whole(field);
    }
    int length = Integer.parseInt(words[1]);
    return KeyPart.prefix(field, length, 2 * length);
  }
}
