package org.highwater.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.cli.exit.CommandException;
import picocli.CommandLine.ExitCode;

/** Reads the UTF-8 files that people write. */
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
    try {
      return UTF_8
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
