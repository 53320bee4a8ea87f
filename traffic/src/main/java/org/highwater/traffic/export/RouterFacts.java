package org.highwater.traffic.export;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.ipfix.Element;
import org.jspecify.annotations.Nullable;

/**
 * What the IPFIX and NetFlow streams from one address have stated or proven about their router. A
 * sampler may be described in one observation domain and used in another, and a flow enters at one
 * line card and leaves at another.
 */
final class RouterFacts {
  /** As many as a listener has streams for one router. */
  private static final int MAX_STREAMS = 64;

  /** The streams whose options have had a rate, or a place for one. The latest to speak is last. */
  final SequencedSet<SamplingRates> statingStreams = new LinkedHashSet<>();

  /** The samplers that records have named. */
  final Set<Long> namedSamplers = new HashSet<>();

  /** Whether a record has stated a rate above 1 for itself. */
  boolean carriesRates;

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

  /** The elements by which options in any domain have picked the records that a rate is for. */
  final Set<Element> namesOfRates = EnumSet.noneOf(Element.class);

  /** Counts the changes that may give a record another rate than the last one like it had. */
  long rateChanges;

  /** Whether a template of options has had a place for a rate. */
  boolean announcesRates;

  /** Whether options have stated a rate, or a record has refuted the setting, in this run. */
  boolean statesRates;

  private int lastStatedRate = ExportSink.UNSTATED_RATE;

  /** The configured rate, if the router has stated rates against the operator's word; or 0. */
  private int refutedRate;

  boolean exportsIpv6;

  private boolean namesInterfaces;
  private boolean listsPhysicalPorts;

  void statedRates(SamplingRates rates) {
    rateChanges += statingStreams.contains(rates) ? 0 : 1;
    statingStreams.addLast(rates);
    if (statingStreams.size() > MAX_STREAMS) {
      statingStreams.removeFirst();
    }
  }

  /** Takes a rate that options have stated. */
  void statedRate(int rate, ExportSink sink) {
    lastStatedRate = rate;
    if (!statesRates) {
      statesRates = true;
      rateChanges++;
      int promised = sink.promisedRate();
      refutedRate =
          promised != 0 && sink.mayAssume(StatedFact.SENDS_NO_SAMPLING_RATE) ? promised : 0;
    }
  }

  /**
   * Takes a rate that a record or a header states for itself. That announces no options, so it
   * matters to other records only if it contradicts their configured rate. Against a rate of 1,
   * each such record costs its own epochs.
   */
  void carriedRate(int rate, ExportSink sink) {
    carriesRates |= rate > 1;
    if (sink.promisedRate() > 1 && rate != sink.promisedRate()) {
      if (usedUnstatedRate && !contradicts(sink.promisedRate())) {
        sink.rateChanged(ExportSink.UNSTATED_RATE, 0, rate);
      }
      statedRate(rate, sink);
    }
  }

  /** Whether the router's latest word, or any of its options, gives another rate. */
  boolean contradicts(int rate) {
    return statesRates
        && (lastStatedRate != rate
            || statingStreams.stream()
                .anyMatch(each -> !each.isReplaced() && each.contradicts(rate)));
  }

  /** Null if the router is not known to state rates. */
  @Nullable EarlierRates ratesForNextRun() {
    return statesRates ? new EarlierRates(refutedRate) : earlierRates;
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
