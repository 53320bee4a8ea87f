package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Ipfix.message;
import static org.highwater.traffic.Ipfix.set;
import static org.highwater.traffic.Ipfix.template;
import static org.highwater.traffic.Octets.big;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A router with monitors on egress, at a switch whose edge is interfaces 6 and 7. */
class FlowsFromEgressTest extends DrivenCollector {
  private static final int OTHER_EDGE = 6;
  private static final int EDGE = 7;
  private static final int CORE = 8;
  private static final int INGRESS = 0;
  private static final int EGRESS = 1;
  private static final byte[] TEMPLATE =
      template(256, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 10, 4, 14, 4, 61, 1);

  private final Map<String, Long> sequences = new HashMap<>();
  private int domain = 1;

  private void everySecond(int seconds, IntConsumer exports) {
    edges = new EdgeInterfaces(List.of("" + OTHER_EDGE, "" + EDGE), List.of((long) CORE));
    start();
    for (int second = 1; second <= seconds; second++) {
      runUntil(second * 1_000L + 500);
      exports.accept(second);
    }
  }

  /** Exports so many flows of one packet. */
  private void export(int direction, int input, int flows) {
    export(direction, input, flows, nowMs);
  }

  private void export(int direction, int input, int flows, long timeMs) {
    Octets records = big();
    for (int i = 0; i < flows; i++) {
      records
          .ints(8, timeMs)
          .ints(4, 1, 2)
          .ints(1, 17)
          .ints(4, 1, 100, input, 9)
          .ints(1, direction);
    }
    long sequence = sequences.merge(router + " " + domain, (long) flows, Long::sum) - flows;
    send(nowMs, message(domain, sequence, TEMPLATE, set(256, records.bytes())));
  }

  /** The epoch's packets, or -1 if the switch is missing. */
  private long counted(int epoch) {
    return collector.isComplete(epoch)
        ? given.stream().filter(row -> Epochs.at(row.timeMs()) == epoch).count()
        : -1;
  }

  @Test
  void anEdgePortThatIsSeenOnlyLeavingSpoilsItsEpochs() {
    everySecond(
        30,
        second -> {
          export(INGRESS, OTHER_EDGE, 1);
          export(EGRESS, EDGE, 1);
        });
    assertThat(counted(2)).isEqualTo(-1);
    assertThat(collector.problem(2)).startsWith("records_unknown_direction");
  }

  @Test
  void transitAndTheRoutersOwnPacketsNeedNoMonitorOnIngress() {
    everySecond(
        30,
        second -> {
          export(EGRESS, CORE, 1);
          export(EGRESS, 0, 1);
        });
    assertThat(counted(2)).isEqualTo(0);
  }

  /** The records from egress come first, and from this address, port and domain. */
  @ParameterizedTest
  @CsvSource({
    "192.0.2.1, 999, 1, 5",
    "192.0.2.1, 999, 2, 5",
    "192.0.2.1, 998, 1, 5",
    "192.0.2.1, 998, 2, 5",
    "192.0.2.2, 999, 1, -1"
  })
  void oneRoutersStreamsShareWhatEnters(String address, int port, int egressDomain, int packets) {
    everySecond(
        40,
        second -> {
          router = new InetSocketAddress(address, port);
          domain = egressDomain;
          export(EGRESS, EDGE, 1);
          router = ROUTER;
          domain = 1;
          export(INGRESS, EDGE, 1);
        });
    assertThat(IntStream.rangeClosed(2, 5)).allMatch(epoch -> counted(epoch) == packets);
  }

  @Test
  void aBurstFromEgressAfterALongQuietCostsNothing() {
    everySecond(
        130,
        second -> {
          export(INGRESS, OTHER_EDGE, 1);
          if (second == 100 || second == 101) {
            export(EGRESS, EDGE, 1_000);
          } else if (second == 1) {
            export(INGRESS, EDGE, 1);
          } else if (second == 102) {
            export(INGRESS, EDGE, 1, nowMs - 2_000);
            export(INGRESS, EDGE, 1, nowMs - 1_000);
          }
        });
    assertThat(IntStream.rangeClosed(2, 23)).allMatch(collector::isComplete);
  }

  private void moveMonitorToEgress() {
    everySecond(100, second -> export(second < 10 ? INGRESS : EGRESS, EDGE, 20));
  }

  @Test
  void aMonitorThatHasLeftTheIngressIsMissed() {
    moveMonitorToEgress();
    assertThat(counted(1)).isEqualTo(100);
    assertThat(counted(16)).isEqualTo(-1);
  }

  @Test
  void aMonitorThatMovesToTheEgressIsMissedAtOnce() {
    moveMonitorToEgress();
    assertThat(counted(4)).isIn(-1L, 100L);
  }
}
