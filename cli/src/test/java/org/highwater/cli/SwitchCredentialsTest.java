package org.highwater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.agent.config.SwitchConfig;
import org.highwater.identity.Authority;
import org.highwater.wire.config.ConfigException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SwitchCredentialsTest {
  @TempDir Path directory;

  @Test
  void halfARotationOrAnotherAuthorityIsRefused() throws IOException {
    Authority authority = Authority.create(directory);
    Path certificate = authority.issueSwitch(0, directory).certificate();
    Files.copy(directory.resolve("switch-0.key"), directory.resolve("old.key"));
    assertThat(load("ca.pem", "old.key")).hasSize(1);

    authority.rotate(certificate);
    assertThat(load("ca.pem", "switch-0.key")).hasSize(1);
    assertThatThrownBy(() -> load("ca.pem", "old.key"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("tls.key: is not the key of");
    Authority.create(directory.resolve("other"));
    assertThatThrownBy(() -> load("other/ca.pem", "switch-0.key"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("tls.authority: did not sign");
  }

  @Test
  void aSwitchHasNoSiteUnlessItNamesAValidOne() throws IOException {
    Authority.create(directory).issueSwitch(0, directory);

    assertThat(load("ca.pem", "switch-0.key").getFirst().site()).isEmpty();
    assertThat(load("ca.pem", "switch-0.key", "site: fra").getFirst().site()).contains("fra");
    assertThatThrownBy(() -> load("ca.pem", "switch-0.key", "site: New York"))
        .hasMessageContaining("site: expected up to 64 letters");
  }

  private List<SwitchConfig> load(String authority, String key, String... more) throws IOException {
    String yaml =
        """
        tls: {authority: %s, certificate: switch-0.pem, key: %s}
        coordinators: ["127.0.0.1:8403"]
        source: {from: "-"}
        """
            .formatted(authority, key);
    return SwitchConfig.load(
        Files.writeString(directory.resolve("switch.yaml"), yaml + String.join("\n", more)));
  }
}
