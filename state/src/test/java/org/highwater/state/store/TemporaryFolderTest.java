package org.highwater.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryFolderTest {
  /** L-106. Native code is loaded once, so this needs a process of its own. */
  @Test
  void aStoreAndItsCompressionNeedNone(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + directory.resolve("absent"),
                "-cp",
                System.getProperty("java.class.path"),
                Opener.class.getName(),
                directory.resolve("store").toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class Opener {
    public static void main(String[] args) throws IOException {
      new Store(Path.of(args[0]), new SimpleMeterRegistry()).close();
      Zstd.compress(new byte[100]);
    }
  }
}
