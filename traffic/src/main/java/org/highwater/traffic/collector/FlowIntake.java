package org.highwater.traffic.collector;

import java.util.Locale;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.SourceOptions;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.export.ExportStream;
import org.highwater.traffic.export.ExportedFlow;
import org.highwater.traffic.export.StreamId;
import org.jspecify.annotations.Nullable;

/**
 * Takes a stream of IPFIX or NetFlow. A flow is taken to have flowed evenly from its start to its
 * end, and each epoch that it touches gets its part. An epoch is complete on this evidence:
 *
 * <ul>
 *   <li><b>The stream has passed it.</b> A datagram arrived, and by its header was sent, after the
 *       export delay. It has no overdue record of the epoch, and no backlog follows it.
 *   <li><b>Nothing was lost,</b> which only that datagram's sequence number shows.
 *   <li><b>The stream holds nothing back.</b> A flow that it still holds leaves no trace, so its
 *       active timeout must be known: from the operator, its options records, or the {@link
 *       ActiveTimeoutDetector}.
 *   <li><b>Its sampling rate is known:</b> promised, in each record, or stated again after the last
 *       flow that reaches into the epoch.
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
  private static final int LONGEST_TRANSIT_MS = 2_250;

  /**
   * However late a record is, the switch tries again after this. It is twice the 30 minutes that
   * routers have as their longest default timeout.
   */
  private static final int LONGEST_ABSENCE_MS = 3_600_000;

  private final ExportStream stream;
  private final SampleIntake samples;
  private final FlowStallDetector stalls = new FlowStallDetector();
  private final ActiveTimeoutDetector detector = new ActiveTimeoutDetector();

  /** All that the stream had sent by this time has been read or is known to be lost. */
  private long passedMs = Long.MIN_VALUE;

  /** The longest that it has been seen to hold traffic when nothing was wrong. */
  private long shownHoldMs;

  /** The longest timeout that its options records state at present. */
  private long statedHoldMs;

  /** Flows that began before this may have been sampled at an earlier rate. */
  private long rateChangedMs = Long.MIN_VALUE;

  private boolean carriesFlows;
  private boolean carriesSamples;

  /** Whether its options records have stated an active timeout. */
  private boolean statedTimeout;

  /** Whether the detector has seen it apply an active timeout that can be waited for. */
  private boolean showedTimeout;

  /** Of the flows in the datagram being read. */
  private long oldestStartMs;

  private long parts;

  FlowIntake(Router router, StreamId id, ExportStream stream) {
    super(router, id);
    this.stream = stream;
    samples = new SampleIntake(router, id);
  }

  @Override
  void begin(Arrival next) {
    super.begin(next);
    samples.begin(next);
    stalls.heard(next.earliestMs(), next.latestMs());
    oldestStartMs = next.latestMs();
  }

  @Override
  void end() {
    if (hasOnlySamples()) {
      samples.end();
    } else if (settings.stampByArrival()) {
      if (headerLagChanged()) {
        mistimed(Counter.EXPORTER_STALLS);
      } else if (stalls.endsInterruption()) {
        spoil(Counter.EXPORTER_STALLS);
      }
      passedMs = arrival.earliestMs();
    } else {
      if (!clockIsSound()) {
        mistimed(Counter.EXPORTER_CLOCK_WRONG);
      }
      long sentMs =
          Math.min(
              arrival.earliestMs(), exportMs == 0 ? Long.MAX_VALUE : exportMs + HEADER_ERROR_MS);
      // An overdue record may be one of many, so its epoch waits for a datagram without one.
      passedMs = Math.min(sentMs, oldestStartMs + router.delay.ms());
    }
  }

  private void mistimed(Counter why) {
    spoil(why);
    stalls.mistimed(arrival.latestMs());
  }

  private boolean hasOnlySamples() {
    return carriesSamples && !carriesFlows;
  }

  private boolean clockIsSound() {
    return headerAgrees(0, LONGEST_TRANSIT_MS);
  }

  @Override
  @Nullable Doubt silence(long drainedMs) {
    if (hasOnlySamples()) {
      return samples.silence(drainedMs);
    }
    long patienceMs = router.delay.patienceMs();
    if (arrival.earliestMs() >= router.dueMs()) {
      // It has been heard in time, so the rest may be on its way.
      patienceMs = Math.min(patienceMs + LONGEST_TRANSIT_MS, ExportDelay.LONGEST_WAIT_MS);
    }
    long lastMomentMs = Epochs.closeMs(epochs.first()) + patienceMs;
    boolean passed =
        passedMs >= router.dueMs()
            && drainedMs >= stalls.settledMs()
            && drainedMs >= Math.min(stalls.firstRecordByMs(), lastMomentMs);
    return passed ? null : new Doubt(Counter.EXPORTER_SILENCES, id, patienceMs);
  }

  @Override
  @Nullable Doubt doubt(long drainedMs) {
    if (!hasOnlySamples() && !statedTimeout && !showedTimeout && !settings.timeoutStated()) {
      return new Doubt(Counter.EXPORTER_TIMEOUT_UNKNOWN, id, router.delay.patienceMs());
    }
    long epoch = epochs.first();
    long endMs = Math.max(Epochs.closeMs(epoch), losses.latestEndMs(epoch));
    if (stream.hasUnconfirmedRate(Epochs.startMs(epoch), endMs, settings.samplingRate())) {
      return new Doubt(Counter.EXPORTER_RATE_UNCONFIRMED, id, ExportDelay.LONGEST_WAIT_MS);
    }
    return carriesSamples ? samples.doubt(drainedMs) : null;
  }

  /** Options may soon say whether a timeout still held when the epoch's flows were due. */
  @Override
  boolean expectsStatement(long drainedMs) {
    long closeMs = Epochs.closeMs(epochs.first());
    return !router.delay.isFixed()
        && drainedMs < stream.timeoutRestatedByMs(closeMs, closeMs + router.delay.patienceMs());
  }

  @Override
  long longestHoldMs() {
    boolean canWait = statedHoldMs <= settings.longestDelayMs() - Collector.MAX_SKEW_MS;
    return Math.max(shownHoldMs, canWait ? statedHoldMs : 0);
  }

  @Override
  public void exported(long headerMs) {
    super.exported(headerMs);
    samples.exported(headerMs);
  }

  @Override
  public void flow(RecordBatch one, ExportedFlow flow) {
    carriesFlows = true;
    if (flow.durationMs() == NO_TIME && one.packets[0] > 1) {
      spoil(Counter.RECORDS_WITHOUT_START);
      return;
    }
    if (!settings.stampByArrival() && !clockIsSound()) {
      // Its times show nothing, and the header spoils every epoch that it could belong to.
      return;
    }
    double longestBytes = Math.max(settings.largestPacketBytes(), InputSampling.JUMBO_PACKET_BYTES);
    if (flow.mayBeMerged() && one.bytes[0] > one.packets[0] * longestBytes) {
      spoil(Counter.RECORDS_OVERSIZED);
      return;
    }
    long endMs = settings.stampByArrival() ? stampMs() : one.timeMs[0];
    long spanMs = Math.max(0, flow.durationMs());
    if (router.repeatedStarts != null && endMs >= 0) {
      long key = Hashing.mix(ActiveTimeoutDetector.fingerprint(one), flow.startStamp());
      spanMs = router.repeatedStarts.spanMs(key, endMs, spanMs, arrival.earliestMs());
    }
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
      take(one, flow, endMs - Math.min(spanMs, LONGEST_ABSENCE_MS), endMs);
    }
  }

  private void take(RecordBatch one, ExportedFlow flow, long startMs, long endMs) {
    int rate = rateOf(flow.samplingRate());
    Counter fault = scalingFault(one, rate);
    if (fault != null) {
      refuse(fault, rate);
      return;
    }
    if (startMs < rateChangedMs) {
      losses.markIncomplete(epochs.first(), Epochs.at(endMs), Counter.EXPORTER_RATE_CHANGES);
    }
    checkAge(one, startMs, endMs, flow.endReason());
    oldestStartMs = Math.min(oldestStartMs, startMs);
    spread(one, flow, startMs, endMs);
  }

  /** Takes what the record shows of how long its exporter holds traffic. */
  private void checkAge(RecordBatch one, long startMs, long endMs, int endReason) {
    ExportDelay delay = router.delay;
    long ageMs = arrival.earliestMs() - startMs;
    boolean heldUp = stalls.heldUp(startMs, ageMs, delay.ms());
    boolean showsTimeout =
        (!showedTimeout || ageMs + Collector.MAX_SKEW_MS > settings.delayMs())
            && ageMs <= Math.max(delay.ms(), settings.longestDelayMs() - Collector.MAX_SKEW_MS)
            && detector.observe(one, startMs, endMs, endReason);
    showedTimeout |= showsTimeout;
    if (showsTimeout || (!heldUp && stalls.wasAudibleSince(startMs))) {
      // Nothing but its timeouts can explain this age, so the wait stays with the stream.
      shownHoldMs = delay.extendFor(ageMs) ? Math.max(shownHoldMs, ageMs) : shownHoldMs;
    } else if (!heldUp) {
      delay.extendForAWhile(ageMs, arrival.latestMs());
    }
    boolean finalized = Epochs.at(startMs) < epochs.first();
    if (heldUp) {
      spoil(Counter.EXPORTER_STALLS);
    } else if (ageMs > (finalized ? delay.ms() : SourceOptions.MAX_EXPORT_DELAY_MS)) {
      rejectLateExporter(ageMs, 2 * ageMs);
    } else if (finalized) {
      router.counters.add(Counter.RECORDS_LATE);
    }
    if (finalized) {
      losses.markIncompleteThrough(epochs.first() - 1, Counter.RECORDS_LATE);
    }
  }

  /**
   * The exporter holds traffic for longer than it can be waited for. Flows that it holds now will
   * come as late, so no epoch is complete until the absence has passed without another.
   */
  private void rejectLateExporter(long ageMs, long absenceMs) {
    showedTimeout = false;
    router.counters.add(Counter.RECORDS_LATE);
    router.log.note(Counter.RECORDS_LATE, arrival.latestMs(), () -> lateAdvice(ageMs));
    long untilMs = arrival.latestMs() + Math.min(absenceMs, LONGEST_ABSENCE_MS);
    losses.markIncompleteThrough(Epochs.at(untilMs), Counter.RECORDS_LATE);
  }

  private String lateAdvice(long ageMs) {
    return String.format(
        Locale.ROOT,
        "%s: traffic is exported up to %.0f s after it flowed, and at most %.0f s can be waited for."
            + " Set the exporter's active and inactive timeouts to 15 s or less, check its clock,"
            + " and leave export_delay_ms unset",
        id,
        ageMs / 1000.0,
        settings.longestDelayMs() / 1000.0);
  }

  /** Gives each open epoch its part. The parts are whole numbers that add up exactly. */
  private void spread(RecordBatch one, ExportedFlow flow, long startMs, long endMs) {
    if (Epochs.at(startMs) == Epochs.at(endMs)) {
      countPart(one, flow, endMs, 0, 1);
      return;
    }
    if (flow.inWholeSeconds()) {
      // Closes fall on whole seconds, so the flow's epochs are known, but not their parts.
      note(Counter.RECORDS_COARSE_TIME);
      losses.markIncomplete(
          Math.max(epochs.first(), Epochs.at(startMs)),
          Epochs.at(endMs),
          Counter.RECORDS_COARSE_TIME);
    }
    double durationMs = (double) (endMs - startMs);
    for (long fromMs = Math.max(startMs, Epochs.startMs(epochs.first())); fromMs < endMs; ) {
      long toMs = Math.min(endMs, Epochs.closeMs(Epochs.at(fromMs)));
      // The switch paces its reports by the records' times, so the parts are scattered over theirs.
      long timeMs = fromMs + (++parts * 7_919) % (toMs - fromMs);
      losses.flowEnds(Epochs.at(fromMs), endMs);
      countPart(one, flow, timeMs, (fromMs - startMs) / durationMs, (toMs - startMs) / durationMs);
      fromMs = toMs;
    }
  }

  /** Counts what flowed between two fractions of the flow's duration. */
  private void countPart(RecordBatch one, ExportedFlow flow, long timeMs, double from, double to) {
    long epoch = Epochs.at(timeMs);
    if (epoch >= epochs.first()) {
      int rate = rateOf(flow.samplingRate());
      epochs.fields().flow(epoch, one.header[0], flow.absentFields(), one.packets[0] > 1);
      epochs.fields().parsedByExporter(epoch, one.header[0], flow.mayBeFragment());
      count(
          one,
          timeMs,
          part(one.packets[0] * rate, from, to),
          part(one.bytes[0] * rate, from, to),
          rate);
    }
  }

  private static long part(long count, double from, double to) {
    return (to == 1 ? count : Math.round(count * to)) - Math.round(count * from);
  }

  @Override
  public void rateChanged(int before, int after) {
    // Records without a usable rate have spoilt their epochs already.
    if (rateOf(before) > 0 && rateOf(before) != rateOf(after)) {
      rateChangedMs = arrival.latestMs();
      spoil(Counter.EXPORTER_RATE_CHANGES);
    }
  }

  @Override
  public void timeout(long timeoutMs, boolean includesActive) {
    statedTimeout = includesActive;
    statedHoldMs = timeoutMs;
    if (timeoutMs > 0) {
      router.delay.extendForAWhile(timeoutMs, arrival.latestMs());
    }
    if (timeoutMs > router.delay.ms()) {
      rejectLateExporter(timeoutMs, timeoutMs + ExportDelay.SILENCE_GRACE_MS);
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
