package org.highwater.traffic.collector;

import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.export.ExportStream;
import org.highwater.traffic.export.ExportedFlow;
import org.highwater.traffic.export.OutCounts;
import org.highwater.traffic.export.Place;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.ipfix.LossTotals;
import org.highwater.traffic.ipfix.RepeatedStartDetector;
import org.highwater.traffic.ipfix.ScaledCountDetector;
import org.highwater.traffic.live.CoarseSpread;
import org.highwater.traffic.live.FlowBytes;
import org.highwater.traffic.live.FlowSpread;
import org.highwater.traffic.live.UnknownFieldTracker;
import org.jspecify.annotations.Nullable;

/**
 * Takes a stream of IPFIX or NetFlow. A flow is taken to have flowed evenly from its start to its
 * end, and each epoch that it touches gets its part. An epoch is complete on this evidence:
 *
 * <ul>
 *   <li><b>The stream has passed it.</b> A datagram arrived, and by its header was sent, after the
 *       export delay. It has no overdue record of the epoch, and no backlog follows it.
 *   <li><b>Nothing was lost,</b> which only that datagram's sequence number shows. What the
 *       exporter declares as lost is in the bound ({@link DeclaredLosses}).
 *   <li><b>The stream holds nothing back.</b> A flow that it still holds leaves no trace, so its
 *       active timeout must be known: from the operator or its options records.
 *   <li><b>Its sampling rate is known:</b> in each record, or stated again after the last flow that
 *       reaches into the epoch. A configured rate that agrees covers the rest of such a flow, if
 *       the router has stated it since the close and cannot do so again in time.
 *   <li><b>Its clock and ours are sound,</b> as each header shows.
 * </ul>
 *
 * <p>Evidence against any of these spoils every open epoch. Packet samples in the stream go to a
 * {@link SampleIntake}, which also judges the timing of a stream that has no flows.
 */
final class FlowIntake extends StreamIntake {
  /**
   * Flows carry their own times, and a stream has passed only what its headers say, so datagrams
   * may be this late: two seconds on the way, and the error that clocks are allowed.
   */
  static final int LONGEST_TRANSIT_MS = 2_250;

  /** How much longer one line card may hold a packet sample than another. */
  private static final int SAMPLE_HOLD_MS = 1_000;

  private static final int SHORTEST_PACKET_BYTES = 20;

  private final ExportStream stream;
  private final SampleIntake samples;
  private final FlowStallDetector stalls = new FlowStallDetector();
  private final FlowTimeouts timeouts;
  private final ScaledCountDetector scaledCounts = new ScaledCountDetector();
  private final RepeatedStartDetector starts = new RepeatedStartDetector();

  /** The templates that have had flows from the edge. */
  private final BitSet edgeTemplates = new BitSet();

  private int lastEdgeTemplate = -1;

  /** All that the stream had sent by this time has been read or is known to be lost. */
  private long passedMs = Long.MIN_VALUE;

  private boolean carriesFlows;
  private boolean carriesSamples;

  /** Whether the operator has stated that, and no record has refuted it. */
  private boolean outCountsAreForwarded;

  /** Of the flows in the datagram being read. */
  private long oldestStartMs;

  /** Whether that datagram's header agrees with its arrival. */
  private boolean clockIsSound;

  private @Nullable IngressMonitors monitors;

  private long parts;

  FlowIntake(Router router, StreamId id, ExportStream stream) {
    super(router, id);
    this.stream = stream;
    samples = new SampleIntake(router, id, stream);
    timeouts = new FlowTimeouts(router, id, stalls);
    outCountsAreForwarded = settings.states(StatedFact.OUT_COUNTS_ARE_FORWARDED);
  }

  @Override
  void begin(Arrival next) {
    super.begin(next);
    samples.begin(next);
    stalls.heard(next.earliestMs(), next.latestMs());
    oldestStartMs = next.latestMs();
    clockIsSound = true;
  }

  @Override
  void end() {
    if (hasOnlySamples()) {
      samples.end();
      return;
    }
    if (!clockIsSound) {
      spoil(Counter.EXPORTER_CLOCK_WRONG);
      stalls.mistimed(arrival.latestMs());
    }
    long sentMs =
        Math.min(arrival.earliestMs(), exportMs == 0 ? Long.MAX_VALUE : exportMs + HEADER_ERROR_MS);
    // An overdue record may be one of many, so its epoch waits for a datagram without one.
    passedMs = Math.min(sentMs, oldestStartMs + router.delay.ms());
  }

  private boolean hasOnlySamples() {
    return carriesSamples && !carriesFlows;
  }

  private IngressMonitors monitors() {
    if (monitors == null) {
      monitors = router.monitorsOf(id.sender());
    }
    return monitors;
  }

  @Override
  @Nullable Doubt silence(long drainedMs) {
    if (hasOnlySamples()) {
      return samples.silence(drainedMs);
    }
    long patienceMs = carriesFlows ? router.delay.idlePatienceMs() : router.delay.patienceMs();
    if (arrival.earliestMs() >= router.dueMs()) {
      // It has been heard in time, so the rest may be on its way.
      patienceMs = Math.min(patienceMs + LONGEST_TRANSIT_MS, ExportDelay.LONGEST_WAIT_MS);
    }
    long lastMomentMs = Epochs.closeMs(epochs.first()) + patienceMs;
    boolean passed =
        passedMs >= router.dueMs()
            && samples.hasPassedHeldSamples()
            && !samples.awaitsBatch(drainedMs)
            && drainedMs >= stalls.settledMs()
            && drainedMs >= Math.min(stalls.firstRecordByMs(), lastMomentMs);
    return passed ? null : new Doubt(Counter.EXPORTER_SILENCES, id, patienceMs);
  }

  @Override
  @Nullable Doubt doubt(long drainedMs) {
    if (!hasOnlySamples() && !timeouts.areKnown()) {
      return new Doubt(Counter.EXPORTER_TIMEOUT_UNKNOWN, id, router.delay.patienceMs());
    }
    if (stream.cannotShowIpv6() && !settings.ipv4Only()) {
      return new Doubt(Counter.EXPORTER_WITHOUT_IPV6, id, 0);
    }
    Doubt held = timeouts.holdsTooLong(drainedMs);
    if (held != null) {
      return held;
    }
    long epoch = epochs.first();
    long closeMs = Epochs.closeMs(epoch);
    if (passedMs < closeMs + timeouts.queuedUntilMs() && !hasOnlySamples()) {
      return new Doubt(Counter.EXPORTER_STALLS, id, router.delay.idlePatienceMs());
    }
    if (mayHoldFlows()
        && !settings.states(StatedFact.CUTS_IDLE_FLOWS)
        && stalls.hasFallenSilent(drainedMs)) {
      return new Doubt(Counter.EXPORTER_SILENCES, id, ExportDelay.LONGEST_WAIT_MS);
    }
    if (stream.hasUnconfirmedRate(Epochs.startMs(epoch), closeMs, sampledUntilMs(), this)) {
      return new Doubt(Counter.EXPORTER_RATE_UNCONFIRMED, id, ExportDelay.LONGEST_WAIT_MS);
    }
    return carriesSamples ? samples.doubt(drainedMs) : null;
  }

  /**
   * A flow may yet come that was held for both timeouts, or options may soon say whether a timeout
   * or the configured rate still held.
   */
  @Override
  boolean expectsMore(long drainedMs) {
    long closeMs = Epochs.closeMs(epochs.first());
    long latestMs = closeMs + ExportDelay.LONGEST_WAIT_MS;
    boolean expected =
        mayHoldFlows()
            || stream.expectsRate(Epochs.startMs(epochs.first()), sampledUntilMs(), latestMs)
            || drainedMs < stream.timeoutRestatedByMs(closeMs, closeMs + router.delay.patienceMs());
    return expected && drainedMs < latestMs;
  }

  /** Whether the exporter may still hold traffic of the first open epoch. */
  private boolean mayHoldFlows() {
    return !hasOnlySamples()
        && passedMs < Epochs.closeMs(epochs.first()) + timeouts.bothTimeoutsMs();
  }

  /** The first open epoch's counts rest on the sampling rate until this time. */
  private long sampledUntilMs() {
    return Math.max(Epochs.closeMs(epochs.first()), losses.latestEndMs(epochs.first()));
  }

  @Override
  long meteringSinceMs() {
    return oldestStartMs;
  }

  @Override
  long longestHoldMs() {
    return timeouts.longestHoldMs();
  }

  @Override
  public void exported(long headerMs) {
    super.exported(headerMs);
    samples.exported(headerMs);
    clockIsSound &= headerAgrees(0, LONGEST_TRANSIT_MS);
  }

  @Override
  public void stampedAhead() {
    clockIsSound = false;
  }

  @Override
  public void flow(RecordBatch one, ExportedFlow flow, Place place) {
    carriesFlows = true;
    if (one.packets[0] == 0 && one.bytes[0] == 0) {
      // A firewall exports both directions of a connection that nobody answered.
      return;
    }
    if (place == Place.TRANSIT || place == Place.LEAVING) {
      leaveOut(one, flow, place);
      return;
    }
    if (flow.durationMs == NO_TIME && isAggregate(one, flow)) {
      spoil(Counter.RECORDS_WITHOUT_START);
      return;
    }
    if (!clockIsSound) {
      // Its times show nothing, and the header spoils every epoch that it could belong to.
      return;
    }
    long endMs = one.timeMs[0];
    long spanMs = endMs < 0 ? 0 : spanMs(one, flow, endMs);
    if (spanMs == RepeatedStarts.UNKNOWN) {
      spoil(Counter.RECORDS_WITHOUT_START);
    } else if (endMs < 0) {
      spoil(Counter.FRAMES_WITHOUT_TIME);
    } else if (endMs > arrival.latestMs() + Collector.MAX_SKEW_MS) {
      spoil(Counter.RECORDS_EARLY);
      if (endMs - arrival.latestMs() < Exporters.GONE_AFTER_MS) {
        losses.markIncomplete(Epochs.at(endMs), Epochs.at(endMs), Counter.RECORDS_EARLY);
      }
    } else {
      take(one, flow, place, endMs - Math.min(spanMs, FlowTimeouts.LONGEST_ABSENCE_MS), endMs);
    }
  }

  /**
   * A flow that is not counted can still show the stream's timeout, or a port without a monitor.
   */
  private void leaveOut(RecordBatch one, ExportedFlow flow, Place place) {
    router.counters.add(Counter.RECORDS_NOT_EDGE);
    super.skipped(flow.samplingRate);
    boolean timed = one.timeMs[0] >= 0;
    long endMs = timed ? Math.min(one.timeMs[0], arrival.latestMs()) : arrival.latestMs();
    long startMs = endMs - Math.clamp(flow.durationMs, 0, FlowTimeouts.LONGEST_ABSENCE_MS);
    noteTransit(one, place, startMs, endMs);
    if (edgeTemplates.get(flow.template)
        && timed
        && clockIsSound
        && router.repeatedStarts == null) {
      // The same monitor holds the edge's flows for as long.
      timeouts.checkAge(startMs, endMs, arrival);
    }
    if (place == Place.LEAVING) {
      sawLeaving(one, router.repeatedStarts == null ? startMs : endMs, endMs, flow.samplingRate);
    }
  }

  private void noteTransit(RecordBatch one, Place place, long startMs, long endMs) {
    if (place == Place.TRANSIT) {
      router.edgePorts.leftOut(Integer.toUnsignedLong(one.inIf[0]), startMs, endMs);
    }
  }

  /** The time that a record's counts cover, or {@link RepeatedStarts#UNKNOWN}. */
  private long spanMs(RecordBatch one, ExportedFlow flow, long endMs) {
    long durationMs = Math.max(0, flow.durationMs);
    if (router.repeatedStarts == null && !RepeatedStartDetector.follows(durationMs)) {
      return durationMs;
    }
    long key = flow.keyAndStartHash(one);
    long nowMs = arrival.earliestMs();
    if (router.repeatedStarts != null) {
      return router.repeatedStarts.spanMs(key, endMs, durationMs, nowMs);
    }
    if (!starts.observe(key, durationMs, endMs, nowMs)) {
      return durationMs;
    }
    if (timeouts.statedMs() > 0) {
      router.repeatedStarts = new RepeatedStarts(timeouts.statedMs(), nowMs);
      // Its earlier records only seemed late.
      router.holdsTooLongUntilMs = nowMs;
      timeouts.forgetShownHold();
    }
    return RepeatedStarts.UNKNOWN;
  }

  private void sawLeaving(RecordBatch one, long startMs, long endMs, int statedRate) {
    if (!monitors().sawLeaving(one, startMs, endMs, Math.max(1, rateOf(statedRate)))) {
      spoil(Counter.RECORDS_UNKNOWN_DIRECTION);
    }
  }

  private void take(RecordBatch one, ExportedFlow flow, Place place, long startMs, long endMs) {
    int rate = rateOf(flow.samplingRate);
    Counter fault = scalingFault(one, rate);
    if (fault != null) {
      refuse(fault, rate);
      return;
    }
    if (rate > 1 && scaledCounts.observe(one.packets[0], rate, () -> ExportedFlow.keyHash(one))) {
      spoil(Counter.RECORDS_SCALED_ALREADY);
    }
    boolean isImpossible =
        flow.mayBeStuck
            || one.packets[0] == 0
            || one.bytes[0] < SHORTEST_PACKET_BYTES * one.packets[0];
    if (isImpossible) {
      note(Counter.RECORDS_OVERFLOWED);
      losses.markIncomplete(
          Math.max(epochs.first(), Epochs.at(startMs)),
          Epochs.at(endMs + flow.laterMs),
          Counter.RECORDS_OVERFLOWED);
    }
    if (startMs < router.rateChangedMs) {
      losses.markIncomplete(epochs.first(), Epochs.at(endMs), Counter.EXPORTER_RATE_CHANGES);
    }
    timeouts.checkAge(startMs, endMs, arrival);
    if (flow.template != lastEdgeTemplate) {
      lastEdgeTemplate = flow.template;
      edgeTemplates.set(flow.template);
    }
    oldestStartMs = Math.min(oldestStartMs, startMs);
    if (isImpossible) {
      // Its epochs are lost, and its counts must not pass for the traffic that the next will have.
      return;
    }
    if (place != Place.EDGE) {
      one.bytes[0] += wrappedBytes(one, flow);
      boundWhole(one, place, startMs, endMs + flow.laterMs, rate);
      return;
    }
    // The same packets may have other times in a record from egress.
    int errorMs = TimeBudget.CLOCK_ERROR_MS + flow.laterMs;
    monitors().sawEntering(one, startMs - errorMs, endMs + errorMs, rate);
    spread(one, flow, startMs, endMs, rate);
  }

  /** It may be due to be counted or not, so all of it is in the bound of each of its epochs. */
  private void boundWhole(RecordBatch one, Place place, long startMs, long endMs, int rate) {
    Counter why = Counter.RECORDS_UNKNOWN_INTERFACE;
    if (place != Place.UNKNOWN_INTERFACE) {
      why =
          place == Place.POSSIBLE_REPLIES
              ? Counter.RECORDS_POSSIBLE_REPLIES
              : Counter.RECORDS_UNCOUNTED;
      router.log.note(why, id, arrival.latestMs());
    }
    router.counters.add(why);
    losses.sampler(epochs.first(), rate);
    router.bound(Epochs.at(startMs), Epochs.at(endMs), one.packets[0], one.bytes[0], why);
  }

  /** Gives each open epoch its part. */
  private void spread(RecordBatch one, ExportedFlow flow, long startMs, long endMs, int rate) {
    long packets = one.packets[0] * rate;
    router.carriesJumbos |= one.bytes[0] > one.packets[0] * InputSampling.STANDARD_PACKET_BYTES;
    int longestBytes =
        router.carriesJumbos ? settings.largestPacketBytes() : settings.knownPacketBytes();
    // NetFlow v5, which has no templates, does not show which probe it comes from.
    boolean countsPadding =
        router.countsPadding || (!router.isProbe && flow.template == 0 && stream.comesFromProbe());
    FlowBytes shown =
        FlowBytes.of(
            one,
            longestBytes,
            wrappedBytes(one, flow),
            countsPadding,
            router.watchedProbes.extraBytes(startMs));
    long bytes = shown.least() * rate;
    long doubtfulBytes = shown.doubtful() * rate;
    if (flow.laterMs > 0 && Epochs.at(startMs) != Epochs.at(endMs + flow.laterMs)) {
      spreadCoarsely(one, flow, startMs, endMs, shown);
      return;
    }
    if (startMs >= Epochs.startMs(Epochs.at(endMs))) {
      boundBytes(endMs, doubtfulBytes);
      countPart(one, flow, endMs, packets, bytes);
    } else {
      spreadEvenly(one, flow, startMs, endMs, bytes, doubtfulBytes);
    }
  }

  /** A count that has wrapped hides how long its packets were, so they may be the longest. */
  private long wrappedBytes(RecordBatch one, ExportedFlow flow) {
    return flow.hasShortByteCount ? FlowBytes.mostWrapped(one, settings.largestPacketBytes()) : 0;
  }

  private void spreadEvenly(
      RecordBatch one,
      ExportedFlow flow,
      long startMs,
      long endMs,
      long bytes,
      long doubtfulBytes) {
    int rate = rateOf(flow.samplingRate);
    long packets = one.packets[0] * rate;
    FlowSpread spread =
        FlowSpread.of(
            startMs,
            endMs,
            one.packets[0],
            rate > 1,
            endMs - startMs == flow.durationMs,
            losses.numberFlow(Math.max(epochs.first(), Epochs.at(endMs))));
    for (long fromMs = Math.max(startMs, Epochs.startMs(epochs.first())); fromMs < endMs; ) {
      long toMs = Math.min(endMs, Epochs.closeMs(Epochs.at(fromMs)));
      // The switch paces its reports by the records' times, so the parts are scattered over theirs.
      long timeMs = fromMs + (++parts * 7_919) % (toMs - fromMs);
      losses.flowEnds(Epochs.at(fromMs), endMs);
      boundBytes(timeMs, doubtfulBytes == 0 ? 0 : spread.part(doubtfulBytes, fromMs, toMs));
      countPart(
          one, flow, timeMs, spread.part(packets, fromMs, toMs), spread.part(bytes, fromMs, toMs));
      fromMs = toMs;
    }
  }

  /** Counts what each open epoch has had for certain, and bounds what it may have had besides. */
  private void spreadCoarsely(
      RecordBatch one, ExportedFlow flow, long startMs, long endMs, FlowBytes shown) {
    int rate = rateOf(flow.samplingRate);
    long bytes = shown.least() * rate;
    long last = Epochs.at(endMs + flow.laterMs);
    CoarseSpread spread =
        new CoarseSpread(
            startMs,
            endMs,
            flow.laterMs,
            one.packets[0],
            rate > 1,
            endMs - startMs == flow.durationMs,
            losses.numberFlow(Math.max(epochs.first(), last)));
    for (long epoch = Math.max(epochs.first(), Epochs.at(startMs)); epoch <= last; epoch++) {
      LongSummaryStatistics packets = spread.parts(one.packets[0] * rate, epoch);
      // A flow that need not have had a packet here is no item of a distinct count.
      long leastBytes = packets.getMin() == 0 ? 0 : spread.parts(bytes, epoch).getMin();
      long mostBytes = spread.parts(bytes + shown.doubtful() * rate, epoch).getMax();
      losses.flowEnds(epoch, endMs + flow.laterMs);
      losses.sampler(epoch, rate);
      losses.unplacedPart(epoch, packets.getMax() - packets.getMin(), mostBytes - leastBytes);
      long timeMs = Epochs.startMs(epoch) + (++parts * 7_919) % Epochs.LENGTH_MS;
      countPart(one, flow, timeMs, packets.getMin(), leastBytes);
    }
    note(Counter.RECORDS_COARSE_TIME);
  }

  private void boundBytes(long timeMs, long bytes) {
    if (bytes > 0) {
      epochs.declare(Epochs.at(timeMs), Epochs.at(timeMs), InputLoss.dropped(0, bytes));
    }
  }

  private void countPart(
      RecordBatch one, ExportedFlow flow, long timeMs, long packets, long bytes) {
    long epoch = Epochs.at(timeMs);
    if (epoch >= epochs.first() && (packets > 0 || bytes > 0)) {
      epochs.fields().flow(epoch, one.header[0], flow.absentFields, isAggregate(one, flow));
      int rate = rateOf(flow.samplingRate);
      int unread = UnknownFieldTracker.unreadByExporter(one.header[0], flow.mayBeFragment);
      if (unread != UnknownFields.NONE) {
        long sampled = Math.ceilDiv(packets, rate);
        if (rate > 1 && losses.lostSamples(epoch) + sampled <= SampleIntake.FEW_SAMPLES) {
          boolean mayBeJumbo = one.bytes[0] > InputSampling.STANDARD_PACKET_BYTES;
          losses.sampler(epoch, rate);
          losses.loseSamples(
              epoch, epoch, sampled, mayBeJumbo ? sampled : 0, Counter.FRAMES_FIELDS_CUT);
          return;
        }
        epochs.fields().partlyRead(epoch, unread, packets, bytes);
      }
      count(one, timeMs, packets, bytes, rate);
    }
  }

  /** Whether its packets may have had different times and flags. */
  private boolean isAggregate(RecordBatch one, ExportedFlow flow) {
    return one.packets[0] > 1 && (flow.durationMs > 0 || !settings.writesTrains());
  }

  @Override
  public void rateChanged(int before, long confirmedMs, int after) {
    // Records without a usable rate have spoilt their epochs already.
    if (rateOf(before) > 0 && rateOf(before) != rateOf(after)) {
      if (rateOf(before) == settings.samplingRate()) {
        router.believedRate.refuted(id, confirmedMs, arrival.latestMs());
      }
      router.rateChangedMs = arrival.latestMs();
      spoil(Counter.EXPORTER_RATE_CHANGES);
    }
  }

  /** A pipe of trains is written as a trace is, which holds only what enters. */
  @Override
  public void meteredEitherWay() {
    if (!settings.writesTrains()) {
      super.meteredEitherWay();
    }
  }

  @Override
  public void timeouts(long activeMs, long idleMs) {
    timeouts.stated(activeMs, idleMs, arrival);
  }

  @Override
  public boolean mayCountReplies(OutCounts counts) {
    if (counts == OutCounts.HIGHER && outCountsAreForwarded) {
      outCountsAreForwarded = false;
      spoil(Counter.RECORDS_POSSIBLE_REPLIES);
    }
    return !outCountsAreForwarded || counts != OutCounts.ALIKE;
  }

  @Override
  public void announcedLossTotals(List<Integer> templates) {
    router.declaredLosses.expect(id, templates, arrival.latestMs());
  }

  @Override
  public void declared(LossTotals totals) {
    long sentMs = exportMs != 0 ? Math.min(exportMs, arrival.earliestMs()) : arrival.earliestMs();
    long heldMs = totals.ofCachedFlows() ? timeouts.heldBeyondDelayMs() : 0;
    router.declaredLosses.take(id, totals, sentMs - heldMs, arrival.latestMs());
  }

  @Override
  public void sampledAt(RecordBatch one, int statedRate, Place place) {
    long nowMs = arrival.latestMs();
    int rate = rateOf(statedRate);
    Counter fault = scalingFault(one, rate);
    noteTransit(one, place, nowMs, nowMs);
    if (place == Place.TRANSIT || place == Place.LEAVING) {
      router.counters.add(Counter.RECORDS_NOT_EDGE);
      if (place == Place.LEAVING) {
        sawLeaving(one, nowMs, nowMs, statedRate);
      }
    } else if (place == Place.EDGE) {
      monitors()
          .sawEntering(one, nowMs - SAMPLE_HOLD_MS, nowMs + SAMPLE_HOLD_MS, Math.max(1, rate));
    } else if (fault == null) {
      boundWhole(one, place, arrival.earliestMs() - samples.ageMs(one), nowMs, rate);
    } else {
      refuse(fault, rate);
    }
  }

  @Override
  public void packet(RecordBatch one, int statedRate) {
    carriesSamples = true;
    samples.packet(one, statedRate);
  }

  @Override
  public void cutPacket(RecordBatch one, int statedRate, int cutFields) {
    carriesSamples = true;
    samples.cutPacket(one, statedRate, cutFields);
  }

  @Override
  public void skipped(int statedRate) {
    carriesSamples = true;
    super.skipped(statedRate);
  }

  @Override
  public void lose(Counter why) {
    spoil(why);
  }

  @Override
  public void loseSamples(Counter why, long lost) {
    samples.loseSamples(why, lost);
  }
}
