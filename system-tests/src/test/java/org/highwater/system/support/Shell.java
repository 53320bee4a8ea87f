package org.highwater.system.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A command that was started from the repository's root, as a person would start it. */
public record Shell(Process process, Path outputFile) {
  public static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  /** Only to end a test that is stuck; nothing here asserts a speed. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  public static Shell start(List<String> command) throws IOException {
    Path output = Files.createTempFile("highwater-test", ".out");
    output.toFile().deleteOnExit();
    ProcessBuilder builder = new ProcessBuilder(command).directory(ROOT.toFile());
    return new Shell(
        builder.redirectErrorStream(true).redirectOutput(output.toFile()).start(), output);
  }

  public static Shell start(Object... command) throws IOException {
    return start(Stream.of(command).map(Object::toString).toList());
  }

  public static Shell highwater(Object... arguments) throws IOException {
    return start(Stream.concat(Stream.of("./highwater"), Stream.of(arguments)).toArray());
  }

  public static void await(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadline)
          .withFailMessage("waited in vain for " + what)
          .isNegative();
      Thread.sleep(100);
    }
  }

  /** The command lines that mention this directory. */
  public static List<String> processesOf(Path directory) {
    return ProcessHandle.allProcesses()
        .flatMap(process -> process.info().commandLine().stream())
        .filter(line -> line.contains(directory.toString()))
        .toList();
  }

  String output() throws IOException {
    return Files.readString(outputFile);
  }

  /** Waits for it to end with this code, and returns what it printed. */
  public String endsWith(int exitCode) throws Exception {
    if (!process.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
      process.destroy();
      throw new AssertionError("it does not end, after printing:\n" + output());
    }
    assertThat(process.exitValue())
        .as("exit code, after printing:%n%s", output())
        .isEqualTo(exitCode);
    return output();
  }

  public String succeeds() throws Exception {
    return endsWith(0);
  }
}
