package org.highwater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LostOutputTest {
  private final ProcessBuilder command =
      new ProcessBuilder(
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          "-cp",
          System.getProperty("java.class.path"),
          Highwater.class.getName(),
          "query",
          "convert",
          "SELECT src_ip HAVING SUM(bytes) > 1% WITHIN 10%");

  @Test
  void aFullDiskIsAFailure() throws Exception {
    Process process = command.redirectOutput(new File("/dev/full")).start();
    assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8))
        .contains("could not be written");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void aReaderThatHasGoneIsNone() throws Exception {
    Process process = command.start();
    process.getInputStream().close();
    assertThat(process.waitFor()).isZero();
  }
}
