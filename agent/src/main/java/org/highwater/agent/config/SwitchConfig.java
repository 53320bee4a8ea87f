package org.highwater.agent.config;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.catalog.Member;
import org.highwater.traffic.SourceOptions;
import org.highwater.traffic.Sources;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.config.ConfigException;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.config.Setting;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.Serials;

/**
 * One switch of a configuration file. docs/reference/switch-configuration.md describes every key.
 *
 * @param id the one in its certificate
 * @param maxSamplingRate the one in its certificate
 * @param source as {@link org.highwater.traffic.Sources#open} takes it
 */
public record SwitchConfig(
    int id,
    int maxSamplingRate,
    Credentials tls,
    List<String> coordinators,
    Optional<String> site,
    String source,
    SourceOptions options,
    List<BigInteger> revokedSerials) {

  /** The keys of {@code source}. */
  public static final List<String> SOURCE_KEYS =
      Stream.concat(
              Stream.of(
                  "from",
                  "shift_ms",
                  "edge_interfaces",
                  "core_interfaces",
                  "exporters",
                  "streams",
                  "families",
                  "export_delay_ms",
                  "trust_silence",
                  "sampling_rate",
                  "active_timeout_ms",
                  "repeats_flow_start",
                  "max_packet_bytes",
                  "buffer_megabytes",
                  "queue_records"),
              Stream.of(StatedFact.values()).map(StatedFact::key))
          .toList();

  /**
   * The file's one switch, or one for each of its {@code routers}.
   *
   * @throws ConfigException with one line that gives the file and the position
   */
  public static List<SwitchConfig> load(Path file) {
    Setting root = Setting.read(file).allowing("tls", "coordinators", "site", "source", "routers");
    Setting tls = root.get("tls");
    List<Setting> addresses = root.get("coordinators").items();
    if (addresses.isEmpty()) {
      throw root.get("coordinators").wrong("name at least one");
    }
    addresses.forEach(address -> address.parsed("host:port", Addresses::hostAndPort));
    Setting source =
        RemovedKeys.refuseIn(root.get("source")).allowing(SOURCE_KEYS.toArray(String[]::new));
    if (!root.get("routers").isPresent()) {
      return List.of(one(root, tls.allowing("authority", "certificate", "key", "revoked"), source));
    }
    tls.allowing("authority", "revoked");
    String[] routerKeys =
        Stream.concat(Stream.of("certificate", "key"), SOURCE_KEYS.stream()).toArray(String[]::new);
    Map<Integer, SwitchConfig> byId = new LinkedHashMap<>();
    for (Setting router : root.get("routers").items()) {
      SwitchConfig config = one(root, RemovedKeys.refuseIn(router).allowing(routerKeys), router);
      if (byId.put(config.id(), config) != null) {
        throw router.get("certificate").wrong("switch " + config.id() + " is given twice");
      }
    }
    if (byId.isEmpty()) {
      throw root.get("routers").wrong("name at least one");
    }
    return List.copyOf(byId.values());
  }

  /**
   * @param own the settings that take the place of those under {@code source}
   */
  private static SwitchConfig one(Setting root, Setting credentials, Setting own) {
    Function<String, Setting> source =
        key -> own.get(key).isPresent() ? own.get(key) : root.get("source").get(key);
    SourceOptions options = checkedOptions(source, own);
    Setting from = source.apply("from");
    boolean isFile = !from.text().equals("-") && !from.text().contains("://");
    Identity identity = identity(credentials.get("certificate"));
    if (identity.isStandbyCollector()) {
      checkForStandby(from);
    }
    PemFiles.checked(
        root.get("tls").get("authority"), credentials.get("certificate"), credentials.get("key"));
    return new SwitchConfig(
        identity.switchId(),
        identity.maxSamplingRate(),
        new Credentials(
            root.get("tls").get("authority").readableFile(),
            credentials.get("certificate").readableFile(),
            credentials.get("key").readableFile()),
        texts(root.get("coordinators")),
        root.get("site").or(Optional.empty(), SwitchConfig::site),
        isFile ? from.readableFile().toString() : from.text(),
        options,
        root.get("tls").get("revoked").or(List.of(), SwitchConfig::serials));
  }

  /** Throws {@link ConfigException} if no switch could start with these keys of {@code source}. */
  public static void checkSource(Setting source) {
    checkedOptions(RemovedKeys.refuseIn(source)::get, source);
  }

  /**
   * Either collector's report may count, so each must know when it lacks some of the traffic. A
   * listener does, by the exports' sequence numbers. A capture of an idle link does not.
   */
  public static void checkForStandby(Setting from) {
    if (!from.text().matches("(sflow|ipfix|netflow)://.*")) {
      throw from.wrong("a standby collector needs sflow://, ipfix:// or netflow://");
    }
  }

  private static SourceOptions checkedOptions(Function<String, Setting> source, Setting blamed) {
    try {
      SourceOptions options = options(source);
      Sources.check(source.apply("from").text(), options);
      return options;
    } catch (ConfigException placed) {
      throw placed;
    } catch (IllegalArgumentException e) {
      throw blamed.wrong(e.getMessage());
    }
  }

  private static Optional<String> site(Setting name) {
    if (!Member.isSiteName(name.text())) {
      throw name.wrong("expected up to 64 letters, digits, dots and dashes");
    }
    return Optional.of(name.text());
  }

  private static List<BigInteger> serials(Setting list) {
    return list.items().stream()
        .map(serial -> serial.parsed("a serial number in hex", Serials::parse))
        .toList();
  }

  private static Identity identity(Setting certificate) {
    try (InputStream pem = Files.newInputStream(certificate.readableFile())) {
      X509Certificate parsed =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
      Identity identity = Identity.of(parsed);
      if (identity.role() != Identity.Role.SWITCH) {
        throw certificate.wrong("belongs to the coordinator " + identity.name());
      }
      parsed.checkValidity();
      return identity;
    } catch (IOException | CertificateException e) {
      throw certificate.wrong("not a valid certificate: " + e.getMessage());
    }
  }

  private static SourceOptions options(Function<String, Setting> source) {
    SourceOptions.Exports usual = SourceOptions.Exports.DEFAULTS;
    return new SourceOptions(
        source.apply("shift_ms").or(0L, shift -> shift.parsed("a whole number", Long::parseLong)),
        source.apply("edge_interfaces").or(List.of(), SwitchConfig::edgeInterfaces),
        source.apply("core_interfaces").or(null, SwitchConfig::coreInterfaces),
        source.apply("export_delay_ms").or(null, delay -> delay.integer(0, 0)),
        source.apply("queue_records").integer(SourceOptions.DEFAULT_QUEUE_RECORDS, 0),
        new SourceOptions.Exports(
            texts(source.apply("exporters")),

            // On, an epoch waits until 29 s after its close for a silent exporter, and not just 3 s
            // beyond a fixed delay, so an idle one reaches a revision. The gain was not measured.
            // It is off because a dead exporter is then given up that much later. Turn it on for
            // sFlow, or with export_delay_ms, if the exporter is often idle. See
            // journal/bugs/I-3-stalled-writer-read-as-idle.md.
            source.apply("trust_silence").or(false, Setting::flag),
            source.apply("sampling_rate").integer(0, 0),
            source.apply("active_timeout_ms").integer(0, 0),
            // On, a router that keeps a flow's first start time in all its records counts, where
            // its long flows would keep it missing. That gain was not measured. It is off because
            // other routers gain nothing, and it takes up to 20 MB, a lookup for each record and
            // one more timeout after a start or a loss. Turn it on for such a router, as Junos may
            // be. See journal/bugs/I-11-repeated-flow-start.md.
            source.apply("repeats_flow_start").or(false, Setting::flag),
            source.apply("max_packet_bytes").integer(usual.maxPacketBytes(), 0),
            source.apply("buffer_megabytes").integer(usual.bufferMegabytes(), 0),
            source.apply("streams").integer(0, 0),
            source.apply("families").or(false, SwitchConfig::isIpv4Only),
            Stream.of(StatedFact.values())
                .filter(fact -> source.apply(fact.key()).or(false, Setting::flag))
                .collect(Collectors.toSet())));
  }

  private static List<String> texts(Setting list) {
    return list.or(List.of(), present -> present.items().stream().map(Setting::text).toList());
  }

  private static boolean isIpv4Only(Setting families) {
    List<String> names = texts(families);
    if (names.isEmpty() || !List.of("ipv4", "ipv6").containsAll(names)) {
      throw families.wrong("must list ipv4, ipv6 or both");
    }
    return !names.contains("ipv6");
  }

  private static List<String> edgeInterfaces(Setting edges) {
    if (!edges.isList() && !edges.text().equals("all")) {
      throw edges.wrong("expected a list, or all");
    }
    return edges.isList() ? texts(edges) : SourceOptions.ALL_INTERFACES;
  }

  private static List<Long> coreInterfaces(Setting list) {
    if (!list.isList() && list.text().equals("none")) {
      return List.of();
    }
    return list.items().stream().map(each -> each.parsed("an ifIndex", Long::valueOf)).toList();
  }
}
