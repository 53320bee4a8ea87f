package org.highwater.wire.link;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Consumer;

/** Counts the connections that a coordinator's ports close to keep their limits. */
public final class DroppedConnections {
  private DroppedConnections() {}

  /** Returns what takes the reason for each one at this port. */
  public static Consumer<String> of(String port, MeterRegistry metrics) {
    // Prometheus misses the first increase of a series that is new.
    counter(port, "no_room", metrics);
    return reason -> counter(port, reason, metrics).increment();
  }

  private static Counter counter(String port, String reason, MeterRegistry metrics) {
    return Counter.builder("highwater.connections.dropped")
        .description("Connections that a port closed to keep its limits, by reason")
        .tags("port", port, "reason", reason)
        .register(metrics);
  }
}
