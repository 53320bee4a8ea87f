package org.highwater.system.console;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Predicate;

/** A destination of alerts on loopback, which replies 500 to what it does not accept. */
record Webhook(HttpServer server) implements AutoCloseable {
  static Webhook accepting(Predicate<HttpExchange> accepts) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(accepts.test(exchange) ? 204 : 500, -1);
          }
        });
    server.start();
    return new Webhook(server);
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
