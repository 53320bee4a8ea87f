package org.highwater.lab.flood;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.highwater.core.json.QueryJson;

/** Collects the early notices on one coordinator's stream, and comes back after its restarts. */
final class NoticeReader implements Closeable {

  private static final int RETRY_MS = 200;

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final HttpRequest request;
  private final List<JsonNode> notices = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  NoticeReader(URI api, String token) {
    request =
        HttpRequest.newBuilder(api.resolve("/v1/answers/stream?early=true"))
            .header("Authorization", "Bearer " + token)
            .build();
    Thread.ofPlatform().daemon().start(this::follow);
  }

  private void follow() {
    while (!closed) {
      try (Stream<String> body = http.send(request, BodyHandlers.ofLines()).body()) {
        for (Iterator<String> lines = body.iterator(); lines.hasNext(); ) {
          if (lines.next().equals("event: early")) {
            notices.add(
                QueryJson.readTree(lines.next().substring("data: ".length()).getBytes(UTF_8)));
          }
        }
      } catch (IOException | UncheckedIOException down) {
        // It is tried again below.
      } catch (InterruptedException e) {
        return;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MS));
    }
  }

  List<JsonNode> notices() {
    return notices;
  }

  @Override
  public void close() {
    closed = true;
    http.shutdownNow();
  }
}
