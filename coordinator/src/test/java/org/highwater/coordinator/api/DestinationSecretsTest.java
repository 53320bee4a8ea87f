package org.highwater.coordinator.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.coordinator.founding.BackupFile;
import org.highwater.identity.Authority;
import org.highwater.identity.CoordinatorKeyFile;
import org.highwater.identity.SecretsCipher;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.MemberCertificate;
import org.highwater.state.message.Reseal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No rule names these destinations, so nothing is sent to them. */
class DestinationSecretsTest extends TwoNodes {
  private static final String SECRET_URL = "https://noc.invalid/hook?key=swordfish";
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
        .asString(ISO_8859_1)
        .contains("noc.invalid")
        .doesNotContain("swordfish", "sesame");
    assertThat(a.backend.state().alerts().destinations().getFirst().getUrl()).endsWith("swordfish");
  }

  @Test
  void neitherTheLogNorASnapshotShowsASecretAndEveryCoordinatorCanUseIt() throws IOException {
    issueKeys();
    put(SECRET_URL, BASIC);
    put("https://noc.invalid/REDACTED", ", \"keep_bearer_token\": true");

    assertThat(snapshot()).contains("noc.invalid").doesNotContain("swordfish", "sesame");
    assertThat(committed)
        .noneMatch(entry -> new String(entry, ISO_8859_1).matches("(?s).*(swordfish|sesame).*"));
    b.backend.catchUp();
    assertIsAsGiven(b.backend.secrets().opened(saved(b)).orElseThrow());
    String same = "{\"kind\": \"webhook\", \"url\": \"" + SECRET_URL + "\"" + BASIC + "}";
    assertThat(
            b.send(Node.ADMIN, "POST", "/v1/alerts/destinations/noc/explain", same).text("action"))
        .isEqualTo("keep");
    Path backup = Files.writeString(directory.resolve("backup"), b.get("/v1/backup").raw().body());
    assertIsAsGiven(BackupFile.open(backup, directory).getAlerts().getDestinations(0));
  }

  @Test
  void secretsAreEncryptedExactlyWhileEveryMemberCanDecryptThem() throws IOException {
    put(SECRET_URL, BASIC);
    note("a1", false);
    issueKeys();
    note("a2", true);
    reseal();
    assertIsAsGiven(saved(a));

    a.revoke("a1");
    put(SECRET_URL, BASIC);
    assertThat(saved(a).getUrl())
        .as("or the webhook would count as replaced")
        .isEqualTo(SECRET_URL);
    reseal();
    assertThat(snapshot()).doesNotContain("swordfish", "sesame");
    assertThat(a.backend.secrets().dueChanges()).isEqualTo(Reseal.getDefaultInstance());

    note("a3", false);
    reseal();
    assertIsAsGiven(saved(a));
  }

  @Test
  void aUrlThatIsAlsoTheCredentialOutlastsTheirEncryption() throws IOException {
    put(SECRET_URL, BASIC.replace("open sesame", SECRET_URL));
    issueKeys();
    note("a1", true);

    reseal();

    assertThat(saved(a).getCredential()).isNotEqualTo(SECRET_URL);
    assertThat(a.backend.secrets().opened(saved(a)).orElseThrow())
        .extracting(AlertDestination::getUrl, AlertDestination::getCredential)
        .containsExactly(SECRET_URL, SECRET_URL);
  }

  @Test
  void underAnotherAuthorityADestinationSaysWhyAndCanBeSetAgain() throws IOException {
    issueKeys();
    put(SECRET_URL, BASIC);
    a.cipher = cipherFrom(Authority.create(directory.resolve("other")), "a");

    assertThat(a.backend.secrets().opened(saved(a))).isEmpty();
    assertThat(a.get("/v1/backup").text("detail")).contains("noc", "cannot decrypt");

    assertThat(put(SECRET_URL, BASIC).status()).isEqualTo(200);
    assertIsAsGiven(a.backend.secrets().opened(saved(a)).orElseThrow());
  }

  private void issueKeys() throws IOException {
    Authority.create(directory);
    a.cipher = cipherFrom(Authority.load(directory), "a");
    b.cipher = cipherFrom(Authority.load(directory), "b");
  }

  private Optional<SecretsCipher> cipherFrom(Authority authority, String name) throws IOException {
    return CoordinatorKeyFile.read(authority.issueCoordinator(name, List.of("h"), directory).key())
        .cipher();
  }

  private void note(String serial, boolean decrypts) {
    a.periodicCommands.note(
        MemberCertificate.newBuilder()
            .setName("a")
            .setLog("h:1")
            .setSerial(serial)
            .setDecryptsSecrets(decrypts)
            .build());
  }

  private void reseal() {
    a.periodicCommands.reseal(a.backend.secrets());
  }

  private static AlertDestination saved(Node node) {
    return node.backend.state().alerts().destinations().getFirst();
  }

  private static void assertIsAsGiven(AlertDestination destination) {
    assertThat(destination.getUrl()).isEqualTo(SECRET_URL);
    assertThat(destination.getCredential()).isEqualTo("open sesame");
  }

  /** All its files, as one text. */
  private String snapshot() throws IOException {
    Path snapshot = directory.resolve("snapshot");
    a.backend.state().saveTo(snapshot);
    StringBuilder text = new StringBuilder();
    try (Stream<Path> files = Files.walk(snapshot)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        text.append(Files.readString(file, ISO_8859_1));
      }
    }
    return text.toString();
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
