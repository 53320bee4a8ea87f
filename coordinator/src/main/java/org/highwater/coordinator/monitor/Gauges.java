package org.highwater.coordinator.monitor;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.DoubleConsumer;

/** Gauges that show the value they were last given. */
final class Gauges {
  private static final class Value {
    volatile double latest;
  }

  private Gauges() {}

  static DoubleConsumer settable(
      MeterRegistry metrics, String name, String description, String... tags) {
    Value value = new Value();
    Gauge.builder(name, () -> value.latest).description(description).tags(tags).register(metrics);
    return latest -> value.latest = latest;
  }
}
