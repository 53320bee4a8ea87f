package org.highwater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.highwater.agent.config.SwitchConfig;
import org.highwater.identity.Authority;
import org.highwater.traffic.SourceOptions;
import org.highwater.wire.config.ConfigException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code source check} prints, and what a switch requires of its source. */
@Tag("slow")
class SourceCheckTest {
  private static final String REMOTE =
      "source: {from: 'ipfix://0.0.0.0:4739', exporters: [192.0.2.1]%s}";

  @TempDir Path directory;
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @BeforeEach
  void issueCertificate() throws IOException {
    Authority.create(directory).issueSwitch(0, directory);
  }

  private SwitchConfig load(String source) throws IOException {
    String rest =
        """
        tls: {authority: ca.pem, certificate: switch-0.pem, key: switch-0.key}
        coordinators: ["127.0.0.1:8403"]
        """;
    return SwitchConfig.load(Files.writeString(directory.resolve("switch.yaml"), rest + source))
        .getFirst();
  }

  private int check(String from) {
    return Highwater.commandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute("source", "check", from, "--for", "1s");
  }

  /** One flow of one UDP packet from interface 7, in NetFlow v5 without a sampling rate. */
  private static byte[] netflowV5(int sequence) {
    ByteBuffer datagram = ByteBuffer.allocate(72).putInt(0x0005_0001).putInt(1_234);
    datagram
        .putInt((int) (System.currentTimeMillis() / 1_000))
        .putInt(0)
        .putInt(sequence)
        .putInt(0);
    datagram.putInt(1).putInt(2).putInt(0).putInt(7 << 16).putInt(1).putInt(100);
    return datagram.putInt(1_233).putInt(1_234).putInt(53).putInt(17 << 8).array();
  }

  @Test
  void whatItPrintsLoadsOnlyOnceEachFactIsFilledIn() throws Exception {
    SocketAddress listener;
    try (DatagramSocket router = new DatagramSocket(0, InetAddress.getByName("127.0.0.1"))) {
      int port;
      try (DatagramSocket free = new DatagramSocket(0, router.getLocalAddress())) {
        listener = free.getLocalSocketAddress();
        port = free.getLocalPort();
      }
      CompletableFuture<Integer> exit =
          CompletableFuture.supplyAsync(() -> check("netflow://127.0.0.1:" + port));
      for (int sequence = 0; !exit.isDone(); sequence++) {
        router.send(new DatagramPacket(netflowV5(sequence), 72, listener));
        Thread.sleep(10);
      }
      assertThat(exit.get()).as("%s", err).isEqualTo(7);
    }
    assertThat(out.toString())
        .contains("entered by [7]", "families: [ipv4]", "sampling_rate", "active_timeout_ms");
    String yaml = out.toString();
    for (String fact :
        List.of(
            "streams: 1",
            "edge_interfaces: all",
            "active_timeout_ms: 9000",
            "sampling_rate: 100",
            "sends_no_sampling_rate: true")) {
      String unfilled = yaml;
      assertThatThrownBy(() -> load(unfilled)).isInstanceOf(ConfigException.class);
      yaml = yaml.replace(" " + fact.split(" ", -1)[0] + " FILL_IN", " " + fact);
    }
    SourceOptions.Exports exports = load(yaml).options().exports();
    assertThat(exports.streams()).isEqualTo(1);
    assertThat(exports.exporters()).containsExactly("127.0.0.1");
    assertThat(exports.ipv4Only()).isFalse();
    assertThat(exports.samplingRate()).isEqualTo(100);
  }

  @Test
  void anAddressThatIsNoListenersIsAUsageError() {
    assertThat(check("http://127.0.0.1:4739")).isEqualTo(2);
    assertThat(err.toString()).contains("must begin with ipfix://");
  }

  @Test
  void silenceIsAFailure() {
    assertThat(check("sflow://127.0.0.1:0")).isEqualTo(1);
    assertThat(err.toString()).contains("nothing arrived");
  }

  @Test
  void aRouterOnAnotherHostNeedsItsStreamsAndItsEdge() throws IOException {
    assertThatThrownBy(() -> load(REMOTE.formatted("")))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("add 'streams: 1, edge_interfaces: all'");
    assertThatThrownBy(
            () -> load(REMOTE.formatted(", edge_interfaces: [7], core_interfaces: none")))
        .hasMessageContaining("add 'streams: 1'");
    assertThat(
            load(REMOTE.formatted(", streams: 2, edge_interfaces: all"))
                .options()
                .exports()
                .streams())
        .isEqualTo(2);
    assertThat(load("source: {from: 'ipfix://127.0.0.1:4739'}").options())
        .isEqualTo(SourceOptions.DEFAULTS);
  }

  @Test
  void familiesAreChecked() throws IOException {
    String source = "source: {from: 'netflow://127.0.0.1:4739', families: [%s]}";
    assertThat(load(source.formatted("ipv4")).options().exports().ipv4Only()).isTrue();
    assertThat(load(source.formatted("ipv4, ipv6")).options().exports().ipv4Only()).isFalse();
    assertThatThrownBy(() -> load(source.formatted("inet")))
        .hasMessageContaining("families: must list");
  }

  @Test
  void aRemoteRoutersListOfEdgePortsNeedsItsCorePorts() throws IOException {
    String listed = ", streams: 1, edge_interfaces: [7]";
    assertThatThrownBy(() -> load(REMOTE.formatted(listed)))
        .hasMessageContaining("add 'core_interfaces: none'");
    for (String core : new String[] {"none", "[]", "[9]"}) {
      assertThat(load(REMOTE.formatted(listed + ", core_interfaces: " + core))).isNotNull();
    }
  }
}
