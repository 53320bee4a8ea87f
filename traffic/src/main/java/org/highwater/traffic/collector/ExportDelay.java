package org.highwater.traffic.collector;

import java.util.function.LongSupplier;
import org.highwater.core.time.Epochs;

/** How long a listener waits after an epoch's close, for its records and for a silent stream. */
final class ExportDelay {
  /**
   * How long after the longest export delay a silent exporter is still waited for. One second was
   * too little for softflowd, which speaks every 2 s.
   */
  static final int SILENCE_GRACE_MS = 3_000;

  /** No epoch is waited for longer, which leaves a second for its report to get into a revision. */
  static final int LONGEST_WAIT_MS = Epochs.LATE_EXPORT_MS - 1_000;

  /** With one flow and a timeout of 10 s, softflowd speaks every 12 s. */
  private static final int QUIET_GRACE_MS = 12_000;

  /**
   * A record that was slow after a silence may show a stall and not a habit, so it raises the delay
   * only for so long. Chosen, not measured: ten minutes.
   */
  static final int RAISED_MS = 600_000;

  private final CollectorSettings settings;
  private long delayMs;
  private long raisedUntilMs;

  ExportDelay(CollectorSettings settings) {
    this.settings = settings;
    delayMs = settings.delayMs();
  }

  long ms() {
    return delayMs;
  }

  boolean isFixed() {
    return settings.longestDelayMs() == settings.delayMs();
  }

  /** How long after an epoch's close the evidence that it lacks is waited for. */
  long patienceMs() {
    return isFixed() && !settings.trustSilence()
        ? settings.delayMs() + SILENCE_GRACE_MS
        : Math.clamp(delayMs + QUIET_GRACE_MS, Epochs.LATE_REPORT_MS - 1_000, LONGEST_WAIT_MS);
  }

  /** The same for a stream of flows that has fallen idle, and may speak only once a minute. */
  long idlePatienceMs() {
    return isFixed() ? patienceMs() : LONGEST_WAIT_MS;
  }

  /** Waits for an exporter that holds traffic this long. False if that is needless or too long. */
  boolean extendFor(long holdMs) {
    long neededMs = holdMs + Collector.MAX_SKEW_MS;
    boolean extended = neededMs > settings.delayMs() && neededMs <= settings.longestDelayMs();
    if (extended) {
      delayMs = Math.max(delayMs, neededMs);
    }
    return extended;
  }

  /** The same, and keeps {@link #relax} from undoing it for ten minutes. */
  void extendForAWhile(long holdMs, long nowMs) {
    if (extendFor(holdMs)) {
      raisedUntilMs = nowMs + RAISED_MS;
    }
  }

  /** Goes back to what the streams still need. */
  void relax(long nowMs, LongSupplier longestHoldMs) {
    if (nowMs >= raisedUntilMs && delayMs > settings.delayMs()) {
      delayMs = Math.max(settings.delayMs(), longestHoldMs.getAsLong() + Collector.MAX_SKEW_MS);
    }
  }
}
