package org.highwater.traffic.export;

import java.util.HashMap;
import java.util.Map;
import org.highwater.traffic.ipfix.DataRecord;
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
  static final int LONGEST_INTERVAL_MS = 3_600_000;

  /** Statements that are closer together are one round of options, which shows no interval. */
  static final int SHORTEST_INTERVAL_MS = 1_000;

  /** Chosen, not measured: two repeats may be lost. */
  private static final int MISSED_REPEATS = 3;

  private record Scope(int template, long values) {}

  private record Statement(long activeMs, long idleMs, long statedMs, long intervalMs) {}

  private final Map<Scope, Statement> statements = new HashMap<>();
  private long lastStatedMs;

  void learn(DataRecord options, long nowMs) {
    long activeMs = ms(options.value(Element.ACTIVE_TIMEOUT));
    long idleMs = ms(options.value(Element.IDLE_TIMEOUT));
    if (activeMs == 0 && idleMs == 0) {
      if (!options.has(Element.ACTIVE_TIMEOUT) || !options.has(Element.IDLE_TIMEOUT)) {
        return;
      }
      activeMs = ExportSink.NO_CACHE_MS;
      idleMs = ExportSink.NO_CACHE_MS;
    }
    Scope scope = new Scope(options.template().id, options.scope());
    if (statements.size() >= MAX_STATEMENTS && !statements.containsKey(scope)) {
      // The rest share one statement. There are no more of those than templates.
      scope = new Scope(options.template().id, 0);
    }
    Statement last = statements.get(scope);
    long intervalMs = last == null ? LONGEST_INTERVAL_MS : Math.abs(nowMs - last.statedMs());
    if (last != null && intervalMs < SHORTEST_INTERVAL_MS) {
      activeMs = Math.max(activeMs, last.activeMs());
      idleMs = Math.max(idleMs, last.idleMs());
      statements.put(scope, new Statement(activeMs, idleMs, last.statedMs(), last.intervalMs()));
    } else {
      statements.put(scope, new Statement(activeMs, idleMs, nowMs, intervalMs));
    }
    lastStatedMs = nowMs;
  }

  private static long ms(long seconds) {
    return 1000L * (seconds < 0 ? Integer.MAX_VALUE : Math.min(seconds, Integer.MAX_VALUE));
  }

  /** Tells the sink what holds after a datagram. */
  void report(Templates inForce, ExportSink sink) {
    statements
        .entrySet()
        .removeIf(each -> lapsed(each.getValue(), inForce.get(each.getKey().template())));
    long activeMs = 0;
    long idleMs = 0;
    for (Statement each : statements.values()) {
      activeMs = Math.max(activeMs, each.activeMs());
      idleMs = Math.max(idleMs, each.idleMs());
    }
    sink.timeouts(activeMs, idleMs);
  }

  /** See {@link ExportStream#timeoutRestatedByMs}. */
  long restatedByMs(long closeMs, long latestMs) {
    long byMs = Long.MIN_VALUE;
    for (Statement each : statements.values()) {
      long nextMs = each.statedMs() + each.intervalMs() + SHORTEST_INTERVAL_MS;
      if (each.statedMs() < closeMs + Math.max(each.activeMs(), each.idleMs())
          && nextMs <= latestMs) {
        byMs = Math.max(byMs, nextMs);
      }
    }
    return byMs;
  }

  private boolean lapsed(Statement statement, @Nullable Template template) {
    return template == null
        || !template.isOptions()
        || hasLapsed(lastStatedMs - statement.statedMs(), statement.intervalMs());
  }

  /**
   * Whether a statement that came at this interval is over, when others have gone on for so long.
   */
  static boolean hasLapsed(long unrepeatedMs, long intervalMs) {
    long patienceMs = Math.min(MISSED_REPEATS * intervalMs, LONGEST_INTERVAL_MS);
    return unrepeatedMs > Math.max(patienceMs, intervalMs);
  }
}
