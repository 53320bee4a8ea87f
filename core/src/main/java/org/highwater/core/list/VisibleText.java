package org.highwater.core.list;

import java.text.Normalizer;
import java.util.regex.Pattern;

/** The one spelling of texts that differ only in what cannot be seen. */
public final class VisibleText {
  private static final Pattern SPACES = Pattern.compile("\\p{Z}");

  /** Format characters, but for the two joiners that some scripts and emoji are spelt with. */
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}&&[^\\x{200C}\\x{200D}]]");

  private VisibleText() {}

  /** With plain spaces and none at its ends, without format characters, and in NFC. */
  public static String of(String text) {
    if (text.chars().allMatch(each -> each < 0x80)) {
      return text.strip();
    }
    String spaced = SPACES.matcher(INVISIBLE.matcher(text).replaceAll("")).replaceAll(" ");
    return Normalizer.normalize(spaced.strip(), Normalizer.Form.NFC);
  }
}
