package org.highwater.cli.input;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.cli.exit.CommandException;
import picocli.CommandLine.ExitCode;

/** Reads the files that people write: in UTF-8, or in UTF-16 if a byte order mark says so. */
public final class TextFiles {
  private TextFiles() {}

  /**
   * Without the byte order mark that Windows and spreadsheets put first.
   *
   * @param file {@code -} is standard input
   */
  public static String read(Path file) throws IOException {
    byte[] bytes =
        file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
    int mark = bytes.length < 2 ? 0 : ByteBuffer.wrap(bytes).getChar();
    try {
      return (mark == 0xFEFF || mark == 0xFFFE ? UTF_16 : UTF_8)
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes))
          .toString()
          .replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new CommandException(
          ExitCode.USAGE, file + ": it is not UTF-8: save it as \"CSV UTF-8\" or as UTF-8 text");
    }
  }
}
