package org.highwater.core.catalog;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.highwater.core.answer.DeviceSet;

/**
 * One site, as a coordinator sees it now.
 *
 * @param switches those that last said that it is their nearest. One that has never reported is in
 *     no site, unless all aggregators are in one
 * @param connected those of them that have a home
 * @param homedElsewhere those of them whose home is in another site
 * @param roundTripsMs to the other sites that its coordinators have reached, by name
 */
public record Site(
    String name,
    List<String> coordinators,
    DeviceSet switches,
    DeviceSet connected,
    DeviceSet homedElsewhere,
    Map<String, Integer> roundTripsMs) {

  /** Sorted by name. */
  public static List<Site> allOf(Catalog catalog, Fleet fleet, List<Fleet.Device> devices) {
    List<String> withAggregators = Placement.of(catalog).sites();
    Map<String, List<Fleet.Device>> bySite =
        withAggregators.size() == 1
            ? Map.of(withAggregators.getFirst(), devices)
            : devices.stream().collect(groupingBy(device -> fleet.siteOfSwitch(device.id())));
    Map<String, String> siteOfHome = new HashMap<>();
    List<Site> sites = new ArrayList<>();
    for (String name : catalog.sites()) {
      BitSet switches = new BitSet();
      BitSet connected = new BitSet();
      BitSet elsewhere = new BitSet();
      if (withAggregators.contains(name)) {
        for (Fleet.Device device : bySite.getOrDefault(name, List.of())) {
          switches.set(device.id());
          connected.set(device.id(), device.connected());
          elsewhere.set(
              device.id(),
              device.home() != null
                  && !siteOfHome.computeIfAbsent(device.home(), catalog::siteOf).equals(name));
        }
      }
      List<String> members =
          catalog.members().stream()
              .filter(one -> one.site().equals(name))
              .map(Member::name)
              .toList();
      sites.add(
          new Site(
              name,
              members,
              DeviceSet.copyOf(switches),
              DeviceSet.copyOf(connected),
              DeviceSet.copyOf(elsewhere),
              roundTripsMs(members, catalog, fleet)));
    }
    return sites;
  }

  /** The longest between any of these coordinators and any of each other site's. */
  private static Map<String, Integer> roundTripsMs(
      List<String> from, Catalog catalog, Fleet fleet) {
    Map<String, Integer> bySite = new TreeMap<>();
    for (Member to : catalog.members()) {
      if (!from.contains(to.name())) {
        from.stream()
            .map(one -> fleet.roundTripMs(one, to.name()))
            .flatMapToInt(OptionalInt::stream)
            .forEach(ms -> bySite.merge(to.site(), ms, Math::max));
      }
    }
    return bySite;
  }
}
