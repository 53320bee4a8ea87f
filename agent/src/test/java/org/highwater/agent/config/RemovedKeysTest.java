package org.highwater.agent.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.highwater.wire.config.ConfigException;
import org.highwater.wire.config.Setting;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RemovedKeysTest {
  private static final String NAMES = "org.highwater.agent.config.RemovedKeys#names";

  @ParameterizedTest
  @MethodSource(NAMES)
  void aFileWithARemovedKeyIsRefusedWithAdvice(String key, @TempDir Path dir) throws IOException {
    for (String source :
        new String[] {"source: {%s: true}", "source: {}\nrouters: [{%s: false}]"}) {
      Path file = dir.resolve("switch.yaml");
      Files.writeString(file, "tls: {}\ncoordinators: ['a:1']\n" + source.replace("%s", key));

      assertThatThrownBy(() -> SwitchConfig.load(file))
          .isInstanceOf(ConfigException.class)
          .hasMessageContainingAll(key, "was removed, because");
    }
  }

  @ParameterizedTest
  @MethodSource(NAMES)
  void aFleetsRowWithARemovedKeyIsRefusedWithAdvice(String key) {
    Setting row = Setting.of("router 1", Map.of("from", "ipfix://127.0.0.1:4739", key, true));

    assertThatThrownBy(() -> SwitchConfig.checkSource(row))
        .hasMessageContainingAll(key, "was removed, because");
  }
}
