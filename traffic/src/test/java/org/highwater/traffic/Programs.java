package org.highwater.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs other people's programs, against which the readers are checked. */
final class Programs {
  private Programs() {}

  /** Returns its output. Skips the test if the program is absent, except in CI. */
  static List<String> run(String program, Object... arguments)
      throws IOException, InterruptedException {
    String path =
        Arrays.stream(
                (System.getenv("PATH") + File.pathSeparator + "/usr/sbin")
                    .split(File.pathSeparator))
            .map(dir -> Path.of(dir, program))
            .filter(Files::isExecutable)
            .map(Path::toString)
            .findFirst()
            .orElse(null);
    if ("true".equals(System.getenv("CI"))) {
      assertThat(path).as("the path of " + program).isNotNull();
    }
    assumeTrue(path != null, program + " is not installed");
    List<String> command = new ArrayList<>(List.of(path));
    Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("the exit code of " + command).isZero();
    return output.lines().toList();
  }
}
