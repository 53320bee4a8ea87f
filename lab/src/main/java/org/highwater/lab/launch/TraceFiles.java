package org.highwater.lab.launch;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.core.answer.DeviceSet;

/** A directory with one trace for each switch. */
final class TraceFiles {
  private static final Pattern NAME = Pattern.compile("switch-(\\d{1,9})\\.(ipfix|pcap|pcapng)");

  private TraceFiles() {}

  /** By switch id. There is at least one. */
  static SortedMap<Integer, Path> in(Path directory) throws IOException {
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
