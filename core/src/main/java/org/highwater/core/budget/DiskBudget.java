package org.highwater.core.budget;

/**
 * What a coordinator's disk has room for.
 *
 * @param keysPerEpoch how many listed keys an epoch it can keep for as long as is promised
 * @param paneBytes what the panes of windows may take. They are kept for minutes, so this does not
 *     depend on the retention
 */
public record DiskBudget(long keysPerEpoch, long paneBytes) {
  public static final DiskBudget UNLIMITED = new DiskBudget(Long.MAX_VALUE, Long.MAX_VALUE);
}
