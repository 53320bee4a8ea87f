package org.highwater.traffic.collector;

import java.time.Instant;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;

/**
 * Tells the operator which epochs were reported on the word of {@code sampling_rate}, once the
 * router has stated another rate. Nothing could show that sooner, and their answers stand: see
 * journal/bugs/G-231-stale-rate-before-first-options.md.
 */
final class BelievedRate {
  private final Router router;
  private final long startMs;
  private boolean hasRunBefore;
  private long firstComplete = Long.MAX_VALUE;
  private long lastComplete = Long.MIN_VALUE;
  private long refutedMs = Long.MIN_VALUE;

  BelievedRate(Router router, long startMs) {
    this.router = router;
    this.startMs = startMs;
  }

  void followsAnEarlierRun() {
    hasRunBefore = true;
  }

  void completed(long epoch) {
    firstComplete = Math.min(firstComplete, epoch);
    lastComplete = epoch;
  }

  /**
   * @param confirmedMs when the router last stated the configured rate, or 0 if not in this run
   */
  void refuted(Object by, long confirmedMs, long nowMs) {
    if (confirmedMs <= refutedMs) {
      // Epochs since the last refutation did not rest on the setting.
      return;
    }
    refutedMs = nowMs;
    long first = Math.max(firstComplete, Epochs.at(confirmedMs));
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
