package org.highwater.traffic;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A tcpdump on this host that writes straight into a pipe, as Linux shows it in {@code /proc}. With
 * {@code -U --immediate-mode} it sleeps in {@code poll} only when it has written every packet that
 * the kernel had for it. That tells a quiet link from a writer that is stopped, starved or blocked.
 */
final class LocalCapture implements PipeWriter {
  /** The ring that a packet socket shares with the kernel. */
  private static final Pattern RING =
      Pattern.compile("^(\\p{XDigit}+)-(\\p{XDigit}+) .* socket:", Pattern.MULTILINE);

  private static final Pattern SNAPSHOT =
      Pattern.compile("\0(?:-s|--snapshot-length=?)\0?([1-9][0-9]{0,5})\0");

  private static final Pattern INTERFACE = Pattern.compile("\0(?:-i|--interface=?)\0?([^\0/]+)\0");

  /** libpcap gives each frame a slot of the snapshot length, up to a whole IP packet, and this. */
  private static final int SLOT_HEADER_BYTES = 80;

  private static final int LONGEST_SNAPSHOT = 65_536;

  private final Path process;

  LocalCapture(Path process) {
    this.process = process;
  }

  static PipeWriter writing(Path pipe) {
    try (Stream<Path> processes = Files.list(Path.of("/proc"))) {
      return processes
          .filter(each -> isPromptTcpdump(each) && holds(each, pipe))
          .<PipeWriter>map(LocalCapture::new)
          .findFirst()
          .orElse(UNSEEN);
    } catch (IOException | UncheckedIOException e) {
      return UNSEEN;
    }
  }

  @Override
  public boolean isIdle() {
    return read(process, "wchan").contains("poll") && read(process, "stat").contains(") S ");
  }

  @Override
  public long bufferFrames() {
    Matcher ring = RING.matcher(read(process, "maps"));
    if (!ring.find()) {
      return UNSEEN.bufferFrames();
    }
    Matcher snapshot = SNAPSHOT.matcher(read(process, "cmdline"));
    int frameBytes = snapshot.find() ? Integer.parseInt(snapshot.group(1)) : LONGEST_SNAPSHOT;
    long bytes =
        Long.parseUnsignedLong(ring.group(2), 16) - Long.parseUnsignedLong(ring.group(1), 16);
    return bytes / (Math.min(frameBytes, LONGEST_SNAPSHOT) + SLOT_HEADER_BYTES);
  }

  /** These are the two counts that libpcap reports as dropped by the interface. */
  @Override
  public long cardDrops() {
    Matcher card = INTERFACE.matcher(read(process, "cmdline"));
    if (!card.find()) {
      return 0;
    }
    String folder = "root/sys/class/net/" + card.group(1) + "/statistics/";
    return Stream.of("rx_missed_errors", "rx_fifo_errors")
        .map(name -> read(process, folder + name).strip())
        .mapToLong(count -> count.isEmpty() ? 0 : Long.parseUnsignedLong(count))
        .sum();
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
