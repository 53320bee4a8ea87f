package org.highwater.core.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.flow.Hashing;

/**
 * Decides which aggregators hold a switch's reports. Each switch has its own order of them: site by
 * site from the nearest, and by hash within a site. The first working one is its home. Switches and
 * coordinators both compute that order here, from the aggregators' addresses for switches and the
 * switch's own order of the sites.
 *
 * <p>It is rendezvous hashing (Thaler and Ravishankar, 1998): an aggregator that joins or leaves
 * takes or gives up its own share, and no other switch moves. Hashing would spread a small fleet
 * unevenly, so the lowest ids are dealt out in turn instead. See journal/roles.md and
 * journal/sites.md. Immutable.
 */
public final class Placement {
  /** Three copies outlive any two coordinators, and more would only fill the links. */
  public static final int MAX_FAILURES = 2;

  /** The ids below this are dealt out. Most of them move at any change, which costs little. */
  static final int DEALT_IDS = 128;

  private final Map<String, String> siteByAddress;
  private final Ranking all;
  private final Map<String, Ranking> bySite = new TreeMap<>();
  private final int failuresTolerated;

  /**
   * @param siteByAddress each aggregator's site, by its address for switches
   */
  public Placement(Map<String, String> siteByAddress, int failuresTolerated) {
    this.siteByAddress = Map.copyOf(siteByAddress);
    this.failuresTolerated = failuresTolerated;
    all = new Ranking(siteByAddress.keySet());
    siteByAddress.keySet().stream()
        .collect(groupingBy(this::siteOf))
        .forEach((site, addresses) -> bySite.put(site, new Ranking(addresses)));
  }

  /** Of aggregators of which only the addresses are known. */
  public Placement(Collection<String> switchAddresses) {
    this(switchAddresses.stream().distinct().collect(toMap(at -> at, _ -> Member.DEFAULT_SITE)), 0);
  }

  public static Placement of(Catalog catalog) {
    return new Placement(
        catalog.aggregators().stream()
            .collect(toMap(Member::switchAddress, Member::site, (first, _) -> first)),
        failuresTolerated(catalog.members()));
  }

  /** How many aggregators may fail at once. */
  public static int failuresTolerated(List<Member> members) {
    long voters = members.stream().filter(Member::voter).count();
    long aggregators = members.stream().filter(Member::aggregator).count();
    return Math.clamp(Math.min((voters - 1) / 2, aggregators - 1), 0, MAX_FAILURES);
  }

  /** The sites that have an aggregator, sorted by name. */
  public List<String> sites() {
    return List.copyOf(bySite.keySet());
  }

  /** The default site for an address that is no aggregator's. */
  public String siteOf(String address) {
    return siteByAddress.getOrDefault(address, Member.DEFAULT_SITE);
  }

  /**
   * All sites in a switch's order. Those that it does not name follow in an order of its own, in
   * which a site comes first for a share of the fleet that matches its share of the aggregators.
   *
   * @param nearestSites nearest first. Names that are no site's are ignored
   */
  public List<String> siteOrder(int device, List<String> nearestSites) {
    return Stream.concat(
            nearestSites.stream().filter(bySite::containsKey), all.order(device).map(this::siteOf))
        .distinct()
        .toList();
  }

  /** The addresses, in the order in which this switch prefers them as its home. */
  public List<String> order(int device, List<String> nearestSites) {
    return siteOrder(device, nearestSites).stream()
        .flatMap(site -> requireNonNull(bySite.get(site)).order(device))
        .toList();
  }

  /**
   * The addresses that hold this switch's frames: its usual home, and then its standbys. They are
   * the first in its {@link #order}, one more than may fail. Where there are several sites, the
   * last is outside the home's site, so that a copy outlives that site. The first standby is in the
   * home's site, if that has a second aggregator.
   */
  public List<String> holders(int device, List<String> nearestSites) {
    List<String> order = order(device, nearestSites);
    int count = Math.min(order.size(), 1 + failuresTolerated);
    if (count < 2 || bySite.size() < 2) {
      return order.subList(0, count);
    }
    int inSite = requireNonNull(bySite.get(siteOf(order.getFirst()))).addresses.size();
    List<String> holders = new ArrayList<>(order.subList(0, Math.min(inSite, MAX_FAILURES)));
    holders.addAll(order.subList(inSite, inSite + Math.max(1, count - holders.size())));
    return List.copyOf(holders);
  }

  /** Orders some aggregators for each switch, whatever their sites. */
  private static final class Ranking {
    final List<String> addresses;
    private final long[] seeds;

    Ranking(Collection<String> switchAddresses) {
      addresses = List.copyOf(new TreeSet<>(switchAddresses));
      seeds =
          addresses.stream()
              .mapToLong(address -> address.chars().asLongStream().reduce(0, Hashing::draw))
              .toArray();
    }

    Stream<String> order(int device) {
      Comparator<Integer> bestFirst =
          device < DEALT_IDS
              ? Comparator.comparingInt(index -> dealtRank(device, index))
              : Comparator.<Integer>comparingLong(index -> Hashing.draw(seeds[index], device))
                  .reversed();
      return IntStream.range(0, seeds.length).boxed().sorted(bestFirst).map(addresses::get);
    }

    /** Spreads the homes evenly, and the first standbys of the switches that share a home. */
    private int dealtRank(int device, int index) {
      int count = addresses.size();
      int afterFirst = Math.floorMod(index - device, count);
      return afterFirst == 0 ? 0 : 1 + Math.floorMod(afterFirst - 1 - device / count, count - 1);
    }
  }
}
