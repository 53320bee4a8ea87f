package org.highwater.lab.launch;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.catalog.Member;
import org.highwater.identity.AdminToken;
import org.highwater.lab.sites.Sites;
import org.highwater.lab.traffic.Workload;
import org.highwater.wire.config.Addresses;

/**
 * The files of a lab that spans many machines. It is prepared once and copied to each of them, to
 * any path; none of them writes to it. {@link Cluster#open} reads its token and API addresses.
 */
public final class FleetDirectory {
  private static final String BLUEPRINT = "fleet.json";

  private final LabDirectory directory;
  private final ClusterLayout blueprint;
  private final Workload workload;

  private FleetDirectory(LabDirectory directory, ClusterLayout blueprint, Workload workload) {
    this.directory = directory;
    this.blueprint = blueprint;
    this.workload = workload;
  }

  /**
   * @param addresses {@code host:port} each; a coordinator takes that port and the next three
   * @param sites none, their number, or the name of each coordinator's
   */
  public static FleetDirectory prepare(
      Path path,
      List<String> addresses,
      Roles roles,
      List<String> sites,
      Workload workload,
      double headroom,
      int retentionSeconds,
      int roundTripMs)
      throws IOException {
    List<Member> members = new ArrayList<>();
    for (String site : siteOfEach(addresses.size(), sites)) {
      members.add(member(members.size(), addresses.get(members.size()), roles).inSite(site));
    }
    List<Integer> ids = new SwitchTraffic.Generated(workload).switchIds();
    ClusterLayout blueprint =
        new ClusterLayout(
            members,
            JvmCommands.deviceSet(ids).toString(),
            AdminToken.generate(),
            headroom,
            retentionSeconds,
            roundTripMs);

    LabDirectory directory = LabDirectory.create(path);
    directory.clear();
    blueprint.issueCertificates(directory.tls());
    ClusterFile.writePrivately(directory.root().resolve(BLUEPRINT), blueprint);
    List<LabProcess> processes = new ArrayList<>();
    members.forEach(member -> processes.add(LabProcess.elsewhere(member)));
    processes.add(LabProcess.elsewhere(ids));
    new ClusterFile(blueprint.token(), workload.toString(), processes).write(directory.root());
    return new FleetDirectory(directory, blueprint, workload);
  }

  public static FleetDirectory open(Path path) throws IOException {
    LabDirectory directory = LabDirectory.at(path);
    byte[] json = Files.readAllBytes(directory.root().resolve(BLUEPRINT));
    return new FleetDirectory(
        directory,
        ClusterFile.JSON.readValue(json, ClusterLayout.class),
        Workload.parse(requireNonNull(ClusterFile.read(directory.root()).workload())));
  }

  public Workload workload() {
    return workload;
  }

  public List<Member> members() {
    return blueprint.members();
  }

  public double headroom() {
    return blueprint.headroom();
  }

  /** Where the plan is, if the fleet plays recorded reports. */
  public Path recording() {
    return directory.root().resolve("recording");
  }

  ClusterLayout blueprint() {
    return blueprint;
  }

  Path tls() {
    return directory.tls();
  }

  private static List<String> siteOfEach(int coordinators, List<String> sites) {
    if (sites.isEmpty()) {
      return Collections.nCopies(coordinators, Member.DEFAULT_SITE);
    }
    if (sites.size() == 1 && sites.getFirst().matches("[1-9][0-9]?")) {
      int count = Integer.parseInt(sites.getFirst());
      return IntStream.range(0, coordinators).mapToObj(i -> Sites.name(i % count)).toList();
    }
    if (sites.size() != coordinators || !sites.stream().allMatch(Member::isSiteName)) {
      throw new IllegalArgumentException(
          "--sites takes a number, or a name of letters, digits, dots and dashes for each of the %d coordinators"
              .formatted(coordinators));
    }
    return sites;
  }

  private static Member member(int index, String address, Roles roles) {
    InetSocketAddress parsed = Addresses.hostAndPort(address);
    String host = address.substring(0, address.lastIndexOf(':'));
    return ClusterLayout.member(index, host, parsed.getPort(), roles);
  }
}
