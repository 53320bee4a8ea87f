package org.highwater.coordinator.alert;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicLong;

/** The metrics of alerting. They move only on the leader. */
final class AlertMeters {
  final Counter sent;
  final Counter retries;
  final Counter skippedEpochs;
  final AtomicLong failingDestinations = new AtomicLong();

  AlertMeters(MeterRegistry metrics) {
    sent =
        Counter.builder("highwater.alerts.sent")
            .description("Alerts that a destination accepted, with repeats and renewals")
            .register(metrics);
    retries =
        Counter.builder("highwater.alerts.retries")
            .description("Requests to a destination that failed and will be made again")
            .register(metrics);
    skippedEpochs =
        Counter.builder("highwater.alerts.skipped.epochs")
            .description("Answers that passed retention before their alerts could be delivered")
            .register(metrics);
    Gauge.builder("highwater.alerts.failing.destinations", failingDestinations::get)
        .description("Destinations whose last request failed")
        .register(metrics);
  }
}
