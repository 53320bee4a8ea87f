package org.highwater.lab.sites;

import java.util.ArrayList;
import java.util.List;

/**
 * How many sites a lab has, and what lies between them.
 *
 * @param roundTripsMs one for all pairs of sites, or one for each pair in the order 0-1, 0-2, …,
 *     1-2
 * @param lossPercent of the packets between sites, in each direction
 * @param clientsInLast whether this machine's own programs are in the last site. Otherwise they
 *     reach every process without delay
 */
public record Sites(
    int count, List<Integer> roundTripsMs, double lossPercent, boolean clientsInLast) {
  /** Each takes a sixteenth of a lab's addresses, and the clients take one more. */
  public static final int MAX_COUNT = 15;

  /** The contract's promises end at 300 ms, and a test may want to see what lies beyond. */
  public static final int MAX_ROUND_TRIP_MS = 2_000;

  public static final Sites ONE = new Sites(1, List.of(0), 0, false);

  /** One direction between two sites. */
  public record Path(int from, int to, int roundTripMs) {}

  public Sites {
    roundTripsMs = List.copyOf(roundTripsMs);
    int pairs = count * (count - 1) / 2;
    require(count >= 1 && count <= MAX_COUNT, "--sites must be from 1 to " + MAX_COUNT);
    require(
        roundTripsMs.size() == 1 || (pairs > 0 && roundTripsMs.size() == pairs),
        "--round-trip-ms takes one value, or one for each of the " + pairs + " pairs of sites");
    require(
        roundTripsMs.stream().allMatch(ms -> ms >= 0 && ms <= MAX_ROUND_TRIP_MS),
        "--round-trip-ms must be from 0 to " + MAX_ROUND_TRIP_MS);
    require(lossPercent >= 0 && lossPercent < 100, "--loss-percent must be from 0 to below 100");
  }

  public Sites withClientsInLast() {
    return new Sites(count, roundTripsMs, lossPercent, true);
  }

  public boolean areSeveral() {
    return count > 1;
  }

  /** The site of the coordinator, or of the switch process, that has this position among those. */
  public int dealtTo(int position) {
    return position % count;
  }

  public static String name(int site) {
    return "site-" + site;
  }

  public int longestRoundTripMs() {
    return paths().stream().mapToInt(Path::roundTripMs).max().orElse(0);
  }

  public List<Path> paths() {
    List<Path> paths = new ArrayList<>();
    for (int one = 0; one < count; one++) {
      for (int other = one + 1; other < count; other++) {
        int ms = roundTripsMs.get(roundTripsMs.size() == 1 ? 0 : paths.size() / 2);
        paths.add(new Path(one, other, ms));
        paths.add(new Path(other, one, ms));
      }
    }
    return paths;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
