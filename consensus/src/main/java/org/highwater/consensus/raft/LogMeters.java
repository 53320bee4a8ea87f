package org.highwater.consensus.raft;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import org.highwater.consensus.supervisor.RatisLog;

/** The log's counters. Its gauges are registered by {@link RatisLog}. */
public record LogMeters(
    Timer appends, Counter retries, Counter timeouts, Counter snapshotsSent, Counter restarts) {

  public static LogMeters in(MeterRegistry registry) {
    return new LogMeters(
        Timer.builder("highwater.log.append")
            .description("From a command's submission to its result")
            .publishPercentiles(0.5, 0.99)
            .register(registry),
        counter(registry, "retries", "Requests sent again after a failure or a change of leader"),
        counter(registry, "timeouts", "Requests given up, with their outcome unknown"),
        counter(registry, "snapshots.sent", "Snapshots sent to nodes that were too far behind"),
        counter(registry, "restarts", "Times the Raft server was stopped by a failure"));
  }

  private static Counter counter(MeterRegistry registry, String name, String description) {
    return Counter.builder("highwater.log." + name).description(description).register(registry);
  }
}
