package org.highwater.coordinator.sheet;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/**
 * A file that a person wrote.
 *
 * @param name what messages call it
 * @param text without the byte order mark that Windows and spreadsheets put first
 */
public record TextFile(String name, String text) {
  /** Reads UTF-8, or UTF-16 if a byte order mark says so. */
  public static TextFile decode(String name, byte[] bytes) {
    int mark = bytes.length < 2 ? 0 : ByteBuffer.wrap(bytes).getChar();
    try {
      return new TextFile(
          name,
          (mark == 0xFEFF || mark == 0xFFFE ? UTF_16 : UTF_8)
              .newDecoder()
              .decode(ByteBuffer.wrap(bytes))
              .toString()
              .replaceFirst("^\uFEFF", ""));
    } catch (CharacterCodingException e) {
      throw new BadFileException(
          name, "it is not UTF-8: save it as \"CSV UTF-8\" or as UTF-8 text");
    }
  }
}
