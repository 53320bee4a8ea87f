package org.highwater.cli.mitigate;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.core.json.Prefixes;
import org.highwater.core.route.RouteAction;

/**
 * What routes are announced with. GoBGP would misread a mistake in these, or refuse it only when an
 * attack has begun, so they are checked at the start.
 */
record RouteAttributes(
    RouteAction action, List<String> communities, String nextHopV4, String nextHopV6) {
  /**
   * A blackhole route must beat the ordinary route for the same prefix, in the speaker and in the
   * routers. Networks mostly give those a few hundred.
   */
  private static final String LOCAL_PREFERENCE = "10000";

  /** The well-known communities that GoBGP 3 and 4 both have names for. */
  private static final Set<String> NAMED =
      Set.of(
          "internet",
          "planned-shut",
          "accept-own",
          "route-filter-translated-v4",
          "route-filter-v4",
          "route-filter-translated-v6",
          "route-filter-v6",
          "llgr-stale",
          "no-llgr",
          "blackhole",
          "no-export",
          "no-advertise",
          "no-export-subconfed",
          "no-peer");

  private static final Pattern PAIR = Pattern.compile("([0-9]{1,5}):([0-9]{1,5})");

  /** What to change in the options. Empty if they are right. */
  List<String> mistakes() {
    List<String> changes = new ArrayList<>();
    for (String community : communities) {
      if (!isCommunity(community)) {
        changes.add(
            "give --community two numbers of up to 65535, such as 65535:666, or a name such as"
                + " no-export, and not '"
                + community
                + "'");
      }
    }
    if (!isAddress(nextHopV4, false)) {
      changes.add("give --next-hop-v4 an IPv4 address, and not '" + nextHopV4 + "'");
    }
    if (!isAddress(nextHopV6, true)) {
      changes.add("give --next-hop-v6 an IPv6 address, and not '" + nextHopV6 + "'");
    }
    return changes;
  }

  private static boolean isCommunity(String text) {
    Matcher pair = PAIR.matcher(text);
    return pair.matches()
        ? Integer.parseInt(pair.group(1)) <= 0xffff && Integer.parseInt(pair.group(2)) <= 0xffff
        : NAMED.contains(text)
            || (text.matches("[0-9]{1,10}") && Long.parseLong(text) <= 0xffff_ffffL);
  }

  private static boolean isAddress(String text, boolean v6) {
    return text.matches("[0-9a-fA-F:.]+")
        && Prefixes.parse(text).filter(address -> address.v6() == v6).isPresent();
  }

  /** In the words of {@code gobgp global rib add}. */
  List<String> of(Route route) {
    String community = String.join(",", communities);
    String nextHop = route.family().equals("ipv6") ? nextHopV6 : nextHopV4;
    return action == RouteAction.BLACKHOLE
        ? List.of("nexthop", nextHop, "local-pref", LOCAL_PREFERENCE, "community", community)
        : List.of("community", community);
  }
}
