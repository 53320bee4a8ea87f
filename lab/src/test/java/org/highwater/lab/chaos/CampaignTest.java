package org.highwater.lab.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.lab.check.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The script {@code lab/campaign}, with a stand-in for the runs that prints a checker's table. */
class CampaignTest {
  @TempDir Path root;

  private record Ending(int exitCode, String output) {}

  @Test
  void aCampaignPassesIfEachRunCheckedWhatItIsFor() throws Exception {
    assertThat(runWithUntested(Promise.HEARTBEAT).exitCode()).isZero();
  }

  @Test
  void aCampaignFailsIfItsRunOfWindowsCheckedNoWindow() throws Exception {
    Ending ending = runWithUntested(Promise.WINDOWS);

    assertThat(ending.exitCode()).isOne();
    assertThat(ending.output()).contains("the run windows never checked WINDOWS");
  }

  @Test
  void aCampaignFailsIfAnOrdinaryRunCountedNoAnswer() throws Exception {
    Ending ending = runWithUntested(Promise.BOUND);

    assertThat(ending.exitCode()).isOne();
    assertThat(ending.output()).contains("the run 106 never checked BOUND");
  }

  private Ending runWithUntested(Promise untested) throws Exception {
    StringBuilder script = new StringBuilder("#!/bin/sh\n[ $1 = lab ] || exit 0\ncat <<END\n");
    for (Promise promise : Promise.values()) {
      String number = promise.number() == 0 ? " " : "" + promise.number();
      script.append(
          "%-8s %s %-15s 0\n"
              .formatted(promise == untested ? "untested" : "held", number, promise));
    }
    Files.writeString(root.resolve("highwater"), script + "PASSED\nEND\n")
        .toFile()
        .setExecutable(true);
    Path campaign = Files.createDirectory(root.resolve("lab")).resolve("campaign");
    Files.copy(Path.of("campaign"), campaign);
    Process process =
        new ProcessBuilder("sh", campaign.toString(), root.resolve("runs").toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Ending(process.waitFor(), output);
  }
}
