package org.highwater.traffic.live;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.highwater.traffic.export.ExportStream;
import org.highwater.traffic.export.StreamId;
import org.jspecify.annotations.Nullable;

/** The streams that a listener hears, and when it last heard each. */
final class Exporters {
  /** Chosen, not measured: a large router has a few streams for each of about 20 line cards. */
  static final int MAX_STREAMS = 64;

  /** One silent for this long is taken to be gone. It is four times the longest usual timeout. */
  static final int GONE_AFTER_MS = 60_000;

  static final class Exporter {
    final ExportStream stream;
    long heardMs;

    /** A stream of nothing but options or counters is not waited for. */
    boolean carriesTraffic;

    /** Packet samples are exported as they pass, so only flows need a known timeout. */
    boolean carriesFlows;

    /** Whether its options records have stated an active timeout. */
    boolean statedTimeout;

    /** Whether the detector has seen it apply an active timeout that can be waited for. */
    boolean showedTimeout;

    final ActiveTimeoutDetector detector = new ActiveTimeoutDetector();

    /** Whether it has been silent since its domain began to export from another port. */
    boolean superseded;

    private Exporter(ExportStream stream) {
      this.stream = stream;
    }

    private boolean isAwaitedAt(long timeMs) {
      return carriesTraffic && !superseded && heardMs > timeMs - GONE_AFTER_MS;
    }
  }

  private final Map<StreamId, Exporter> byId = new HashMap<>();
  private final Function<StreamId, ExportStream> newStream;

  Exporters(Function<StreamId, ExportStream> newStream) {
    this.newStream = newStream;
  }

  /** Null if it is new and there is no room for it. */
  @Nullable Exporter find(StreamId id, long nowMs) {
    Exporter exporter = byId.get(id);
    if (exporter == null && (byId.size() < MAX_STREAMS || evictGone(nowMs))) {
      exporter = new Exporter(newStream.apply(id));
      byId.put(id, exporter);
    }
    return exporter;
  }

  /**
   * Takes a new stream for the restart of any that differ from it only in their source port. One of
   * those that is alive after all is waited for again from its next datagram.
   */
  void supersedeOthers(StreamId successor) {
    byId.forEach((id, exporter) -> exporter.superseded |= id.differsOnlyInPort(successor));
  }

  /** A stream heard after this time that may hold a flow for any length of time; null if none. */
  @Nullable StreamId withUnknownTimeout(long afterMs) {
    for (Map.Entry<StreamId, Exporter> entry : byId.entrySet()) {
      Exporter each = entry.getValue();
      boolean counts = each.carriesFlows && !each.superseded;
      if (counts && each.heardMs > afterMs && !each.statedTimeout && !each.showedTimeout) {
        return entry.getKey();
      }
    }
    return null;
  }

  boolean anyCarriedTraffic() {
    return byId.values().stream().anyMatch(exporter -> exporter.carriesTraffic);
  }

  /** Whether there are exporters of traffic, and each has been heard at or after this time. */
  boolean allHeardSince(long sinceMs) {
    boolean any = false;
    for (Exporter exporter : byId.values()) {
      if (exporter.isAwaitedAt(sinceMs)) {
        if (exporter.heardMs < sinceMs) {
          return false;
        }
        any = true;
      }
    }
    return any;
  }

  private boolean evictGone(long nowMs) {
    Map.Entry<StreamId, Exporter> quietest =
        byId.entrySet().stream()
            .min(Comparator.comparingLong(entry -> entry.getValue().heardMs))
            .orElseThrow();
    return quietest.getValue().heardMs <= nowMs - GONE_AFTER_MS
        && byId.remove(quietest.getKey()) != null;
  }
}
