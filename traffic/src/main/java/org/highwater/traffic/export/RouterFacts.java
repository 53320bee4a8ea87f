package org.highwater.traffic.export;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.jspecify.annotations.Nullable;

/**
 * What the IPFIX and NetFlow streams from one address have stated or proven about their router. A
 * sampler may be described in one observation domain and used in another, and a flow enters at one
 * line card and leaves at another.
 */
final class RouterFacts {
  /** As many as a listener has streams for one router. */
  private static final int MAX_DOMAINS = 64;

  /** A domain that restarts on another source port replaces its earlier statements. */
  private final SequencedMap<Long, SamplingRates> ratesByDomain = new LinkedHashMap<>();

  /** Whether a record has been left to the rate that the operator promised. */
  boolean usedUnstatedRate;

  /** What a run of the switch before this one heard of the router's rates, if anything. */
  @Nullable EarlierRates earlierRates;

  /** The scopes that pick whole flows, which they may do on top of any sampling of packets. */
  final Set<Long> flowSelectors = new HashSet<>();

  /** The scopes that take every nth packet, each with the time at which it last said so. */
  final Map<Long, Long> periodicSamplers = new HashMap<>();

  /** Whether a template of records in any domain has had a place for a sampler. */
  boolean samplersAreNamed;

  /** Whether packets pass several selectors in turn, so that no one selector's rate is theirs. */
  boolean chainsSelectors;

  /** Whether options in any domain have stated the rate of an interface. */
  boolean ratesAreByInterface;

  boolean exportsIpv6;

  private boolean namesInterfaces;
  private boolean listsPhysicalPorts;

  void statedRates(long domain, SamplingRates rates) {
    ratesByDomain.putLast(domain, rates);
    if (ratesByDomain.size() > MAX_DOMAINS) {
      ratesByDomain.pollFirstEntry();
    }
  }

  Collection<SamplingRates> rates() {
    return ratesByDomain.values();
  }

  /** Notes a record's input interface, which is 0 if it is not stated. */
  void sawInput(long input) {
    namesInterfaces |= input != 0;
  }

  /** Takes a physical port. Until one is on the list, the list may be of logical interfaces. */
  boolean listsPhysicalPorts(EdgeInterfaces edges, long port) {
    listsPhysicalPorts |= edges.contains(port);
    return listsPhysicalPorts;
  }

  /** Null, after telling the sink, if the router's records have named no interface to go by. */
  @Nullable Place place(EdgeInterfaces edges, long input, boolean leaving, ExportSink sink) {
    if (edges.contains(input) && (!leaving || input != 0 || !edges.isAll())) {
      return leaving ? Place.LEAVING : Place.EDGE;
    }
    if (!namesInterfaces) {
      sink.lose(
          edges.isAll() ? Counter.RECORDS_UNKNOWN_DIRECTION : Counter.RECORDS_UNKNOWN_INTERFACE);
      return null;
    }
    return input == 0 && !leaving ? Place.UNKNOWN_INTERFACE : Place.TRANSIT;
  }
}
