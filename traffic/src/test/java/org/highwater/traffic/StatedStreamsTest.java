package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The setting streams is exact: no more may carry traffic, and no more are waited for. */
class StatedStreamsTest extends ScriptedRouter {
  private void exportFrom(int port, int domain) {
    router = new InetSocketAddress(ROUTER.getAddress(), port);
    export(domain, FLOWS, flow(VICTIM, 1));
  }

  @Test
  void aSecondExportOfTheSameTrafficCostsTheEpochsUntilTheFirstIsRemoved() {
    streams = 1;
    run(
        60,
        ms -> {
          netflow = true;
          if (ms < 32_000) {
            exportFrom(1, 1);
          }
          netflow = false;
          if (ms > 12_000) {
            exportFrom(2, 2);
          }
        });
    assertMissing(4, "exporter_streams_exceeded");
    assertThat(counted(7, VICTIM)).isEqualTo(50);
  }

  @Test
  void anExporterMayReturnToItsFormerPort() {
    streams = 1;
    run(40, ms -> exportFrom(ms > 7_000 && ms < 17_000 ? 2 : 1, 1));
    assertThat(counted(4, VICTIM)).isEqualTo(50);
  }

  @Test
  void aStragglerFromTheFormerPortIsNotWaitedForAgain() {
    streams = 1;
    run(40, ms -> exportFrom(ms < 7_000 || ms == 7_250 ? 1 : 2, 1));
    assertThat(counted(2, VICTIM)).isEqualTo(50);
  }

  @Test
  void aStreamMayComeBackUnderAnotherName() {
    streams = 2;
    run(
        40,
        ms -> {
          exportFrom(1, 1);
          exportFrom(1, ms < 7_000 ? 2 : 3);
        });
    assertThat(counted(2, VICTIM)).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aDeadLineCardIsNotReplacedByOneThatWorkedBesideIt(int stated) {
    streams = stated;
    run(
        40,
        ms -> {
          exportFrom(1, 1);
          if (ms < 7_000) {
            exportFrom(1, 2);
          }
        });
    assertMissing(4, "exporter_silences");
  }

  @Test
  void aDeadLineCardIsNotReplacedByASecondExportOfOneThatWorkedBesideIt() {
    streams = 2;
    run(
        50,
        ms -> {
          exportFrom(1, 1);
          if (ms < 7_000) {
            exportFrom(1, 2);
          } else if (ms > 12_000) {
            router = new InetSocketAddress(ROUTER.getAddress(), 2);
            send(ms, ByteBuffer.wrap(datagram(3, FLOWS, flow(VICTIM, 1))).putInt(12, 1).array());
          }
        });

    assertMissing(6, "exporter_silences");
  }
}
