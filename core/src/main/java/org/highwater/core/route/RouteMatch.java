package org.highwater.core.route;

import java.util.List;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Range;
import org.jspecify.annotations.Nullable;

/**
 * The packets that one route drops. A blackhole route has only a destination.
 *
 * @param source null for any
 */
public record RouteMatch(Prefix destination, @Nullable Prefix source, Transport transport) {

  /**
   * Flowspec's components beyond the addresses (RFC 8955). An empty list matches anything. Ports
   * match only TCP and UDP, flags only TCP, and neither matches a fragment after the first.
   *
   * @param setFlags TCP flags that must all be set
   * @param clearFlags TCP flags that must all be clear
   * @param laterFragments whether only fragments after the first match
   */
  public record Transport(
      List<Range> protocols,
      List<Range> destinationPorts,
      List<Range> sourcePorts,
      int setFlags,
      int clearFlags,
      boolean laterFragments) {

    static Transport withoutHeader(List<Range> protocols, boolean laterFragments) {
      return new Transport(protocols, List.of(), List.of(), 0, 0, laterFragments);
    }
  }
}
