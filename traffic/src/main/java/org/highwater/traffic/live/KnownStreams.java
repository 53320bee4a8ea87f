package org.highwater.traffic.live;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.highwater.traffic.export.StreamId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The streams that one router is known to have, kept across restarts of its switch. Each has its
 * preamble in hex, which is empty unless the exporter seldom repeats it.
 *
 * <p>The file's first line is the listener's address, and each other line is a stream: its sender,
 * port, session, domain and preamble. It is written in the background, since a listener that stands
 * still loses the times of its datagrams.
 */
public final class KnownStreams {
  private static final Logger LOG = LoggerFactory.getLogger(KnownStreams.class);

  private final @Nullable Path file;
  private final String listener;
  private Map<StreamId, String> streams = Map.of();
  private CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);
  private boolean due;

  /** Knows none, and saves nothing. */
  public KnownStreams() {
    file = null;
    listener = "";
  }

  /** Knows none if the file is absent, or is of a listener on another address. */
  public KnownStreams(Path file, String listener) throws IOException {
    this.file = file;
    this.listener = listener;
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
    if (lines.isEmpty() || !lines.get(0).equals(listener)) {
      return;
    }
    streams = new HashMap<>();
    for (String line : lines.subList(1, lines.size())) {
      try {
        String[] words = (line + " ").split(" ", -1);
        StreamId id =
            new StreamId(
                InetAddress.getByName(words[0]),
                Integer.parseInt(words[1]),
                Long.parseLong(words[2]),
                Long.parseLong(words[3]));
        streams.put(id, HexFormat.of().formatHex(HexFormat.of().parseHex(words[4])));
      } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
        throw new IOException(file + " is damaged; delete it to learn the streams anew", e);
      }
    }
  }

  synchronized Map<StreamId, String> get() {
    return streams;
  }

  synchronized void set(Map<StreamId, String> present) {
    if (!present.equals(streams) && file != null && !due) {
      due = true;
      saved = saved.thenRunAsync(() -> save(file));
    }
    streams = present;
  }

  /** Waits until all that is known has been written. */
  public void flush() {
    CompletableFuture<Void> last;
    synchronized (this) {
      last = saved;
    }
    last.join();
  }

  private synchronized List<String> takeLines() {
    due = false;
    List<String> lines = new ArrayList<>(List.of(listener));
    streams.forEach(
        (id, preamble) ->
            lines.add(
                String.join(
                    " ",
                    id.sender().getHostAddress(),
                    Integer.toString(id.port()),
                    Long.toString(id.session()),
                    Long.toString(id.domain()),
                    preamble)));
    return lines;
  }

  private void save(Path to) {
    Path partial = to.resolveSibling(to.getFileName() + ".new");
    try {
      Files.write(partial, takeLines(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(partial, to, ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn(
          "Cannot write {}, so a stream that is silent after a restart will not be missed."
              + " Set STATE_DIRECTORY to a folder that this switch may write, or set streams: {}",
          to,
          e.toString());
    }
  }
}
