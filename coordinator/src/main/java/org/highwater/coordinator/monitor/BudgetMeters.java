package org.highwater.coordinator.monitor;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.DoubleConsumer;
import org.highwater.admission.decision.Capacity;
import org.highwater.core.budget.Budget;

/** How much room admission has left. */
final class BudgetMeters {
  private final MeterRegistry metrics;
  private final Map<Budget, DoubleConsumer> reserved = new EnumMap<>(Budget.class);

  BudgetMeters(MeterRegistry metrics) {
    this.metrics = metrics;
  }

  void sample(Capacity capacity) {
    for (Capacity.Use use : capacity.budgets()) {
      reserved
          .computeIfAbsent(use.budget(), this::gauge)
          .accept((double) use.reserved() / Math.max(1, use.limit()));
    }
  }

  private DoubleConsumer gauge(Budget budget) {
    return Gauges.settable(
        metrics,
        "highwater.budget.reserved.ratio",
        "The part of a budget that standing queries reserve, where it is fullest",
        "budget",
        budget.label());
  }
}
