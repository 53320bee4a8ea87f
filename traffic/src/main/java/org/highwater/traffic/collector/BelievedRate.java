package org.highwater.traffic.collector;

import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;

/**
 * Tells the operator which epochs were reported on the word of {@code sampling_rate}, once the
 * router has stated another rate. Nothing could show that sooner, and their answers stand: see
 * journal/bugs/G-231-stale-rate-before-first-options.md.
 */
final class BelievedRate {
  /** An epoch is complete only if its rate was stated after its close, so few can be in doubt. */
  private static final int KEPT_EPOCHS = 64;

  private final Router router;
  private final long startMs;
  private boolean hasRunBefore;
  private long firstComplete = Long.MAX_VALUE;
  private long lastComplete = Long.MIN_VALUE;
  private boolean hasNamedAll;

  /** For the latest complete epochs, the time until which their counts rest on the rate. */
  private final NavigableMap<Long, Long> sampledUntilMs = new TreeMap<>();

  BelievedRate(Router router, long startMs) {
    this.router = router;
    this.startMs = startMs;
  }

  void followsAnEarlierRun() {
    hasRunBefore = true;
  }

  /**
   * @param latestEndMs of the flows that reach into it
   */
  void completed(long epoch, long latestEndMs) {
    firstComplete = Math.min(firstComplete, epoch);
    lastComplete = epoch;
    sampledUntilMs.put(epoch, Math.max(latestEndMs, Epochs.closeMs(epoch)));
    sampledUntilMs.headMap(epoch - KEPT_EPOCHS).clear();
  }

  /**
   * @param confirmedMs when the router last stated the configured rate, or 0 if not in this run
   */
  void refuted(Object by, long confirmedMs, long nowMs) {
    if (confirmedMs == 0 && hasNamedAll) {
      // Epochs since then did not rest on the setting alone.
      return;
    }
    hasNamedAll |= confirmedMs == 0;
    long first =
        confirmedMs == 0
            ? firstComplete
            : sampledUntilMs.entrySet().stream()
                .filter(each -> each.getValue() > confirmedMs)
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    String epochs =
        first > lastComplete
            ? ""
            : "epochs %d to %d (%s to %s)"
                .formatted(
                    first,
                    lastComplete,
                    Instant.ofEpochMilli(Epochs.startMs(first)),
                    Instant.ofEpochMilli(Epochs.closeMs(lastComplete)));
    if (hasRunBefore && confirmedMs == 0) {
      epochs +=
          (epochs.isEmpty() ? "" : " and ")
              + "earlier runs, before "
              + Instant.ofEpochMilli(startMs);
    }
    if (!epochs.isEmpty()) {
      router.counters.add(Counter.SAMPLING_RATE_REFUTED);
      router.log.noteAtOnce(
          Counter.EXPORTER_RATE_CHANGES,
          nowMs,
          "%s: answers may be scaled wrongly in %s, since the router contradicts sampling_rate: %d. Correct or remove it"
              .formatted(by, epochs, router.settings.samplingRate()));
    }
  }
}
