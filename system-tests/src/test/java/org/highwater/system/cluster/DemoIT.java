package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.support.Shell.highwater;

import java.nio.file.Path;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.traffic.EventRecords;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AfterEach
  void stop() throws Exception {
    Cluster.down(directory);
  }

  @Test
  void showsTheFloodAndEndsByItself() throws Exception {
    String output = highwater("demo", "--epochs", 3, "--seed", 1, "--dir", directory).succeeds();

    assertThat(output)
        .containsPattern("Console: http://127.0.0.1:\\d+/#token=\\w+")
        .containsPattern(EventRecords.FLOOD_VICTIM + " .* the flood")
        .containsPattern(EventRecords.FLOOD_SCANNER + " .* the flood");
    assertThat(Shell.processesOf(directory)).isEmpty();
  }

  /** SIGTERM takes the same way as Ctrl-C, whose signal a background build would be ignoring. */
  @Test
  void leavesNothingWhenInterruptedWhileStarting() throws Exception {
    Shell demo = highwater("demo", "--dir", directory);
    Shell.await("some switches", () -> Shell.processesOf(directory).size() > 5);

    demo.process().destroy();

    assertThat(demo.endsWith(143)).doesNotContain("Exception");
    assertThat(Shell.processesOf(directory)).isEmpty();
  }
}
