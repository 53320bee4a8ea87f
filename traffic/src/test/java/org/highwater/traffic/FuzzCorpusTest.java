package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Replays the fuzzer's seeds and findings. */
class FuzzCorpusTest {
  @ParameterizedTest
  @FieldSource("org.highwater.traffic.TrafficFuzzer#FORMATS")
  @Timeout(60)
  void everyKeptInputIsHandled(String format) throws IOException {
    try (Stream<Path> listed = Files.list(Path.of("src/test/corpus", format))) {
      List<Path> inputs = listed.toList();
      assertThat(inputs).isNotEmpty();
      for (Path input : inputs) {
        assertThatCode(() -> TrafficFuzzer.check(format, Files.readAllBytes(input)))
            .as(input.toString())
            .doesNotThrowAnyException();
      }
    }
  }
}
