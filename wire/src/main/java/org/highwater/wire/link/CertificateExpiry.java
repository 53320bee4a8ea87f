package org.highwater.wire.link;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Supplier;

/** The metric that says when certificates expire. */
public final class CertificateExpiry {
  private CertificateExpiry() {}

  public static void register(String certificate, Supplier<Number> unixSeconds, MeterRegistry in) {
    Gauge.builder("highwater.certificate.expiry.timestamp.seconds", unixSeconds)
        .description(
            "When a certificate in use expires; for switches, the first of those connected")
        .tag("certificate", certificate)
        .register(in);
  }
}
