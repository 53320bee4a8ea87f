package org.highwater.traffic;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A tcpdump on this host that writes straight into a pipe, as Linux shows it in {@code /proc}. With
 * {@code -U --immediate-mode} it sleeps in {@code poll} only when it has written every packet that
 * the kernel had for it. That tells a quiet link from a writer that is stopped, starved or blocked.
 */
final class LocalCapture implements BooleanSupplier {
  private final Path process;

  private LocalCapture(Path process) {
    this.process = process;
  }

  /** Tells whether the pipe's writer is waiting for packets. Never, if it cannot be seen. */
  static BooleanSupplier writing(Path pipe) {
    try (Stream<Path> processes = Files.list(Path.of("/proc"))) {
      return processes
          .filter(each -> isPromptTcpdump(each) && holds(each, pipe))
          .<BooleanSupplier>map(LocalCapture::new)
          .findFirst()
          .orElse(() -> false);
    } catch (IOException | UncheckedIOException e) {
      return () -> false;
    }
  }

  @Override
  public boolean getAsBoolean() {
    return read(process, "wchan").contains("poll") && read(process, "stat").contains(") S ");
  }

  private static boolean isPromptTcpdump(Path process) {
    return read(process, "comm").equals("tcpdump\n")
        && List.of(read(process, "cmdline").split("\0", -1))
            .containsAll(List.of("-U", "--immediate-mode"));
  }

  private static boolean holds(Path process, Path pipe) {
    try (Stream<Path> files = Files.list(process.resolve("fd"))) {
      return files.anyMatch(file -> isSame(file, pipe));
    } catch (IOException | UncheckedIOException e) {
      return false;
    }
  }

  private static boolean isSame(Path one, Path other) {
    try {
      return Files.isSameFile(one, other);
    } catch (IOException e) {
      return false;
    }
  }

  /** Empty if the process has gone, or is not ours to see. */
  private static String read(Path process, String file) {
    try {
      return Files.readString(process.resolve(file), ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}
