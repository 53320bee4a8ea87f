package org.highwater.lab.flood;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.core.json.QueryJson;

/** A server on loopback that notes when an alert first fires for each destination address. */
final class Webhook implements Closeable {

  private final HttpServer server;
  private final Map<String, Long> firedMs = new ConcurrentHashMap<>();

  Webhook() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::take);
    server.start();
  }

  private void take(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    long nowMs = System.currentTimeMillis();
    for (JsonNode alert : QueryJson.readTree(body).path("alerts")) {
      if (alert.path("state").asText().equals("firing")) {
        firedMs.putIfAbsent(alert.at("/key/dst_ip").asText(), nowMs);
      }
    }
    exchange.sendResponseHeaders(204, -1);
    exchange.close();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
  }

  /** {@link Long#MAX_VALUE} if none has. */
  long firedMs(String address) {
    return firedMs.getOrDefault(address, Long.MAX_VALUE);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
