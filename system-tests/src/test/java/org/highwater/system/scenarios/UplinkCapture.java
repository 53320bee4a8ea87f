package org.highwater.system.scenarios;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.lab.launch.LabProcess;

/** What tcpdump sees of a lone switch's bytes, to all coordinators together. */
final class UplinkCapture implements AutoCloseable {
  private final Path output;
  private final Path errors;
  private final Process tcpdump;

  private record Segment(double atSeconds, int bytes) {}

  UplinkCapture(LabProcess device, Path directory) throws IOException {
    List<String> command = device.command();
    String filter =
        Stream.of(command.get(command.indexOf("--coordinators") + 1).split(","))
            .map(address -> "tcp dst port " + address.substring(address.indexOf(':') + 1))
            .collect(Collectors.joining(" or "));
    output = directory.resolve("tcpdump.out");
    errors = directory.resolve("tcpdump.err");
    // Through a shell, so that a missing program is one more line in the errors.
    tcpdump =
        new ProcessBuilder("sh", "-c", "exec tcpdump -i lo -s 128 -l -n -q -tt \"$0\"", filter)
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
  }

  /** Skips the test where tcpdump is absent or not allowed to capture, except under CI. */
  void require() throws IOException {
    String said = Files.readString(errors);
    if (!said.contains("listening on") && "true".equals(System.getenv("CI"))) {
      throw new AssertionError("tcpdump did not capture: " + said);
    }
    assumeTrue(said.contains("listening on"), "needs tcpdump, and the right to capture: " + said);
  }

  /** Of TCP payload, so with framing, TLS and resends, in any sliding second. */
  long peakBytesPerSecond() throws IOException {
    List<Segment> segments = segments();
    long peak = 0;
    long inWindow = 0;
    int oldest = 0;
    for (Segment segment : segments) {
      inWindow += segment.bytes();
      while (segments.get(oldest).atSeconds() < segment.atSeconds() - 1) {
        inWindow -= segments.get(oldest++).bytes();
      }
      peak = Math.max(peak, inWindow);
    }
    return peak;
  }

  long bytesBetween(long fromMs, long untilMs) throws IOException {
    return segments().stream()
        .filter(one -> one.atSeconds() * 1000 >= fromMs && one.atSeconds() * 1000 < untilMs)
        .mapToLong(Segment::bytes)
        .sum();
  }

  @Override
  public void close() {
    tcpdump.destroy();
    tcpdump.onExit().orTimeout(30, TimeUnit.SECONDS).join();
  }

  private List<Segment> segments() throws IOException {
    return Files.readAllLines(output).stream()
        .filter(line -> line.contains(": tcp "))
        .map(line -> line.split(" "))
        .map(w -> new Segment(Double.parseDouble(w[0]), Integer.parseInt(w[w.length - 1])))
        .toList();
  }
}
