package org.highwater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.cli.cert.AuthorityOption;
import org.highwater.coordinator.founding.BackupFile;
import org.highwater.core.revocation.Revocation;
import org.highwater.identity.Authority;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Backup;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Without {@code --dir}, commands find the authority beside the certificate that they trust. */
@Tag("slow")
class AuthorityDirectoryTest {
  private static final byte[] REPLY =
      "{\"needed_for_removal\": {\"hw4\": [\"abc\"]}}".getBytes(UTF_8);

  @TempDir Path pki;

  private final Map<String, String> bodyByMethod = new ConcurrentHashMap<>();
  private Authority authority;
  private HttpServer coordinator;

  @BeforeEach
  void start() throws IOException {
    authority = Authority.create(pki);
    coordinator = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    coordinator.createContext(
        "/v1",
        exchange -> {
          bodyByMethod.put(
              exchange.getRequestMethod(),
              new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          exchange.sendResponseHeaders(200, REPLY.length);
          exchange.getResponseBody().write(REPLY);
          exchange.close();
        });
    coordinator.start();
  }

  @AfterEach
  void stop() {
    coordinator.stop(0);
  }

  @Test
  void aRestoreHasTheRevocationsThatCameAfterTheBackup() throws IOException {
    Backup empty = Backup.newBuilder().setFormat(ClusterState.BACKUP_FORMAT).build();
    Path file = Files.writeString(pki.resolve("backup"), BackupFile.document(empty).toString());
    AuthorityOption.listIn(pki).add(List.of(authority.revoke(BigInteger.valueOf(0xabc))));
    Files.delete(pki.resolve("ca.key"));

    run("backup", "restore", file.toString());

    JsonNode sent = new JsonMapper().readTree(bodyByMethod.get("POST"));
    Backup backup = BackupFile.restorable(sent.get("data").asText(), sent.get("sha256").asText());
    assertThat(backup.getCluster().getRevokedSerialsList()).containsExactly("abc");
  }

  @Test
  void aRestoreThatCannotFindTheRevocationsSendsNothing() throws IOException {
    Backup empty = Backup.newBuilder().setFormat(ClusterState.BACKUP_FORMAT).build();
    Path file = Files.writeString(pki.resolve("backup"), BackupFile.document(empty).toString());
    Files.delete(pki.resolve("ca.key"));

    assertThat(exitCodeOf("backup", "restore", file.toString())).isNotZero();
    assertThat(bodyByMethod).isEmpty();

    run("backup", "restore", file.toString(), "--dir=" + pki);
  }

  @Test
  void aRemovalIsSignedAndSaved() throws IOException {
    run("members", "remove", "hw4");

    assertSentAndSaved("DELETE");
  }

  @Test
  void aRevocationBySerialNumberIsSignedAndSaved() throws IOException {
    run("cert", "revoke", "abc");

    assertSentAndSaved("PUT");
  }

  @Test
  void signingAnEmptyListLeavesAFileForRestores() throws IOException {
    run("cert", "revoke", "--sign-listed");

    assertThat(pki.resolve("ca.revoked")).isEmptyFile();
  }

  private void assertSentAndSaved(String method) throws IOException {
    List<Revocation> saved = AuthorityOption.listIn(pki).read();
    assertThat(saved).extracting(Revocation::hex).containsExactly("abc");
    assertThat(bodyByMethod.get(method)).contains(saved.getFirst().signature());
  }

  private void run(String... words) throws IOException {
    assertThat(exitCodeOf(words)).isZero();
  }

  private int exitCodeOf(String... words) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(words));
    arguments.add("--token-file=" + Files.writeString(pki.resolve("token"), "secret"));
    arguments.add("--coordinator=http://127.0.0.1:" + coordinator.getAddress().getPort());
    arguments.add("--ca=" + pki.resolve(Authority.CERTIFICATE_FILE));
    return Highwater.commandLine()
        .setOut(new PrintWriter(Writer.nullWriter()))
        .execute(arguments.toArray(String[]::new));
  }
}
