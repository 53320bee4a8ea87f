package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import org.highwater.identity.AdminToken;
import org.highwater.identity.Authority;
import org.highwater.lab.mix.Examples;
import org.highwater.system.support.Shell;
import org.highwater.system.support.ShippedExamples;
import org.highwater.wire.disk.DurableFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Both flows of sign-on, against Keycloak. realm.json has its people and groups. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SignOnIT {
  private final List<Shell> services = new ArrayList<>();
  private String console;
  private String issuer;
  private String adminToken;

  @BeforeAll
  void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path etc) throws Exception {
    List<Integer> ports = ShippedExamples.freePorts(5);
    console = "http://127.0.0.1:" + ports.get(0);
    issuer = "http://127.0.0.1:" + ports.get(4) + "/realms/staff";
    startKeycloak(etc.resolve("keycloak"), ports.get(4));
    Authority.create(etc).issueCoordinator("hw1", List.of("127.0.0.1"), etc);
    adminToken = AdminToken.generateInto(etc.resolve("admin.token"));
    Files.writeString(etc.resolve("oidc.secret"), "test-secret\n");
    Path config =
        Files.writeString(
            etc.resolve("coordinator.yaml"),
            """
        name: hw1
        data_dir: data
        tls: {authority: ca.pem, certificate: hw1.pem, key: hw1.key}
        coordinators: [{name: hw1, api: "%s", log: "127.0.0.1:%d", peer: "127.0.0.1:%d", switches: "127.0.0.1:%d"}]
        admin_token_sha256: "%s"
        api:
          listen: 127.0.0.1:%d
          oidc:
            issuer: %s
            client_id: highwater
            client_secret_file: oidc.secret
            teams:
              - {name: peering, role: viewer}
              - {name: noc, group: network-operations, role: operator, max_queries: 1}
        """
                .formatted(
                    console,
                    ports.get(1),
                    ports.get(2),
                    ports.get(3),
                    AdminToken.sha256(adminToken),
                    ports.get(0),
                    issuer));
    Shell.highwater("coordinator", "init", "--config", config).succeeds();
    services.add(Shell.highwater("coordinator", "--config", config));
    Shell.await("the coordinator", () -> answers(console + "/readyz"));
    Shell.await("Keycloak", () -> answers(issuer));
  }

  private void startKeycloak(Path home, int port) throws Exception {
    List<Path> unpacked = DurableFiles.children(Shell.ROOT.resolve("target/keycloak"));
    assumeTrue(
        !unpacked.isEmpty() || "true".equals(System.getenv("CI")),
        "run: mvn -N dependency:unpack@keycloak");
    Shell.start("cp", "-a", unpacked.getFirst(), home).succeeds();
    Files.writeString(
        Files.createDirectories(home.resolve("data/import")).resolve("staff-realm.json"),
        Files.readString(Path.of("src/test/resources/realm.json")).replace("CONSOLE", console));
    services.add(
        Shell.start(
            "env",
            "JAVA_HOME=" + System.getProperty("java.home"),
            "JAVA_OPTS_APPEND=-XX:TieredStopAtLevel=1",
            "sh",
            home.resolve("bin/kc.sh"),
            "start-dev",
            "--import-realm",
            "--http-host=127.0.0.1",
            "--http-port=" + port));
  }

  @AfterAll
  void stop() {
    for (Shell service : services) {
      service.process().descendants().forEach(ProcessHandle::destroyForcibly);
      service.process().destroyForcibly().onExit().join();
    }
  }

  @Test
  void aTeamsMembersShareItsQueriesAndItsQuota() throws Exception {
    String ana;
    try (Browser browser = new Browser()) {
      signOnInConsole(browser, "ana");
      browser.awaitText("header", "Sign out noc");
      assertThat(browser.url()).isEqualTo(console + "/#/alerts");
      assertThat(browser.run("return localStorage.getItem('token')")).isNull();
      ana = (String) browser.run("return sessionStorage.getItem('token')");
    }
    try (HighwaterClient asAna = clientWith(ana);
        HighwaterClient asBen = clientWith(login("ben", "--team", "noc"));
        HighwaterClient asViewer = clientWith(login("ben"));
        HighwaterClient admin = clientWith(adminToken)) {
      String id = asAna.submit(Examples.HEAVY_PREFIXES).id();
      assertThatThrownBy(() -> asBen.submit(Examples.SUPERSPREADERS))
          .isInstanceOfSatisfying(
              ProblemException.class,
              refusal ->
                  assertThat(refusal.problem().path("code").asText()).isEqualTo("over_quota"));
      assertThatThrownBy(() -> asViewer.cancel(id)).hasMessageContaining("needs the role operator");
      asBen.cancel(id);

      assertThat(
              admin
                  .call(Request.get("/v1/audit"))
                  .path("entries")
                  .valueStream()
                  .map(
                      entry ->
                          Stream.of("person", "owner", "action", "outcome")
                              .map(field -> entry.path(field).asText())
                              .collect(Collectors.joining(" "))))
          .containsSubsequence(
              "ana noc sign_on done",
              "ben peering sign_on done",
              "ana noc submit done",
              "ben noc cancel done");
      admin.call(
          Request.delete("/v1/tokens/" + asAna.call(Request.get("/v1/me")).path("id").asText()));
      assertThat(asAna.send(Request.get("/v1/me")).status()).isEqualTo(401);
    }
  }

  @Test
  void aSignOnIsRememberedIfThatIsAskedFor() {
    try (Browser browser = new Browser()) {
      browser.open(console);
      browser.click("[name=remember]");
      browser.click("button[type=button]");
      giveKeycloak(browser, "ana");
      browser.awaitText("header", "Sign out noc");
      browser.inAnotherTab(
          () -> {
            browser.open(console);
            browser.awaitText("header", "Sign out noc");
          });
    }
  }

  @Test
  void aPersonInNoTeamIsToldWhy() {
    try (Browser browser = new Browser()) {
      signOnInConsole(browser, "cy");
      browser.awaitText("main", "cy is in no team: the provider's claim \"groups\" has [sales]");
    }
  }

  @Test
  void aMadeUpCodeGetsNoToken() {
    try (HighwaterClient client = clientWith("none")) {
      ObjectNode body =
          JsonNodeFactory.instance
              .objectNode()
              .put("code", "made-up")
              .put("redirect_uri", console + "/");
      assertThat(client.send(Request.post("/sign-on", body.put("verifier", "short"))).status())
          .isEqualTo(400);
      assertThat(
              client.send(Request.post("/sign-on", body.put("verifier", "x".repeat(43)))).status())
          .isEqualTo(401);
    }
  }

  private void signOnInConsole(Browser browser, String person) {
    browser.open(console + "/#/alerts");
    browser.click("button[type=button]");
    giveKeycloak(browser, person);
  }

  private String login(String person, String... options) throws Exception {
    Shell login =
        Shell.highwater(
            Stream.concat(Stream.of("login", "-c", console, "--timeout", "1m"), Stream.of(options))
                .toArray());
    services.add(login);
    Shell.await(
        "the page to open", () -> Files.readString(login.outputFile()).contains(" and confirm"));
    try (Browser browser = new Browser()) {
      browser.open(Files.readString(login.outputFile()).replaceAll("(?s).*Open (\\S+).*", "$1"));
      giveKeycloak(browser, person);
      browser.click("[name=accept]");
      return login
          .succeeds()
          .lines()
          .filter(line -> line.startsWith("hw_"))
          .findAny()
          .orElseThrow();
    }
  }

  private static void giveKeycloak(Browser browser, String person) {
    browser.type("#username", person);
    browser.type("#password", "test");
    browser.click("#kc-login");
  }

  private HighwaterClient clientWith(String token) {
    return HighwaterClient.connect(List.of(URI.create(console)), token);
  }

  private static boolean answers(String url) {
    try (InputStream _ = URI.create(url).toURL().openStream()) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}
