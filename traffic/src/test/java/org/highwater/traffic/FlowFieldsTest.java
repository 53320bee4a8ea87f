package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Ipfix.message;
import static org.highwater.traffic.Ipfix.set;
import static org.highwater.traffic.Ipfix.template;
import static org.highwater.traffic.Octets.big;

import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.UnknownFields;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a listener can know of the ports and flags of a flow record's packets. */
class FlowFieldsTest extends DrivenCollector {
  /** The number of an element that is not read. */
  private static final int PADDING = 210;

  private int flags = 0x12;

  /** Sends a flow from 9 to 11 s, by a template that lacks one element. */
  private void export(int proto, int packets, int absent) {
    long[] fields = {153, 8, 161, 2, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 7, 2, 11, 2, 6, 1};
    for (int at = 0; at < fields.length; at += 2) {
      fields[at] = fields[at] == absent ? PADDING : fields[at];
    }
    Octets flow = big().ints(8, 11_000).ints(2, 2_000).ints(4, 1, 2).ints(1, proto);
    flow.ints(4, packets, 400).ints(2, 8, 2_048).ints(1, flags);
    start();
    send(11_000, message(1, 0, template(256, fields), set(256, flow.bytes())));
    runUntil(13_000);
  }

  @ParameterizedTest
  @CsvSource({
    "6, 1, 0, '', ''",
    "6, 10, 0, tcp_flags, tcp_flags",
    "17, 10, 0, '', tcp_flags",
    "6, 1, 6, tcp_flags, tcp_flags",
    "17, 1, 6, '', ''",
    "17, 1, 7, src_port, src_port",
    "132, 1, 11, dst_port, dst_port",
    "1, 1, 11, '', ''"
  })
  void fieldsAreUnknownInEachEpochOfAFlowThatDoesNotShowThem(
      int proto, int packets, int absent, String unknown, String lacking) {
    export(proto, packets, absent);
    assertThat(UnknownFields.describe(collector.unknownFields(1))).isEqualTo(unknown);
    assertThat(UnknownFields.describe(collector.unknownFields(2))).isEqualTo(unknown);
    assertThat(collector.unknownFields(3)).isZero();
    runUntil(60_000);
    assertThat(UnknownFields.describe(collector.lackingFields())).isEqualTo(lacking);
    runUntil(700_000);
    assertThat(collector.lackingFields()).isZero();
  }

  @Test
  void flagsThatAreLeftAtZeroAreUnknownToo() {
    flags = 0;
    export(6, 10, 0);
    assertThat(collector.unknownFields(1)).isEqualTo(UnknownFields.TCP_FLAGS);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "58, 0, 0", "50, 0, 0", "6, 8, 2048", "17, 8, 2048", "132, 8, 2048"})
  void onlyTcpUdpAndSctpHavePorts(int proto, int srcPort, int dstPort) {
    export(proto, 10, 0);
    assertThat(given).extracting(Row::srcPort).containsOnly(srcPort);
    assertThat(given).extracting(Row::dstPort).containsOnly(dstPort);
  }

  /** Sends one packet's record with the source port 0, at 11 s. */
  private void exportOne(boolean v6, int proto, int dstPort, byte[] options) {
    int bytes = v6 ? 16 : 4;
    long[] fields = {
      153, 8, v6 ? 27 : 8, bytes, v6 ? 28 : 12, bytes, 4, 1, 2, 4, 1, 4, 7, 2, 11, 2, 6, 1
    };
    Octets flow = big().ints(8, 11_000).add(new byte[2 * bytes]).ints(1, proto);
    flow.ints(4, 1, 400).ints(2, 0, dstPort).ints(1, 0);
    start();
    send(11_000, message(1, 0, options, template(256, fields), set(256, flow.bytes())));
  }

  @ParameterizedTest
  @CsvSource({
    "true, 0, 0, tcp_flags or src_port or dst_port or proto",
    "true, 43, 0, tcp_flags or src_port or dst_port or proto",
    "true, 44, 0, tcp_flags or src_port or dst_port or proto",
    "false, 132, 0, src_port or dst_port",
    "true, 17, 0, ''",
    "false, 6, 0, ''",
    "true, 58, 0, ''",
    "false, 132, 2905, ''",
    "false, 17, 0, ''",
    "false, 51, 0, ''"
  })
  void fieldsThatAProbeDidNotReachAreUnknownButRefuseNoQuery(
      boolean v6, int proto, int dstPort, String unknown) {
    exportOne(v6, proto, dstPort, new byte[0]);
    assertThat(UnknownFields.describe(fieldsInTheBound(2))).isEqualTo(unknown);
    assertThat(fieldsInTheBound(3)).isZero();
    assertThat(collector.lackingFields()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "true, 17, 0, src_port or dst_port",
    "true, 6, 0, tcp_flags or src_port or dst_port",
    "true, 17, 53, ''",
    "false, 17, 0, ''"
  })
  void softflowdsIpv6WithoutPortsWasCutOff(boolean v6, int proto, int dstPort, String unknown) {
    byte[] run = Ipfix.optionsTemplate(300, 143, 2, 160, 2, 305, 2, 306, 2);
    exportOne(v6, proto, dstPort, Octets.join(run, set(300, Ipfix.shorts(7, 1, 1, 0))));
    assertThat(UnknownFields.describe(fieldsInTheBound(2))).isEqualTo(unknown);
  }

  /** softflowd 1.1.0 numbers this template 2048. With "-A milli" its times take 8 bytes. */
  @ParameterizedTest
  @CsvSource({
    "2048, 4, 136, 0, src_port or dst_port",
    "2048, 8, 136, 0, src_port or dst_port",
    "2048, 8, 136, 53, ''",
    "2048, 8, 210, 0, ''",
    "256, 8, 136, 0, ''"
  })
  void overNetflowSoftflowdIsKnownByItsTemplate(
      int id, int timeBytes, int tenth, int dstPort, String unknown) {
    byte[] fields =
        Octets.join(
            Ipfix.shorts(id, 16, 27, 16, 28, 16),
            timeBytes == 4 ? Ipfix.shorts(22, 4, 21, 4) : Ipfix.shorts(152, 8, 153, 8),
            Ipfix.shorts(1, 4, 2, 4, 10, 4, 14, 4, 61, 1, tenth, 1),
            Ipfix.shorts(7, 2, 11, 2, 4, 1, 6, 1, 60, 1, 5, 1));
    long timeMs = timeBytes == 4 ? 9_000 : 11_000;
    Octets flow = big().address("::1").address("::2").ints(timeBytes, timeMs, timeMs);
    flow.ints(4, 400, 1, 0, 0).ints(1, 0, 1).ints(2, 0, dstPort).ints(1, 17, 0, 6, 0);
    start();
    send(11_000, Ipfix.netflow(9_000, 11, 0, set(0, fields), set(id, flow.bytes())));
    runUntil(16_000);
    assertThat(given).hasSize(1);
    assertThat(UnknownFields.describe(fieldsInTheBound(2))).isEqualTo(unknown);
  }

  /** With {@code -T vlan} it adds two VLANs, and with {@code -T ether} two addresses too. */
  @ParameterizedTest
  @CsvSource({"18, 4", "20, 16"})
  void overNetflowSoftflowdIsKnownByItsTemplateWithFieldsOfTheLinkLayer(int count, int addedBytes) {
    byte[] fields =
        Octets.join(
            Ipfix.shorts(2048, count, 27, 16, 28, 16, 22, 4, 21, 4, 1, 4, 2, 4, 10, 4, 14, 4),
            Ipfix.shorts(61, 1, 136, 1, 7, 2, 11, 2, 4, 1, 6, 1, 60, 1, 5, 1, 58, 2, 59, 2),
            count == 20 ? Ipfix.shorts(56, 6, 57, 6) : new byte[0]);
    Octets flow = big().address("::1").address("::2").ints(4, 9_000, 9_000, 400, 1, 0, 0);
    flow.ints(1, 0, 1).ints(2, 0, 0).ints(1, 17, 0, 6, 0);
    byte[] record = Octets.join(flow.bytes(), new byte[addedBytes]);
    start();
    send(11_000, Ipfix.netflow(9_000, 11, 0, set(0, fields), set(2048, record)));
    runUntil(16_000);
    assertThat(given).hasSize(1);
    assertThat(fieldsInTheBound(2)).isEqualTo(UnknownFields.PORTS);
  }

  @Test
  void netflowV5IsReadInTheSameWay() {
    Octets datagram = big().ints(2, 5, 2).ints(4, 6_000, 6, 0, 0, 0);
    for (int proto : new int[] {6, 50}) {
      datagram.ints(4, 1, 2, 0, 0, 10, 400, 5_500, 6_000).ints(2, 8, 2_048);
      datagram.ints(1, 0, 0x12, proto, 0).ints(4, 0, 0);
    }
    start();
    send(6_000, datagram.bytes());
    runUntil(13_000);
    assertThat(given).extracting(Row::dstPort).containsExactly(2_048, 0);
    assertThat(collector.unknownFields(1)).isEqualTo(UnknownFields.TCP_FLAGS);
  }

  /** Those of the one packet of 400 bytes, which must cost the switch no query. */
  private int fieldsInTheBound(long epoch) {
    InputLoss loss = collector.countedLoss(epoch);
    assertThat(collector.unknownFields(epoch)).isZero();
    assertThat(loss).isIn(InputLoss.NONE, InputLoss.partlyRead(loss.unreadFields(), 1, 400));
    return loss.unreadFields();
  }
}
