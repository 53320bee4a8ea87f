package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.system.operators.Operator.A;
import static org.highwater.system.operators.Operator.answerPath;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class LateSwitchesIT {
  /** O-812 and L-25. */
  @Test
  void aStaleSwitchGivesAnOldLogNoTimeAndOneLaterReceiptStopsIt(@TempDir Path directory)
      throws Exception {
    Files.createFile(Files.createDirectory(directory.resolve("traces")).resolve("switch-2.ipfix"));
    try (Operator operator = new Operator(RotatingPortTraffic.up(directory, 1, 2))) {
      Cluster cluster = operator.cluster;
      JsonNode standing = operator.add(A, "standing");
      operator.read(A, answerPath(standing, standing.path("first_epoch").asLong()));
      cluster.pause("switch-2");
      cluster.kill(A);
      String disk = cluster.process(A).dataDir();
      Path copy = directory.resolve("copy");
      assertThat(new ProcessBuilder("cp", "-a", disk, copy.toString()).start().waitFor()).isZero();
      operator.start(A);
      operator.read(A, answerPath(standing, Epochs.at(System.currentTimeMillis()) + 1));

      // The lab's switches share one file of receipts, so a restart would read the stale one's.
      cluster.pause("switch-0", "switch-1");
      cluster.powerOff(A);
      cluster.wipe(A);
      Files.move(copy, Path.of(disk), StandardCopyOption.REPLACE_EXISTING);
      cluster.restart(A);
      operator.awaitWords(A, "a switch to connect");
      cluster.resume("switch-2");
      operator.awaitWords(A, "/v1/status", "\"awaits_switch_clocks\":true");
      Thread.sleep(Epochs.LENGTH_MS);
      assertThat(operator.get(A, "/v1/queries").status()).isEqualTo(503);

      cluster.resume("switch-0");
      operator.awaitWords(A, "switch 0 knows of saved entries that this log lacks");
    }
  }
}
