package org.highwater.coordinator.route;

import static org.highwater.core.query.Prefix.WIDEST_FIRST_BY_ADDRESS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.coordinator.route.Listing.Target;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;

/**
 * Finds the listed prefixes that pass their threshold <em>without their hosts</em>: by their lower
 * bound, less the upper bounds of their listed hosts and the most that one unlisted host can have.
 * This is the discounted count of hierarchical heavy hitters (Cormode, Korn, Muthukrishnan and
 * Srivastava, 2003). It holds for distinct counts too, since those are subadditive.
 *
 * <p>A narrower prefix that gets a route of its own is discounted like a host, so that a carpet on
 * one /24 does not drop its /16.
 *
 * <p>It is wrong only if one of the answers is, so within the sum of their deltas.
 */
final class SpreadFloods {
  private record Part(Target target, double upper) {}

  /** Some listed prefixes inside one prefix, and the fraction of its addresses that they cover. */
  private record Pool(List<Target> members, double lower, double covered) {
    Pool plus(Pool other) {
      List<Target> all = new ArrayList<>(members);
      all.addAll(other.members);
      return new Pool(all, lower + other.lower, covered + other.covered);
    }
  }

  private final Listing wide;
  private final List<Part> narrowerRoutes = new ArrayList<>();
  private final Set<Target> found = new HashSet<>();

  private SpreadFloods(Listing wide) {
    this.wide = wide;
  }

  /**
   * Each of the other answers must count all the reports that {@code wide} does.
   *
   * @param hosts answers that can list single addresses; any one of them is enough
   * @param narrower the answers of other rules for routes
   */
  static Set<Target> in(Listing wide, List<Listing> hosts, List<Listing> narrower) {
    SpreadFloods floods = new SpreadFloods(wide);
    for (Listing other : narrower) {
      List<Listing> itsHosts =
          hosts.stream().filter(one -> Listing.countsPartsOf(one.query(), other.query())).toList();
      Set<Target> routes = in(other, itsHosts, List.of());
      partsOf(other).stream()
          .filter(part -> routes.contains(part.target()))
          .forEach(floods.narrowerRoutes::add);
    }
    hosts.forEach(floods::discount);
    if (wide.query().isRange()) {
      floods.poolNeighbours();
    }
    return floods.found;
  }

  /** A range lists such a prefix only if neither half passes, which bounds every host in it. */
  static boolean boundsItsOwnHosts(Query wide, Prefix prefix) {
    return prefix.length() < Listing.destinationOf(wide).orElseThrow().longest(prefix.v6());
  }

  private static List<Part> partsOf(Listing listing) {
    return listing.answer().keys().stream()
        .map(key -> new Part(listing.targetOf(key), key.upper()))
        .toList();
  }

  private void discount(Listing hosts) {
    List<Part> parts = new ArrayList<>(narrowerRoutes);
    partsOf(hosts).stream()
        .filter(one -> Listing.isHost(one.target().prefix()))
        .forEach(parts::add);
    NavigableMap<Prefix, List<Part>> byAddress = byAddress(parts);
    for (ListedKey key : wide.answer().keys()) {
      Target target = wide.targetOf(key);
      boolean v6 = target.prefix().v6();
      if (!Listing.isHost(target.prefix())
          && hosts.destination().longest(v6) == Listing.hostLength(v6)
          && key.lower() - upperInside(target, byAddress) - hosts.unlistedUpper()
              > wide.thresholdOf(key)) {
        found.add(target);
      }
    }
  }

  private static NavigableMap<Prefix, List<Part>> byAddress(List<Part> parts) {
    NavigableMap<Prefix, List<Part>> sorted = new TreeMap<>(WIDEST_FIRST_BY_ADDRESS);
    parts.forEach(
        part -> sorted.computeIfAbsent(part.target().prefix(), _ -> new ArrayList<>()).add(part));
    return sorted;
  }

  /** The most that the parts strictly inside a key can have of it. A part of a part counts once. */
  private static double upperInside(Target whole, NavigableMap<Prefix, List<Part>> parts) {
    double sum = 0;
    Prefix counted = null;
    for (Map.Entry<Prefix, List<Part>> entry : parts.tailMap(whole.prefix(), false).entrySet()) {
      if (!whole.prefix().covers(entry.getKey())) {
        break;
      }
      for (Part part : entry.getValue()) {
        if ((counted == null || !counted.covers(entry.getKey()))
            && whole.others().entrySet().containsAll(part.target().others().entrySet())) {
          counted = entry.getKey();
          sum += part.upper();
        }
      }
    }
    return sum;
  }

  /**
   * A range cuts a carpet into prefixes of one to two thresholds each, however large it is, and any
   * one of them could be a single host. So neighbours pass together: their routes amount to one
   * route for a wider prefix, from which one unlisted host is taken once. Neighbours look like an
   * even carpet's prefixes: their lengths differ by at most one, and they fill at least half of
   * every prefix on the way up. So a host's prefix does not borrow from a carpet elsewhere.
   */
  private void poolNeighbours() {
    NavigableMap<Prefix, List<Part>> narrower = byAddress(narrowerRoutes);
    Map<Integer, List<ListedKey>> byLengths = new TreeMap<>();
    for (ListedKey key : wide.answer().keys()) {
      Target target = wide.targetOf(key);
      if (boundsItsOwnHosts(wide.query(), target.prefix()) && upperInside(target, narrower) == 0) {
        for (int longer : List.of(target.prefix().length(), target.prefix().length() + 1)) {
          byLengths.computeIfAbsent(longer, _ -> new ArrayList<>()).add(key);
        }
      }
    }
    byLengths.values().forEach(this::pool);
  }

  /** Adds the keys up towards ever wider prefixes, the longest first. */
  private void pool(List<ListedKey> keys) {
    NavigableMap<Prefix, Pool> pools =
        new TreeMap<>(
            Comparator.comparingInt(Prefix::length).thenComparing(WIDEST_FIRST_BY_ADDRESS));
    for (ListedKey key : keys) {
      Target target = wide.targetOf(key);
      pools.put(target.prefix(), new Pool(List.of(target), key.lower(), 1));
    }
    while (!pools.isEmpty()) {
      Prefix prefix = pools.lastKey();
      Pool pool = pools.pollLastEntry().getValue();
      if (pool.covered() < 0.5) {
        continue;
      }
      if (pool.lower() - wide.unlistedUpper() > wide.answer().threshold()) {
        found.addAll(pool.members());
      }
      if (prefix.length() > wide.destination().shortest(prefix.v6())) {
        pools.merge(
            prefix.withLength(prefix.length() - 1),
            new Pool(pool.members(), pool.lower(), pool.covered() / 2),
            Pool::plus);
      }
    }
  }
}
