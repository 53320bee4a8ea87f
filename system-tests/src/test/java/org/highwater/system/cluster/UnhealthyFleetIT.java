package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Short runs beside a dead switch and one that lags by a minute, through the command line. They
 * assert that nothing is lost or wrong, and no speed.
 */
class UnhealthyFleetIT {
  @TempDir Path directory;

  @Test
  void chaosLosesNoReportInAKillOfAllCoordinatorsAndASwitchsPause() throws Exception {
    String output =
        lab("chaos --workload demo,switches=6,load=0.25 --seed 1 --kinds kill-all,pause-switch");

    for (String promise :
        List.of("NOT_LOST", "BACKLOG_ENDS", "MEMORY_FLAT", "EVERY_EPOCH", "BOUND")) {
      assertThat(output).containsPattern("held +\\d? " + promise + " ");
    }
  }

  @Test
  void aRecordedLoadLosesNoReportInASitesCutAndAKillOfAllCoordinators() throws Exception {
    String needs = "[ $(id -u) = 0 ] && command -v ip && command -v nft";
    assumeTrue(
        new ProcessBuilder("sh", "-c", needs).start().waitFor() == 0
            || "true".equals(System.getenv("CI")),
        "needs root, iproute2 and nftables");

    String output =
        lab(
            "bench --recorded --smooth --profile demo,switches=9,load=0.25,seed=1 --warm-up 1"
                + " --epochs 2 --sites 3 --round-trip-ms 20 --fault cut-then-kill-all",
            "--recordings",
            directory.resolve("recordings"));

    assertThat(output)
        .contains(
            "pass  no wrong answer",
            "pass  no missing answer",
            "pass  every living switch is in every epoch's last revision",
            "pass  first_revisable_epoch moves on",
            "pass  the memory for reports stays flat")
        .containsPattern("the site's cut was in revisions [0-9.]+ s after its end");
  }

  private String lab(String words, Object... more) throws Exception {
    String common = " --unhealthy --queries 25 --switches-per-process 3 --dir";
    List<Object> command = new ArrayList<>(List.of(("lab " + words + common).split(" ")));
    command.add(directory.resolve("lab"));
    command.addAll(List.of(more));
    Shell shell = Shell.highwater(command.toArray());
    try {
      assertThat(shell.process().waitFor(Duration.ofMinutes(18))).as("it ends").isTrue();
    } finally {
      shell.process().destroy();
    }
    return Files.readString(shell.outputFile());
  }
}
