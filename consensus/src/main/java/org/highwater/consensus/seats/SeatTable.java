package org.highwater.consensus.seats;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one node knows of its cluster's seats. It is kept on disk and in the durability mark, and is
 * sent with each poll.
 *
 * @param name of the node
 * @param own the node's latest run
 * @param runs the highest run of each seat, in the order of the seats
 * @param locations where the seats' holders have said that their logs are
 */
public record SeatTable(
    ClusterIdentity cluster,
    String name,
    Run own,
    DiskCondition condition,
    List<Run> runs,
    Map<String, Location> locations) {

  /** The address that a run has given. */
  public record Location(Run run, String address) {}

  public SeatTable {
    runs = List.copyOf(runs);
    locations = Map.copyOf(locations);
    if (runs.size() != cluster.seats().size()) {
      throw new IllegalArgumentException(runs.size() + " runs for " + cluster);
    }
  }

  /** Of a disk that has no part in the log yet. */
  public static SeatTable blank(ClusterIdentity cluster, String name) {
    return new SeatTable(
        cluster, name, Run.NONE, DiskCondition.BLANK, firstRuns(cluster), Map.of());
  }

  /** Of a disk that holds the log before any seat has had a run. */
  public static SeatTable first(
      ClusterIdentity cluster,
      String name,
      DiskCondition condition,
      Map<String, String> addresses) {
    Map<String, Location> locations = new HashMap<>();
    addresses.forEach((seat, address) -> locations.put(seat, new Location(Run.FIRST, address)));
    locations.keySet().retainAll(cluster.seats());
    return new SeatTable(cluster, name, Run.FIRST, condition, firstRuns(cluster), locations);
  }

  private static List<Run> firstRuns(ClusterIdentity cluster) {
    return Collections.nCopies(cluster.seats().size(), Run.FIRST);
  }
}
