package org.highwater.lab.switches;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.RecordSource;
import org.highwater.traffic.TraceException;
import org.highwater.traffic.Traces;

/** A directory with one trace for each switch. */
public final class TraceFiles {
  private static final Pattern NAME = Pattern.compile("switch-(\\d{1,9})\\.(ipfix|pcap|pcapng)");
  private static final Duration CHECK_TIME = Duration.ofSeconds(2);
  private static final int ALWAYS_CHECKED = 8;

  private TraceFiles() {}

  /**
   * Reads as much of the traces as a short time allows, so that damage is mostly reported to
   * whoever starts the lab. Damage further in stops its switch when it gets there.
   *
   * @throws TraceException for the damaged trace with the lowest id
   */
  public static void check(Path directory) throws IOException {
    Collection<Path> files = in(directory).values();
    RecordBatch batch = new RecordBatch();
    for (Path file : files) {
      long deadline = System.nanoTime() + CHECK_TIME.toNanos() / files.size();
      try (RecordSource source = Traces.open(file, 0)) {
        int batches = 0;
        do {
          source.read(batch);
        } while (batch.size > 0
            && (++batches < ALWAYS_CHECKED || System.nanoTime() - deadline < 0));
      }
    }
  }

  /** By switch id. There is at least one. */
  public static SortedMap<Integer, Path> in(Path directory) throws IOException {
    SortedMap<Integer, Path> traces = new TreeMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
          continue;
        }
        int id = Integer.parseInt(name.group(1));
        if (id >= DeviceSet.ID_LIMIT) {
          throw new IOException(file + ": a switch's id must be below " + DeviceSet.ID_LIMIT);
        }
        Path other = traces.put(id, file);
        if (other != null) {
          throw new IOException(file + ": switch " + id + " already has " + other.getFileName());
        }
      }
    }
    if (traces.isEmpty()) {
      throw new IOException(directory + ": no switch-<id>.ipfix, .pcap or .pcapng here");
    }
    return traces;
  }
}
