package org.highwater.lab.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.lab.history.Entry;

/**
 * What tcpdump sees leave the interface of one process of switches: TCP payload by the kernel's
 * timestamps, so with framing, TLS and retransmissions. It outlasts restarts of that process.
 */
final class InterfaceCapture implements AutoCloseable {
  private static final Pattern SEGMENT = Pattern.compile("([0-9]+\\.[0-9]+) IP6? .*: tcp ([0-9]+)");
  private static final Pattern DROPPED = Pattern.compile("([0-9]+) packets? dropped by kernel");
  private static final long SECOND_MICROS = 1_000_000;

  private record Segment(long atMicros, int bytes) {}

  private final Process tcpdump;
  private final CompletableFuture<Entry.Uplink> fullest;

  InterfaceCapture(Target.Interface of) throws IOException {
    List<String> command = new ArrayList<>(of.enter());
    command.addAll(List.of("tcpdump -i eth0 -Q out -p -s 128 -B 8192 -l -n -q -tt tcp".split(" ")));
    tcpdump = new ProcessBuilder(command).redirectErrorStream(true).start();
    BufferedReader lines = tcpdump.inputReader(UTF_8);
    StringBuilder said = new StringBuilder();
    for (String line; said.indexOf("listening on") < 0; said.append(line).append(' ')) {
      line = lines.readLine();
      if (line == null) {
        throw new IOException("tcpdump is needed to measure an isolated switch's uplink: " + said);
      }
    }
    fullest =
        CompletableFuture.supplyAsync(
            () -> fullestSecond(of, lines), task -> new Thread(task, "capture").start());
  }

  static Entry.Uplink fullestSecond(Target.Interface of, BufferedReader lines) {
    Deque<Segment> window = new ArrayDeque<>();
    long inWindow = 0;
    long most = 0;
    long mostAtMicros = 0;
    boolean whole = false;
    try (lines) {
      for (String line; (line = lines.readLine()) != null; ) {
        Matcher segment = SEGMENT.matcher(line);
        Matcher dropped = DROPPED.matcher(line);
        if (segment.matches()) {
          long atMicros = new BigDecimal(segment.group(1)).movePointRight(6).longValue();
          window.add(new Segment(atMicros, Integer.parseInt(segment.group(2))));
          inWindow += window.getLast().bytes();
          while (window.element().atMicros() <= atMicros - SECOND_MICROS) {
            inWindow -= window.remove().bytes();
          }
          mostAtMicros = inWindow > most ? atMicros : mostAtMicros;
          most = Math.max(most, inWindow);
        } else if (dropped.matches()) {
          whole = dropped.group(1).equals("0");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Entry.Uplink(of.process(), of.switches(), most, mostAtMicros / 1_000, whole);
  }

  /** Ends the capture. */
  Entry.Uplink finish() {
    close();
    return fullest.join();
  }

  @Override
  public void close() {
    // By its handle, which leaves the pipe open for tcpdump's last words.
    tcpdump.toHandle().destroy();
  }
}
