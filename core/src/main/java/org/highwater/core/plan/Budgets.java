package org.highwater.core.plan;

import org.highwater.core.time.Epochs;

/** What one switch can spare. */
public final class Budgets {
  public static final int COUNTERS = 64_000;

  /** A filter's exact totals and its gates. */
  public static final int COUNTERS_PER_FILTER = 5;

  /** A measurement's thresholds, error so far, and use of both budgets. */
  public static final int COUNTERS_PER_MEASUREMENT = 11;

  /** A sweep leaves the table of sums at most this full. The rest is room to go on. */
  public static final double MAX_FILL_AFTER_EVICTION = 0.94;

  /** In any sliding second, over all sockets, with framing, TLS and resends. */
  public static final int UPLINK_BYTES_PER_SECOND = 250_000;

  /** What is left for reports in an epoch after the pacer's margin, headers and control traffic. */
  public static final int REPORT_BYTES_PER_EPOCH = 1_000_000;

  public static final int REPORT_BYTES_PER_MS = REPORT_BYTES_PER_EPOCH / Epochs.LENGTH_MS;

  /**
   * The most report bytes that a switch plans to send after a close. They fit one window of its
   * pacer, and so have left 1.06 s after the seal was made.
   */
  public static final int CLOSING_BYTES = 225_000;

  /**
   * A switch sends no more than this beyond what its home has acknowledged. So if the home fails,
   * little of the uplink's second has been spent on frames that must be sent again.
   */
  public static final int UNACKNOWLEDGED_BYTES = 64_000;

  public static final int SEND_BUFFER_BYTES = 2_500_000;

  private Budgets() {}

  /**
   * How many records a statistics message samples. Busy switches, and those of a small fleet, keep
   * more.
   */
  public static int sampleSize(long records, int switches) {
    long ofBusy = Math.min(256, records / 4_000);
    long ofFleet = Math.min(512, 32_768 / Math.max(1, switches));
    return (int) Math.max(4, Math.max(ofBusy, ofFleet));
  }
}
