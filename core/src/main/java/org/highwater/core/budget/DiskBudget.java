package org.highwater.core.budget;

import java.util.function.LongSupplier;

/**
 * What a coordinator's disk has room for.
 *
 * @param keysPerEpoch how many listed keys an epoch it can keep for as long as is promised
 * @param paneBytes what the panes of windows may take. They are kept for minutes, so this does not
 *     depend on the retention
 * @param historyBytes what the series of the standing queries may take. It shrinks by what
 *     cancelled queries still hold
 */
public record DiskBudget(long keysPerEpoch, long paneBytes, LongSupplier historyBytes) {
  public static final DiskBudget UNLIMITED = new DiskBudget(Long.MAX_VALUE, Long.MAX_VALUE);

  /** A terabyte. Unlike the other limits, this one is stated to users as it is. */
  private static final long AMPLE_HISTORY_BYTES = 1L << 40;

  /** With ample room for history. */
  public DiskBudget(long keysPerEpoch, long paneBytes) {
    this(keysPerEpoch, paneBytes, () -> AMPLE_HISTORY_BYTES);
  }

  public DiskBudget withHistory(LongSupplier bytes) {
    return new DiskBudget(keysPerEpoch, paneBytes, bytes);
  }
}
