package org.highwater.state.submit;

import java.util.function.DoubleSupplier;
import org.highwater.core.time.Epochs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How long the leader has answers kept: as configured, or less while its store is too large. Old
 * answers are a smaller loss than disks that all fill together and take no new ones.
 */
public final class Retention {
  private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

  /** An epoch can be revised for this long. */
  private static final long MIN_MS = 60_000;

  /** One more than arrives with each tick, and one to spare. */
  private static final int EPOCHS_DROPPED = 3;

  private final long configuredMs;
  private final long maxBytes;
  private final DoubleSupplier storedBytes;
  private long warnedMs;

  public Retention(long configuredMs, long maxBytes, DoubleSupplier storedBytes) {
    this.configuredMs = configuredMs;
    this.maxBytes = maxBytes;
    this.storedBytes = storedBytes;
  }

  public long ms(long oldestEpoch, long nowMs) {
    if (!(storedBytes.getAsDouble() > maxBytes)) {
      return configuredMs;
    }
    long shorterMs = Math.max(MIN_MS, nowMs - Epochs.closeMs(oldestEpoch + EPOCHS_DROPPED));
    if (shorterMs < configuredMs && nowMs - warnedMs > 10 * MIN_MS) {
      warnedMs = nowMs;
      LOG.warn("The store is over {} MB, so it keeps only {} s", maxBytes >> 20, shorterMs / 1000);
    }
    return Math.min(configuredMs, shorterMs);
  }
}
