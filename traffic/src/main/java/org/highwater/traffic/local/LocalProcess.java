package org.highwater.traffic.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A process's folder in proc(5). One that has gone, or is not ours to see, seems empty. */
record LocalProcess(Path folder) {
  static final LocalProcess SELF = new LocalProcess(Path.of("/proc/thread-self"));

  interface FileTest {
    boolean test(Path descriptor) throws IOException;
  }

  static List<LocalProcess> named(String... names) {
    return list(Path.of("/proc")).stream()
        .map(LocalProcess::new)
        .filter(each -> List.of(names).contains(each.read("comm").strip()))
        .toList();
  }

  LocalProcess parent() {
    String id =
        rows("status", 0)
            .filter(row -> row[0].equals("PPid"))
            .map(row -> row[1])
            .findAny()
            .orElse("0");
    return new LocalProcess(folder.resolveSibling(id));
  }

  String read(String file) {
    try {
      return Files.readString(folder.resolve(file), ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }

  /** The columns of each line of a table, below so many lines of headings. */
  Stream<String[]> rows(String file, int headings) {
    return read(file).lines().skip(headings).map(line -> line.strip().split("[: ]+", -1));
  }

  boolean hasOpen(FileTest wanted) {
    for (Path descriptor : list(folder.resolve("fd"))) {
      try {
        if (wanted.test(descriptor)) {
          return true;
        }
      } catch (IOException ignored) {
        // It has just been closed.
      }
    }
    return false;
  }

  private static List<Path> list(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    } catch (IOException | UncheckedIOException e) {
      return List.of();
    }
  }
}
