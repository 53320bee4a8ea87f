package org.highwater.coordinator.api.stream;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicInteger;

/** What the streams of all event loops count. */
public record StreamMeters(
    AtomicInteger open,
    Counter events,
    Counter stalls,
    Counter diskReads,
    Counter dropped,
    Counter refused) {

  public static StreamMeters in(MeterRegistry metrics) {
    AtomicInteger open = new AtomicInteger();
    Gauge.builder("highwater.streams.open", open::get)
        .description("Open streams of answers")
        .register(metrics);
    return new StreamMeters(
        open,
        counter(metrics, "events", "Answers written to streams"),
        counter(metrics, "stalls", "Times that a stream waited for its client to read"),
        counter(metrics, "disk.reads", "Reads for streams too far behind to be served from memory"),
        counter(metrics, "dropped", "Streams ended here: past retention, or with a revoked token"),
        counter(metrics, "refused", "Streams refused because their token had too many open"));
  }

  private static Counter counter(MeterRegistry metrics, String name, String description) {
    return Counter.builder("highwater.streams." + name).description(description).register(metrics);
  }
}
