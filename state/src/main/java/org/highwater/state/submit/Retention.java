package org.highwater.state.submit;

import java.util.function.DoubleSupplier;
import org.highwater.core.budget.DiskBudget;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.message.Tick;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How long the leader has answers kept, and how fast they may grow. They are kept for the
 * configured time, whatever becomes of the disk. Only a limit on the store that an operator has set
 * ends it sooner.
 */
public final class Retention {
  /** Chosen by hand: 200 kB of a backup, and years of a team's tokens. */
  private static final int DEAD_TOKENS_KEPT = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

  /** An epoch can be revised for this long. */
  private static final long MIN_MS = 60_000;

  /** One more than arrives with each tick, and one to spare. */
  private static final int EPOCHS_DROPPED = 3;

  /** Old epochs may be far smaller than new ones. So many go through an hour in two minutes. */
  private static final int EPOCHS_DROPPED_IN_HASTE = 32;

  /** A key's JSON takes about this. What compression saves is left for all else in the store. */
  private static final int BYTES_A_KEY = 100;

  private final long configuredMs;
  private final long maxBytes;
  private final DoubleSupplier storedBytes;
  private final boolean isChosen;
  private long warnedMs;

  /** With a limit that an operator chose. */
  public Retention(long configuredMs, long maxBytes, DoubleSupplier storedBytes) {
    this(configuredMs, maxBytes, storedBytes, true);
  }

  /** With no limit. Admission and spare keys then aim to keep the store within half of the disk. */
  public static Retention onDisk(long configuredMs, long diskBytes, DoubleSupplier storedBytes) {
    return new Retention(configuredMs, diskBytes / 2, storedBytes, false);
  }

  private Retention(
      long configuredMs, long maxBytes, DoubleSupplier storedBytes, boolean isChosen) {
    this.isChosen = isChosen;
    this.configuredMs = configuredMs;
    this.maxBytes = maxBytes;
    this.storedBytes = storedBytes;
  }

  /**
   * How many listed keys an epoch admission may reserve, so that the store stays within half of the
   * disk. A limit that an operator chose is kept by dropping answers.
   */
  public long keysPerEpoch() {
    long epochs = configuredMs / Epochs.LENGTH_MS;
    return isChosen ? Long.MAX_VALUE : maxBytes / epochs / BYTES_A_KEY;
  }

  /** The panes of windows may take half as much as the answers. */
  public DiskBudget room() {
    return isChosen ? DiskBudget.UNLIMITED : new DiskBudget(keysPerEpoch(), maxBytes / 2);
  }

  /**
   * {@link #keysPerEpoch} once the store takes a quarter of the disk, and otherwise 0. Answers then
   * get no spare keys beyond that, so a flood of keys cannot fill it.
   */
  public long keysWhileFilling() {
    return !isChosen && storedBytes.getAsDouble() > maxBytes / 2.0
        ? Math.max(1, keysPerEpoch())
        : 0;
  }

  /** A tick that says how long answers are kept, and how fast they may grow. */
  public Tick.Builder tick(AnswerState answers, long nowMs) {
    long oldestEpoch = answers.oldestAnsweredEpoch();
    return Tick.newBuilder()
        .setRetentionMs(ms(oldestEpoch, nowMs))
        .setDeadTokensKept(DEAD_TOKENS_KEPT)
        .setMostEpochsDropped(epochsDropped())
        .setKeysOnDisk(keysWhileFilling());
  }

  /** How many epochs a tick drops while the store is too large: more if it has grown regardless. */
  private int epochsDropped() {
    return isChosen && storedBytes.getAsDouble() > maxBytes * 1.125
        ? EPOCHS_DROPPED_IN_HASTE
        : EPOCHS_DROPPED;
  }

  /**
   * @param oldestEpoch the oldest that has an answer
   */
  public long ms(long oldestEpoch, long nowMs) {
    if (!isChosen || !(storedBytes.getAsDouble() > maxBytes)) {
      return configuredMs;
    }
    long shorterMs = Math.max(MIN_MS, nowMs - Epochs.closeMs(oldestEpoch + epochsDropped()));
    if (shorterMs < configuredMs && nowMs - warnedMs > 10 * MIN_MS) {
      warnedMs = nowMs;
      LOG.warn("The store is over {} MB, so it keeps only {} s", maxBytes >> 20, shorterMs / 1000);
    }
    return Math.min(configuredMs, shorterMs);
  }
}
