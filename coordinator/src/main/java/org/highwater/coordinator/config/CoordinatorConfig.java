package org.highwater.coordinator.config;

import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.highwater.admission.AdmissionSettings;
import org.highwater.aggregation.report.ReportPath;
import org.highwater.consensus.LogSettings;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.config.ConfigException;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.config.Setting;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.Serials;

/**
 * A coordinator's one configuration file. docs/reference/configuration.md describes every key.
 *
 * @param revokedSerials of certificates to refuse, beside those that the cluster has revoked
 * @param listen the host to bind the log, peer and switch ports to; null for each one's own host
 * @param coordinators the members that it knows, itself included. The file names only its own site
 * @param statedAggregators those of them that are aggregators by the file, and not by default
 * @param switches enrolled when the cluster is formed
 * @param adminTokenSha256 in hex: the token installed when the cluster is formed; may be null on a
 *     coordinator that only joins
 * @param retentionMegabytes 0 for no limit
 * @param historyMegabytes what admission may promise to series; 0 for a fifth of the disk
 */
public record CoordinatorConfig(
    String name,
    Path dataDir,
    Credentials tls,
    Set<BigInteger> revokedSerials,
    String listen,
    List<Member> coordinators,
    Set<String> statedAggregators,
    DeviceSet switches,
    String adminTokenSha256,
    ApiConfig api,
    int retentionSeconds,
    int retentionMegabytes,
    int historyMegabytes,
    AdmissionSettings admission) {

  /** Answers must outlive the minute in which they can still be revised. */
  private static final int MIN_RETENTION_SECONDS = 60;

  /**
   * @throws ConfigException with one line that gives the file and the position
   */
  public static CoordinatorConfig load(Path file) {
    Setting root =
        Setting.read(file)
            .allowing(
                "name",
                "site",
                "data_dir",
                "tls",
                "listen",
                "coordinators",
                "switches",
                "admin_token_sha256",
                "api",
                "retention_seconds",
                "retention_megabytes",
                "history_megabytes",
                "network",
                "admission");
    String name = name(root.get("name"));
    String site = root.get("site").or(Member.DEFAULT_SITE, CoordinatorConfig::name);
    List<Member> members =
        members(root.get("coordinators")).stream()
            .map(member -> member.name().equals(name) ? member.inSite(site) : member)
            .toList();
    if (members.stream().noneMatch(member -> member.name().equals(name))) {
      throw root.get("name").wrong("\"" + name + "\" is not among the coordinators");
    }
    Setting tls = root.get("tls").allowing("authority", "certificate", "key", "revoked");
    requireOwnCertificate(tls, name);
    return new CoordinatorConfig(
        name,
        dataDir(root.get("data_dir")),
        new Credentials(
            tls.get("authority").readableFile(),
            tls.get("certificate").readableFile(),
            tls.get("key").readableFile()),
        tls.get("revoked").or(Set.of(), CoordinatorConfig::serials),
        root.get("listen").or(null, Setting::text),
        members,
        root.get("coordinators").items().stream()
            .filter(item -> item.get("aggregator").or(false, Setting::flag))
            .map(item -> item.get("name").text())
            .collect(Collectors.toUnmodifiableSet()),
        root.get("switches")
            .or(DeviceSet.EMPTY, ids -> ids.parsed("ids such as 0-15,20", DeviceSet::parse)),
        root.get("admin_token_sha256").or(null, CoordinatorConfig::sha256),
        ApiConfig.read(root.get("api")),
        root.get("retention_seconds").integer(3600, MIN_RETENTION_SECONDS),
        root.get("retention_megabytes").integer(0, 0),
        root.get("history_megabytes").integer(0, 0),
        admission(root.get("admission"), timeBudget(root.get("network"))));
  }

  /** Reads only the list of coordinators, so the keys that the file names may be elsewhere. */
  public static List<Member> coordinatorsIn(Path file) {
    return members(Setting.read(file).get("coordinators"));
  }

  public Member self() {
    return coordinators.stream().filter(member -> member.name().equals(name)).findAny().get();
  }

  /**
   * The file's members, as successors of those. One that took no reports still takes none, unless
   * the file says so or nobody else would.
   */
  public List<Member> coordinatorsAfter(List<Member> saved) {
    Set<String> drained =
        saved.stream()
            .filter(old -> !old.aggregator() && !statedAggregators.contains(old.name()))
            .map(Member::name)
            .collect(Collectors.toSet());
    List<Member> next =
        coordinators.stream()
            .map(one -> drained.contains(one.name()) ? one.withoutReports() : one)
            .toList();
    Stream<Member> unlisted =
        saved.stream()
            .filter(
                old ->
                    next.stream()
                        .noneMatch(
                            one ->
                                one.name().equals(old.name())
                                    || one.logAddress().equals(old.logAddress())));
    return Stream.concat(next.stream(), unlisted).anyMatch(Member::aggregator)
        ? next
        : coordinators;
  }

  public Path storeDir() {
    return dataDir.resolve("store");
  }

  public Path historyDir() {
    return dataDir.resolve("history");
  }

  /** The budget for history. Answers may take half of a disk, and panes a quarter. */
  public long historyBytes() {
    return historyMegabytes > 0
        ? (long) historyMegabytes << 20
        : dataDir.toFile().getTotalSpace() / 5;
  }

  public Path reportsDir() {
    return dataDir.resolve("reports");
  }

  public LogSettings logSettings() {
    return new LogSettings(
        name, dataDir, Optional.ofNullable(listen), coordinators, tls, revokedSerials::contains);
  }

  /** Where to bind one of this coordinator's own {@code host:port} addresses. */
  public InetSocketAddress bindAddress(String address) {
    InetSocketAddress named = Addresses.hostAndPort(address);
    return Addresses.resolve(listen != null ? listen : named.getHostString(), named.getPort());
  }

  private static void requireOwnCertificate(Setting tls, String name) {
    Setting certificate = tls.get("certificate");
    Identity identity;
    try {
      identity = Identity.of(PemFiles.checked(tls.get("authority"), certificate, tls.get("key")));
    } catch (SSLPeerUnverifiedException e) {
      throw certificate.wrong(e.getMessage());
    }
    if (identity.role() != Identity.Role.COORDINATOR || !identity.name().equals(name)) {
      throw certificate.wrong(
          "belongs to " + identity.name() + ", and not to the coordinator " + name);
    }
  }

  private static Set<BigInteger> serials(Setting list) {
    return list.items().stream()
        .map(serial -> serial.parsed("a serial number in hex", Serials::parse))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static TimeBudget timeBudget(Setting network) {
    // observe_crashes has no effect. It is allowed so that files which set it still load.
    network.allowing("round_trip_ms", "link_bits_per_second", "observe_crashes");
    int roundTripMs = network.get("round_trip_ms").integer(TimeBudget.DEFAULT.roundTripMs(), 0);
    if (roundTripMs > TimeBudget.MAX_ROUND_TRIP_MS) {
      throw network
          .get("round_trip_ms")
          .wrong("the deadline cannot be kept beyond " + TimeBudget.MAX_ROUND_TRIP_MS + " ms");
    }
    double linkRate =
        network.get("link_bits_per_second").number(TimeBudget.DEFAULT.linkBitsPerSecond(), 1e6);
    return new TimeBudget(roundTripMs, (long) linkRate);
  }

  private static AdmissionSettings admission(Setting admission, TimeBudget timeBudget) {
    admission.allowing("headroom", "expected_load", "merge_reports_per_second", "trusted_switches");
    // An expected load keeps a quiet network from admitting more than its later traffic allows, and
    // covers a storm of a known size. That gain was not measured. It is off because only the
    // operator knows the figure, and a high one refuses queries that would fit. Set it if queries
    // come before the traffic. See "Envelopes on an idle network" in
    // journal/admission-cost-model.md, and journal/bugs/PF-6-envelopes-low-on-flow-exports.md.
    // Without it, 464 of 488 queries that were submitted idle were ok in traffic's third epoch.
    Setting load =
        admission.get("expected_load").allowing("total_bits_per_second", "busiest_bits_per_second");
    return new AdmissionSettings(
        admission.get("headroom").number(2, 1),
        new AdmissionSettings.ExpectedLoad(
            load.get("total_bits_per_second").number(0, 0),
            load.get("busiest_bits_per_second").number(0, 0)),
        (long)
            admission
                .get("merge_reports_per_second")
                .number(AdmissionSettings.DEFAULT_MERGE_REPORTS_PER_SECOND, 1),
        // A trusted switch is costed at its real traffic, and not at four times the next busiest,
        // so nothing is admitted that it cannot carry. That gain was not measured. None is trusted
        // by default, because one false message that is believed blocks admission. List a switch
        // that `highwater status` names, if its claim is true. See "False statistics messages" in
        // journal/hostile-input.md.
        admission
            .get("trusted_switches")
            .or(DeviceSet.EMPTY, ids -> ids.parsed("switch ids such as 0-15,20", DeviceSet::parse)),
        timeBudget,
        ReportPath.workerThreads());
  }

  private static List<Member> members(Setting list) {
    List<Member> members = new ArrayList<>();
    for (Setting item : list.items()) {
      item.allowing("name", "log", "peer", "switches", "api", "voter", "aggregator");
      String name = name(item.get("name"));
      if (members.stream().anyMatch(member -> member.name().equals(name))) {
        throw item.get("name").wrong("\"" + name + "\" is listed twice");
      }
      members.add(
          new Member(
              name,
              address(item.get("log")),
              address(item.get("peer")),
              address(item.get("switches")),
              item.get("api").parsed("a URL such as https://host:8400", Addresses::baseUrl),
              item.get("voter").or(true, Setting::flag),
              item.get("aggregator").or(true, Setting::flag)));
    }
    if (members.stream().noneMatch(Member::voter)) {
      throw list.wrong("at least one must be a voter");
    }
    if (members.stream().noneMatch(Member::aggregator)) {
      throw list.wrong("at least one must be an aggregator");
    }
    return List.copyOf(members);
  }

  /** Ratis takes its directory as a list, split at commas. */
  private static Path dataDir(Setting directory) {
    if (directory.location().toString().contains(",")) {
      throw directory.wrong("the log cannot be kept in a path with a comma");
    }
    if (Files.isRegularFile(directory.location())) {
      throw directory.wrong("is not a directory");
    }
    return directory.location();
  }

  private static String name(Setting name) {
    if (!name.text().matches("[\\w.-]{1,64}")) {
      throw name.wrong("expected up to 64 letters, digits, dots and dashes");
    }
    return name.text();
  }

  private static String address(Setting address) {
    address.parsed("host:port", Addresses::hostAndPort);
    return address.text();
  }

  private static String sha256(Setting hash) {
    if (!hash.text().matches("\\p{XDigit}{64}")) {
      throw hash.wrong("expected 64 hexadecimal digits: the token's SHA-256, not the token");
    }
    return hash.text().toLowerCase(Locale.ROOT);
  }
}
