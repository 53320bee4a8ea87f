package org.highwater.traffic.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;
import org.highwater.traffic.SourceOptions;
import org.highwater.traffic.Sources;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real softflowd on the listener's host. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LocalProbeIT {
  private static final byte[] FRAME =
      ByteBuffer.allocate(1_014)
          .putShort(12, (short) 0x800)
          .putInt(14, 0x4500_0000 + 1_000)
          .put(23, (byte) 17)
          .putLong(26, 0xc000_0201_c000_0202L)
          .array();

  @TempDir Path dir;

  @Test
  void aProbeThatIsHeldUpUntilItsRingOverflowsSpoilsItsEpochs() throws Throwable {
    VirtualLink.enter();
    VirtualLink.run("ip link set lo up");
    String command =
        "PATH=$PATH:/usr/sbin exec softflowd -d -i near -v 10 -c none -t maxlife=1 -t expint=1 -n 127.0.0.1:4739 -p "
            + dir.resolve("pid");
    try (RecordSource source =
        new Sources(Clock.SYSTEM).open("ipfix://127.0.0.1:4739", SourceOptions.DEFAULTS)) {
      Process probe = new ProcessBuilder("sh", "-c", command).start();
      try {
        sendUntil(source, "exporter_arrivals");
        VirtualLink.run("kill -STOP " + probe.pid());
        sendUntil(source, "capture_backlogs");
        do {
          VirtualLink.send("far", FRAME, VirtualLink.Offload.NONE, 10);
          Thread.sleep(100);
          source.quality(Epochs.at(Clock.SYSTEM.unixMs()));
        } while (!source.problem().startsWith("capture_backlogs"));
        assertThat(source.problem()).contains("capture://");
      } finally {
        probe.destroyForcibly();
      }
    }
  }

  private static void sendUntil(RecordSource source, String counted) throws Exception {
    while (!source.counters().containsKey(counted)) {
      VirtualLink.send("far", FRAME, VirtualLink.Offload.NONE, 10);
      Thread.sleep(10);
    }
  }
}
