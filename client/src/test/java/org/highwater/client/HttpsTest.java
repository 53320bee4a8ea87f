package org.highwater.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Requests and streams use different HTTP clients, and each must check certificates. */
@Timeout(60)
class HttpsTest {
  private static final char[] PASSWORD = "password".toCharArray();

  @TempDir static Path directory;
  static Path authority;
  static HttpsServer server;

  @BeforeAll
  static void serveWithACertificateForOneAddress() throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    List<String> command = new ArrayList<>(List.of(keytool));
    command.addAll(
        List.of("-genkeypair -keyalg EC -dname CN=test -ext san=ip:127.0.0.1".split(" ")));
    command.addAll(List.of("-alias test -keystore test.p12 -storepass password".split(" ")));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
    KeyStore keys = KeyStore.getInstance(directory.resolve("test.p12").toFile(), PASSWORD);
    String base64 =
        Base64.getMimeEncoder().encodeToString(keys.getCertificate("test").getEncoded());
    authority =
        Files.writeString(
            directory.resolve("ca.pem"),
            "-----BEGIN CERTIFICATE-----\n" + base64 + "\n-----END CERTIFICATE-----\n");

    KeyManagerFactory identity = KeyManagerFactory.getInstance("PKIX");
    identity.init(keys, PASSWORD);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(identity.getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("id: 1\ndata: x\n\n".getBytes(UTF_8));
          exchange.close();
        });
    server.start();
  }

  @AfterAll
  static void stop() {
    server.stop(0);
  }

  private static HighwaterClient client(String host, Path trusted) {
    URI address = URI.create("https://" + host + ":" + server.getAddress().getPort());
    return HighwaterClient.connect(
        ClientSettings.of(List.of(address), "t")
            .withAuthority(trusted)
            .withIdleTimeout(Duration.ofSeconds(30)));
  }

  private static boolean streams(HighwaterClient client) {
    CompletableFuture<Boolean> heard = new CompletableFuture<>();
    client.follow(
        StreamStart.fromEpoch(0),
        new AnswerListener() {
          @Override
          public void onAnswer(AnswerEvent event) {
            heard.complete(true);
          }

          @Override
          public void onLost(URI coordinator, String why) {
            heard.complete(false);
          }
        });
    return heard.join();
  }

  @Test
  void trustsTheGivenAuthority() {
    try (var client = client("127.0.0.1", authority)) {
      assertThat(client.send(Request.get("/")).status()).isEqualTo(200);
      assertThat(streams(client)).isTrue();
    }
  }

  @Test
  void refusesAnotherAuthorityAndAnotherName() {
    for (var client : List.of(client("127.0.0.1", null), client("localhost", authority))) {
      try (client) {
        assertThatThrownBy(client::list).hasMessageContaining("not trusted");
        assertThat(streams(client)).isFalse();
      }
    }
  }
}
