package org.highwater.wire.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.wire.link.KernelSettings.Setting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelSettingsTest {
  @TempDir Path root;

  private void set(String name, String value) throws IOException {
    Path file = new Setting("net.ipv4." + name, value).fileIn(root);
    Files.createDirectories(file.getParent());
    Files.writeString(file, value + "\n");
  }

  @Test
  void thePackageInstallsWhatACoordinatorAsksFor() throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/sysctl/60-highwater.conf")))
        .filteredOn(line -> !line.startsWith("#"))
        .isEqualTo(KernelSettings.WANTED.stream().map(Setting::toString).toList());
  }

  @Test
  void aStockKernelLacksAllButABufferThatIsLargeEnough() throws IOException {
    set("tcp_slow_start_after_idle", "1");
    set("tcp_congestion_control", "cubic");
    set("tcp_wmem", "4096\t16384\t4194304");
    set("tcp_rmem", "4096\t131072\t67108864");

    assertThat(KernelSettings.lacking(root)).isEqualTo(KernelSettings.WANTED.subList(0, 3));
  }

  @Test
  void aSystemWithoutSuchSettingsLacksNone() {
    assertThat(KernelSettings.lacking(root)).isEmpty();
  }
}
