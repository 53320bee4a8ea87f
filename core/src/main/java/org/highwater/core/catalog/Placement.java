package org.highwater.core.catalog;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.highwater.core.flow.Hashing;

/**
 * Decides which aggregators hold a switch's reports. Each switch has its own preference list of
 * them: the first working one is its home, and the next ones are its standbys. Switches and
 * coordinators both compute that list here, from the aggregators' addresses for switches.
 *
 * <p>It is rendezvous hashing (Thaler and Ravishankar, 1998): an aggregator that joins or leaves
 * takes or gives up its own share, and no other switch moves. Hashing would spread a small fleet
 * unevenly, so the lowest ids are dealt out in turn instead. See journal/roles.md. Immutable.
 */
public final class Placement {
  /** Three copies outlive any two coordinators, and more would only fill the links. */
  public static final int MAX_FAILURES = 2;

  /** The ids below this are dealt out. Most of them move at any change, which costs little. */
  static final int DEALT_IDS = 128;

  private final List<String> addresses;
  private final long[] seeds;

  public Placement(Collection<String> switchAddresses) {
    addresses = List.copyOf(new TreeSet<>(switchAddresses));
    seeds =
        addresses.stream()
            .mapToLong(address -> address.chars().asLongStream().reduce(0, Hashing::draw))
            .toArray();
  }

  public static Placement of(Catalog catalog) {
    return new Placement(catalog.aggregators().stream().map(Member::switchAddress).toList());
  }

  /** How many aggregators may fail at once. A switch has one holder more than this. */
  public static int failuresTolerated(List<Member> members) {
    long voters = members.stream().filter(Member::voter).count();
    long aggregators = members.stream().filter(Member::aggregator).count();
    return Math.clamp(Math.min((voters - 1) / 2, aggregators - 1), 0, MAX_FAILURES);
  }

  /** The addresses, in the order in which this switch prefers them. */
  public List<String> order(int device) {
    return addresses.stream()
        .sorted(Comparator.comparingInt(address -> rank(device, address)))
        .toList();
  }

  /**
   * An address's place in a switch's order, from 0. One that is no aggregator's comes after all.
   */
  public int rank(int device, String address) {
    int index = addresses.indexOf(address);
    if (index < 0) {
      return addresses.size();
    }
    return device < DEALT_IDS ? dealtRank(device, index) : hashedRank(device, index);
  }

  /** Spreads the homes evenly, and the first standbys of the switches that share a home. */
  private int dealtRank(int device, int index) {
    int count = addresses.size();
    int afterFirst = Math.floorMod(index - device, count);
    return afterFirst == 0 ? 0 : 1 + Math.floorMod(afterFirst - 1 - device / count, count - 1);
  }

  private int hashedRank(int device, int index) {
    long own = Hashing.draw(seeds[index], device);
    int rank = 0;
    for (long seed : seeds) {
      rank += Hashing.draw(seed, device) > own ? 1 : 0;
    }
    return rank;
  }
}
