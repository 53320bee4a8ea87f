package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.MergeRequest;

/** Gives each switch of a merge to exactly one participant, and divides the other work. */
final class Shares {
  private final Map<String, BitSet> byParticipant = new LinkedHashMap<>();
  private final ReportLocations locations;
  private final long epoch;
  private final boolean isLarge;

  /**
   * An aggregator that has just returned is several times as slow as the others, and gets its
   * switches back gradually. So in a large epoch one that has none takes no part.
   *
   * @param whole switches that the view has whole, each of which goes to one that has it
   * @param homed by aggregator, further switches whose reports it is expected to get
   * @param isOld whether the homes have probably let go of the epoch's rows
   */
  Shares(
      ReportLocations locations,
      long epoch,
      List<String> view,
      BitSet whole,
      Function<String, BitSet> homed,
      boolean isLarge,
      boolean isOld) {
    this.locations = locations;
    this.epoch = epoch;
    this.isLarge = isLarge;
    Iterator<BitSet> assigned =
        (isLarge && isOld
                ? locations.assignEvenly(epoch, view, whole)
                : locations.assign(epoch, view, whole))
            .iterator();
    BitSet given = (BitSet) whole.clone();
    for (String member : view) {
      BitSet share = (BitSet) homed.apply(member).clone();
      share.andNot(given);
      given.or(share);
      share.or(assigned.next());
      byParticipant.put(member, share);
    }
    if (isLarge && !given.isEmpty()) {
      byParticipant.values().removeIf(BitSet::isEmpty);
    }
  }

  List<String> participants() {
    return List.copyOf(byParticipant.keySet());
  }

  /** A new set. */
  BitSet switches() {
    BitSet all = new BitSet();
    byParticipant.values().forEach(all::or);
    return all;
  }

  /** A new set of the switches that are whole at the participant that they were given to. */
  BitSet delivered() {
    BitSet delivered = new BitSet();
    byParticipant.forEach(
        (participant, share) -> {
          BitSet whole = locations.whole(epoch, List.of(participant));
          whole.and(share);
          delivered.or(whole);
        });
    return delivered;
  }

  /**
   * One site reduces and assembles, so that scans and totals stay inside it. In a large epoch its
   * participants do so in proportion to their switches.
   */
  void describe(MergeRequest.Builder request, Catalog catalog, Predicate<String> isLeader) {
    String site = reducingSite(catalog, isLeader);
    byParticipant.forEach(
        (participant, share) -> {
          int weight = isLarge ? Math.max(1, share.cardinality()) : 1;
          request
              .addParticipants(participant)
              .addSwitches(SwitchSets.write(share))
              .addWeights(catalog.siteOf(participant).equals(site) ? weight : 0);
        });
  }

  /**
   * That of the log's leader, which the proposals then need not leave. If it has no participant or
   * there is no leader, it is the site with the most switches.
   */
  private String reducingSite(Catalog catalog, Predicate<String> isLeader) {
    Map<String, Integer> switchesBySite = new TreeMap<>();
    byParticipant.forEach(
        (name, share) ->
            switchesBySite.merge(catalog.siteOf(name), share.cardinality(), Integer::sum));
    return catalog.members().stream()
        .filter(member -> isLeader.test(member.name()))
        .map(Member::site)
        .filter(switchesBySite::containsKey)
        .findAny()
        .orElseGet(
            () ->
                Collections.max(switchesBySite.entrySet(), Map.Entry.comparingByValue()).getKey());
  }
}
