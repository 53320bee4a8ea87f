package org.highwater.coordinator.api.signon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import com.nimbusds.oauth2.sdk.device.DeviceCode;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.config.SignOnConfig;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Against a provider on loopback that says what a sound one never would. */
class ProviderTest {
  private record Served(int status, String json) {}

  private final Map<String, Served> served = new ConcurrentHashMap<>();

  /** By path, the last request's Authorization header and its body. */
  private final Map<String, String> received = new ConcurrentHashMap<>();

  private @Nullable Path secretFile;
  private HttpServer server;
  private String issuer;
  private ECKey key;

  @BeforeEach
  void start() throws IOException, JOSEException {
    key = new ECKeyGenerator(Curve.P_256).generate();
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    issuer = "http://127.0.0.1:" + server.getAddress().getPort();
    served.put("/keys", new Served(200, new JWKSet(key).toString()));
    discover("");
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            received.put(
                exchange.getRequestURI().getPath(),
                exchange.getRequestHeaders().getFirst("Authorization")
                    + " "
                    + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            Served reply =
                served.getOrDefault(exchange.getRequestURI().getPath(), new Served(404, "{}"));
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(reply.status(), 0);
            exchange.getResponseBody().write(reply.json().getBytes(UTF_8));
          }
        });
    server.start();
    issueTokenWith("preferred_username", "ana");
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aTokenForThisClientNamesThePerson() throws Exception {
    assertThat(signOn()).isEqualTo("ana");
    issueTokenWith("azp", "highwater");
    assertThat(signOn()).isEqualTo("u-1");
  }

  @ParameterizedTest
  @CsvSource({"sub, ''", "sub, ' '", "azp, wiki"})
  void aTokenOfNobodyOrOfAnotherClientIsRefused(String claim, String value) throws JOSEException {
    issueTokenWith(claim, value);
    assertThatThrownBy(this::signOn).isInstanceOf(Problem.class).hasMessageContaining("not valid");
  }

  @ParameterizedTest
  @CsvSource({"/token, 503", "/token, 429", "/keys, 503"})
  void aProvidersOutageIsNoRefusal(String path, int status) {
    served.put(path, new Served(status, "{}"));
    assertThatThrownBy(this::signOn).isInstanceOf(IOException.class);
  }

  @Test
  void aBadCodeIsRefused() {
    served.put("/token", new Served(400, "{\"error\": \"invalid_grant\"}"));
    assertThatThrownBy(this::signOn).isInstanceOf(Problem.class).hasMessageContaining("refused");
  }

  @Test
  void aRequestToSlowDownIsToldFromAWait() {
    served.put("/token", new Served(400, "{\"error\": \"slow_down\"}"));
    assertThatThrownBy(this::signOn).hasMessageContaining("fewer requests");
  }

  @Test
  void aRequestToSlowDownIsUnderstoodWithStatus429() {
    served.put("/token", new Served(429, "{\"error\": \"slow_down\"}"));
    assertThatThrownBy(this::signOn).hasMessageContaining("fewer requests");
  }

  @Test
  void theDeviceFlowSendsAChallenge() throws Exception {
    discover(", 'device_authorization_endpoint': 'URL/device'");
    serve(
        "/device",
        "{'device_code': 'd', 'user_code': 'u', 'verification_uri': '"
            + issuer
            + "', 'expires_in': 60}");
    provider().redeem(new DeviceCode(provider().authorizeDevice(true).deviceCode()));

    String verifier = received.get("/token").replaceAll(".*code_verifier=([^&]*).*", "$1");
    assertThat(received.get("/device"))
        .contains(
            "code_challenge="
                + CodeChallenge.compute(CodeChallengeMethod.S256, new CodeVerifier(verifier)),
            "code_challenge_method=S256");
    assertThat(received.get("/token").split("[ &]")).contains("device_code=d");

    provider().redeem(new DeviceCode(provider().authorizeDevice(false).deviceCode()));
    assertThat(received.get("/device") + received.get("/token"))
        .doesNotContain("code_challenge", "code_verifier");
  }

  @Test
  void aPersonIsTheIssuerAndTheSubjectWhateverTheirName() throws Exception {
    assertThat(person().id()).isEqualTo(issuer + " u-1");
    issueTokenWith("preferred_username", "bo");
    assertThat(person().id()).isEqualTo(issuer + " u-1");
  }

  @Test
  void userInfoGivesWhatTheIdTokenLacks() throws Exception {
    discover(", 'userinfo_endpoint': 'URL/me'");
    serve("/me", "{'sub': 'u-1', 'preferred_username': 'other', 'groups': ['noc']}");
    assertThat(person()).isEqualTo(new Provider.Person(issuer + " u-1", "ana", List.of("noc")));
    assertThat(received.get("/me")).startsWith("Bearer a ");
  }

  @Test
  void userInfoAboutAnotherSubjectIsRefused() {
    discover(", 'userinfo_endpoint': 'URL/me'");
    serve("/me", "{'sub': 'u-2', 'groups': ['platform']}");
    assertThatThrownBy(this::person).isInstanceOf(Problem.class).hasMessageContaining("UserInfo");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "200; {'sub': 'u-1', 'email': 'bo@example.net'}; bo@example.net",
        "200; {'sub': 'u-2', 'email': 'bo@example.net'}; u-1",
        "200; not JSON; u-1",
        "403; {}; u-1",
        "503; {}; u-1"
      },
      quoteCharacter = '"')
  void anIdTokenWithGroupsAndNoNameIsEnoughWhateverUserInfoSays(
      int status, String json, String name) throws Exception {
    discover(", 'userinfo_endpoint': 'URL/me'");
    served.put("/me", new Served(status, json.replace('\'', '"')));
    issueTokenWith("groups", "noc");
    assertThat(person()).isEqualTo(new Provider.Person(issuer + " u-1", name, List.of("noc")));
  }

  @Test
  void theSecretIsSentInAWayThatTheProviderLists(@TempDir Path directory) throws Exception {
    secretFile = Files.writeString(directory.resolve("secret"), "s3");
    person();
    assertThat(received.get("/token")).startsWith("Basic ").doesNotContain("client_secret");

    discover(", 'token_endpoint_auth_methods_supported': ['client_secret_post']");
    person();
    assertThat(received.get("/token")).startsWith("null ").contains("client_secret=s3");

    discover(", 'token_endpoint_auth_methods_supported': ['private_key_jwt']");
    assertThatThrownBy(this::person).hasMessageContaining("only [private_key_jwt]");
  }

  private void discover(String more) {
    String metadata =
        """
        {'issuer': 'URL', 'authorization_endpoint': 'URL/auth', 'token_endpoint': 'URL/token',
         'jwks_uri': 'URL/keys', 'subject_types_supported': ['public']%s}
        """;
    serve("/.well-known/openid-configuration", metadata.replace("%s", more).replace("URL", issuer));
  }

  /** The JSON has single quotes for double ones. */
  private void serve(String path, String json) {
    served.put(path, new Served(200, json.replace('\'', '"')));
  }

  private void issueTokenWith(String claim, String value) throws JOSEException {
    long now = Instant.now().getEpochSecond();
    SignedJWT token =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.ES256),
            new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience("highwater")
                .subject("u-1")
                .claim("iat", now)
                .claim("exp", now + 600)
                .claim(claim, value)
                .build());
    token.sign(new ECDSASigner(key));
    served.put(
        "/token",
        new Served(
            200,
            "{\"access_token\": \"a\", \"token_type\": \"Bearer\", \"id_token\": \"%s\"}"
                .formatted(token.serialize())));
  }

  private String signOn() throws Exception {
    return person().name();
  }

  private Provider.Person person() throws Exception {
    return provider().redeem(new DeviceCode("code")).orElseThrow();
  }

  private Provider provider() throws Exception {
    SignOnConfig config =
        new SignOnConfig(
            URI.create(issuer),
            "highwater",
            secretFile,
            null,
            "profile",
            "groups",
            Duration.ofHours(1),
            List.of());
    return new Provider(config);
  }
}
