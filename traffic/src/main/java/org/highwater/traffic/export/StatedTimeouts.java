package org.highwater.traffic.export;

import java.util.HashMap;
import java.util.Map;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.Template;
import org.highwater.traffic.ipfix.Templates;
import org.jspecify.annotations.Nullable;

/**
 * The timeouts that a stream has stated in options records. A router's monitors may each state
 * their own, so a statement holds until it is replaced, its template is withdrawn, or the router
 * has stopped repeating it while it goes on repeating others.
 */
final class StatedTimeouts {
  /** Chosen, not measured: more monitors than one line card has. They take about 25 kB. */
  private static final int MAX_STATEMENTS = 256;

  /** Options can be an hour apart, so this is the interval of one that has not been repeated. */
  private static final int LONGEST_INTERVAL_MS = 3_600_000;

  /** Statements that are closer together are one round of options, which shows no interval. */
  private static final int SHORTEST_INTERVAL_MS = 1_000;

  /** Chosen, not measured: two repeats may be lost. */
  private static final int MISSED_REPEATS = 3;

  private record Scope(int template, long values) {}

  private record Statement(long longestMs, boolean active, long statedMs, long intervalMs) {}

  private final Map<Scope, Statement> statements = new HashMap<>();
  private long lastStatedMs;

  void learn(int templateId, Template options, byte[] bytes, int at, long nowMs) {
    long active = options.value(Element.ACTIVE_TIMEOUT, bytes, at);
    long seconds = Math.max(active, options.value(Element.IDLE_TIMEOUT, bytes, at));
    if (seconds <= 0) {
      return;
    }
    Scope scope = new Scope(templateId, options.scope(bytes, at));
    if (statements.size() >= MAX_STATEMENTS && !statements.containsKey(scope)) {
      // The rest share one statement. There are no more of those than templates.
      scope = new Scope(templateId, 0);
    }
    long longestMs = 1000 * Math.min(seconds, Integer.MAX_VALUE);
    Statement last = statements.get(scope);
    long intervalMs = last == null ? LONGEST_INTERVAL_MS : Math.abs(nowMs - last.statedMs());
    if (last != null && intervalMs < SHORTEST_INTERVAL_MS) {
      longestMs = Math.max(longestMs, last.longestMs());
      statements.put(
          scope, new Statement(longestMs, active > 0, last.statedMs(), last.intervalMs()));
    } else {
      statements.put(scope, new Statement(longestMs, active > 0, nowMs, intervalMs));
    }
    lastStatedMs = nowMs;
  }

  /** Tells the sink what holds after a datagram. */
  void report(Templates inForce, ExportSink sink) {
    statements
        .entrySet()
        .removeIf(each -> lapsed(each.getValue(), inForce.get(each.getKey().template())));
    long longestMs = 0;
    boolean active = false;
    for (Statement each : statements.values()) {
      longestMs = Math.max(longestMs, each.longestMs());
      active |= each.active();
    }
    sink.timeout(longestMs, active);
  }

  /** See {@link ExportStream#timeoutRestatedByMs}. */
  long restatedByMs(long closeMs, long latestMs) {
    long byMs = Long.MIN_VALUE;
    for (Statement each : statements.values()) {
      long nextMs = each.statedMs() + each.intervalMs() + SHORTEST_INTERVAL_MS;
      if (each.statedMs() < closeMs + each.longestMs() && nextMs <= latestMs) {
        byMs = Math.max(byMs, nextMs);
      }
    }
    return byMs;
  }

  private boolean lapsed(Statement statement, @Nullable Template template) {
    long patienceMs = Math.min(MISSED_REPEATS * statement.intervalMs(), LONGEST_INTERVAL_MS);
    return template == null
        || !template.isOptions()
        || lastStatedMs - statement.statedMs() > Math.max(patienceMs, statement.intervalMs());
  }
}
