package org.highwater.lab.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.highwater.lab.history.AnswerName;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Entry.Heartbeat;
import org.highwater.lab.history.Entry.Sighting;
import org.highwater.lab.history.Recording;
import org.jspecify.annotations.Nullable;

/** One client of the answers' stream, which resumes by {@code Last-Event-ID} whenever it must. */
final class StreamReader {
  /**
   * Six of the stream's heartbeats, and more than the checker allows, so that the checker decides.
   */
  private static final int SILENCE_MS = 1_500;

  private final String name;
  private final Target target;
  private final Recording recording;
  private final long fromEpoch;
  private final Consumer<AnswerName> listener;
  private @Nullable String lastEventId;
  private volatile long events;

  /** After a forced start it must read from the beginning again, and passes over these. */
  private final Set<Long> seen = new HashSet<>();

  private boolean repeating;

  StreamReader(
      String name,
      Target target,
      Recording recording,
      long fromEpoch,
      Consumer<AnswerName> listener) {
    this.name = name;
    this.target = target;
    this.recording = recording;
    this.fromEpoch = fromEpoch;
    this.listener = listener;
  }

  long events() {
    return events;
  }

  /**
   * Reads one connection until it ends or falls silent.
   *
   * @param goOn asked after each line; it may sleep, to be a client that stops reading
   */
  void follow(String coordinator, KeepReading goOn) throws InterruptedException {
    HttpURLConnection connection = null;
    try {
      URI uri =
          requireNonNull(target.apis().get(coordinator))
              .resolve("/v1/answers/stream?from_epoch=" + fromEpoch + narrowing());
      connection = (HttpURLConnection) uri.toURL().openConnection();
      if (open(connection, coordinator)) {
        read(connection.getInputStream(), coordinator, goOn);
        return;
      }
    } catch (IOException broken) {
      // What faults do. The next connection resumes.
    } finally {
      if (connection != null) {
        connection.disconnect();
      }
    }
    Thread.sleep(50);
  }

  private String narrowing() {
    return name.startsWith(Sighting.ONLY) ? "&query=" + name.substring(Sighting.ONLY.length()) : "";
  }

  interface KeepReading {
    boolean holds() throws InterruptedException;
  }

  private boolean open(HttpURLConnection connection, String coordinator) throws IOException {
    connection.setConnectTimeout(SILENCE_MS);
    connection.setReadTimeout(SILENCE_MS);
    connection.setRequestProperty("Accept", "text/event-stream");
    connection.setRequestProperty("Authorization", "Bearer " + target.token());
    if (lastEventId != null) {
      connection.setRequestProperty("Last-Event-ID", lastEventId);
    }
    long sentMs = System.currentTimeMillis();
    int status = connection.getResponseCode();
    InputStream error = connection.getErrorStream();
    JsonNode reply = error == null ? null : Api.parse(new String(error.readAllBytes(), UTF_8));
    recording.add(
        new Call(
            Ask.FOLLOW,
            coordinator,
            name,
            null,
            sentMs,
            System.currentTimeMillis(),
            status,
            reply));
    if (status == 410) {
      lastEventId = null;
      events = 0;
      repeating = true;
    }
    return status == 200;
  }

  /** An event counts only once its blank line has come, since a kill can cut it anywhere. */
  private void read(InputStream stream, String coordinator, KeepReading goOn)
      throws IOException, InterruptedException {
    BufferedReader lines = new BufferedReader(new InputStreamReader(stream, UTF_8), 1 << 16);
    String id = "";
    String data = null;
    for (String line = lines.readLine();
        line != null && (repeating || goOn.holds());
        line = lines.readLine()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      } else if (line.startsWith("id:")) {
        id = line.substring(3).strip();
      } else if (line.startsWith("data:")) {
        data = line.substring(5).strip();
      } else if (line.startsWith(":") && name.equals(coordinator)) {
        recording.add(new Heartbeat(coordinator, System.currentTimeMillis()));
      } else if (line.isEmpty() && data != null) {
        long atMs = System.currentTimeMillis();
        long digest = recording.keep(data);
        boolean isNew = seen.add(digest);
        repeating &= !isNew;
        if (!repeating) {
          recording.add(new Sighting(name, coordinator, atMs, id, digest));
        }
        lastEventId = id;
        data = null;
        events = events + 1;
        listener.accept(recording.nameOf(digest));
      }
    }
  }
}
