package org.highwater.coordinator.api;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Reads a stream, and only when it is asked to. */
final class Follower implements AutoCloseable {
  record Event(long id, String data) {}

  private final HttpURLConnection connection;
  private BufferedReader lines;
  final int status;

  Follower(Node node, String token, String parameters, Long lastEventId) throws IOException {
    String url = "http://127.0.0.1:" + node.port() + "/v1/answers/stream?" + parameters;
    connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Connection", "close");
    if (lastEventId != null) {
      connection.setRequestProperty("Last-Event-ID", lastEventId.toString());
    }
    connection.setReadTimeout(60_000);
    status = connection.getResponseCode();
    if (status == 200) {
      lines =
          new BufferedReader(
              new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8));
    }
  }

  /** Null at the end of the stream. */
  String line() throws IOException {
    return lines.readLine();
  }

  boolean hasInput() throws IOException {
    return lines.ready();
  }

  List<Event> take(int count) throws IOException {
    List<Event> events = new ArrayList<>();
    while (events.size() < count) {
      String line = line();
      if (line.startsWith("id: ")) {
        events.add(new Event(Long.parseLong(line.substring(4)), line().substring(6)));
      }
    }
    return events;
  }

  @Override
  public void close() {
    connection.disconnect();
  }
}
