package org.highwater.agent.process;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.highwater.agent.SwitchHost;
import org.highwater.agent.config.SwitchConfig;
import org.highwater.traffic.SourceOptions;
import org.highwater.wire.tls.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfiguredSwitchesTest {
  /** Opening this source would fail with a message of its own. */
  @Test
  void theStateDirectoryIsCheckedBeforeAnySourceIsOpened(@TempDir Path dir) {
    Path file = dir.resolve("absent/switch.yaml");
    SwitchConfig config =
        new SwitchConfig(
            0,
            1,
            new Credentials(file, file, file),
            List.of("localhost:1"),
            Optional.empty(),
            "xdp://no-such-card",
            SourceOptions.DEFAULTS,
            List.of());

    try (SwitchHost host = new SwitchHost(1)) {
      assertThatIOException()
          .isThrownBy(() -> new ConfiguredSwitches(file, List.of(), List.of(config), host))
          .withMessageContaining("STATE_DIRECTORY");
    }
  }
}
