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
      computed.clear();
    }
  }

  /** Takes a switch's word for its order of the sites, nearest first. */
  public void hear(int device, List<String> nearestSites) {
    toldSites.put(
        device, nearestSites.stream().limit(Member.MAX_COUNT).filter(Member::isSiteName).toList());
    computed.remove(device);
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
