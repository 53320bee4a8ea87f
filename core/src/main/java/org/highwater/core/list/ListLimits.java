package org.highwater.core.list;

/**
 * What prefix lists may take of a switch's memory, and how fast coordinators send them. The sizes
 * and rates were chosen by judgement. journal/prefix-lists.md has the memory and the delivery times
 * that were then measured at these limits.
 */
public final class ListLimits {
  /** A switch's classifier has a bit for each address's label in each list, in one word. */
  public static final int MAX_LISTS = 24;

  /** The sets of versions that a switch measures by beside those in force. */
  public static final int MAX_ALTERNATIVES = 24;

  /** In all lists together. Every switch may have to hold a {@link LabelTable} for each. */
  public static final int MAX_PREFIXES_IN_ALL = 200_000;

  /** Of one encoded list, which is one entry of the log. */
  public static final int MAX_BYTES = 3_000_000;

  /** Of the newest encoded version of each list. */
  public static final int MAX_BYTES_IN_ALL = 6_000_000;

  /** With the versions that are being replaced, so that any one list can always be changed. */
  public static final int MAX_BYTES_HELD = MAX_BYTES_IN_ALL + MAX_BYTES;

  /** What one coordinator sends at most, so that a large list cannot crowd out reports. */
  public static final int COORDINATOR_BYTES_PER_MS = 32_000;

  /** What one message to a switch carries at most. Its home sends it four a second. */
  public static final int CHUNK_BYTES = 128 << 10;

  private static final int SWITCH_BYTES_PER_MS = 4 * CHUNK_BYTES / 1_000;

  /** The fraction of those rates that is assumed when a list's first epoch is chosen. */
  private static final double ASSUMED_RATE_FRACTION = 0.75;

  private ListLimits() {}

  /** Returns how long it takes to send a list to every switch, even with one coordinator down. */
  public static long sendingMs(long bytes, int switches, int coordinators) {
    double fleetMs =
        (double) bytes * switches / COORDINATOR_BYTES_PER_MS / Math.max(1, coordinators - 1);
    return (long) (Math.max(fleetMs, (double) bytes / SWITCH_BYTES_PER_MS) / ASSUMED_RATE_FRACTION);
  }
}
