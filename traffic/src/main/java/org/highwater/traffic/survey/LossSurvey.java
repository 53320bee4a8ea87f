package org.highwater.traffic.survey;

import java.util.HashMap;
import java.util.Map;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.ipfix.LossTotals;

/** How often a surveyed router states its totals of losses, and whether they rise. */
final class LossSurvey {
  /** As many as a switch follows. */
  private static final int MAX_SCOPES = 256;

  private record Scope(long domain, long values) {}

  private record Statement(LossTotals totals, long arrivedMs) {}

  private final Map<Scope, Statement> latest = new HashMap<>();

  // The longest that a total of unmetered packets, and one of unsent flows, has gone unrepeated.
  private long ofPacketsMs;
  private long ofFlowsMs;

  /** By domain and template, whether a record has followed. */
  private final Map<Scope, Boolean> announced = new HashMap<>();

  private boolean rose;

  void announce(StreamId id, int template) {
    if (announced.size() < MAX_SCOPES) {
      announced.putIfAbsent(new Scope(id.domain(), template), false);
    }
  }

  /** Comes before the statements of each datagram. */
  void heard(long nowMs) {
    for (Statement each : latest.values()) {
      if (each.totals().ofCachedFlows()) {
        ofFlowsMs = Math.max(ofFlowsMs, nowMs - each.arrivedMs());
      } else {
        ofPacketsMs = Math.max(ofPacketsMs, nowMs - each.arrivedMs());
      }
    }
  }

  void take(StreamId id, LossTotals totals, long nowMs) {
    announced.replace(new Scope(id.domain(), totals.template()), true);
    Scope scope = new Scope(id.domain(), totals.scope());
    if (latest.size() < MAX_SCOPES || latest.containsKey(scope)) {
      Statement before = latest.put(scope, new Statement(totals, nowMs));
      rose |= before != null && !before.totals().equals(totals);
    }
  }

  boolean rose() {
    return rose;
  }

  /** Whether an epoch cannot wait for the statement that covers it, if flows are held so long. */
  boolean areStatedSeldom(long holdMs) {
    return announced.containsValue(false)
        || Math.max(ofPacketsMs, ofFlowsMs == 0 ? 0 : ofFlowsMs + holdMs)
            > CollectorSettings.MAX_DELAY_MS;
  }
}
