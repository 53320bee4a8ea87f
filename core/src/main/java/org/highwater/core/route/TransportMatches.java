package org.highwater.core.route;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Range;
import org.highwater.core.route.RouteMatch.Transport;

/**
 * Translates a filter's protocols, ports and TCP flags to Flowspec.
 *
 * <p>The two differ on packets that lack a port or a flag. A query reads it as 0, and a Flowspec
 * component never matches it. So a filter that passes zeros needs further rules: one for fragments
 * after the first, and, if it reads only flags, one for the other protocols.
 *
 * <p>A filter that reads ports leaves all but TCP and UDP alone. SCTP's ports cannot be matched. A
 * replayed flow trace may give ports to any protocol, such as ICMP's type and code, and port 0 is
 * then only a part of that protocol.
 */
final class TransportMatches {
  private static final int TCP = 6;
  private static final int UDP = 17;
  private static final int SCTP = 132;
  private static final int PROTOCOLS = 256;

  /** GoBGP knows the eight from FIN to CWR. */
  private static final int KNOWN_FLAGS = 0xff;

  /**
   * A range takes up to 6 bytes, so with two IPv6 addresses a rule stays under the 240 bytes that
   * fit a length of one byte. GoBGP 3.10 garbles longer ones.
   */
  static final int MAX_RANGES = 24;

  private TransportMatches() {}

  static List<Transport> of(Filter filter) throws RouteRefusedException {
    if (filter.proto().size() + filter.srcPort().size() + filter.dstPort().size() > MAX_RANGES) {
      throw new RouteRefusedException(
          "a Flowspec rule holds at most " + MAX_RANGES + " ranges of protocols and ports");
    }
    if ((filter.flagMask() & ~KNOWN_FLAGS) != 0 || (filter.flagValue() & ~filter.flagMask()) != 0) {
      throw new RouteRefusedException("a Flowspec rule cannot match these tcp_flags");
    }
    boolean readsPorts = !filter.srcPort().isEmpty() || !filter.dstPort().isEmpty();
    if (!readsPorts && filter.flagMask() == 0) {
      return List.of(Transport.withoutHeader(filter.proto(), false));
    }
    List<Transport> rules =
        Stream.concat(onHeaders(filter, readsPorts), onAbsentHeaders(filter, readsPorts))
            .filter(rule -> !rule.protocols().isEmpty())
            .toList();
    if (rules.isEmpty()) {
      throw new RouteRefusedException(
          "Flowspec matches ports only of TCP and UDP, and flags only of TCP; to drop another protocol, use a query that reads no ports");
    }
    return rules;
  }

  private static Stream<Transport> onHeaders(Filter filter, boolean readsPorts) {
    if (filter.flagMask() == 0) {
      return Stream.of(onPorts(filter, proto -> proto == TCP || proto == UDP, 0, 0));
    }
    int set = filter.flagValue();
    return Stream.of(
        onPorts(filter, proto -> proto == TCP, set, filter.flagMask() & ~set),
        onPorts(filter, proto -> proto == UDP && readsPorts && set == 0, 0, 0));
  }

  private static Transport onPorts(Filter filter, IntPredicate protocols, int set, int clear) {
    return new Transport(
        among(filter, protocols), filter.dstPort(), filter.srcPort(), set, clear, false);
  }

  private static Stream<Transport> onAbsentHeaders(Filter filter, boolean readsPorts) {
    if (!passes(filter.srcPort(), 0) || !passes(filter.dstPort(), 0) || filter.flagValue() != 0) {
      return Stream.of();
    }
    IntPredicate hasHeader =
        proto -> proto == TCP || (readsPorts && (proto == UDP || proto == SCTP));
    Transport laterFragments = Transport.withoutHeader(among(filter, hasHeader), true);
    return readsPorts
        ? Stream.of(laterFragments)
        : Stream.of(
            laterFragments, Transport.withoutHeader(among(filter, hasHeader.negate()), false));
  }

  /** Those of these protocols that the filter passes. */
  private static List<Range> among(Filter filter, IntPredicate protocols) {
    BitSet set = new BitSet();
    IntStream.range(0, PROTOCOLS)
        .filter(protocols.and(proto -> passes(filter.proto(), proto)))
        .forEach(set::set);
    List<Range> ranges = new ArrayList<>();
    for (int low = set.nextSetBit(0); low >= 0; low = set.nextSetBit(set.nextClearBit(low))) {
      ranges.add(new Range(low, set.nextClearBit(low) - 1));
    }
    return ranges;
  }

  private static boolean passes(List<Range> ranges, int value) {
    return ranges.isEmpty() || ranges.stream().anyMatch(range -> range.contains(value));
  }
}
