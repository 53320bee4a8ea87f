package org.highwater.coordinator.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.highwater.coordinator.config.ApiConfig;
import org.highwater.coordinator.config.SignOnConfig;
import org.highwater.state.message.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The provider takes a device's code for its person's subject, and calls everybody ana. */
@Tag("slow")
@Timeout(120)
class SignOnRushTest {
  private static final Executor THREADS = Thread::startVirtualThread;

  private volatile CountDownLatch everybodyWaits = new CountDownLatch(0);
  private HttpServer provider;
  private String issuer;
  private ECKey key;
  private Node node;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException, JOSEException {
    key = new ECKeyGenerator(Curve.P_256).generate();
    InetSocketAddress local = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    provider = HttpServer.create(local, 64);
    provider.setExecutor(THREADS);
    provider.createContext("/", this::serve);
    provider.start();
    issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
    List<SignOnConfig.Team> teams =
        List.of(new SignOnConfig.Team("noc", "noc", Role.OPERATOR, 5, 0.1));
    SignOnConfig signOn =
        new SignOnConfig(
            URI.create(issuer), "highwater", null, null, "", "groups", Duration.ofHours(1), teams);
    ApiConfig api = new ApiConfig(local, null, null, 4_096, 1_000, 2, 4_096, signOn);
    node = new Node(directory, "a", new ArrayList<>(), new StillFleet(), api);
  }

  @AfterEach
  void stop() throws IOException {
    node.close();
    provider.stop(0);
  }

  @Test
  void twentyPeopleFromOneAddressSignOnAtOnce() {
    everybodyWaits = new CountDownLatch(20);
    List<CompletableFuture<Integer>> statuses =
        IntStream.range(0, 20)
            .mapToObj(i -> CompletableFuture.supplyAsync(() -> signOn("u" + i).status(), THREADS))
            .toList();
    assertThat(statuses.stream().map(CompletableFuture::join)).containsOnly(201);
  }

  @Test
  void theLimitOnTokensCountsNeitherANamesakesNorRevokedOnes() {
    for (int i = 0; i < 100; i++) {
      assertThat(signOn("u1").status()).isEqualTo(201);
    }
    assertThat(signOn("u1").status()).isEqualTo(403);
    assertThat(signOn("u2").status()).isEqualTo(201);
    assertThat(node.get("/v1/audit?limit=1000").json().findValuesAsText("person_id"))
        .containsOnly(issuer + " u1", issuer + " u2");

    String id =
        node.backend.state().tokens().all().stream()
            .filter(token -> token.getPersonId().endsWith("u1"))
            .findFirst()
            .orElseThrow()
            .getId();
    node.send(Node.ADMIN, "DELETE", "/v1/tokens/" + id, null);
    assertThat(signOn("u1").status()).isEqualTo(201);
  }

  private Node.Response signOn(String subject) {
    return node.send("none", "POST", "/sign-on", "{\"device_code\": \"" + subject + "\"}");
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String json =
          switch (exchange.getRequestURI().getPath()) {
            case "/keys" -> new JWKSet(key).toString();
            case "/token" -> tokensOf(form.replaceFirst(".*device_code=(u\\d+).*", "$1"));
            default ->
                """
                {"issuer": "URL", "authorization_endpoint": "URL/a", "token_endpoint": "URL/token",
                 "jwks_uri": "URL/keys", "subject_types_supported": ["public"]}
                """
                    .replace("URL", issuer);
          };
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(json.getBytes(UTF_8));
    } catch (JOSEException | InterruptedException e) {
      throw new IOException(e);
    }
  }

  private String tokensOf(String subject) throws JOSEException, InterruptedException {
    everybodyWaits.countDown();
    // Those who were turned away never come, and the provider's time is 5 s.
    var unused = everybodyWaits.await(3, TimeUnit.SECONDS);
    long now = Instant.now().getEpochSecond();
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .issuer(issuer)
            .audience("highwater")
            .subject(subject)
            .claim("iat", now)
            .claim("exp", now + 600)
            .claim("preferred_username", "ana")
            .claim("groups", "noc")
            .build();
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims);
    token.sign(new ECDSASigner(key));
    return "{\"access_token\": \"a\", \"token_type\": \"Bearer\", \"id_token\": \"%s\"}"
        .formatted(token.serialize());
  }
}
