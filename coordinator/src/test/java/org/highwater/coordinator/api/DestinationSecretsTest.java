package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.identity.Authority;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No rule names these destinations, so nothing is sent to them. */
class DestinationSecretsTest extends TwoNodes {
  private static final String BASIC =
      ", \"basic_user\": \"Aladdin\", \"basic_password\": \"open sesame\"";

  @ParameterizedTest
  @CsvSource({
    "/services/T01/B02/aB3dE5fG7hJ9kL1mN3pQ5rS7, /REDACTED",
    "/webhook1/3fa94c07be12, /REDACTED",
    "/hook/MZXW6YTBOI4DQNR, /REDACTED",
    "/hook?team=noc&api_key=abc, /REDACTED",
    "/alertmanager-webhook-receiver, /REDACTED",
    "?swordfish, /REDACTED",
    "/, /"
  })
  void aUrlIsShownWithoutItsSecretAndKeepsItWhenSentBack(String path, String shown) {
    String server = "https://hooks-0123456789abcdef.invalid";
    assertThat(put(server + path, "").text("url")).isEqualTo(server + shown);
    assertThat(b.get("/v1/alerts/destinations").json().findValuesAsText("url"))
        .containsExactly(server + shown);

    assertThat(put(server + shown, "").status()).isEqualTo(200);
    assertThat(put("https://other.invalid/REDACTED", "").text("field")).isEqualTo("url");
    assertThat(a.backend.state().alerts().destinations().getFirst().getUrl())
        .isEqualTo(server + path);
  }

  @Test
  void noSecretGoesOverPlainHttpBeyondLoopbackUnlessAllowed() {
    String token = ", \"bearer_token\": \"s3\"";
    assertThat(put("http://noc.invalid/hook", token).text("field")).isEqualTo("url");
    assertThat(put("http://noc.invalid/hook", "").text("field")).isEqualTo("url");
    assertThat(put("http://noc.invalid", BASIC).text("field")).isEqualTo("url");
    assertThat(put("http://localhost.invalid/hook?token=s3", "").text("field")).isEqualTo("url");
    assertThat(
            List.of(
                put("http://noc.invalid:9093/", ""),
                put("http://127.0.0.1:1/hook", ""),
                put("http://[::1]:1/hook", ""),
                put("http://127.0.0.1:1/hook", token),
                put("https://noc.invalid/hook", token)))
        .allMatch(reply -> reply.text("secret_in_the_clear").equals("false"));
    assertThat(
            put("http://noc.invalid/hook", token + ", \"allow_plain_http\": true")
                .text("secret_in_the_clear"))
        .isEqualTo("true");
    assertThat(put("http://noc.invalid/other", ", \"keep_bearer_token\": true").text("field"))
        .isEqualTo("url");
  }

  @Test
  void aShortSecretIsNotShown() {
    assertThat(put("https://noc.invalid/hook/Zk3vQ9xT7mB2wLp", "").text("url"))
        .doesNotContain("Zk3v");
  }

  @Test
  void aSecretThatLooksLikeAWordIsNotShown() {
    assertThat(put("https://noc.invalid/hook/swordfish", "").text("url"))
        .doesNotContain("swordfish");
  }

  @Test
  void aPathAndAPasswordAreInNoListingOrBackupAndSecretUrlIsStillAccepted() throws IOException {
    Authority.create(directory);
    String shown = "https://noc.invalid/REDACTED";
    String secret = ", \"secret_url\": true";
    assertThat(put("http://noc.invalid/hook/swordfish", secret).text("field")).isEqualTo("url");
    assertThat(put("https://noc.invalid/hook/swordfish", secret + BASIC).text("url"))
        .isEqualTo(shown);

    assertThat(put(shown, ", \"keep_bearer_token\": true").raw().body())
        .contains(shown, "Aladdin")
        .doesNotContain("sesame");
    assertThat(Base64.getDecoder().decode(a.get("/v1/backup").text("data")))
        .asString(StandardCharsets.ISO_8859_1)
        .contains("noc.invalid")
        .doesNotContain("swordfish", "sesame");
    assertThat(a.backend.state().alerts().destinations().getFirst().getUrl()).endsWith("swordfish");
  }

  @Test
  @ExpectedToFail(
      value = "K-3025: secrets are saved as they were given",
      withExceptions = AssertionError.class)
  void noFileOfASnapshotShowsASecret() throws IOException {
    put("https://noc.invalid", BASIC);
    Path snapshot = directory.resolve("snapshot");
    a.backend.state().saveTo(snapshot);

    try (Stream<Path> files = Files.walk(snapshot)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains("open sesame"))
            .as("whether %s has the password", file.getFileName())
            .isFalse();
      }
    }
  }

  @Test
  void basicAuthenticationNeedsBothOfItsPartsAndNoBearerToken() {
    String url = "https://noc.invalid";
    assertThat(put(url, ", \"basic_user\": \"Aladdin\"").text("field")).isEqualTo("basic_password");
    assertThat(put(url, BASIC.replace("Aladdin", "a:b")).text("field")).isEqualTo("basic_user");
    assertThat(put(url, BASIC + ", \"bearer_token\": \"s3\"").text("field"))
        .isEqualTo("basic_user");
  }

  private Node.Response put(String url, String more) {
    return a.send(
        Node.ADMIN,
        "PUT",
        "/v1/alerts/destinations/noc",
        "{\"kind\": \"webhook\", \"url\": \"" + url + "\"" + more + "}");
  }
}
