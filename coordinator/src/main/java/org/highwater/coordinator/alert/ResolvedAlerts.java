package org.highwater.coordinator.alert;

import java.util.LinkedHashMap;
import java.util.List;

/**
 * The resolved alerts that an Alertmanager is told of again. It keeps alerts only in memory, so its
 * documentation asks clients to repeat a resolved one for five minutes. A new leader repeats none,
 * which is safe: a lease that nobody renews ends within the same five minutes.
 */
final class ResolvedAlerts {
  private static final long REPEAT_FOR_MS = 5 * 60_000;

  /** Bounds the memory. Beyond ten full requests, the oldest are not repeated. */
  private static final int MAX_ALERTS = 10 * DeliveryQueue.BATCH_ALERTS;

  private record Subject(long rule, String subject) {
    static Subject of(Alert alert) {
      return new Subject(alert.rule().getNumber(), alert.subject());
    }
  }

  private record Sent(Alert alert, long firstMs, long lastMs) {}

  private final LinkedHashMap<Subject, Sent> sent = new LinkedHashMap<>();

  /**
   * Notes a request's news, whether or not the request will succeed. An alert that fires again ends
   * the repeats, which would otherwise resolve it.
   */
  void note(List<Alert> news, long nowMs) {
    for (Alert alert : news) {
      sent.remove(Subject.of(alert));
      if (!alert.firing()) {
        sent.put(Subject.of(alert), new Sent(alert, nowMs, nowMs));
      }
      if (sent.size() > MAX_ALERTS) {
        sent.pollFirstEntry();
      }
    }
  }

  List<Alert> due(long nowMs, int room) {
    sent.values().removeIf(one -> nowMs - one.firstMs() > REPEAT_FOR_MS);
    return sent.values().stream()
        .filter(one -> nowMs - one.lastMs() >= RuleOutbox.RENEW_MS)
        .limit(Math.max(0, room))
        .map(Sent::alert)
        .toList();
  }

  void repeated(List<Alert> alerts, long nowMs) {
    for (Alert alert : alerts) {
      sent.computeIfPresent(
          Subject.of(alert), (subject, one) -> new Sent(one.alert(), one.firstMs(), nowMs));
    }
  }
}
