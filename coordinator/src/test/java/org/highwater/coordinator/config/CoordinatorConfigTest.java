package org.highwater.coordinator.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.core.catalog.Member;
import org.highwater.identity.Authority;
import org.highwater.wire.config.ConfigException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorConfigTest {
  private static final String GOOD =
      """
      name: one
      data_dir: data
      tls: {authority: all.pem, certificate: one.pem, key: one.key}
      coordinators:
        - {name: one, log: "10.0.0.1:1", peer: "h:2", switches: "[::1]:3", api: "http://h:4"}
      switches: 0-15
      api: {listen: "127.0.0.1:8400"}
      retention_seconds: 600
      """;

  @TempDir Path directory;

  /** The authority's file has two, as while one replaces the other. */
  @BeforeEach
  void issueCertificates() throws IOException {
    Authority authority = Authority.create(directory);
    authority.issueCoordinator("one", List.of(), directory);
    authority.issueCoordinator("two", List.of(), directory);
    Authority.create(directory.resolve("new"));
    Files.writeString(
        directory.resolve("all.pem"),
        Files.readString(directory.resolve("new/ca.pem"))
            + Files.readString(directory.resolve("ca.pem")));
  }

  @Test
  void theApiMayHaveAnyCertificateWithItsKey() throws IOException {
    String https = "8400\", certificate: new/ca.pem, key: new/ca.key";
    assertThat(load(GOOD.replace("8400\"", https)).api().certificate()).isNotNull();
  }

  @Test
  void readsPathsRelativeToTheFileAndFillsInDefaults() throws IOException {
    CoordinatorConfig config = load(GOOD + "listen: 0.0.0.0\n");
    assertThat(config.dataDir()).isEqualTo(directory.resolve("data"));
    assertThat(config.self().voter()).isTrue();
    assertThat(config.switches().size()).isEqualTo(16);
    assertThat(config.admission().headroom()).isEqualTo(2);
    assertThat(config.bindAddress(config.self().logAddress()))
        .isEqualTo(new InetSocketAddress("0.0.0.0", 1));
  }

  /** O-106. No name server is asked for a label that is too long. */
  @Test
  void aHostThatCannotBeLookedUpIsNoFaultOfTheFile() {
    assertThatThrownBy(() -> load(GOOD.replace("127.0.0.1", "x".repeat(64))))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("cannot look up xxx");
  }

  /** O-108. */
  @Test
  void aDrainedMemberStaysSoUnlessTheFileSaysOtherwiseOrItIsNeeded() throws IOException {
    CoordinatorConfig silent = load(GOOD);
    CoordinatorConfig stated = load(GOOD.replace("{name: one,", "{name: one, aggregator: true,"));
    Member drained = silent.self().withoutReports();
    Member other = new Member("two", "i:1", "i:2", "i:3", "http://i:4", false);

    assertThat(silent.coordinatorsAfter(List.of(drained, other))).containsExactly(drained);
    assertThat(stated.coordinatorsAfter(List.of(drained, other))).containsExactly(stated.self());
    assertThat(silent.coordinatorsAfter(List.of(drained))).containsExactly(silent.self());
  }

  @Test
  void aCoordinatorIsInTheDefaultSiteUnlessItNamesAValidOne() throws IOException {
    assertThat(load(GOOD).self().site()).isEqualTo(Member.DEFAULT_SITE);
    assertThat(load(GOOD + "site: fra-1\n").self().site()).isEqualTo("fra-1");
    assertThatThrownBy(() -> load(GOOD + "site: New York\n"))
        .hasMessageContaining("site: expected up to 64 letters");
  }

  @Test
  void readsRevokedSerialsInHex() throws IOException {
    assertThat(load(GOOD).revokedSerials()).isEmpty();
    assertThat(
            load(GOOD.replace("key: one.key", "key: one.key, revoked: [\"0A\"]")).revokedSerials())
        .containsExactly(BigInteger.TEN);
  }

  @Test
  void aFileThatSetsObserveCrashesStillLoads() throws IOException {
    assertThat(load(GOOD + "network: {observe_crashes: false}\n")).isEqualTo(load(GOOD));
  }

  @Test
  void plainHttpOffALocalAddressMustBeAskedForByName() throws IOException {
    String open = GOOD.replace("127.0.0.1:8400\"", "0.0.0.0:8400\", allow_plain_http: true");
    assertThat(load(open).api().certificate()).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          retention_seconds | retention     | :8:1: unknown key "retention"
          600               | soon          | :8:20: retention_seconds: expected a whole number
          600               | 5             | :8:20: retention_seconds: must be at least 60
          0-15              | 15-0          | :6:11: switches: expected ids
          h:2               | h             | :5:42: coordinators.peer: expected host:port
          key: one.key      | key: none.key | :3:54: tls.key: cannot read
          key: one.key      | key: two.key  | :3:54: tls.key: is not the key of
          key: one.key      | key: one.pem  | :3:54: tls.key: not a valid private key
          one.pem           | one.key       | :3:40: tls.certificate: not a valid certificate
          all.pem           | new/ca.pem    | :3:18: tls.authority: did not sign
          one.pem, key: one | two.pem, key: two | :3:40: tls.certificate: belongs to two, and not to the coordinator one
          8400"             | 8400", certificate: one.pem, key: two.key | :7:60: api.key: is not the key of
          data_dir: data    | data_dir: one.pem | :2:11: data_dir: is not a directory
          127.0.0.1:8400    | 0.0.0.0:8400  | :7:15: api.listen: tokens would cross the network
          {name: one        | {name: two    | :1:7: name: "one" is not among
          data_dir: data    | name: one     | :2:1: "name" is given twice
          data_dir: data    | data_dir: a: b | :2:12: mapping values are not allowed
          """)
  void saysWhatIsWrongAndWhereInOneLine(String good, String bad, String complaint) {
    assertThatThrownBy(() -> load(GOOD.replace(good, bad)))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(directory.resolve("coordinator.yaml") + complaint)
        .hasMessageNotContaining("\n");
  }

  private CoordinatorConfig load(String yaml) throws IOException {
    return CoordinatorConfig.load(Files.writeString(directory.resolve("coordinator.yaml"), yaml));
  }
}
