package org.highwater.lab.launch;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.highwater.lab.sites.DelayLine;
import org.highwater.lab.sites.Sites;
import org.highwater.wire.link.KernelSettings;

/**
 * A network namespace for each process, all wired to a router in one more, where cuts are firewall
 * rules. A cut drops packets silently and on their way, as a real one does, and never those of the
 * host. Deleting the namespaces undoes everything.
 *
 * <p>With sites, the router sends what passes from one to another through a {@link DelayLine}.
 *
 * <p>Addresses come from 127.0.0.0/8. The API is then on a local address, and a client that is
 * still retrying after the lab has gone cannot reach a stranger's machine.
 */
final class IsolatedNetwork {
  private static final Path NAMESPACES = Path.of("/run/netns");
  private static final String SETTINGS = "/proc/sys/net/ipv4/conf/";
  private static final int HOSTS_PER_BLOCK = 250;

  /** So a site is a /20. */
  private static final int BLOCKS_PER_SITE = 16;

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
  String address(int index, int site) {
    if (index >= BLOCKS_PER_SITE * HOSTS_PER_BLOCK) {
      throw new IllegalArgumentException(
          "an isolated lab has at most " + BLOCKS_PER_SITE * HOSTS_PER_BLOCK + " processes");
    }
    return subnet
        + "."
        + (firstBlock(site) + index / HOSTS_PER_BLOCK)
        + "."
        + (1 + index % HOSTS_PER_BLOCK);
  }

  private static int firstBlock(int site) {
    return BLOCKS_PER_SITE * (site + 1);
  }

  /** The same command inside the router's namespace. */
  List<String> enterRouter(List<String> command) throws IOException {
    return enter("router", command);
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

  void create(List<LabProcess> processes, Sites sites) throws IOException {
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
      String namespace = prefix + processes.get(i).name();
      links.append("netns add %s\n".formatted(namespace));
      links.append(
          "link add eth0 netns %s type veth peer name p%d netns %s\n"
              .formatted(namespace, i, router));
      routes.append(route("p" + i, requireNonNull(processes.get(i).address())));
    }
    Programs.run(links.toString(), ip(), "-batch", "-");

    inside(
        router,
        "echo 1 | tee %1$sall/forwarding %1$sall/route_localnet\n".formatted(SETTINGS)
            + "echo 0 | tee %1$sall/rp_filter %1$sdefault/rp_filter\n".formatted(SETTINGS)
            + batch(routes + routesBetween(sites, host)));
    Programs.run(attach(hostLink, host), "sh", "-e");
    for (int i = 0; i < processes.size(); i++) {
      inside(
          prefix + processes.get(i).name(),
          batch("link set lo up\naddr del 127.0.0.1/8 dev lo\naddr add 127.0.0.1/32 dev lo\n")
              + attach("eth0", requireNonNull(processes.get(i).address()))
              + (sites.areSeveral() ? kernelSettings() : ""));
    }
    heal();
  }

  /** Those that the package installs. A namespace may have BBR only if the host allows it. */
  private static String kernelSettings() {
    return KernelSettings.WANTED.stream()
        .map(
            each ->
                "echo '%s' >%s || true\n".formatted(each.value(), each.fileIn(KernelSettings.ROOT)))
        .collect(Collectors.joining());
  }

  /** Each path has a device and a routing table. What the device hands back is routed as usual. */
  private String routesBetween(Sites sites, String host) {
    StringBuilder commands = new StringBuilder();
    int table = 1_000;
    for (Sites.Path path : sites.paths()) {
      commands.append(
          """
          tuntap add %1$s mode tun vnet_hdr
          link set %1$s up txqueuelen 20000
          route add default dev %1$s table %2$d
          rule add pref 10 iif %1$s lookup main
          """
              .formatted(DelayLine.deviceOf(path), ++table));
      for (String from : prefixesOf(path.from(), sites, host)) {
        for (String to : prefixesOf(path.to(), sites, host)) {
          commands.append("rule add pref 20 from %s to %s lookup %d\n".formatted(from, to, table));
        }
      }
    }
    return commands.toString();
  }

  private List<String> prefixesOf(int site, Sites sites, String host) {
    String processes = subnet + "." + firstBlock(site) + ".0/20";
    return sites.clientsInLast() && site == sites.count() - 1
        ? List.of(processes, host)
        : List.of(processes);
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
