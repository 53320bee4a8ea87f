package org.highwater.aggregation.rows;

/**
 * Divides a measurement's keys among partitions by their hash, so that each partition can be merged
 * on its own, by one thread and within that core's cache. This is radix partitioning, as in hash
 * joins (Manegold, Boncz and Kersten, 2002).
 *
 * @param seed the same on every coordinator
 */
public record Partitioner(long seed) {
  /**
   * A measurement gets a partition for about this part of all rows that it has. That gives each of
   * a coordinator's 8 cores several. More would only shorten the runs.
   */
  public static final int MAX_PARTITIONS = 64;

  /** The largest power of two from 1 to {@link #MAX_PARTITIONS} that is at most so many, or 1. */
  public static int atMost(long partitions) {
    return Integer.highestOneBit((int) Math.max(1, Math.min(MAX_PARTITIONS, partitions)));
  }
}
