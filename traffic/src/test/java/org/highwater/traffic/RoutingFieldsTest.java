package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Ipfix.message;
import static org.highwater.traffic.Ipfix.set;
import static org.highwater.traffic.Ipfix.template;
import static org.highwater.traffic.Octets.big;
import static org.highwater.traffic.Sflow.RAW_TCP_V4;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** AS numbers and the output interface, from each kind of export that has them. */
class RoutingFieldsTest extends DrivenCollector {
  private static final List<String> OF_IPFIX =
      List.of("src_as=4200000000 dst_as=0 out_if=9", "", "dst_as=7");

  /** Three templates: with all three fields, with none, and with one beside a variable length. */
  private static byte[] ipfix() {
    byte[] flow = big().ints(8, 11_000).ints(4, 1, 2).ints(1, 17).ints(4, 1, 400).bytes();
    return message(
        1,
        0,
        template(256, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 16, 4, 17, 2, 14, 1),
        template(257, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4),
        template(258, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 82, 0xffff, 17, 2),
        set(256, big().add(flow).ints(4, 4_200_000_000L).ints(2, 0).ints(1, 9).bytes()),
        set(257, flow),
        set(258, big().add(flow).ints(1, 1, 'x').ints(2, 7).bytes()));
  }

  @Test
  void aTraceHasThemWhereItsTemplateDoes(@TempDir Path directory) throws IOException {
    RecordBatch batch = new RecordBatch();
    try (RecordSource source = Traces.open(Files.write(directory.resolve("t"), ipfix()), 0)) {
      source.read(batch);
    }
    assertThat(routingOf(batch)).isEqualTo(OF_IPFIX);
  }

  @Test
  void aListenerKeepsThemWhileItHoldsRecords() {
    start();
    send(11_000, ipfix());
    runUntil(60_000);
    assertThat(givenRouting).isEqualTo(OF_IPFIX);
  }

  @Test
  void netflowV5AlwaysHasThem() {

    start();
    Octets head = big().ints(2, 5, 1).ints(4, 11_000, 11, 0, 0).ints(2, 0, 0);
    head.ints(4, 1, 2, 0)
        .ints(2, 7, 9)
        .ints(4, 1, 400, 10_900, 10_900)
        .ints(2, 53, 54)
        .ints(1, 0, 0, 17, 0)
        .ints(2, 64_500, 64_501, 0, 0);
    send(11_000, head.bytes());
    runUntil(60_000);
    assertThat(givenRouting).containsExactly("src_as=64500 dst_as=64501 out_if=9");
  }

  @Test
  void sflowTakesTheEndOfThePathOrElseTheRoutersOwnSystem() {
    expectSflow();
    start();
    byte[] remote =
        Sflow.tagged(1003, big().ints(4, 1, 0, 10, 20, 21, 2, 2, 2, 30, 31, 2, 1, 32, 0, 0));
    byte[] local = Sflow.tagged(1003, big().ints(4, 2, 0, 0, 0, 1, 10, 20, 21, 0, 0, 0));
    byte[] cutShort = Sflow.tagged(1003, big().ints(4, 1, 0, 10, 20, 21, 1, 2, 1_000, 30));
    send(
        100,
        Sflow.datagram(
            0,
            Sflow.sample(7, 7, 100, 0, RAW_TCP_V4, remote),
            Sflow.sample(7, 7, 100, 0, local, RAW_TCP_V4),
            Sflow.sample(7, 7, 100, 0, RAW_TCP_V4, cutShort),
            Sflow.sample(7, 7, 100, 0, RAW_TCP_V4)));
    send(5_000, Sflow.datagram(1));
    assertThat(givenRouting)
        .as(counters.snapshot().toString())
        .containsExactly(
            "src_as=20 dst_as=32 out_if=9", "src_as=20 dst_as=10 out_if=9", "out_if=9", "out_if=9");
  }
}
