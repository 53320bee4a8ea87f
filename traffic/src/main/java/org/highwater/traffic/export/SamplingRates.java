package org.highwater.traffic.export;

import static org.highwater.traffic.export.ExportSink.UNSTATED_RATE;
import static org.highwater.traffic.export.ExportSink.UNUSABLE_RATE;

import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.highwater.core.flow.Hashing;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.export.RateFinding.Claim;
import org.highwater.traffic.export.RateScope.Cover;
import org.highwater.traffic.ipfix.DataRecord;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.Template;
import org.highwater.traffic.ipfix.Templates;

/**
 * Decides the sampling rate of each record of one stream, and whether the router has confirmed it.
 * A record has the first of these:
 *
 * <ol>
 *   <li>The rate that it states itself.
 *   <li>That of the narrowest options that surely cover it, by the rules of {@link RateScope}.
 *   <li>That of all the options that perhaps cover it, if the operator says that all monitors
 *       sample. If none does, that of all the stream's options, if the configured rate agrees too.
 *   <li>The configured rate. That stands by itself only if the router sends no rates. Otherwise it
 *       is provisional, until options that cover the record agree with it.
 * </ol>
 *
 * <p>An empty rate, in options or in the record, may mean that it is unsampled, or that it
 * inherits. Such a record has another rate only if that is narrower and surely covers it, or if the
 * operator says that all monitors sample.
 *
 * <p>{@link RateFinding} weighs the statements of all the router's streams, and those that disagree
 * give no rate. A router announces a new rate only with its next options, so a rate is known only
 * up to when it was last stated. See journal/scopes-of-rates.md.
 */
final class SamplingRates {
  /** Chosen, not measured: more samplers or interfaces than one line card has. */
  private static final int MAX_SCOPES = 1024;

  /** The kinds of record that are remembered: four templates for each of those scopes. */
  private static final int MAX_KINDS = 4 * MAX_SCOPES;

  /** Chosen, not measured: a pass over all of a router's statements is made so often. */
  private static final int SWEEP_MS = 5_000;

  private final Map<RateScope, RateStatement> statements = new HashMap<>();

  /** The scopes whose options have a place for a rate, and none in it. */
  private final Map<RateScope, RateStatement> emptyScopes = new HashMap<>();

  /** Those that this stream's records have been scaled by, other streams' too. */
  private final Set<RateStatement> used = new HashSet<>();

  /** The kinds of record that have a provisional rate, each with the time of the last. */
  private final Map<Map<Element, Long>, Long> provisional = new HashMap<>();

  // These outlast a template that is sent again, until the router's count of changes moves on.
  private final Map<Map<Element, Long>, RateFinding> findings = new HashMap<>();
  private long findingsChanges;

  private RouterFacts router = new RouterFacts();
  private long domain;
  private boolean carriesTraffic;
  private boolean announcesRates;
  private boolean announcesSamplers;
  private boolean namesSamplers;
  private long lapsesCheckedMs;
  private long sweptMs;
  private boolean hasStated;

  /** Whether a new stream of its domain has spoken since it last did, as after a restart. */
  private boolean isReplaced;

  /** Whether options have come with a place for a rate and none in it, as without a sampler. */
  private boolean leftRateEmpty;

  /** Before the first record: shares rates with the other streams of this router. */
  void join(RouterFacts facts, long ownDomain) {
    router = facts;
    domain = ownDomain;
  }

  /** Takes the templates in force, after a template set. */
  void learn(Templates templates) {
    boolean names = templates.any(each -> !each.isOptions() && RateScope.namesSampler(each));
    boolean carries = templates.any(each -> each.describesTraffic() || each.describesPackets());
    boolean announces = templates.any(each -> each.isOptions() && StatedRate.hasPlaceIn(each));
    boolean lists =
        templates.any(
            each ->
                each.isOptions() && StatedRate.hasPlaceIn(each) && RateScope.namesSampler(each));
    if ((names && !namesSamplers)
        || (lists && !announcesSamplers)
        || (carries && !carriesTraffic)
        || (announces && !announcesRates)) {
      router.rateChanges++;
    }
    namesSamplers |= names;
    carriesTraffic |= carries;
    announcesRates |= announces;
    announcesSamplers |= lists;
    router.samplersAreNamed |= names;
    router.announcesRates |= announces;
    router.chainsSelectors |= templates.any(Template::chainsSelectors);
  }

  /** The exporter has restarted, so nothing that it has stated holds. */
  void forget() {
    forgetBefore(Long.MAX_VALUE);
  }

  /** The same, if what has arrived since that time is of the new run. */
  void forgetBefore(long arrivalMs) {
    statements.values().removeIf(each -> each.statedMs < arrivalMs);
    emptyScopes.values().removeIf(each -> each.statedMs < arrivalMs);
    leftRateEmpty = !emptyScopes.isEmpty();
    router.rateChanges++;
  }

  /** Returns the rate that the record states. */
  int learn(DataRecord options, ExportSink sink) {
    int rate = StatedRate.in(options, sink.promisedRate());
    if (rate == UNSTATED_RATE) {
      if (StatedRate.hasPlaceIn(options.template())) {
        leftRateEmpty = true;
        joinStatingStreams();
        putEmpty(RateScope.of(options), sink);
      }
      return rate;
    }
    boolean isFixed = options.template().describesProbeRun();
    if (!isFixed) {
      joinStatingStreams();
      router.statedRate(rate, sink);
    }
    if (!StatedRate.selectsFlows(options)) {
      router.flowSelectors.remove(selectorScope(options));
    } else if (router.flowSelectors.size() < MAX_SCOPES) {
      router.flowSelectors.add(selectorScope(options));
    }
    learnMode(options, rate, sink.earliestArrivalMs());
    put(isFixed ? RateScope.STREAM : RateScope.of(options), isFixed, rate, sink);
    return rate;
  }

  private void joinStatingStreams() {
    if (!hasStated) {
      router.statingStreams.forEach(each -> each.isReplaced |= each.domain == domain);
    }
    router.rateChanges += isReplaced ? 1 : 0;
    hasStated = true;
    isReplaced = false;
    router.statedRates(this);
  }

  boolean isReplaced() {
    return isReplaced;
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
    if (rate > 1 && StatedRate.saysPeriodic(options) && periodic.size() < MAX_SCOPES) {
      periodic.put(scope, nowMs);
    }
  }

  /** Whether a sampled record says so, or any of its router's samplers. */
  boolean mayBePeriodic(DataRecord data) {
    return !router.periodicSamplers.isEmpty() || StatedRate.saysPeriodic(data);
  }

  /** Tells selectors apart, and a selector of flows from one of packets with the same scope. */
  private long selectorScope(DataRecord options) {
    long scope = Hashing.chain(options.scope(), options.value(Element.SELECTOR_ID));
    boolean ofFlows =
        Stream.of(Element.FLOW_SELECTOR_ALGORITHM, Element.FLOW_SPACING, Element.FLOW_TIME_SPACING)
            .anyMatch(options::has);
    return Hashing.chain(scope, 2 * domain + (ofFlows ? 1 : 0));
  }

  private void put(RateScope scope, boolean isFixed, int rate, ExportSink sink) {
    boolean fits = statements.size() < MAX_SCOPES || statements.containsKey(scope);
    RateScope key = fits ? scope : RateScope.OVERFLOW;
    int next = fits || !contradicts(rate) ? rate : UNUSABLE_RATE;
    long nowMs = sink.earliestArrivalMs();
    RateStatement statement = statements.get(key);
    if (statement == null) {
      router.namesOfRates.addAll(scope.names().keySet());
      contradictEarlierRates(scope, rate, sink);
      statements.put(key, new RateStatement(key, isFixed, next, nowMs));
      router.rateChanges++;
    } else {
      if (statement.rate != next) {
        sink.rateChanged(statement.rate, statement.statedMs, rate);
      }
      router.rateChanges += statement.restate(next, nowMs) ? 1 : 0;
    }
    // A first rate follows on an empty one of an earlier round. Otherwise two monitors share the
    // scope.
    RateStatement empty = emptyScopes.get(scope);
    if (empty != null
        && (statement == null
            ? nowMs - empty.statedMs >= StatedTimeouts.SHORTEST_INTERVAL_MS
            : empty.isOverdue(nowMs))) {
      emptyScopes.remove(scope);
      router.rateChanges++;
    }
    checkLapses(nowMs);
  }

  private void putEmpty(RateScope stated, ExportSink sink) {
    RateStatement rated = statements.get(stated);
    if (rated != null && rated.hasLapsed) {
      statements.remove(stated);
      router.rateChanges++;
    }
    boolean fits = emptyScopes.size() < MAX_SCOPES || emptyScopes.containsKey(stated);
    RateScope scope = fits ? stated : RateScope.OVERFLOW;
    long nowMs = sink.earliestArrivalMs();
    RateStatement empty = emptyScopes.get(scope);
    if (empty != null) {
      empty.restate(UNSTATED_RATE, nowMs);
      return;
    }
    emptyScopes.put(scope, new RateStatement(scope, false, UNSTATED_RATE, nowMs));
    router.rateChanges++;
    router.namesOfRates.addAll(scope.names().keySet());
    usedWhere(scope)
        .filter(each -> each.rate > 1 && (each.wasAssumed || !each.scope.overridesEmpty(scope)))
        .findAny()
        .filter(_ -> !sink.mayAssume(StatedFact.ALL_MONITORS_SAMPLE))
        .ifPresent(each -> sink.rateChanged(each.rate, each.statedMs, 1));
  }

  /** The statements that may have scaled records of this scope. */
  private Stream<RateStatement> usedWhere(RateScope scope) {
    boolean reachesOthers =
        !carriesTraffic || scope.isForAnotherThan(domain) || scope.namesHardware();
    return Stream.concat(used.stream(), reachesOthers ? allStatements() : Stream.empty())
        .filter(each -> each.usedMs != Long.MIN_VALUE && !scope.excludes(each.scope.names()));
  }

  /** Until now the records of a new scope have had some other statement's rate, or the setting. */
  private void contradictEarlierRates(RateScope scope, int rate, ExportSink sink) {
    usedWhere(scope)
        .filter(each -> each.rate != rate)
        .findAny()
        .ifPresent(each -> sink.rateChanged(each.rate, each.statedMs, rate));
    if (router.usedUnstatedRate) {
      sink.rateChanged(UNSTATED_RATE, 0, rate);
    }
  }

  private void checkLapses(long nowMs) {
    if (nowMs == lapsesCheckedMs) {
      return;
    }
    lapsesCheckedMs = nowMs;
    for (RateStatement each : statements.values()) {
      router.rateChanges += each.lapse(nowMs) ? 1 : 0;
    }
    if (nowMs - sweptMs >= SWEEP_MS) {
      sweptMs = nowMs;
      boolean anyEnded = router.statingStreams.removeIf(each -> each.hasEnded(nowMs));
      for (SamplingRates stream : router.statingStreams) {
        anyEnded |= stream.statements.values().removeIf(each -> each.isWithdrawn(nowMs));
        anyEnded |= stream.emptyScopes.values().removeIf(each -> each.isWithdrawn(nowMs));
      }
      router.rateChanges += anyEnded ? 1 : 0;
    }
  }

  private boolean hasEnded(long nowMs) {
    return isReplaced && ownStatements().allMatch(each -> each.isOverdue(nowMs));
  }

  private Stream<RateStatement> ownStatements() {
    return Stream.concat(statements.values().stream(), emptyScopes.values().stream());
  }

  /** This stream, and the others that have stated rates. */
  private Stream<SamplingRates> allStreams() {
    return Stream.concat(
        Stream.of(this), router.statingStreams.stream().filter(each -> !equals(each)));
  }

  private Stream<RateStatement> allStatements() {
    return allStreams().flatMap(each -> each.statements.values().stream());
  }

  /** Whether any options of this stream give another rate. */
  boolean contradicts(int rate) {
    return statements.values().stream().anyMatch(each -> !each.hasLapsed && each.rate != rate);
  }

  /** Finds the rates of one template's records, which it tells apart by a few of their values. */
  final class Lookup {
    private final Template template;
    private final Map<long[], RateFinding> known =
        new Object2ObjectOpenCustomHashMap<>(LongArrays.HASH_STRATEGY);

    // These and what is known hold until the router's count of changes moves on.
    private long knownChanges = -1;
    private List<Element> naming = List.of();
    private Element[] elements = {};
    private boolean hasOwnRate;
    private boolean hasPlaceForRate;

    /** Of the last record. */
    private long[] values = {};

    Lookup(Template template) {
      this.template = template;
    }

    /** Takes a record, and says whether it is of another kind than the last. */
    boolean advance(DataRecord data, ExportSink sink) {
      boolean differs = knownChanges != router.rateChanges;
      if (differs) {
        chooseElements(sink);
      }
      for (int i = 0; i < elements.length; i++) {
        long value = data.value(elements[i]);
        differs |= value != values[i];
        values[i] = value;
      }
      return differs;
    }

    private void chooseElements(ExportSink sink) {
      // Options that are still to come may name anything.
      boolean needsAll =
          sink.promisedRate() != UNSTATED_RATE
              && !promiseStands(sink)
              && statements.isEmpty()
              && used.isEmpty();
      naming =
          RateScope.NAMING.stream()
              .filter(template::has)
              .filter(
                  each ->
                      needsAll
                          || each == Element.SAMPLER_ID
                          || each == RateScope.SAMPLER
                          || router.namesOfRates.contains(each))
              .toList();
      elements =
          Stream.concat(StatedRate.ELEMENTS.stream().filter(template::has), naming.stream())
              .toArray(Element[]::new);
      hasOwnRate = elements.length > naming.size();
      hasPlaceForRate = StatedRate.hasPlaceIn(template);
      values = new long[elements.length];
      known.clear();
      knownChanges = router.rateChanges;
    }

    /**
     * The rate of the record that {@link #advance} last took.
     *
     * @param counts whether any count or bound will rest on it
     * @param isOnlyBound whether only an upper bound will, which too high a rate leaves true
     */
    int rate(DataRecord data, boolean counts, boolean isOnlyBound, ExportSink sink) {
      int rate = hasOwnRate ? StatedRate.in(data, sink.promisedRate()) : UNSTATED_RATE;
      if (!router.flowSelectors.isEmpty()) {
        return UNUSABLE_RATE;
      }
      if (rate != UNSTATED_RATE) {
        router.carriedRate(rate, sink);
        return rate;
      }
      if (router.chainsSelectors) {
        return UNUSABLE_RATE;
      }
      if (statements.isEmpty() && promiseStands(sink)) {
        router.usedUnstatedRate |= counts;
        if (counts && hasPlaceForRate && router.carriesRates && sink.promisedRate() > 1) {
          requireAllMonitorsSample(sink);
        }
        return UNSTATED_RATE;
      }
      RateFinding found = known.get(values);
      if (found == null) {
        found = find(RateScope.namesOfTraffic(data, naming), sink);
        if (known.size() < MAX_KINDS) {
          known.put(values.clone(), found);
        }
      }
      if (!counts) {
        return found.rate();
      }
      if (found.grounds().isEmpty()) {
        return provisionalRate(RateScope.namesOfTraffic(data, naming), sink);
      }
      use(found, sink.latestArrivalMs());
      // softflowd has one monitor. A configured rate says that all monitors have it.
      boolean mayBeAnothers =
          !found.isSure()
              && found.rate() > 0
              && found.rate() != sink.promisedRate()
              && !data.template().isSoftflowds();
      if (mayBeAnothers || (found.mayBeUnsampled() && !isOnlyBound)) {
        requireAllMonitorsSample(sink);
      }
      return found.rate();
    }
  }

  private static void requireAllMonitorsSample(ExportSink sink) {
    if (!sink.mayAssume(StatedFact.ALL_MONITORS_SAMPLE)) {
      sink.lose(Counter.RECORDS_WITHOUT_SAMPLER);
    }
  }

  /** Whether the router is one that sends no rates. A rate of 1 says that it has none to send. */
  private boolean promiseStands(ExportSink sink) {
    int promised = sink.promisedRate();
    EarlierRates earlier = router.earlierRates;
    if (router.statesRates || promised == UNSTATED_RATE) {
      return false;
    }
    boolean isAnnounced = router.announcesRates && !leftRateEmpty;
    if (sink.mayAssume(StatedFact.SENDS_NO_SAMPLING_RATE)) {
      // A router without a sampler may still announce a table of samplers.
      return (promised == 1 || !isAnnounced)
          && (earlier == null || earlier.refutedRate() != promised);
    }
    return promised == 1 && earlier == null && !isAnnounced;
  }

  private int provisionalRate(Map<Element, Long> names, ExportSink sink) {
    if (sink.promisedRate() == UNSTATED_RATE) {
      return UNSTATED_RATE;
    }
    if (router.contradicts(sink.promisedRate())
        || (provisional.size() == MAX_KINDS && !provisional.containsKey(names))) {
      return UNUSABLE_RATE;
    }
    router.usedUnstatedRate = true;
    provisional.put(names, sink.latestArrivalMs());
    return UNSTATED_RATE;
  }

  private void use(RateFinding found, long nowMs) {
    for (RateStatement each : found.grounds()) {
      each.usedMs = Math.max(each.usedMs, nowMs);
      each.wasAssumed |= !found.isSure();
      used.add(each);
    }
  }

  private RateFinding find(Map<Element, Long> names, ExportSink sink) {
    Long sampler = names.get(RateScope.SAMPLER);
    if (sampler != null
        && router.namedSamplers.size() < MAX_SCOPES
        && router.namedSamplers.add(sampler)) {
      router.rateChanges++;
    }
    if (findingsChanges != router.rateChanges || findings.size() == MAX_KINDS) {
      findingsChanges = router.rateChanges;
      findings.clear();
    }
    return findings.computeIfAbsent(names, unused -> orSharedRate(weighStatements(names), sink));
  }

  /**
   * Options may name a bundle's members, and records the bundle. Only the operator can link them.
   */
  private RateFinding orSharedRate(RateFinding found, ExportSink sink) {
    int promised = sink.promisedRate();
    boolean isShared =
        found.grounds().isEmpty()
            && !statements.isEmpty()
            && !contradicts(promised)
            && sink.mayAssume(StatedFact.ALL_MONITORS_SAMPLE);
    return isShared
        ? new RateFinding(
            promised,
            statements.values().stream().filter(each -> !each.hasLapsed).toList(),
            false,
            false)
        : found;
  }

  private RateFinding weighStatements(Map<Element, Long> names) {
    List<Claim> claims = new ArrayList<>();
    for (SamplingRates owner : allStreams().toList()) {
      for (RateStatement each : owner.ownStatements().toList()) {
        Cover cover = bySamplers(coverOf(owner, each.scope, names), owner, each, names);
        if (cover == Cover.SURELY || (cover != Cover.NEVER && !each.hasLapsed)) {
          claims.add(new Claim(each, cover, equals(owner) || !owner.isReplaced));
        }
      }
    }
    return RateFinding.of(names, claims);
  }

  /**
   * A stream without traffic speaks for others, though only of their ports and cards if they state
   * rates too. One with traffic speaks for itself, but can contradict what is said of its hardware.
   */
  private Cover coverOf(SamplingRates owner, RateScope scope, Map<Element, Long> names) {
    Cover cover = scope.covers(names, domain, owner.domain);
    if (cover == Cover.NEVER || equals(owner)) {
      return cover;
    }
    boolean isOfItsHardware = scope.namesHardwareOf(names);
    boolean isExpresslyForIt = scope.isForAnotherThan(owner.domain);
    if (owner.carriesTraffic && !isExpresslyForIt) {
      boolean isOfAnotherDomain = scope.domain() != 0 && scope.domain() != domain;
      return isOfItsHardware && !isOfAnotherDomain ? Cover.ONLY_AGAINST : Cover.NEVER;
    }
    boolean lends =
        isExpresslyForIt
            || !announcesRates
            || owner.domain == domain
            || (isOfItsHardware && cover == Cover.SURELY && !scope.namesSampler());
    if (lends && !owner.isReplaced) {
      return cover;
    }
    return scope.isWhole() ? Cover.NEVER : Cover.ONLY_AGAINST;
  }

  /** Weakens a statement's cover by what the router's templates show of its samplers. */
  private Cover bySamplers(
      Cover cover, SamplingRates owner, RateStatement statement, Map<Element, Long> names) {
    Long named = names.get(RateScope.SAMPLER);
    Long stated = statement.scope.names().get(RateScope.SAMPLER);
    if (stated == null) {
      // A table of samplers that is announced will override any wider statement.
      boolean isInTable = announcesSamplers && named != null && named != 0;
      return cover == Cover.SURELY && isInTable ? Cover.PERHAPS : cover;
    }
    boolean isSetApart = equals(owner) ? namesSamplers : router.samplersAreNamed;
    if (named != null || !isSetApart || cover == Cover.NEVER) {
      return cover;
    }
    // Where some monitors name their samplers, one that names none has none of theirs.
    return router.namedSamplers.contains(stated) ? Cover.NEVER : Cover.ONLY_AGAINST;
  }

  /** See {@link ExportStream#hasUnconfirmedRate}. */
  boolean anyUnconfirmed(long fromMs, long closeMs, long untilMs, ExportSink sink) {
    return anyProvisional(fromMs, sink)
        || unconfirmed(fromMs, untilMs)
            .anyMatch(each -> each.rate != sink.promisedRate() || each.statedMs < closeMs);
  }

  /** Rests each provisional rate on the options that have come to cover it. */
  private boolean anyProvisional(long fromMs, ExportSink sink) {
    provisional.values().removeIf(usedMs -> usedMs < fromMs || promiseStands(sink));
    for (Iterator<Map.Entry<Map<Element, Long>, Long>> all = provisional.entrySet().iterator();
        all.hasNext(); ) {
      Map.Entry<Map<Element, Long>, Long> each = all.next();
      RateFinding found = find(each.getKey(), sink);
      if (found.rate() != sink.promisedRate()
          || (found.mayBeUnsampled() && !sink.mayAssume(StatedFact.ALL_MONITORS_SAMPLE))) {
        return true;
      }
      use(found, each.getValue());
      all.remove();
    }
    return false;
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
  private Stream<RateStatement> unconfirmed(long fromMs, long untilMs) {
    used.removeIf(each -> each.usedMs < fromMs);
    return used.stream().filter(each -> !each.isFixed && each.statedMs < untilMs && each.rate > 0);
  }
}
