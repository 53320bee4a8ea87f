package org.highwater.agent.uplink;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A switch's order of the sites, nearest first. A site's distance is the least round trip that TCP
 * has lately seen to one of its aggregators, which neither a queue nor a busy coordinator adds to.
 *
 * <p>The order does not flap. A site keeps its distance while it is unreachable, a distance changes
 * only by a clear step, and sites at about the same distance stay in the order of the switch's
 * hash, which also spreads a fleet over them. See journal/sites.md.
 */
final class SiteChoice {
  /** A site that the switch has no connection to is dialled this often, since routes change. */
  static final int REMEASURE_MS = 600_000;

  /** A difference of up to this much and a fifth gains an answer too little. By judgement. */
  private static final int LEAST_STEP_MS = 4;

  private record Distance(int roundTripMs, long measuredMs) {}

  private final Map<String, Distance> distances = new HashMap<>();
  private Optional<String> configured = Optional.empty();

  /** Puts that site first, however far it is. */
  void configure(Optional<String> site) {
    configured = site;
  }

  /** Whether the configuration names a site that is none of these. */
  boolean lacksConfigured(List<String> sites) {
    return configured.isPresent() && !sites.contains(configured.get());
  }

  /** Takes a measurement, and returns whether the site's distance has changed. */
  boolean measure(String site, int roundTripMs, long nowMs) {
    Distance known = distances.get(site);
    if (known != null && areAlike(known.roundTripMs(), roundTripMs)) {
      distances.put(site, new Distance(known.roundTripMs(), nowMs));
      return false;
    }
    distances.put(site, new Distance(roundTripMs, nowMs));
    return true;
  }

  boolean isDue(String site, long nowMs) {
    Distance known = distances.get(site);
    return known == null || nowMs - known.measuredMs() > REMEASURE_MS;
  }

  /**
   * @param sites all of them, in the order that decides between those that are alike. Those that
   *     have never been reached come last
   */
  List<String> nearestFirst(List<String> sites) {
    distances.keySet().retainAll(sites);
    List<String> left = new ArrayList<>(sites);
    List<String> order = new ArrayList<>();
    configured.filter(left::remove).ifPresent(order::add);
    while (!left.isEmpty()) {
      int leastMs = left.stream().mapToInt(this::roundTripMs).min().orElseThrow();
      order.add(
          left.stream().filter(site -> areAlike(roundTripMs(site), leastMs)).findFirst().get());
      left.remove(order.getLast());
    }
    return List.copyOf(order);
  }

  private int roundTripMs(String site) {
    Distance known = distances.get(site);
    return known == null ? Integer.MAX_VALUE : known.roundTripMs();
  }

  private static boolean areAlike(int oneMs, int otherMs) {
    return Math.abs(oneMs - otherMs) <= LEAST_STEP_MS + Math.min(oneMs, otherMs) / 5;
  }
}
