package org.highwater.core.catalog;

import java.util.List;
import java.util.stream.Stream;

/**
 * Says that an entry of a cluster's log is committed. Switches keep the latest of each cluster, and
 * show it to coordinators that start, whose disks may all be older.
 *
 * @param trail numbers that only the log reads: hashes of the commands up to there, since an old
 *     log that goes on fills the same indexes with other entries, and a tag against forgery
 */
public record Receipt(long cluster, long term, long index, List<Long> trail) {
  /** Of no cluster. */
  public static final Receipt NONE = new Receipt(0, 0, 0, List.of());

  /** Chosen by hand. Each resize, forced start or restore founds one. */
  public static final int MAX_CLUSTERS = 8;

  /** What a switch that held those keeps once it is given this one. The latest come first. */
  public List<Receipt> keptWith(List<Receipt> earlier) {
    return Stream.concat(Stream.of(this), earlier.stream().filter(one -> one.cluster != cluster))
        .limit(MAX_CLUSTERS)
        .toList();
  }

  public boolean isBeyond(Receipt other) {
    return cluster == other.cluster && index > other.index;
  }
}
