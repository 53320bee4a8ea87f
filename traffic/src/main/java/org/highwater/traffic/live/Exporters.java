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
  static final int MAX_STREAMS = 64;

  /** One silent for this long is taken to be gone, as after a restart from another port. */
  static final int GONE_AFTER_MS = 60_000;

  static final class Exporter {
    final ExportStream stream;
    long heardMs;

    /** A stream of nothing but options or counters is not waited for. */
    boolean carriesTraffic;

    private Exporter(ExportStream stream) {
      this.stream = stream;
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

  boolean anyCarriedTraffic() {
    return byId.values().stream().anyMatch(exporter -> exporter.carriesTraffic);
  }

  /** Whether there are exporters of traffic, and each has been heard at or after this time. */
  boolean allHeardSince(long sinceMs) {
    boolean any = false;
    for (Exporter exporter : byId.values()) {
      if (exporter.carriesTraffic && exporter.heardMs > sinceMs - GONE_AFTER_MS) {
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
