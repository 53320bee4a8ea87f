package org.highwater.cli.input;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.coordinator.sheet.TextFile;

/** Reads the files that people write. A file named {@code -} is standard input. */
public final class TextFiles {
  private TextFiles() {}

  public static TextFile open(Path file) throws IOException {
    return TextFile.decode(
        file.toString(),
        file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file));
  }

  public static String read(Path file) throws IOException {
    return open(file).text();
  }
}
