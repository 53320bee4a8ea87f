package org.highwater.language;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the fuzzer's seeds and everything that it has found. */
class FuzzCorpusTest {
  static List<Path> corpus() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/corpus"))) {
      return files.toList();
    }
  }

  @ParameterizedTest
  @MethodSource("corpus")
  void givesAQueryOrAClearError(Path input) throws IOException {
    QueryFuzzer.fuzzerTestOneInput(Files.readAllBytes(input));
  }
}
