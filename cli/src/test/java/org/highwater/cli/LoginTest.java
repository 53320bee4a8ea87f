package org.highwater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LoginTest {
  @Test
  void aPollThatFailedIsRepeatedOnlyAfterALongerInterval() throws IOException {
    List<Long> pollsNanos = new CopyOnWriteArrayList<>();
    HttpServer coordinator = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    coordinator.createContext(
        "/sign-on",
        exchange -> {
          if (exchange.getRequestURI().getPath().equals("/sign-on")) {
            pollsNanos.add(System.nanoTime());
          }
          try (exchange) {
            exchange.sendResponseHeaders(pollsNanos.size() == 1 ? 503 : 201, 0);
            exchange.getResponseBody().write("{\"token\": \"secret\"}".getBytes(UTF_8));
          }
        });
    coordinator.start();
    StringWriter out = new StringWriter();
    try {
      Highwater.commandLine()
          .setOut(new PrintWriter(out))
          .execute("login", "--coordinator=http://127.0.0.1:" + coordinator.getAddress().getPort());
    } finally {
      coordinator.stop(0);
    }

    assertThat(out.toString().strip()).isEqualTo("secret");
    assertThat(Duration.ofNanos(pollsNanos.get(1) - pollsNanos.get(0)))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(6));
  }
}
