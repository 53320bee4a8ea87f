package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.export.ExportSink;
import org.highwater.traffic.export.ExportStream;
import org.highwater.traffic.export.ExportedFlow;
import org.highwater.traffic.export.Place;
import org.highwater.traffic.export.Protocol;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Captures that no one here made decode, record by record, to what other programs read in them. */
class RealCapturesIT {
  private static final Path CAPTURES =
      Path.of(System.getProperty("highwater.captures", "../../shared/captures"));

  private final List<Row> exported = new ArrayList<>();
  private final List<Integer> rates = new ArrayList<>();
  private final Map<Counter, Integer> losses = new EnumMap<>(Counter.class);
  private EdgeInterfaces edges = EdgeInterfaces.ALL;

  private static Path capture(String name) {
    assumeTrue(Files.exists(CAPTURES.resolve(name)), "there is no " + CAPTURES.resolve(name));
    return CAPTURES.resolve(name);
  }

  private static List<Row> read(Path file) throws IOException {
    try (RecordSource source = Traces.open(file, 0)) {
      return Row.drain(source);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "traffic-dualstack-tls.pcap",
        "traffic-multi-interface.pcapng",
        "traffic-web-mixed.pcap",
        "traffic-vlan-mpls.pcap",
        "traffic-mpls-in-vlan.pcap",
        "fanout-backscatter.pcap"
      })
  void packetsAgreeWithTshark(String name) throws Exception {
    List<Row> expected =
        Dissection.tshark(capture(name), "<packet>", "-J", "frame ip ipv6 tcp udp sctp").stream()
            .filter(packet -> packet.text("ip.src", "ipv6.src") != null)
            .map(packet -> packetRow(packet, epochMs(packet.text("frame.time_epoch"))))
            .toList();
    assertThat(read(capture(name))).isNotEmpty().isEqualTo(expected);
  }

  @Test
  void anIpfixFileAgreesWithIpfixDump() throws Exception {
    Path file = capture("export-ipfix-cesnet.ipfix");
    assertThat(read(file)).hasSize(3_979).isEqualTo(dumped(file));
  }

  @Test
  void ipfixDumpReadsWhatTheWriterWrote(@TempDir Path dir) throws Exception {
    Path original = capture("traffic-dualstack-tls.pcap");
    RecordBatch batch = new RecordBatch();
    try (RecordSource source = Traces.open(original, 0);
        IpfixWriter writer = IpfixWriter.create(dir.resolve("copy.ipfix"))) {
      for (source.read(batch); batch.size > 0; source.read(batch)) {
        writer.write(batch);
      }
    }
    assertThat(dumped(dir.resolve("copy.ipfix"))).isEqualTo(read(original));
  }

  @Test
  void sflowAgreesWithTshark() throws Exception {
    Path file = capture("export-sflow5.pcap");
    decode(file, Protocol.SFLOW);
    List<Dissection> samples =
        Dissection.tshark(file, "show=\"Flow sample").stream()
            .filter(sample -> sample.text("sflow_245.header_protocol") != null)
            .toList();
    assertThat(exported)
        .hasSize(5_855)
        .isEqualTo(samples.stream().map(sample -> packetRow(sample, ExportSink.NO_TIME)).toList());
    assertThat(rates).containsOnly(300);
    // By tshark, port 47 took so many samples of packets that came in by port 48 and left by it.
    assertThat(losses).isEqualTo(Map.of(Counter.RECORDS_UNKNOWN_DIRECTION, 3_901));
  }

  /** Port 47 samples both ways, and port 48 not at all. By tshark, 1,954 came in by port 47. */
  @Test
  void sflowIsCountedWithoutLossAtTheEdgePortThatSamplesItsIngress() throws Exception {
    edges = new EdgeInterfaces(List.of("47"));
    decode(capture("export-sflow5.pcap"), Protocol.SFLOW);
    assertThat(exported).hasSize(1_954);
    assertThat(losses).isEmpty();
  }

  @Test
  void sflowFromAnEdgePortThatIsSeenOnlyLeavingIsALoss() throws Exception {
    edges = new EdgeInterfaces(List.of("47", "48"));
    decode(capture("export-sflow5.pcap"), Protocol.SFLOW);
    assertThat(losses).isEqualTo(Map.of(Counter.RECORDS_UNKNOWN_DIRECTION, 3_901));
  }

  /** A real switch, with the times at which its datagrams arrived. */
  @Test
  void sflowBalancesAtThePortThatSamplesItsIngressAndNotAtTheOther() throws Exception {
    assertThat(replaySflow("47")).containsOnlyKeys("exporter_arrivals", "records_not_edge");
    assertThat(replaySflow("47", "48")).containsKey("ports_unbalanced");
  }

  private static Map<String, Long> replaySflow(String... edgePorts) throws Exception {
    DrivenCollector driven = new DrivenCollector() {};
    driven.expectSflow();
    driven.edges = new EdgeInterfaces(List.of(edgePorts), List.of(48L));
    driven.start();
    Object[] arguments =
        ("-T fields -E occurrence=f -e frame.time_relative -e udp.payload -r "
                + capture("export-sflow5.pcap"))
            .split(" ", 10);
    for (String line : Programs.run("tshark", arguments)) {
      String[] columns = line.split("\t", 2);
      driven.send(epochMs(columns[0]), HexFormat.of().parseHex(columns[1]));
    }
    return driven.counters.snapshot();
  }

  @Test
  void ciscoIpfixAgreesWithTshark() throws Exception {
    assertFlowsAgree(capture("export-ipfix-cisco-mpls.pcap"), 748);
    assertThat(losses).isEmpty();
    assertThat(rates).containsOnly(1);
  }

  @Test
  void ciscoNetflowAgreesWithTsharkAndHasGapsAndNoRate() throws Exception {
    assertFlowsAgree(capture("export-netflow9-cisco.pcap"), 35);
    assertThat(losses).containsOnlyKeys(Counter.SEQUENCE_GAPS);
    assertThat(rates).containsOnly(ExportSink.UNSTATED_RATE);
  }

  private void assertFlowsAgree(Path file, int count) throws Exception {
    decode(file, Protocol.FLOWS);
    List<Row> expected =
        Dissection.tshark(file, "show=\"Flow \\d+\"", "-d", "udp.port==9991,cflow").stream()
            .filter(flow -> flow.text("cflow.srcaddr", "cflow.srcaddrv6") != null)
            .map(
                flow ->
                    new Row(
                        0,
                        address(flow, "cflow.srcaddr"),
                        address(flow, "cflow.dstaddr"),
                        port(flow, "cflow.srcport"),
                        port(flow, "cflow.dstport"),
                        flow.number("cflow.protocol"),
                        flow.number("cflow.tcpflags"),
                        flow.number("cflow.packets"),
                        flow.number("cflow.octets")))
            .toList();
    assertThat(exported.stream().map(row -> row.at(0)).toList()).hasSize(count).isEqualTo(expected);
  }

  /** Only TCP, UDP and SCTP have ports. Cisco puts the type of an ICMP message in their place. */
  private static int port(Dissection flow, String field) {
    return List.of(6, 17, 132).contains(flow.number("cflow.protocol")) ? flow.number(field) : 0;
  }

  /** One of Cisco's templates has both families, with zeros in the one that is not meant. */
  private static String address(Dissection flow, String field) {
    String v6 = flow.text(field + "v6");
    return v6 == null || (v6.equals("::") && flow.text(field) != null) ? flow.text(field) : v6;
  }

  /** The datagrams go straight to the decoders, since their addresses must not reach a network. */
  private void decode(Path file, Protocol protocol) throws Exception {
    ExportSink sink =
        new ExportSink() {
          @Override
          public void flow(RecordBatch one, ExportedFlow flow, Place place) {
            packet(one, flow.samplingRate);
          }

          @Override
          public void loseSamples(Counter why, long samples) {
            lose(why);
          }

          @Override
          public void timeouts(long activeMs, long idleMs) {}

          @Override
          public void packet(RecordBatch one, int samplingRate) {
            exported.addAll(Row.of(one));
            rates.add(samplingRate);
          }

          @Override
          public void lose(Counter why) {
            losses.merge(why, 1, Integer::sum);
          }
        };
    Map<StreamId, ExportStream> streams = new HashMap<>();
    Object[] arguments =
        ("-Y udp -T fields -E occurrence=f -e udp.srcport -e udp.payload -r " + file)
            .split(" ", 14);
    for (String line : Programs.run("tshark", arguments)) {
      String[] columns = line.split("\t");
      byte[] datagram = HexFormat.of().parseHex(columns[1]);
      InetSocketAddress from = new InetSocketAddress("127.0.0.1", Integer.parseInt(columns[0]));
      streams
          .computeIfAbsent(
              protocol.identify(from, datagram, datagram.length),
              id -> protocol.newStream(id, edges, new Counters(), new RecordBatch()))
          .read(datagram, datagram.length, sink);
    }
  }

  private static Row packetRow(Dissection packet, long timeMs) {
    boolean v6 = packet.text("ipv6.src") != null;
    int proto = packet.number("ipv6.hopopts.nxt", "ipv6.nxt", "ip.proto");
    // tshark also dissects the packet that an ICMP error quotes.
    String transport = proto == 6 ? "tcp" : proto == 17 ? "udp" : "sctp";
    return new Row(
        timeMs,
        packet.text("ipv6.src", "ip.src"),
        packet.text("ipv6.dst", "ip.dst"),
        packet.number(transport + ".srcport"),
        packet.number(transport + ".dstport"),
        proto,
        packet.number(transport + ".flags"),
        1,
        v6 ? packet.number("ipv6.plen") + 40 : packet.number("ip.len"));
  }

  private static long epochMs(String seconds) {
    return new BigDecimal(seconds).movePointRight(3).longValue();
  }

  private static List<Row> dumped(Path file) throws Exception {
    return Dissection.ipfixDump(file).stream()
        .filter(flow -> flow.text("flowEndMilliseconds") != null)
        .map(
            flow ->
                new Row(
                    Instant.parse(flow.text("flowEndMilliseconds").replace(' ', 'T') + "Z")
                        .toEpochMilli(),
                    flow.text("sourceIPv4Address", "sourceIPv6Address"),
                    flow.text("destinationIPv4Address", "destinationIPv6Address"),
                    flow.number("sourceTransportPort"),
                    flow.number("destinationTransportPort"),
                    flow.number("protocolIdentifier"),
                    flow.number("tcpControlBits"),
                    flow.number("packetDeltaCount"),
                    flow.number("octetDeltaCount")))
        .toList();
  }
}
