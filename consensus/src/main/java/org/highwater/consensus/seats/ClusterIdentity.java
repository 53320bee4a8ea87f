package org.highwater.consensus.seats;

import java.util.Collection;
import java.util.HexFormat;
import java.util.List;

/**
 * What a cluster is founded with, and never changes.
 *
 * @param id positive; 0 stands for no cluster
 * @param seats the voters' names, sorted
 */
public record ClusterIdentity(long id, List<String> seats) {
  public static final ClusterIdentity NONE = new ClusterIdentity(0, List.of());

  public ClusterIdentity {
    seats = seats.stream().sorted().toList();
  }

  /** Makes the id from 64 random or hashed bits. */
  public static ClusterIdentity of(long bits, Collection<String> seats) {
    return new ClusterIdentity(Math.max(1, bits >>> 1), List.copyOf(seats));
  }

  /** An id as operators and clients see it. */
  public static String format(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Whether any so many seats include a member of every majority: 2 of 3, or 3 of 5. */
  public boolean meetsEveryMajority(long count) {
    return count + seats.size() / 2 >= seats.size();
  }

  @Override
  public String toString() {
    return "cluster " + format(id) + " of " + String.join(", ", seats);
  }
}
