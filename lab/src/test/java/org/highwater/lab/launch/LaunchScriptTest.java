package org.highwater.lab.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaunchScriptTest {
  /** A niceness of 5 is that of a coordinator that was started with one of 10. */
  @ParameterizedTest
  @CsvSource({"-5, true", "0, false", "5, false"})
  void compilersAreSlowedOnlyWhereOtherThreadsCanBeRaised(
      int niceness, boolean slowed, @TempDir Path dir) throws IOException {
    Path bin = Files.createDirectory(dir.resolve("bin"));
    script(bin.resolve("nice"), "echo " + niceness);
    script(bin.resolve("java"), "for a; do case $a in @*) cat \"${a#@}\";; esac; done");
    Files.writeString(dir.resolve("release"), "JAVA_VERSION=\"25\"\n");
    ProcessBuilder launch =
        new ProcessBuilder("../deploy/bin/highwater", "coordinator", "--config", "unread");
    launch.environment().put("JAVA_HOME", dir.toString());
    launch.environment().merge("PATH", bin.toString(), (rest, first) -> first + ":" + rest);

    String options = new String(launch.start().getInputStream().readAllBytes(), UTF_8);

    assertThat(options).contains("-XX:+UseG1GC");
    assertThat(options.contains("-XX:ThreadPriorityPolicy=1")).isEqualTo(slowed);
  }

  @Test
  void theJarsOfTwoReleasesAreNotMixed(@TempDir Path lib) throws Exception {
    Files.createFile(lib.resolve("highwater-core-0.1.0.jar"));
    Files.createFile(lib.resolve("highwater-core-0.2.0.jar"));
    ProcessBuilder launch = new ProcessBuilder("../deploy/bin/highwater", "--version");
    launch.environment().put("HIGHWATER_LIB", lib.toString());

    Process refused = launch.start();

    assertThat(new String(refused.getErrorStream().readAllBytes(), UTF_8))
        .contains(lib + " has the jars of two releases");
    assertThat(refused.waitFor()).isEqualTo(2);
  }

  private static void script(Path file, String line) throws IOException {
    Files.writeString(file, "#!/bin/sh\n" + line + "\n");
    assertThat(file.toFile().setExecutable(true)).isTrue();
  }
}
