package org.highwater.lab.launch;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * A network namespace for each process, all wired to a router in one more, where cuts are firewall
 * rules. A cut drops packets silently and on their way, as a real one does, and never those of the
 * host. Deleting the namespaces undoes everything.
 *
 * <p>Addresses come from 127.0.0.0/8. The API is then on a local address, and a client that is
 * still retrying after the lab has gone cannot reach a stranger's machine.
 */
final class IsolatedNetwork {
  private static final Path NAMESPACES = Path.of("/run/netns");
  private static final String SETTINGS = "/proc/sys/net/ipv4/conf/";
  private static final int HOSTS_PER_BLOCK = 250;

  private final String prefix;
  private final String router;
  private final String subnet;
  private final String gateway;
  private final String hostLink;

  IsolatedNetwork(PortBlock slot) {
    prefix = "highwater-" + slot.number() + "-";
    router = prefix + "router";
    subnet = "127." + (100 + slot.number());
    gateway = subnet + ".0.254";
    hostLink = "highwater" + slot.number();
  }

  /** The address of the process at this position in the list given to {@link #create}. */
  String address(int index) {
    return subnet + "." + (1 + index / HOSTS_PER_BLOCK) + "." + (1 + index % HOSTS_PER_BLOCK);
  }

  /** The same command inside a process's namespace. It keeps its pid. */
  List<String> enter(String process, List<String> command) throws IOException {
    List<String> entered = new ArrayList<>(List.of(ip(), "netns", "exec", prefix + process));
    entered.addAll(command);
    return entered;
  }

  boolean exists() {
    return Files.exists(NAMESPACES.resolve(router));
  }

  void create(List<String> processes) throws IOException {
    nft();
    delete();
    try {
      Programs.run("", ip(), "netns", "add", router);
    } catch (IOException e) {
      throw new IOException("isolation needs root: " + e.getMessage(), e);
    }
    String host = subnet + ".0.1";
    StringBuilder links = new StringBuilder();
    StringBuilder routes = new StringBuilder();
    links.append("link add %s type veth peer name host netns %s\n".formatted(hostLink, router));
    routes.append(route("host", host));
    for (int i = 0; i < processes.size(); i++) {
      String namespace = prefix + processes.get(i);
      links.append("netns add %s\n".formatted(namespace));
      links.append(
          "link add eth0 netns %s type veth peer name p%d netns %s\n"
              .formatted(namespace, i, router));
      routes.append(route("p" + i, address(i)));
    }
    Programs.run(links.toString(), ip(), "-batch", "-");

    inside(
        router,
        "echo 1 | tee %1$sall/forwarding %1$sall/route_localnet\n".formatted(SETTINGS)
            + batch(routes.toString()));
    Programs.run(attach(hostLink, host), "sh", "-e");
    for (int i = 0; i < processes.size(); i++) {
      inside(
          prefix + processes.get(i),
          batch("link set lo up\naddr del 127.0.0.1/8 dev lo\naddr add 127.0.0.1/32 dev lo\n")
              + attach("eth0", address(i)));
    }
    heal();
  }

  /** Adds to the cuts in force. One way, the side still hears the rest. */
  void cut(Collection<String> side, Collection<String> rest, boolean oneWay) throws IOException {
    if (side.isEmpty() || rest.isEmpty()) {
      return;
    }
    rules(drop(side, rest) + (oneWay ? "" : drop(rest, side)));
  }

  /** Drops this share of the packets between two groups, at random, until {@link #heal}. */
  void lose(Collection<String> side, Collection<String> rest, int percent) throws IOException {
    String some = " numgen random mod 100 < " + percent + " drop\n";
    rules((drop(side, rest) + drop(rest, side)).replace(" drop\n", some));
  }

  /** Queues what is sent to the process at this position, for up to a second. */
  void throttle(int index, int kilobitsPerSecond) throws IOException {
    inside(
        router,
        "%s qdisc replace dev p%d root tbf rate %dkbit burst 32k latency 1s\n"
            .formatted(tc(), index, kilobitsPerSecond));
  }

  void unthrottle(int index) throws IOException {
    inside(router, "%s qdisc del dev p%d root\n".formatted(tc(), index));
  }

  void heal() throws IOException {
    rules(
        """
        add table ip lab
        add chain ip lab cuts { type filter hook forward priority 0; }
        flush chain ip lab cuts
        """);
  }

  void delete() throws IOException {
    if (!Files.isDirectory(NAMESPACES)) {
      return;
    }
    StringBuilder commands = new StringBuilder();
    // The kernel clears a deleted namespace later, and the next lab may want this name at once.
    if (exists() && Files.exists(Path.of(SETTINGS, hostLink))) {
      commands.append("link del " + hostLink + "\n");
    }
    try (DirectoryStream<Path> names = Files.newDirectoryStream(NAMESPACES, prefix + "*")) {
      names.forEach(name -> commands.append("netns del " + name.getFileName() + "\n"));
    }
    if (!commands.isEmpty()) {
      Programs.run(commands.toString(), ip(), "-force", "-batch", "-");
    }
  }

  private String route(String link, String address) {
    return """
        addr add %3$s/32 dev %1$s scope link
        link set %1$s up
        route add %2$s/32 dev %1$s
        """
        .formatted(link, address, gateway);
  }

  /** The routes are in the local table, to come before the one that keeps all of 127/8 at home. */
  private String attach(String link, String address) throws IOException {
    return "echo 1 >%s%s/route_localnet\n".formatted(SETTINGS, link)
        + batch(
            """
            addr add %2$s/32 dev %1$s scope link
            link set %1$s up
            route add %4$s/32 dev %1$s table local
            route add %3$s.0.0/16 via %4$s dev %1$s src %2$s table local
            """
                .formatted(link, address, subnet, gateway));
  }

  private static String drop(Collection<String> from, Collection<String> to) {
    return "add rule ip lab cuts ip saddr { %s } ip daddr { %s } drop\n"
        .formatted(String.join(", ", from), String.join(", ", to));
  }

  private static String batch(String commands) throws IOException {
    return ip() + " -batch - <<END\n" + commands + "END\n";
  }

  private void rules(String script) throws IOException {
    Programs.run(script, ip(), "netns", "exec", router, nft(), "-f", "-");
  }

  private static void inside(String namespace, String script) throws IOException {
    Programs.run(script, ip(), "netns", "exec", namespace, "sh", "-e");
  }

  private static String ip() throws IOException {
    return Programs.locate("ip").orElseThrow(() -> new IOException("isolation needs iproute2"));
  }

  private static String tc() throws IOException {
    return Programs.locate("tc").orElseThrow(() -> new IOException("a slow link needs tc"));
  }

  private static String nft() throws IOException {
    return Programs.locate("nft").orElseThrow(() -> new IOException("isolation needs nftables"));
  }
}
