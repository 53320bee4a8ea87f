package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A real speaker keeps a route until it is told otherwise, and a killed process tells nobody. */
class KilledMitigationIT {
  private static final String VICTIM = "203.0.113.40";
  private static final String RIB = "global rib -a ipv4";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  @Timeout(90)
  void itsRoutesAreWithdrawnThoughNobodyRestartsIt() throws Exception {
    try (BgpSpeaker speaker = BgpSpeaker.alone(directory)) {
      try (Mitigate mitigate =
          Mitigate.start(directory, speaker, "blackhole", Program.freePort())) {
        mitigate.send("{'dst_ip': ['" + VICTIM + "']}", Instant.now().plusSeconds(300));
        Thread.sleep(1_000);
        assertThat(speaker.ask(RIB)).contains(VICTIM);
      }

      long limitMs = System.currentTimeMillis() + 30_000;
      while (speaker.ask(RIB).contains(VICTIM) && System.currentTimeMillis() < limitMs) {
        Thread.sleep(100);
      }
      assertThat(speaker.ask(RIB)).contains("not in table");
    }
  }

  @Test
  @Timeout(90)
  void aKilledMitigationsRoutesAreWithdrawnOnceAPausedSpeakerGoesOn() throws Exception {
    try (BgpSpeaker speaker = BgpSpeaker.alone(directory)) {
      Mitigate mitigate = Mitigate.start(directory, speaker, "blackhole", Program.freePort());
      try (mitigate) {
        mitigate.send("{'dst_ip': ['" + VICTIM + "']}", Instant.now().plusSeconds(300));
        assertThat(speaker.ask(RIB)).contains(VICTIM);
        signal("-STOP", speaker);
      }
      while (!Files.readString(mitigate.log()).contains(" failed: ")) {
        Thread.sleep(100);
      }
      signal("-CONT", speaker);

      assertThat(speaker.await(RIB, reply -> reply.contains("not in table")))
          .doesNotContain(VICTIM);
    }
  }

  private static void signal(String signal, BgpSpeaker speaker) throws Exception {
    Process kill = new ProcessBuilder("kill", signal, "" + speaker.process().pid()).start();
    assertThat(kill.waitFor()).isZero();
  }
}
