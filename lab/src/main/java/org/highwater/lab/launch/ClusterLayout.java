package org.highwater.lab.launch;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.TimeBudget;
import org.highwater.identity.AdminToken;
import org.highwater.identity.Authority;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/** What all of a cluster's processes must agree on, and the files that follow from it. */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
record ClusterLayout(
    List<Member> members,
    String switches,
    String token,
    double headroom,
    int retentionSeconds,
    int roundTripMs) {
  static final int PORTS_PER_COORDINATOR = 4;

  static String coordinatorName(int index) {
    return "coordinator-" + index;
  }

  /** Takes four ports in a row: API, log, peer and switches. */
  static Member member(int index, String host, int firstPort, Roles roles) {
    return new Member(
        coordinatorName(index),
        host + ":" + (firstPort + 1),
        host + ":" + (firstPort + 2),
        host + ":" + (firstPort + 3),
        "http://" + host + ":" + firstPort,
        roles.votes(index),
        roles.aggregates(index));
  }

  static String host(Member member) {
    return URI.create(member.api()).getHost();
  }

  /** Any switch of the lab can be given a router's samples, as coarse as routers commonly send. */
  private static final int MAX_SAMPLING_RATE = 65_536;

  /** Makes an authority, and a certificate for every node. */
  void issueCertificates(Path tls) throws IOException {
    Authority authority = Authority.create(tls);
    for (Member member : members) {
      authority.issueCoordinator(member.name(), List.of(host(member), "localhost"), tls);
    }
    DeviceSet.parse(switches).stream().boxed().toList().parallelStream()
        .forEach(
            id -> {
              try {
                authority.issueSwitch(id, MAX_SAMPLING_RATE, tls);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  /**
   * Writes one coordinator's configuration, and checks it as the coordinator will.
   *
   * @param listen the host that it binds to
   */
  void writeConfiguration(Path file, Member self, String listen, Path tls, Path dataDir)
      throws IOException {
    Map<String, Object> root = new LinkedHashMap<>();
    root.put("name", self.name());
    if (!self.site().equals(Member.DEFAULT_SITE)) {
      root.put("site", self.site());
    }
    root.put("data_dir", dataDir.toString());
    root.put(
        "tls",
        ordered(
            "authority", tls.resolve(Authority.CERTIFICATE_FILE).toString(),
            "certificate", tls.resolve(self.name() + ".pem").toString(),
            "key", tls.resolve(self.name() + ".key").toString()));
    root.put("listen", listen);
    root.put("coordinators", members.stream().map(ClusterLayout::describe).toList());
    root.put("switches", switches);
    root.put("admin_token_sha256", AdminToken.sha256(token));
    String api = listen + ":" + URI.create(self.api()).getPort();
    root.put("api", ordered("listen", api, "allow_plain_http", true));
    root.put("retention_seconds", retentionSeconds);
    root.put("admission", ordered("headroom", headroom));
    if (roundTripMs != TimeBudget.DEFAULT.roundTripMs()) {
      root.put("network", ordered("round_trip_ms", roundTripMs));
    }

    DumperOptions style = new DumperOptions();
    style.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
    Files.createDirectories(file.getParent());
    Files.writeString(file, new Yaml(style).dump(root));
    CoordinatorConfig.load(file);
  }

  List<ApiProbe> probes() {
    return members.stream().map(member -> new ApiProbe(member.api(), token)).toList();
  }

  private static Map<String, Object> describe(Member member) {
    return ordered(
        "name",
        member.name(),
        "log",
        member.logAddress(),
        "peer",
        member.peerAddress(),
        "switches",
        member.switchAddress(),
        "api",
        member.api(),
        "voter",
        member.voter(),
        "aggregator",
        member.aggregator());
  }

  private static Map<String, Object> ordered(Object... keysAndValues) {
    Map<String, Object> map = new LinkedHashMap<>();
    for (int i = 0; i < keysAndValues.length; i += 2) {
      map.put((String) keysAndValues[i], keysAndValues[i + 1]);
    }
    return map;
  }
}
