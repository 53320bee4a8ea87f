package org.highwater.agent.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.highwater.traffic.SourceOptions;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.config.ConfigException;
import org.highwater.wire.config.Setting;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;

/**
 * A switch's one configuration file. docs/reference/switch-configuration.md describes every key.
 *
 * @param id the one in its certificate
 * @param source as {@link org.highwater.traffic.Sources#open} takes it
 */
public record SwitchConfig(
    int id, Credentials tls, List<String> coordinators, String source, SourceOptions options) {

  /**
   * @throws ConfigException with one line that gives the file and the position
   */
  public static SwitchConfig load(Path file) {
    Setting root = Setting.read(file).allowing("tls", "coordinators", "source");
    Setting tls = root.get("tls").allowing("authority", "certificate", "key");
    List<Setting> coordinators = root.get("coordinators").items();
    if (coordinators.isEmpty()) {
      throw root.get("coordinators").wrong("name at least one");
    }
    coordinators.forEach(address -> address.parsed("host:port", Addresses::hostAndPort));
    SourceOptions options = options(root.get("source"));
    Setting from = root.get("source").get("from");
    boolean isFile = !from.text().equals("-") && !from.text().contains("://");
    return new SwitchConfig(
        id(tls.get("certificate")),
        new Credentials(
            tls.get("authority").readableFile(),
            tls.get("certificate").readableFile(),
            tls.get("key").readableFile()),
        coordinators.stream().map(Setting::text).toList(),
        isFile ? from.readableFile().toString() : from.text(),
        options);
  }

  private static int id(Setting certificate) {
    try (InputStream pem = Files.newInputStream(certificate.readableFile())) {
      X509Certificate parsed =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
      Identity identity = Identity.of(parsed);
      if (identity.role() != Identity.Role.SWITCH) {
        throw certificate.wrong("belongs to the coordinator " + identity.name());
      }
      parsed.checkValidity();
      return identity.switchId();
    } catch (IOException | CertificateException e) {
      throw certificate.wrong("not a valid certificate: " + e.getMessage());
    }
  }

  private static SourceOptions options(Setting source) {
    source.allowing(
        "from",
        "shift_ms",
        "edge_interfaces",
        "exporters",
        "export_delay_ms",
        "stamp_by_arrival",
        "trust_silence",
        "sampling_rate",
        "queue_records");
    try {
      return new SourceOptions(
          source.get("shift_ms").or(0L, shift -> shift.parsed("a whole number", Long::parseLong)),
          texts(source.get("edge_interfaces")),
          texts(source.get("exporters")),
          source.get("export_delay_ms").or(null, delay -> delay.integer(0, 0)),
          source.get("stamp_by_arrival").or(false, Setting::flag),
          source.get("trust_silence").or(false, Setting::flag),
          source.get("sampling_rate").integer(0, 0),
          source.get("queue_records").integer(SourceOptions.DEFAULT_QUEUE_RECORDS, 0));
    } catch (ConfigException placed) {
      throw placed;
    } catch (IllegalArgumentException e) {
      throw source.wrong(e.getMessage());
    }
  }

  private static List<String> texts(Setting list) {
    return list.or(List.of(), present -> present.items().stream().map(Setting::text).toList());
  }
}
