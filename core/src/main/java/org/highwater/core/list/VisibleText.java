package org.highwater.core.list;

import java.text.Normalizer;

/** The one spelling of texts that differ only in what cannot be seen. */
public final class VisibleText {
  /** Format characters that stay, since some scripts and emoji are spelt with them. */
  private static final int NON_JOINER = 0x200C;

  private static final int JOINER = 0x200D;

  private VisibleText() {}

  /** With plain spaces and none at its ends, without format characters, and in NFC. */
  public static String of(String text) {
    StringBuilder visible = new StringBuilder(text.length());
    for (int at = 0; at < text.length(); ) {
      int each = text.codePointAt(at);
      at += Character.charCount(each);
      if (Character.isSpaceChar(each)) {
        visible.append(' ');
      } else if (Character.getType(each) != Character.FORMAT
          || each == NON_JOINER
          || each == JOINER) {
        visible.appendCodePoint(each);
      }
    }
    return Normalizer.normalize(visible.toString().strip(), Normalizer.Form.NFC);
  }
}
