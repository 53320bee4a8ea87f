package org.highwater.traffic.export;

import static org.highwater.traffic.export.ExportSink.UNSTATED_RATE;
import static org.highwater.traffic.export.ExportSink.UNUSABLE_RATE;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.highwater.core.flow.Hashing;
import org.highwater.traffic.ipfix.DataRecord;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.Template;
import org.highwater.traffic.ipfix.Templates;
import org.jspecify.annotations.Nullable;

/**
 * The packet sampling rates that an exporter has stated in options records. A router announces a
 * new rate only with its next options, so a rate is known only up to when it was last stated.
 *
 * <p>Each observation domain has a table. Its records take a rate from another domain of the router
 * if that speaks for the whole device, as IOS XE's domain of options does. Any other domain's rate
 * can only contradict the one that the operator promised.
 */
final class SamplingRates {
  /** Chosen, not measured: more samplers or interfaces than one line card has. */
  private static final int MAX_SCOPES = 1024;

  /** The selectorAlgorithms that pick 1 packet in n (RFC 5477): by count, n of N, and by chance. */
  private static final Set<Long> ONE_IN_N = Set.of(1L, 3L, 4L);

  /** The mode or algorithm that takes every nth packet, in every format. */
  static final int PERIODIC = 1;

  /** A rate that is no coarser may be meant as it stands, even if it looks byte-swapped. */
  private static final int COARSEST_USUAL_RATE = 65_536;

  /** The usual interval of options, which is a minute, and time for them to be late. */
  private static final int FIRST_OPTIONS_MS = 62_000;

  private static final List<Element> RATES =
      List.of(
          Element.SAMPLING_INTERVAL,
          Element.SAMPLER_INTERVAL,
          Element.PACKET_SPACE,
          Element.SAMPLE_POPULATION,
          Element.SAMPLING_PROBABILITY);

  /** All the elements by which a record can say how it was sampled, its sampler's name apart. */
  private static final List<Element> OF_SAMPLING =
      List.of(
          Element.SAMPLING_INTERVAL,
          Element.SAMPLING_ALGORITHM,
          Element.SAMPLER_MODE,
          Element.SAMPLER_INTERVAL,
          Element.SELECTOR_ALGORITHM,
          Element.PACKET_INTERVAL,
          Element.PACKET_SPACE,
          Element.TIME_SPACE,
          Element.SAMPLE_SIZE,
          Element.SAMPLE_POPULATION,
          Element.SAMPLING_PROBABILITY,
          Element.FLOW_SELECTOR_ALGORITHM,
          Element.FLOW_SPACING,
          Element.FLOW_TIME_SPACING);

  private static class Statement {
    int rate = UNSTATED_RATE;
    long statedMs;

    long intervalMs = StatedTimeouts.LONGEST_INTERVAL_MS;

    long usedMs = Long.MIN_VALUE;
  }

  /** The rate that some statements all have, which is unusable if they differ. */
  private static final class Agreement extends Statement {
    private final Map<Integer, Integer> scopesByRate = new HashMap<>();
    private boolean overflowed;

    void replace(int before, int after) {
      scopesByRate.merge(after, 1, Integer::sum);
      remove(before);
    }

    void remove(int lapsed) {
      scopesByRate.computeIfPresent(lapsed, (unused, scopes) -> scopes == 1 ? null : scopes - 1);
      rate =
          scopesByRate.size() == 1 && !overflowed
              ? scopesByRate.keySet().iterator().next()
              : UNUSABLE_RATE;
    }

    /** Takes a statement for which there is no room. */
    void overflow(int other) {
      overflowed |= other != rate;
      rate = overflowed ? UNUSABLE_RATE : rate;
    }
  }

  private final Map<Long, Statement> bySampler = new HashMap<>();
  private final Map<Long, Statement> byInterface = new HashMap<>();
  private final Map<Long, Statement> byTemplate = new HashMap<>();
  private final Map<Long, Statement> byOtherScope = new HashMap<>();

  /** Of the scopes that no record names, such as the domain, a line card or a process. */
  private final Agreement ofDomain = new Agreement();

  /** Of the samplers and interfaces, for records that name none of them. */
  private final Agreement unanimous = new Agreement();

  /** Those that records have taken for want of one of their own scope, other domains' too. */
  private final Set<Statement> fallbacks = new HashSet<>();

  private boolean assumedAllMonitorsSample;
  private RouterFacts router = new RouterFacts();
  private long domain;
  private boolean carriesTraffic;
  private boolean describesDevice;
  private boolean hasTemplateOfRates;

  /** When a record was first left to the promised rate, though options of rates were due. */
  private long promiseUsedSinceMs = Long.MAX_VALUE;

  /** Whether {@link #ofDomain} is expressly about one line card or domain, and which domain. */
  private boolean describesOnePart;

  private long describedDomain;

  /** Whether the exporter cannot change its rate without announcing a new run. */
  private boolean fixed;

  /** Whether some template of records has had a place for a sampler. */
  private boolean samplersAreNamed;

  /** Whether options have stated the rate of a particular interface. Number 0 is none. */
  private boolean interfacesAreNamed;

  /** Before the first record: shares rates with the other domains of this router. */
  void join(RouterFacts facts, long ownDomain) {
    router = facts;
    domain = ownDomain;
  }

  /** Takes the templates in force, after a change. */
  void learn(Templates templates) {
    samplersAreNamed |= templates.any(each -> !each.isOptions() && samplerElement(each) != null);
    router.samplersAreNamed |= samplersAreNamed;
    router.chainsSelectors |= templates.any(Template::chainsSelectors);
    carriesTraffic |= templates.any(each -> each.describesTraffic() || each.describesPackets());
    hasTemplateOfRates =
        templates.any(each -> each.isOptions() && RATES.stream().anyMatch(each::has));
  }

  /** Returns the rate that the record states. */
  int learn(DataRecord options, ExportSink sink) {
    int rate = stated(options, sink.promisedRate());
    if (rate == UNSTATED_RATE) {
      return rate;
    }
    fixed = options.template().describesProbeRun();
    describesDevice = options.template().isAboutDevice();
    if (!fixed) {
      router.statedRates(domain, this);
    }
    if (!selectsFlows(options)) {
      router.flowSelectors.remove(selectorScope(options));
    } else if (router.flowSelectors.size() < MAX_SCOPES) {
      router.flowSelectors.add(selectorScope(options));
    }
    learnMode(options, rate, sink.earliestArrivalMs());
    Element sampler = samplerElement(options.template());
    if (sampler != null) {
      put(bySampler, options.value(sampler), rate, unanimous, sink);
      forgetLapsedSamplers(sink.earliestArrivalMs());
    } else if (options.has(Element.INGRESS_INTERFACE)) {
      long ingress = options.value(Element.INGRESS_INTERFACE);
      interfacesAreNamed |= ingress != 0;
      router.ratesAreByInterface = true;
      put(byInterface, ingress, rate, unanimous, sink);
    } else if (options.has(Element.TEMPLATE_ID)) {
      put(byTemplate, options.value(Element.TEMPLATE_ID), rate, null, sink);
    } else {
      describesOnePart = options.has(Element.LINE_CARD) || options.value(Element.DOMAIN) != 0;
      describedDomain = options.has(Element.DOMAIN) ? options.value(Element.DOMAIN) : domain;
      put(byOtherScope, fixed ? 0 : options.scope(), rate, ofDomain, sink);
    }
    return rate;
  }

  private void learnMode(DataRecord options, int rate, long nowMs) {
    Map<Long, Long> periodic = router.periodicSamplers;
    long scope = selectorScope(options);
    for (Element name : List.of(Element.SAMPLER_ID, Element.INGRESS_INTERFACE)) {
      scope = Hashing.chain(scope, options.value(name));
    }
    periodic.remove(scope);
    periodic
        .values()
        .removeIf(
            statedMs ->
                StatedTimeouts.hasLapsed(nowMs - statedMs, StatedTimeouts.LONGEST_INTERVAL_MS));
    if (rate > 1 && saysPeriodic(options) && periodic.size() < MAX_SCOPES) {
      periodic.put(scope, nowMs);
    }
  }

  /** Whether a sampled record says so, or any of its router's samplers. */
  boolean mayBePeriodic(DataRecord data) {
    return !router.periodicSamplers.isEmpty() || saysPeriodic(data);
  }

  /** An interval and a space define such a sampler (RFC 5477), unless another kind is named. */
  private static boolean saysPeriodic(DataRecord data) {
    long selector = data.value(Element.SELECTOR_ALGORITHM);
    long algorithm = data.value(Element.SAMPLING_ALGORITHM);
    long mode = data.value(Element.SAMPLER_MODE);
    if ((selector | algorithm | mode) == 0) {
      return data.value(Element.PACKET_INTERVAL) != 0 && data.value(Element.PACKET_SPACE) != 0;
    }
    return selector == PERIODIC || algorithm == PERIODIC || mode == PERIODIC;
  }

  /**
   * A sampler that the router has stopped describing, while it describes others, contradicts none.
   */
  private void forgetLapsedSamplers(long nowMs) {
    if (unanimous.rate != UNUSABLE_RATE || router.samplersAreNamed) {
      return;
    }
    for (Iterator<Statement> all = bySampler.values().iterator(); all.hasNext(); ) {
      Statement each = all.next();
      if (StatedTimeouts.hasLapsed(nowMs - each.statedMs, each.intervalMs)) {
        all.remove();
        unanimous.remove(each.rate);
      }
    }
  }

  /**
   * The elements of a template on which a record's rate can depend, besides its input if {@link
   * RouterFacts#ratesAreByInterface}.
   */
  static Element[] deciding(Template template) {
    return Stream.concat(OF_SAMPLING.stream(), Stream.of(Element.SELECTOR_ID, Element.SAMPLER_ID))
        .filter(template::has)
        .toArray(Element[]::new);
  }

  /**
   * The narrowest statement wins: the record's own, its sampler's, interface's, template's,
   * domain's, then router's.
   *
   * @param promisedRate what the caller takes an unstated rate to be, if anything
   */
  int of(DataRecord data, long nowMs, int promisedRate) {
    assumedAllMonitorsSample = false;
    int rate = stated(data, promisedRate);
    if (!router.flowSelectors.isEmpty()) {
      return UNUSABLE_RATE;
    }
    if (rate != UNSTATED_RATE) {
      return rate;
    }
    if (router.chainsSelectors) {
      return UNUSABLE_RATE;
    }
    Statement found = named(data);
    if (found == null && !byTemplate.isEmpty()) {
      found = byTemplate.get((long) data.template().id);
    }
    if (found != null) {
      found.usedMs = nowMs;
      return found.rate;
    }
    found = general(data);
    if (found == null) {
      return ofRouter(data, nowMs, promisedRate);
    }
    assumedAllMonitorsSample =
        unanimous.equals(found) && needsPromise(found, data.template(), promisedRate);
    return fallBackOn(found, nowMs);
  }

  /**
   * A record that names no sampler may be of a monitor that has none. softflowd has one monitor.
   */
  private static boolean needsPromise(Statement ofSamplers, Template template, int promisedRate) {
    return ofSamplers.rate > 1 && ofSamplers.rate != promisedRate && !template.isSoftflowds();
  }

  /** Whether the last record's rate holds only if no monitor is unsampled. */
  boolean assumedAllMonitorsSample() {
    return assumedAllMonitorsSample;
  }

  /** The statement about the record's sampler or interface. */
  private @Nullable Statement named(DataRecord data) {
    Element sampler = samplerElement(data.template());
    Statement found = sampler == null ? null : bySampler.get(data.value(sampler));
    return found == null && data.has(Element.INGRESS_INTERFACE)
        ? byInterface.get(data.value(Element.INGRESS_INTERFACE))
        : found;
  }

  /** The domain's rate, or that of all its samplers if nothing sets the record apart from them. */
  private @Nullable Statement general(DataRecord data) {
    if (ofDomain.rate != UNSTATED_RATE) {
      return ofDomain;
    }
    return unanimous.rate == UNSTATED_RATE || setsApart(data) ? null : unanimous;
  }

  /** A monitor that does not sample has no options, so the others' rate may not be its own. */
  private boolean setsApart(DataRecord data) {
    return samplersAreNamed
        || samplerElement(data.template()) != null
        || (interfacesAreNamed && data.value(Element.INGRESS_INTERFACE) != 0);
  }

  /** The rate of a record that its own domain says nothing about. */
  private int ofRouter(DataRecord data, long nowMs, int promisedRate) {
    int rate = UNSTATED_RATE;
    for (SamplingRates other : router.rates()) {
      if (hasTemplateOfRates || (other.carriesTraffic && !other.describesDevice)) {
        // Line cards that each describe their samplers may use one number for different ones.
        continue;
      }
      Statement found = other.named(data);
      found = found == null ? other.general(data) : found;
      if (found != null && mayTake(found, other)) {
        assumedAllMonitorsSample |=
            other.unanimous.equals(found) && needsPromise(found, data.template(), promisedRate);
        int offered = fallBackOn(found, nowMs);
        rate = rate == UNSTATED_RATE || rate == offered ? offered : UNUSABLE_RATE;
      }
    }
    if (rate != UNSTATED_RATE) {
      return rate;
    }
    router.usedUnstatedRate = true;
    if (hasTemplateOfRates || router.earlierRates != null) {
      promiseUsedSinceMs = Math.min(promiseUsedSinceMs, nowMs);
    }
    if (isRefuted(promisedRate)) {
      return UNUSABLE_RATE;
    }
    for (SamplingRates other : router.rates()) {
      // Their next options may contradict the promise, so an epoch waits for them.
      Statement agreeing = other.unanimous.rate == UNSTATED_RATE ? other.ofDomain : other.unanimous;
      if (agreeing.rate == promisedRate) {
        fallBackOn(agreeing, nowMs);
      }
    }
    return UNSTATED_RATE;
  }

  private boolean mayTake(Statement statement, SamplingRates owner) {
    if (statement.equals(owner.ofDomain)) {
      return !owner.describesOnePart || owner.describedDomain == domain;
    }
    return !(router.samplersAreNamed && statement.equals(owner.unanimous));
  }

  /** Whether the router's latest options, in this run or else an earlier one, say otherwise. */
  private boolean isRefuted(int promisedRate) {
    if (promisedRate == UNSTATED_RATE) {
      return false;
    }
    for (SamplingRates other : router.rates()) {
      if (other.contradicts(promisedRate)) {
        return true;
      }
    }
    EarlierRates earlier = router.rates().isEmpty() ? router.earlierRates : null;
    return contradicts(promisedRate) || (earlier != null && earlier.refutedRate() == promisedRate);
  }

  /** Null if the router is not known to state rates. */
  @Nullable EarlierRates forNextRun(int promisedRate) {
    return router.rates().isEmpty()
        ? router.earlierRates
        : new EarlierRates(isRefuted(promisedRate) ? promisedRate : 0);
  }

  private boolean contradicts(int promisedRate) {
    return (unanimous.rate != UNSTATED_RATE && unanimous.rate != promisedRate)
        || (ofDomain.rate != UNSTATED_RATE && ofDomain.rate != promisedRate);
  }

  private int fallBackOn(Statement statement, long nowMs) {
    statement.usedMs = nowMs;
    fallbacks.add(statement);
    return statement.rate;
  }

  boolean anyUnconfirmed(long fromMs, long untilMs, int promisedRate) {
    return unconfirmed(fromMs, untilMs).anyMatch(each -> each.rate != promisedRate);
  }

  /** Whether the router's first options, which may contradict the promise, may still be to come. */
  boolean awaitsFirstStatement(long nowMs) {
    return router.rates().isEmpty()
        && promiseUsedSinceMs != Long.MAX_VALUE
        && nowMs - promiseUsedSinceMs < FIRST_OPTIONS_MS;
  }

  /** A statement that has come only once may be repeated at any moment. */
  boolean anyExpected(long fromMs, long untilMs, long latestMs) {
    return unconfirmed(fromMs, untilMs)
        .anyMatch(
            each ->
                each.intervalMs == StatedTimeouts.LONGEST_INTERVAL_MS
                    || each.statedMs + each.intervalMs <= latestMs);
  }

  /** The statements that records have used since the first time, and are older than the second. */
  private Stream<Statement> unconfirmed(long fromMs, long untilMs) {
    fallbacks.removeIf(each -> each.usedMs < fromMs);
    return Stream.of(bySampler.values(), byInterface.values(), byTemplate.values(), fallbacks)
        .flatMap(Collection::stream)
        .filter(
            each -> !fixed && each.usedMs >= fromMs && each.statedMs < untilMs && each.rate > 0);
  }

  private void put(
      Map<Long, Statement> statements,
      long scope,
      int rate,
      @Nullable Agreement agreement,
      ExportSink sink) {
    Statement statement = statements.get(scope);
    if (statement == null) {
      // Until now this scope's records fell back on a wider one.
      for (Statement wider : fallbacks) {
        if (wider.rate != rate) {
          sink.rateChanged(wider.rate, wider.statedMs, rate);
        }
      }
      if (router.usedUnstatedRate) {
        sink.rateChanged(UNSTATED_RATE, 0, rate);
      }
      if (statements.size() >= MAX_SCOPES) {
        if (agreement != null) {
          agreement.overflow(rate);
        }
        return;
      }
      statement = new Statement();
      statements.put(scope, statement);
    } else if (statement.rate != rate) {
      sink.rateChanged(statement.rate, statement.statedMs, rate);
    }
    long intervalMs = sink.earliestArrivalMs() - statement.statedMs;
    if (statement.rate != UNSTATED_RATE && intervalMs >= StatedTimeouts.SHORTEST_INTERVAL_MS) {
      statement.intervalMs = intervalMs;
    }
    if (agreement != null) {
      agreement.replace(statement.rate, rate);
      agreement.statedMs = sink.earliestArrivalMs();
      agreement.intervalMs = statement.intervalMs;
    }
    statement.rate = rate;
    statement.statedMs = sink.earliestArrivalMs();
  }

  private static @Nullable Element samplerElement(Template template) {
    return template.has(Element.SELECTOR_ID)
        ? Element.SELECTOR_ID
        : template.has(Element.SAMPLER_ID) ? Element.SAMPLER_ID : null;
  }

  /** Tells selectors apart, and a selector of flows from one of packets with the same scope. */
  private long selectorScope(DataRecord options) {
    long scope = Hashing.chain(options.scope(), options.value(Element.SELECTOR_ID));
    boolean ofFlows =
        Stream.of(Element.FLOW_SELECTOR_ALGORITHM, Element.FLOW_SPACING, Element.FLOW_TIME_SPACING)
            .anyMatch(options::has);
    return Hashing.chain(scope, 2 * domain + (ofFlows ? 1 : 0));
  }

  /** Whether the record says that only some flows are exported (RFC 7014). */
  private static boolean selectsFlows(DataRecord data) {
    long skipped = data.value(Element.FLOW_SPACING) | data.value(Element.FLOW_TIME_SPACING);
    boolean takesAll = data.has(Element.FLOW_SPACING) || counted(data, UNSTATED_RATE) == 1;
    return skipped != 0 || (data.value(Element.FLOW_SELECTOR_ALGORITHM) != 0 && !takesAll);
  }

  /** Selection by flow, time, hash or filter keeps or drops a key's packets together. */
  private static int stated(DataRecord data, int promisedRate) {
    long algorithm = data.value(Element.SELECTOR_ALGORITHM);
    int rate = counted(data, promisedRate);
    boolean dependent =
        (algorithm != 0 && !ONE_IN_N.contains(algorithm) && rate != 1)
            || data.value(Element.TIME_SPACE) != 0
            || selectsFlows(data);
    return dependent ? UNUSABLE_RATE : rate;
  }

  private static int counted(DataRecord data, int promisedRate) {
    long taken = data.value(Element.PACKET_INTERVAL);
    // Cisco sends an interval without a space beside the size and population that it means.
    if (taken != 0 && data.has(Element.PACKET_SPACE)) {
      return oneIn(taken, taken + data.value(Element.PACKET_SPACE));
    }
    taken = data.value(Element.SAMPLE_SIZE);
    if (taken != 0) {
      return oneIn(taken, data.value(Element.SAMPLE_POPULATION));
    }
    long interval = data.value(Element.SAMPLING_INTERVAL);
    if (interval == 0) {
      interval = data.value(Element.SAMPLER_INTERVAL);
    }
    if (interval != 0) {
      // RouterOS 6 writes its rate in the wrong byte order.
      boolean swapped =
          interval > COARSEST_USUAL_RATE
              && interval == Integer.toUnsignedLong(Integer.reverseBytes(promisedRate));
      return swapped ? promisedRate : oneIn(1, interval);
    }
    long bits = data.value(Element.SAMPLING_PROBABILITY);
    if (bits == 0) {
      return UNSTATED_RATE;
    }
    double rate =
        1
            / (bits >>> 32 == 0
                ? (double) Float.intBitsToFloat((int) bits)
                : Double.longBitsToDouble(bits));
    return Math.abs(rate - Math.rint(rate)) < 1e-6 * rate
        ? oneIn(1, Math.round(rate))
        : UNUSABLE_RATE;
  }

  /** Runs of several packets are not independent samples, so the bound does not cover them. */
  private static int oneIn(long taken, long population) {
    if (taken == population) {
      return 1;
    }
    return taken == 1 && population > 0 && population <= Integer.MAX_VALUE
        ? (int) population
        : UNUSABLE_RATE;
  }
}
