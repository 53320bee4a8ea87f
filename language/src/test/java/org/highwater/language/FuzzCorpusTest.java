package org.highwater.language;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the fuzzer's seeds and everything that it has found. */
class FuzzCorpusTest {
  static Stream<Path> corpus() throws IOException {
    return Files.list(Path.of("src/test/corpus"));
  }

  @ParameterizedTest
  @MethodSource("corpus")
  void givesAQueryOrAClearError(Path input) throws IOException {
    QueryFuzzer.fuzzerTestOneInput(Files.readAllBytes(input));
  }
}
