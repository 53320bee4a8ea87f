package org.highwater.coordinator.monitor;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.link.CertificateExpiry;

/**
 * When this coordinator's certificates expire. It reads them once, as TLS does, so a file that was
 * renewed without a restart still shows the old date.
 */
public final class CertificateMeters {
  private CertificateMeters() {}

  public static void register(CoordinatorConfig config, MeterRegistry metrics) throws IOException {
    register("authority", config.tls().authority(), metrics);
    register("coordinator", config.tls().certificate(), metrics);
    if (config.api().certificate() != null) {
      register("api", config.api().certificate(), metrics);
    }
  }

  private static void register(String name, Path file, MeterRegistry metrics) throws IOException {
    long seconds = PemFiles.earliestExpiry(file).getEpochSecond();
    CertificateExpiry.register(name, () -> seconds, metrics);
  }
}
