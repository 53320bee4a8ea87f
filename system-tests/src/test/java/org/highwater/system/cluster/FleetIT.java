package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.support.Shell.highwater;

import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.lab.launch.Cluster;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The many-machine launcher, with a data directory standing for each machine. */
class FleetIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AfterEach
  void stop() throws Exception {
    Cluster.down(directory.resolve("a"));
    Cluster.down(directory.resolve("b"));
  }

  @Test
  void eachMachineStartsItsPartFromACopy() throws Exception {
    Path prepared = directory.resolve("prepared");
    String address = "localhost:" + (16_000 + ProcessHandle.current().pid() % 90 * 4);
    highwater(
            "lab",
            "fleet",
            "prepare",
            "--dir",
            prepared,
            "--coordinators",
            address,
            "--round-trip-ms=90",
            "--sites=3",
            "--profile",
            "demo,switches=5")
        .succeeds();
    Path copy = Files.move(prepared, directory.resolve("copy"));
    Path a = directory.resolve("a");
    Path b = directory.resolve("b");

    highwater("lab", "fleet", "coordinator", "--dir", copy, "--data", a, "--index=0", "--new")
        .succeeds();
    highwater(
            "lab",
            "fleet",
            "switches",
            "--dir",
            copy,
            "--data",
            a,
            "--range=0-2",
            "--switches-per-process=3")
        .succeeds();
    highwater("lab", "fleet", "switches", "--dir", copy, "--data", b, "--range=3-4").succeeds();
    highwater("lab", "fleet", "wait", "--dir", copy).succeeds();
    assertThat(a.resolve("coordinators/coordinator-0.yaml"))
        .content()
        .contains("round_trip_ms: 90", "site: site-0");

    assertThat(highwater("lab", "fleet", "usage", "--data", b).succeeds())
        .startsWith("2 switch processes");
    highwater("lab", "fleet", "stop", "--data", b).succeeds();
    assertThat(Shell.processesOf(b)).isEmpty();
    assertThat(Shell.processesOf(a)).hasSize(2);
  }
}
