package org.highwater.coordinator.monitor;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Supplier;
import org.highwater.coordinator.config.ApiKeyPair;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.link.CertificateExpiry;
import org.highwater.wire.tls.Credentials;

/** When this coordinator's certificates expire. It follows their files, as TLS does. */
public final class CertificateMeters {
  private CertificateMeters() {}

  public static void register(CoordinatorConfig config, MeterRegistry metrics) throws IOException {
    Credentials tls = config.tls();
    register("authority", tls.following(() -> PemFiles.earliestExpiry(tls.authority())), metrics);
    register(
        "coordinator", tls.following(() -> PemFiles.earliestExpiry(tls.certificate())), metrics);
    if (config.api().certificate() != null) {
      Supplier<ApiKeyPair> api = ApiKeyPair.following(config.api());
      register("api", () -> api.get().expires(), metrics);
    }
  }

  private static void register(String name, Supplier<Instant> expiry, MeterRegistry metrics) {
    CertificateExpiry.register(name, () -> expiry.get().getEpochSecond(), metrics);
  }
}
