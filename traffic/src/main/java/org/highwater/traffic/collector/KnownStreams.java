package org.highwater.traffic.collector;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.highwater.traffic.export.StreamId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The streams that one router is known to have, kept across restarts of its switch. Each has, in
 * hex, what the next run must know of it ({@link Exporters#allAwaited}).
 *
 * <p>The file's first line is the listener's address, and each other line is a stream: its sender,
 * port, session, domain and preamble. It is written in the background, since a listener that stands
 * still loses the times of its datagrams.
 *
 * <p>A file that cannot be written may lack what an earlier run heard. So nothing counts as kept
 * until this run has written it.
 */
public final class KnownStreams {
  private static final Logger LOG = LoggerFactory.getLogger(KnownStreams.class);

  private final @Nullable Path file;
  private final String listener;
  private Map<StreamId, String> streams = Map.of();
  private CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);
  private boolean due;

  /** Those that this run last wrote. */
  private Set<StreamId> kept = Set.of();

  /** Why the last write failed; empty if it did not. */
  private String failure = "";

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
    boolean changed = !present.equals(streams);
    streams = present;
    if (changed || !areKept()) {
      saveSoon();
    }
  }

  /** Whether a restart would know them all, or no file is wanted. */
  synchronized boolean areKept() {
    return file == null || kept.containsAll(streams.keySet());
  }

  /** Writes the file again if that has failed. */
  synchronized void retry() {
    if (!failure.isEmpty()) {
      saveSoon();
    }
  }

  private void saveSoon() {
    if (file != null && !due) {
      due = true;
      saved = saved.thenRunAsync(() -> save(file));
    }
  }

  @Override
  public String toString() {
    return String.valueOf(file);
  }

  /** Waits until all that is known has been written. */
  public void flush() {
    CompletableFuture<Void> last;
    synchronized (this) {
      last = saved;
    }
    last.join();
  }

  private synchronized Map<StreamId, String> takeDue() {
    due = false;
    return streams;
  }

  private List<String> lines(Map<StreamId, String> present) {
    List<String> lines = new ArrayList<>(List.of(listener));
    present.forEach(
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
    Map<StreamId, String> present = takeDue();
    Path partial = to.resolveSibling(to.getFileName() + ".new");
    try {
      Files.write(partial, lines(present), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(partial, to, ATOMIC_MOVE);
      try (FileChannel folder = FileChannel.open(to.toAbsolutePath().getParent())) {
        folder.force(true);
      }
      succeeded(present);
    } catch (IOException e) {
      if (failedAnew(e.toString())) {
        LOG.warn("Cannot write {}: {}", to, e.toString());
      }
    }
  }

  private synchronized void succeeded(Map<StreamId, String> written) {
    kept = written.keySet();
    failure = "";
  }

  private synchronized boolean failedAnew(String why) {
    boolean anew = !why.equals(failure);
    failure = why;
    return anew;
  }
}
