package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.wire.disk.DurableFiles;

/** Files of one line that is written twice, so that a flipped bit cannot pass for another value. */
final class TwinLines {
  private TwinLines() {}

  static void write(Path file, String line) throws IOException {
    DurableFiles.write(file, (line + "\n").repeat(2).getBytes(UTF_8));
  }

  static String read(Path file) throws IOException {
    List<String> copies = Files.readAllLines(file);
    if (copies.size() != 2 || !copies.get(0).equals(copies.get(1))) {
      throw new IOException(file + " is damaged");
    }
    return copies.get(0);
  }
}
