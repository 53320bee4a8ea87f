package org.highwater.traffic.local;

import static java.util.stream.Collectors.joining;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Finds a tcpdump or dumpcap that captures on this host, straight into a pipe. Its stream shows
 * neither drops, merged packets nor an idle link, all of which the switch's own capture knows.
 */
public final class LocalWriters {

  private static final Pattern CARD_ARGUMENT =
      Pattern.compile("\0(?:-[npqlUv]*i|--interface=?)\0?([^\0]+)");

  private LocalWriters() {}

  /** The cards that its command names, with commas between; empty if no such writer is seen. */
  public static Optional<String> cardsCapturedInto(Path pipe) {
    return LocalProcess.named("tcpdump", "dumpcap").stream()
        // One that reads a file has no ring.
        .filter(each -> each.read("maps").contains("socket:["))
        .filter(each -> each.hasOpen(file -> Files.isSameFile(file, pipe)))
        .findFirst()
        .map(LocalWriters::cardsOf);
  }

  private static String cardsOf(LocalProcess process) {
    return CARD_ARGUMENT
        .matcher(process.read("cmdline"))
        .results()
        .map(each -> each.group(1))
        .collect(joining(","));
  }
}
