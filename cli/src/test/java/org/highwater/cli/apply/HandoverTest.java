package org.highwater.cli.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.highwater.client.HighwaterClient;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandoverTest {
  @Test
  void aRuleForRoutesStaysLongerIfANarrowerRuleIsAddedAfterItsSuccessor() throws IOException {
    AtomicInteger waitEpochs = new AtomicInteger(2);
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] reply =
              "{\"next_epoch\": 10, \"wait_epochs\": %d, \"time_ms\": %d}"
                  .formatted(waitEpochs.get(), Epochs.startMs(23) - 1_000)
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(200, reply.length);
          exchange.getResponseBody().write(reply);
          exchange.close();
        });
    server.start();
    URI api = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (HighwaterClient client = HighwaterClient.connect(List.of(api), "t")) {
      Query query = QueryText.parse("SELECT dst_ip/24 HAVING bytes > 100 WITHIN 10%");
      Handover handover = new Handover(client, query, 1);
      handover.add(JsonNodeFactory.instance.objectNode());
      waitEpochs.set(13);

      long startNanos = System.nanoTime();
      handover.await(() -> 0, () -> 0);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(1));
    } finally {
      server.stop(0);
    }
  }
}
