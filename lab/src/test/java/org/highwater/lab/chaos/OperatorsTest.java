package org.highwater.lab.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.highwater.cli.exit.CommandException;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.history.RecordFiles;
import org.highwater.lab.history.Recording;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperatorsTest {
  private static final byte[] REFUSAL =
      """
      {"text": "SELECT src_ip", "detail": "It needs 1,251 counters."}"""
          .getBytes(UTF_8);

  @Test
  void aRefusedWindowEndsTheRunWithItsReasonAndAdvice(@TempDir Path directory) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(422, REFUSAL.length);
            exchange.getResponseBody().write(REFUSAL);
          }
        });
    server.start();
    URI address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (Recording recording = new Recording(new RecordFiles(directory))) {
      Api api = new Api(new Target("token", Map.of("a", address), List.of()), recording);
      StandardMix mix = new StandardMix(Workload.parse("demo"), 10);
      Operators operators = new Operators(api, List.of("a"), mix, DeviceSet.EMPTY);

      assertThatThrownBy(() -> operators.submitExtra(WindowQueries.all().getFirst()))
          .isInstanceOf(CommandException.class)
          .hasMessageEndingWith(
              "SELECT src_ip. It needs 1,251 counters. Run it again with fewer --queries.");
    } finally {
      server.stop(0);
    }
  }
}
