package org.highwater.aggregation.cluster;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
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
  private final Int2ObjectMap<String> firstElsewhere = new Int2ObjectOpenHashMap<>();

  /** The names of the aggregators in other sites: all, and those in the view. */
  private List<String> elsewhere = List.of();

  private List<String> workingElsewhere = List.of();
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
      firstElsewhere.clear();
    }
  }

  /** Takes a switch's word for its order of the sites, nearest first. */
  public void hear(int device, List<String> nearestSites) {
    toldSites.put(
        device, nearestSites.stream().limit(Member.MAX_COUNT).filter(Member::isSiteName).toList());
    computed.remove(device);
    firstElsewhere.remove(device);
  }

  /** Returns whether an aggregator in another site has joined or left the view. */
  boolean setView(List<String> aggregators) {
    List<String> before = workingElsewhere;
    workingElsewhere = elsewhere.stream().filter(aggregators::contains).toList();
    if (!workingElsewhere.equals(before)) {
      firstElsewhere.clear();
    }
    return !workingElsewhere.equals(before);
  }

  /**
   * Whether that aggregator keeps the copy of a switch's frames that outlives this node's site. It
   * is the first working one outside this site in the switch's order, and so usually a holder.
   */
  boolean isFirstElsewhere(String aggregator, int device) {
    if (!workingElsewhere.contains(aggregator) || of(device).size() < 2) {
      return false;
    }
    String first = firstElsewhere.get(device);
    if (first == null) {
      first =
          placement.order(device, toldSites.getOrDefault(device, ownSite)).stream()
              .map(nameByAddress::get)
              .filter(workingElsewhere::contains)
              .findFirst()
              .orElse("");
      firstElsewhere.put(device, first);
    }
    return first.equals(aggregator);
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
