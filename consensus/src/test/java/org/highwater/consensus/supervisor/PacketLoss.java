package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.NetworkInterface;
import java.util.List;

/**
 * Drops packets to and from one node of a {@link Cluster}, with nftables. It needs root, and a
 * network namespace of its own. Each node runs in a Unix group of its own, by which its connections
 * are marked.
 */
final class PacketLoss {
  private static final int FIRST_GROUP = 7_000;

  private final List<Node> nodes;

  /** Call it before the nodes start. */
  PacketLoss(List<Node> nodes) throws IOException {
    assertThat(NetworkInterface.networkInterfaces().map(NetworkInterface::getName))
        .as("the interfaces of a namespace without a network")
        .isSubsetOf("lo", "delay");
    this.nodes = nodes;
    nft("add table inet loss");
    nft("add chain inet loss out { type filter hook output priority 0; }");
    nft("add chain inet loss in { type filter hook input priority 0; }");
    for (int i = 0; i < nodes.size(); i++) {
      int group = FIRST_GROUP + i;
      nodes.get(i).launcher = List.of("setpriv", "--regid=" + group, "--clear-groups");
      nft("add rule inet loss out meta skgid %d ct mark set ct mark | %d".formatted(group, 1 << i));
    }
  }

  void start(Node node, int percent) throws IOException {
    String some = percent == 100 ? "" : "numgen random mod 100 < " + percent;
    nft(
        "add rule inet loss in ct mark & %d != 0 %s drop"
            .formatted(1 << nodes.indexOf(node), some));
  }

  void stop() throws IOException {
    nft("flush chain inet loss in");
  }

  private static void nft(String command) throws IOException {
    assertThat(new ProcessBuilder("nft", command).start().onExit().join().exitValue())
        .as(command)
        .isZero();
  }
}
