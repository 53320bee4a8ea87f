package org.highwater.state.submit;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.highwater.core.time.Epochs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How long the leader has answers kept: as configured, or less while its store is too large. Old
 * answers are a smaller loss than disks that all fill together and take no new ones. But the
 * contract promises an hour by default, so a limit that no operator chose cuts into that hour only
 * when the disk is about to fill.
 */
public final class Retention {
  private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

  /** An epoch can be revised for this long. */
  private static final long MIN_MS = 60_000;

  /** One more than arrives with each tick, and one to spare. */
  private static final int EPOCHS_DROPPED = 3;

  private static final long PROMISED_MS = 3_600_000;

  /**
   * Dropped answers stay on the disk until the snapshots that share their files have gone. So the
   * disk is about to fill when less than this is free, or less than an eighth. Chosen by hand.
   */
  private static final long MIN_FREE_BYTES = 1 << 30;

  /** A key's JSON takes about this. What compression saves is left for all else in the store. */
  private static final int BYTES_A_KEY = 100;

  private final long configuredMs;
  private final long maxBytes;
  private final DoubleSupplier storedBytes;
  private final LongSupplier shortestMs;
  private final boolean isChosen;
  private long warnedMs;

  /** With a limit that an operator chose. */
  public Retention(long configuredMs, long maxBytes, DoubleSupplier storedBytes) {
    this(configuredMs, maxBytes, storedBytes, () -> MIN_MS, true);
  }

  /** With the default limit, which is half of the disk. */
  public static Retention onDisk(
      long configuredMs, long diskBytes, LongSupplier freeBytes, DoubleSupplier storedBytes) {
    long minFreeBytes = Math.max(MIN_FREE_BYTES, diskBytes / 8);
    return new Retention(
        configuredMs,
        diskBytes / 2,
        storedBytes,
        () -> freeBytes.getAsLong() < minFreeBytes ? MIN_MS : PROMISED_MS,
        false);
  }

  private Retention(
      long configuredMs,
      long maxBytes,
      DoubleSupplier storedBytes,
      LongSupplier shortestMs,
      boolean isChosen) {
    this.isChosen = isChosen;
    this.shortestMs = shortestMs;
    this.configuredMs = configuredMs;
    this.maxBytes = maxBytes;
    this.storedBytes = storedBytes;
  }

  /**
   * How many listed keys an epoch admission may reserve, so that the store stays under its default
   * limit for the promised time. A limit that an operator chose is kept by dropping answers.
   */
  public long keysPerEpoch() {
    long epochs = Math.min(configuredMs, PROMISED_MS) / Epochs.LENGTH_MS;
    return isChosen ? Long.MAX_VALUE : maxBytes / epochs / BYTES_A_KEY;
  }

  public long ms(long oldestEpoch, long nowMs) {
    if (!(storedBytes.getAsDouble() > maxBytes)) {
      return configuredMs;
    }
    long shorterMs =
        Math.max(shortestMs.getAsLong(), nowMs - Epochs.closeMs(oldestEpoch + EPOCHS_DROPPED));
    if (shorterMs < configuredMs && nowMs - warnedMs > 10 * MIN_MS) {
      warnedMs = nowMs;
      LOG.warn("The store is over {} MB, so it keeps only {} s", maxBytes >> 20, shorterMs / 1000);
    }
    return Math.min(configuredMs, shorterMs);
  }
}
