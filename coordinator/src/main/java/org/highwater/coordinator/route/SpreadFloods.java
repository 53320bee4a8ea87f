package org.highwater.coordinator.route;

import static java.util.Objects.requireNonNullElse;
import static org.highwater.core.query.Prefix.WIDEST_FIRST_BY_ADDRESS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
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
 * one /24 does not drop its /16. So is the largest that gets none, listed or not, so that this
 * holds whatever the thresholds are, and while the carpet grows or fades.
 *
 * <p>It is wrong only if one of the answers is, so within the sum of their deltas.
 */
final class SpreadFloods {
  record Part(Target target, double upper) {}

  /** Some listed prefixes inside one prefix, and the fraction of its addresses that they cover. */
  private record Pool(List<Target> members, double lower, double covered) {
    Pool plus(Pool other) {
      List<Target> all = new ArrayList<>(members);
      all.addAll(other.members);
      return new Pool(all, lower + other.lower, covered + other.covered);
    }
  }

  private record Hosts(Listing listing, NavigableMap<Prefix, List<Part>> byAddress) {}

  private final Listing wide;
  private final List<Listing> narrower;
  private final NavigableMap<Prefix, List<Part>> narrowerListed;
  private final List<Part> narrowerRoutes = new ArrayList<>();
  private final NavigableMap<Prefix, List<Part>> countedOtherwise;
  private final Set<Target> found = new HashSet<>();

  private SpreadFloods(Listing wide, List<Listing> narrower, List<Part> countedOtherwise) {
    this.wide = wide;
    this.narrower = narrower;
    narrowerListed = byAddress(narrower.stream().flatMap(one -> partsOf(one).stream()).toList());
    this.countedOtherwise = byAddress(countedOtherwise);
  }

  /**
   * Each of the other answers must count all the reports that {@code wide} does.
   *
   * @param hosts answers that can list single addresses; any one of them is enough
   * @param narrower the answers of other rules for routes
   * @param countedOtherwise the floods that rules with another window, filter or key drop
   * @param windowBefore the wide query's answers from one window earlier on, oldest first
   * @param mayPool false while an answer for hosts has yet to come
   */
  static Set<Target> in(
      Listing wide,
      List<Listing> hosts,
      List<Listing> narrower,
      List<Part> countedOtherwise,
      List<Listing> windowBefore,
      boolean mayPool) {
    SpreadFloods floods = new SpreadFloods(wide, narrower, countedOtherwise);
    for (Listing other : narrower) {
      List<Listing> itsHosts =
          hosts.stream().filter(one -> Listing.countsPartsOf(one.query(), other.query())).toList();
      floods.narrowerRoutes.addAll(provedIn(other, itsHosts));
    }
    hosts.forEach(floods::discount);
    if (wide.query().isRange() && mayPool) {
      floods.poolNeighbours(hosts, windowBefore);
    }
    return floods.found;
  }

  static List<Part> provedIn(Listing listing, List<Listing> hosts) {
    Set<Target> routes = in(listing, hosts, List.of(), List.of(), List.of(), true);
    return partsOf(listing).stream().filter(part -> routes.contains(part.target())).toList();
  }

  /** A range lists such a prefix only if neither half passes, which bounds every host in it. */
  static boolean boundsItsOwnHosts(Query wide, Prefix prefix) {
    return prefix.length() < Listing.destinationOf(wide).orElseThrow().longest(prefix.v6());
  }

  static List<Part> partsOf(Listing listing) {
    return listing.answer().keys().stream()
        .map(key -> new Part(listing.targetOf(key), key.upper()))
        .toList();
  }

  private static List<Part> hostsOf(Listing listing) {
    return partsOf(listing).stream().filter(one -> Listing.isHost(one.target().prefix())).toList();
  }

  private void discount(Listing hosts) {
    List<Part> parts = new ArrayList<>(narrowerRoutes);
    parts.addAll(hostsOf(hosts));
    NavigableMap<Prefix, List<Part>> byAddress = byAddress(parts);
    for (ListedKey key : wide.answer().keys()) {
      Target target = wide.targetOf(key);
      boolean v6 = target.prefix().v6();
      if (!Listing.isHost(target.prefix())
          && hosts.destination().longest(v6) == Listing.hostLength(v6)
          && key.lower()
                  - upperInside(target, byAddress)
                  - otherwiseInside(target)
                  - Math.max(hosts.unlistedUpper(), mostOfOneMorePrefix(target, byAddress))
              > wide.thresholdOf(key)) {
        found.add(target);
      }
    }
  }

  /** The most that one key of a narrower rule can have, beyond the parts that are discounted. */
  private double mostOfOneMorePrefix(Target whole, NavigableMap<Prefix, List<Part>> discounted) {
    Prefix prefix = whole.prefix();
    DoubleStream unlisted =
        narrower.stream()
            .filter(other -> other.destination().longest(prefix.v6()) > prefix.length())
            .mapToDouble(Listing::unlistedUpper)
            .filter(Double::isFinite);
    DoubleStream listed =
        strictlyInside(prefix, narrowerListed)
            .filter(part -> part.target().mayShareTrafficWith(whole))
            .filter(
                part -> !discounted.getOrDefault(part.target().prefix(), List.of()).contains(part))
            .mapToDouble(part -> part.upper() - upperInside(part.target(), discounted));
    return DoubleStream.concat(unlisted, listed).max().orElse(0);
  }

  private static NavigableMap<Prefix, List<Part>> byAddress(List<Part> parts) {
    NavigableMap<Prefix, List<Part>> sorted = new TreeMap<>(WIDEST_FIRST_BY_ADDRESS);
    parts.forEach(
        part -> sorted.computeIfAbsent(part.target().prefix(), _ -> new ArrayList<>()).add(part));
    return sorted;
  }

  private static Stream<Part> strictlyInside(Prefix whole, NavigableMap<Prefix, List<Part>> parts) {
    return parts.tailMap(whole, false).entrySet().stream()
        .takeWhile(entry -> whole.covers(entry.getKey()))
        .flatMap(entry -> entry.getValue().stream());
  }

  /** These may hold only some of a host's traffic, so they are discounted besides the hosts. */
  private double otherwiseInside(Target whole) {
    return strictlyInside(whole.prefix(), countedOtherwise)
        .filter(part -> part.target().mayShareTrafficWith(whole))
        .mapToDouble(Part::upper)
        .sum();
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
   * route for a wider prefix, from which listed hosts are taken, and one unlisted host once.
   * Neighbours look like an even carpet's prefixes: their lengths differ by at most one, and they
   * fill at least half of every prefix on the way up. So a host's prefix does not borrow from a
   * carpet elsewhere. Nor does one that may be mostly a single host.
   */
  private void poolNeighbours(List<Listing> hosts, List<Listing> windowBefore) {
    List<Hosts> listedHosts =
        hosts.stream().map(one -> new Hosts(one, byAddress(hostsOf(one)))).toList();
    NavigableMap<Prefix, List<Part>> routes = byAddress(narrowerRoutes);
    Map<Integer, List<ListedKey>> byLengths = new TreeMap<>();
    for (ListedKey key : wide.answer().keys()) {
      Target target = wide.targetOf(key);
      if (boundsItsOwnHosts(wide.query(), target.prefix())
          && upperInside(target, routes) + otherwiseInside(target) == 0
          && !mayBeMostlyOneHost(key, listedHosts)) {
        for (int longer : List.of(target.prefix().length(), target.prefix().length() + 1)) {
          byLengths.computeIfAbsent(longer, _ -> new ArrayList<>()).add(key);
        }
      }
    }
    // A flood on one of the range's longest prefixes is listed as a wider one while it enters or
    // leaves the window. So a key passes with older keys only if it is one of those, and has held
    // no such flood since.
    NavigableMap<Prefix, List<Part>> earlier =
        byAddress(
            windowBefore.stream()
                .filter(one -> one.answer().epoch() < wide.answer().windowStartEpoch())
                .flatMap(one -> partsOf(one).stream())
                .toList());
    NavigableMap<Prefix, List<Part>> narrowFloods =
        byAddress(
            windowBefore.stream()
                .flatMap(one -> partsOf(one).stream())
                .filter(one -> !boundsItsOwnHosts(wide.query(), one.target().prefix()))
                .toList());
    Predicate<Prefix> isOld =
        prefix ->
            continues(prefix, earlier) && strictlyInside(prefix, narrowFloods).findAny().isEmpty();
    for (List<ListedKey> keys : byLengths.values()) {
      pool(keys, listedHosts).stream().filter(key -> isOld.test(key.prefix())).forEach(found::add);
      found.addAll(
          pool(
              keys.stream().filter(key -> !isOld.test(wide.targetOf(key).prefix())).toList(),
              listedHosts));
    }
  }

  /**
   * The range's own answer bounds the key's largest host, and so does each answer for hosts. A
   * range that stops short of hosts sees no further than its longest prefixes, so it is enough that
   * those share the key, unless an answer for hosts lists one that may have most of it.
   */
  private boolean mayBeMostlyOneHost(ListedKey key, List<Hosts> listedHosts) {
    Prefix prefix = wide.targetOf(key).prefix();
    int hostLength = Listing.hostLength(prefix.v6());
    double mostOfHost = mostOfOnePart(key, hostLength - prefix.length());
    double largest = requireNonNullElse(key.partUpper(), key.upper());
    boolean listsLargeHost = false;
    for (Hosts hosts : listedHosts) {
      if (hosts.listing().destination().longest(prefix.v6()) == hostLength) {
        double listed =
            strictlyInside(prefix, hosts.byAddress()).mapToDouble(Part::upper).max().orElse(0);
        if (Math.max(listed, hosts.listing().unlistedUpper()) <= mostOfHost) {
          return false;
        }
        listsLargeHost |= listed > mostOfHost;
      }
    }
    int partBits = wide.destination().longest(prefix.v6()) - prefix.length();
    return largest > (listsLargeHost ? mostOfHost : mostOfOnePart(key, partBits));
  }

  /**
   * The highest upper bound that a part, so many bits longer, may have in a piece of a carpet: an
   * even share and half of the rest. That is reckoned from the key's lower bound, unless even parts
   * could then fail by their error alone, and from its upper bound at most.
   */
  private static double mostOfOnePart(ListedKey key, int bits) {
    double evenShare = Math.scalb(1.0, -bits);
    double allowedShare = (1 + evenShare) / 2;
    double evenUpper = evenShare * key.upper() + (key.upper() - key.lower());
    return Math.max(allowedShare * key.lower(), Math.min(evenUpper, allowedShare * key.upper()));
  }

  private static boolean continues(Prefix prefix, NavigableMap<Prefix, List<Part>> earlier) {
    return earlier.containsKey(prefix)
        || earlier.containsKey(prefix.withLength(Math.max(0, prefix.length() - 1)))
        || strictlyInside(prefix, earlier).findAny().isPresent();
  }

  /**
   * Adds the keys up towards ever wider prefixes, the longest first, and returns those that pass.
   */
  private Set<Target> pool(List<ListedKey> keys, List<Hosts> listedHosts) {
    Set<Target> passing = new HashSet<>();
    NavigableMap<Prefix, Pool> pools =
        new TreeMap<>(
            Comparator.comparingInt(Prefix::length).thenComparing(WIDEST_FIRST_BY_ADDRESS));
    for (ListedKey key : keys) {
      Target target = wide.targetOf(key);
      double ofHosts =
          listedHosts.stream()
              .mapToDouble(hosts -> upperInside(target, hosts.byAddress()))
              .min()
              .orElse(0);
      pools.put(target.prefix(), new Pool(List.of(target), Math.max(0, key.lower() - ofHosts), 1));
    }
    while (!pools.isEmpty()) {
      Prefix prefix = pools.lastKey();
      Pool pool = pools.pollLastEntry().getValue();
      if (pool.covered() < 0.5) {
        continue;
      }
      if (pool.lower() - wide.unlistedUpper() > wide.answer().threshold()) {
        passing.addAll(pool.members());
      }
      if (prefix.length() > wide.destination().shortest(prefix.v6())) {
        pools.merge(
            prefix.withLength(prefix.length() - 1),
            new Pool(pool.members(), pool.lower(), pool.covered() / 2),
            Pool::plus);
      }
    }
    return passing;
  }
}
