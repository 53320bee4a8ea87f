package org.highwater.traffic.pipe;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds a tcpdump or dumpcap that captures on this host, straight into a pipe. Its stream shows
 * neither drops, merged packets nor an idle link, all of which the switch's own capture knows.
 */
public final class LocalWriters {
  private static final Set<String> PROGRAMS = Set.of("tcpdump", "dumpcap");

  private static final Pattern CARD_ARGUMENT =
      Pattern.compile("\0(?:-[npqlUv]*i|--interface=?)\0?([^\0]+)");

  private LocalWriters() {}

  /** The cards that its command names, with commas between; empty if no such writer is seen. */
  public static Optional<String> cardsCapturedInto(Path pipe) {
    try (Stream<Path> processes = Files.list(Path.of("/proc"))) {
      return processes
          .filter(each -> PROGRAMS.contains(read(each, "comm").strip()))
          // One that reads a file has no ring.
          .filter(each -> read(each, "maps").contains("socket:[") && holds(each, pipe))
          .findFirst()
          .map(LocalWriters::cardsOf);
    } catch (IOException | UncheckedIOException e) {
      return Optional.empty();
    }
  }

  private static String cardsOf(Path process) {
    return CARD_ARGUMENT
        .matcher(read(process, "cmdline"))
        .results()
        .map(each -> each.group(1))
        .collect(joining(","));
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
