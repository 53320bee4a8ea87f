package org.highwater.aggregation.cluster;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Placement;

/**
 * Which aggregators hold each switch's frames, as far as this node knows. That depends on the
 * switch's order of the sites, which it tells every coordinator that it is connected to. A switch
 * that has not told this node is taken to be in this node's site.
 */
public final class SwitchHolders {
  private final String name;
  private final Int2ObjectMap<List<String>> toldSites = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<List<String>> computed = new Int2ObjectOpenHashMap<>();

  /** By switch, its order of the aggregators in other sites, as places in {@link #elsewhere}. */
  private final Int2ObjectMap<int[]> ordersElsewhere = new Int2ObjectOpenHashMap<>();

  /** The names of the aggregators in other sites, and a bit for each that is in the view. */
  private List<String> elsewhere = List.of();

  private long workingElsewhere;
  private List<String> view = List.of();

  private List<Member> members = List.of();
  private Placement placement = new Placement(List.of());
  private Map<String, String> nameByAddress = Map.of();
  private List<String> ownSite = List.of();

  SwitchHolders(String name) {
    this.name = name;
  }

  void setCatalog(Catalog catalog) {
    if (!members.equals(catalog.members())) {
      members = catalog.members();
      placement = Placement.of(catalog);
      nameByAddress =
          catalog.aggregators().stream()
              .collect(Collectors.toMap(Member::switchAddress, Member::name, (first, _) -> first));
      ownSite = List.of(catalog.siteOf(name));
      elsewhere =
          catalog.aggregators().stream()
              .filter(one -> !ownSite.contains(one.site()))
              .map(Member::name)
              .toList();
      computed.clear();
      ordersElsewhere.clear();
      workingElsewhere = 0;
      view = List.of();
    }
  }

  /** Takes a switch's word for its order of the sites, nearest first. */
  public void hear(int device, List<String> nearestSites) {
    toldSites.put(
        device, nearestSites.stream().limit(Member.MAX_COUNT).filter(Member::isSiteName).toList());
    computed.remove(device);
    ordersElsewhere.remove(device);
  }

  /**
   * Returns by aggregator the switches for which it has just come to stand in for a holder in
   * another site. The view changes many times a second in an overload, so this does little.
   *
   * @param switches those that matter; asked for only if the view has changed outside this site
   */
  Map<String, BitSet> setView(List<String> aggregators, Supplier<BitSet> switches) {
    if (aggregators.equals(view)) {
      return Map.of();
    }
    view = aggregators;
    long before = workingElsewhere;
    workingElsewhere = 0;
    for (int place = 0; place < elsewhere.size(); place++) {
      workingElsewhere |= aggregators.contains(elsewhere.get(place)) ? 1L << place : 0;
    }
    Map<String, BitSet> standIns = new HashMap<>();
    if (workingElsewhere != before) {
      for (int device : switches.get().stream().toArray()) {
        String first = firstElsewhere(device, workingElsewhere);
        if (!first.isEmpty()
            && !first.equals(firstElsewhere(device, before))
            && !of(device).contains(first)) {
          standIns.computeIfAbsent(first, _ -> new BitSet()).set(device);
        }
      }
    }
    return standIns;
  }

  /**
   * Whether that aggregator keeps the copy of a switch's frames that outlives this node's site. It
   * is the first working one outside this site in the switch's order, and so usually a holder.
   */
  boolean isFirstElsewhere(String aggregator, int device) {
    return firstElsewhere(device, workingElsewhere).equals(aggregator);
  }

  /** Empty if there is none. */
  private String firstElsewhere(int device, long working) {
    if (working == 0) {
      return "";
    }
    int[] order = ordersElsewhere.get(device);
    if (order == null) {
      order =
          placement.order(device, toldSites.getOrDefault(device, ownSite)).stream()
              .mapToInt(address -> elsewhere.indexOf(nameByAddress.get(address)))
              .filter(place -> place >= 0 && of(device).size() > 1)
              .toArray();
      ordersElsewhere.put(device, order);
    }
    for (int place : order) {
      if ((working >>> place & 1) != 0) {
        return elsewhere.get(place);
      }
    }
    return "";
  }

  /** Their names: the switch's usual home, and then its standbys. See {@link Placement#holders}. */
  public List<String> of(int device) {
    List<String> names = computed.get(device);
    if (names == null) {
      names =
          placement.holders(device, toldSites.getOrDefault(device, ownSite)).stream()
              .map(nameByAddress::get)
              .toList();
      computed.put(device, names);
    }
    return names;
  }
}
