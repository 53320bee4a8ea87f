package org.highwater.lab.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs the system's programs to their end. */
public final class Programs {
  private Programs() {}

  public static boolean isInstalled(String name) {
    return locate(name).isPresent();
  }

  /** Looks in the administrator's directories too, which are often not on the path. */
  static Optional<String> locate(String name) {
    String path = System.getenv().getOrDefault("PATH", "/usr/bin:/bin") + ":/usr/sbin:/sbin";
    return Stream.of(path.split(File.pathSeparator))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .map(Path::toString)
        .findFirst();
  }

  /**
   * @throws IOException with the program's first line of complaint, if it fails
   */
  public static void run(String input, String... command) throws IOException {
    Path inputFile = Files.createTempFile("highwater", ".in");
    try {
      Files.writeString(inputFile, input);
      Process process =
          new ProcessBuilder(command)
              .redirectInput(inputFile.toFile())
              .redirectErrorStream(true)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IOException(
            String.join(" ", command) + ": " + output.lines().findFirst().orElse("failed"));
      }
    } finally {
      Files.delete(inputFile);
    }
  }

  /** For cleaning up, which is what an interrupt leads to and so must not be cut short by one. */
  static void sleepThroughInterrupts(long ms) {
    new CompletableFuture<Void>().completeOnTimeout(null, ms, TimeUnit.MILLISECONDS).join();
  }

  static void sleep(long ms) throws InterruptedIOException {
    try {
      Thread.sleep(ms);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }
}
