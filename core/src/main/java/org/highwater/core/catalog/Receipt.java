package org.highwater.core.catalog;

/**
 * Says that an entry of a cluster's log is committed. Switches keep the latest, and show it to
 * coordinators that start, whose disks may all be older.
 */
public record Receipt(long cluster, long term, long index) {
  /** Of no cluster. */
  public static final Receipt NONE = new Receipt(0, 0, 0);

  public boolean isBeyond(Receipt other) {
    return cluster == other.cluster && index > other.index;
  }
}
