package org.highwater.traffic.export;

import static org.highwater.traffic.export.ExportSink.NO_TIME;

import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.ipfix.DataRecord;
import org.highwater.traffic.ipfix.Element;

/**
 * Works out when a flow ended, and how long it lasted, from whichever of the many time elements its
 * exporter uses: absolute times, offsets from the export, or the router's uptime (the information
 * elements of IPFIX, RFC 7012, and NetFlow v9, RFC 3954).
 */
final class FlowClock {
  private static final long NTP_TO_UNIX_SECONDS = 2_208_988_800L;

  private static final int HEADER_STEP_MS = 1_000;
  private static final int CUT_MS = HEADER_STEP_MS - 1;

  /** Uptime may gain or lose a millisecond in this long: 100 parts in a million, as quartz can. */
  private static final int MS_PER_DRIFT_MS = 10_000;

  /** Headers of so many different seconds confirm a limit or end it. Chosen by hand. */
  private static final int SECONDS_PER_ROUND = 10;

  private long exportMs;

  /** When uptime was 0, or 0 if that is not known. */
  private long bootMs;

  private boolean bootStated;

  /** Of the present NetFlow header; negative in IPFIX. */
  private long headerUptimeMs = -1;

  /** Whether every header's uptime since the boot or a wrap can have been cut to seconds. */
  private boolean uptimeMayBeCut;

  /** The latest boot that the present NetFlow v9 datagram's arrival allows. */
  private long latestBootMs = Long.MAX_VALUE;

  /** The earliest boot that the NetFlow v9 headers of this round and the last allow. */
  private long earliestBootMs;

  private long earliestBootInRoundMs;
  private int secondsInRound;

  // Of the present direction of the present record.
  private boolean hasAbsoluteEnd;
  private long endMs;
  private long durationMs;
  private long startStamp;
  private boolean isInUptime;

  /** The time in the present datagram's header, cut to seconds. */
  long exportMs() {
    return exportMs;
  }

  void beginIpfix(long exportSeconds) {
    exportMs = exportSeconds * 1000;
  }

  /**
   * The header has whole seconds, so it places the boot only to within a second. The arrival places
   * it too late by the transit. The estimate is the latest time that all headers and arrivals
   * allow, and where they disagree the headers decide, as far as the clocks may differ. It moves
   * only as far as they force it to, or as clocks can drift. Otherwise one flow's records would
   * overlap or leave gaps.
   */
  void beginNetflow(long exportSeconds, long uptimeMs, long arrivalMs) {
    long driftMs = Math.abs(exportSeconds * 1000 / MS_PER_DRIFT_MS - exportMs / MS_PER_DRIFT_MS);
    if (exportSeconds * 1000 != exportMs && ++secondsInRound == SECONDS_PER_ROUND) {
      // Older headers may be from before a step of the clock that was too small to show.
      earliestBootMs = earliestBootInRoundMs;
      earliestBootInRoundMs = Long.MIN_VALUE;
      secondsInRound = 0;
    }
    exportMs = exportSeconds * 1000;
    long latestMs = exportMs - uptimeMs + CUT_MS;
    // The router is new or has restarted, its uptime has wrapped, or its clock has been set.
    boolean moved =
        bootMs < latestMs - headerErrorMs() - HEADER_STEP_MS || bootMs > latestMs + HEADER_STEP_MS;
    // Whole seconds that have wrapped at 32 bits are still multiples of 8 ms.
    uptimeMayBeCut =
        moved
            ? uptimeMs % 8 == 0
            : uptimeMayBeCut && (uptimeMs - headerUptimeMs) % HEADER_STEP_MS == 0;
    headerUptimeMs = uptimeMs;
    long earliestMs = latestMs - headerErrorMs();
    if (moved) {
      earliestBootMs = earliestMs;
      earliestBootInRoundMs = earliestMs;
      bootMs = latestMs;
      bootStated = false;
    }
    earliestBootInRoundMs = Math.max(earliestMs, Math.min(earliestBootInRoundMs, latestMs));
    earliestBootMs = Math.max(earliestMs, Math.min(earliestBootMs - driftMs, latestMs));
    long likeliestMs = bootStated ? bootMs : Math.min(bootMs + driftMs, arrivalMs - uptimeMs);
    bootMs = Math.max(earliestBootMs, Math.min(likeliestMs, latestMs));
    // Whatever a clock that is or was ahead has said, no datagram arrives before it is sent.
    latestBootMs = arrivalMs - uptimeMs + TimeBudget.CLOCK_ERROR_MS;
  }

  /** The width of the range in which one header places the boot. */
  private int headerErrorMs() {
    return uptimeMayBeCut ? 2 * CUT_MS : CUT_MS;
  }

  /** Says that the exporter is of a kind whose headers are known to have exact uptimes. */
  void trustUptime() {
    uptimeMayBeCut = false;
  }

  /** Notes the router's boot time, if this record states it. */
  void learn(DataRecord options) {
    if (options.has(Element.BOOT_MS)) {
      bootMs = options.value(Element.BOOT_MS);
      bootStated = true;
    }
  }

  /**
   * Begins a flow record, which the calls until the next are about. Returns its end in Unix time,
   * or {@link ExportSink#NO_TIME} if it does not say.
   */
  long beginFlow(DataRecord data) {
    return begin(data, Span.FORWARD);
  }

  private long begin(DataRecord data, Span span) {
    long statedStartMs = span.start().ms(data);
    long statedEndMs = span.end().ms(data);
    hasAbsoluteEnd = statedEndMs != NO_TIME;
    endMs = hasAbsoluteEnd ? statedEndMs : relativeMs(data, span.end());
    if (statedStartMs > 0 && statedEndMs > 0) {
      durationMs = plausible(statedEndMs - statedStartMs);
    } else {
      long startMs = statedStartMs != NO_TIME ? statedStartMs : relativeMs(data, span.start());
      durationMs = span.lengthMs(data);
      if (durationMs == NO_TIME && startMs > 0 && endMs > 0) {
        durationMs = plausible(endMs - startMs);
      } else if (durationMs != NO_TIME && startMs > 0 && !span.end().isIn(data)) {
        hasAbsoluteEnd = statedStartMs != NO_TIME;
        endMs = startMs + durationMs;
      }
    }
    isInUptime = statedStartMs == NO_TIME && data.has(span.start().uptime());
    if (statedStartMs != NO_TIME) {
      startStamp = statedStartMs;
    } else {
      startStamp = isInUptime ? data.value(span.start().uptime()) : endMs - durationMs;
    }
    return endMs;
  }

  /**
   * After {@link #beginFlow}: the same for the other direction of a biflow. That has the first
   * direction's start and end, except where it states its own.
   */
  long beginReverse(DataRecord data) {
    Span own = Span.REVERSE;
    boolean hasStart = own.start().isFilledIn(data);
    boolean hasEnd = own.end().isFilledIn(data);
    long ownDurationMs = own.statedDurationMs(data);
    long forwardEndMs = beginFlow(data);
    long forwardDurationMs = durationMs;
    if (!hasStart && !hasEnd) {
      // Another duration, by itself, does not say when the replies came.
      boolean isLeftEmpty = ownDurationMs == 0 && (own.start().isIn(data) || own.end().isIn(data));
      boolean isOwn = ownDurationMs != NO_TIME && ownDurationMs != durationMs && !isLeftEmpty;
      endMs = isOwn ? NO_TIME : endMs;
    } else if ((hasStart && hasEnd) || ownDurationMs != NO_TIME) {
      begin(data, own);
    } else if (hasStart) {
      begin(data, own);
      long startMs = momentMs(data, own.start());
      endMs = forwardEndMs;
      durationMs = startMs > 0 && endMs > 0 ? plausible(endMs - startMs) : NO_TIME;
    } else {
      endMs = momentMs(data, own.end());
      boolean isKnown = forwardDurationMs != NO_TIME && forwardEndMs > 0 && endMs > 0;
      durationMs = isKnown ? plausible(forwardDurationMs + endMs - forwardEndMs) : NO_TIME;
    }
    return endMs;
  }

  private long momentMs(DataRecord data, Moment moment) {
    long statedMs = moment.ms(data);
    return statedMs != NO_TIME ? statedMs : relativeMs(data, moment);
  }

  private long relativeMs(DataRecord data, Moment moment) {
    if (data.has(moment.deltaMicros())) {
      return exportMs - (data.value(moment.deltaMicros()) + 999) / 1000;
    }
    learn(data);
    return data.has(moment.uptime()) && bootMs != 0
        ? ofUptime(data.value(moment.uptime()))
        : NO_TIME;
  }

  /**
   * Whether the record's times come from a clock that the header shows to be too far ahead. A
   * header that times count back from may be rounded up, and NetFlow's uptimes are placed by their
   * arrival.
   */
  boolean isAhead(DataRecord data, long arrivalMs) {
    return exportMs > arrivalMs + TimeBudget.CLOCK_ERROR_MS
        && (hasAbsoluteEnd
            || ((isInUptime || data.has(Element.END_UPTIME)) && latestBootMs == Long.MAX_VALUE));
  }

  /** Uptime wraps after 49 days, so this is the moment nearest the export that has this uptime. */
  long ofUptime(long uptimeMs) {
    return exportMs + (int) (Math.min(bootMs, latestBootMs) + uptimeMs - exportMs);
  }

  /**
   * Moves a flow's end to the earliest that it can have been, and gives {@link
   * ExportedFlow#laterMs}. Headers whose uptimes are cut to seconds, as Juniper's are, may have
   * placed it too late, unless they have come at many points of the second.
   */
  int placeEarliest(RecordBatch one, long start, boolean isUptime, boolean inWholeSeconds) {
    long tooLateMs = 0;
    if (isUptime && uptimeMayBeCut) {
      long doubtMs = bootStated ? 0 : Math.min(bootMs, latestBootMs) - earliestBootMs;
      tooLateMs = doubtMs > TimeBudget.CLOCK_ERROR_MS ? doubtMs : 0;
    } else if (isUptime && inWholeSeconds && headerUptimeMs >= 0) {
      // A corrected clock ticks at any point of the second, in the header as in the record.
      tooLateMs = (int) (headerUptimeMs - start) % HEADER_STEP_MS == 0 ? CUT_MS : 0;
    }
    if (one.timeMs[0] >= tooLateMs) {
      one.timeMs[0] -= tooLateMs;
    }
    return (int) tooLateMs + (inWholeSeconds ? CUT_MS : 0);
  }

  /** The exporter has restarted, so its uptimes mean nothing until it states its boot again. */
  void forgetBoot() {
    bootMs = 0;
    bootStated = false;
  }

  /** When a packet was sampled, or {@link ExportSink#NO_TIME} unless that is stated finely. */
  static long sampledMs(DataRecord data) {
    return (Stamp.OBSERVED.isFine(data) ? Stamp.OBSERVED : Span.FORWARD.end().stamp()).fineMs(data);
  }

  /** {@link ExportSink#NO_TIME} if the record does not say. */
  long durationMs() {
    return durationMs;
  }

  /** Whether a start or an end is cut to seconds, and so may be 999 ms too early. */
  static boolean isInWholeSeconds(DataRecord data, boolean reverse) {
    Span own = reverse ? Span.REVERSE : Span.FORWARD;
    return (own.start().isIn(data) ? own : Span.FORWARD).start().stamp().isCut(data)
        || (own.end().isIn(data) ? own : Span.FORWARD).end().stamp().isCut(data);
  }

  /** Whether the flow's times are relative to the router's boot. */
  boolean isInUptime() {
    return isInUptime;
  }

  /** The start as the record states it, so without the error of an estimated boot time. */
  long startStamp() {
    return startStamp;
  }

  /** A start that lies after the end, by more than rounding to seconds explains, says nothing. */
  static long plausible(long durationMs) {
    return durationMs < -HEADER_STEP_MS ? NO_TIME : Math.max(0, durationMs);
  }

  private static long ofNtp(long stamp) {
    // The subtraction wraps, as NTP's seconds will in 2036.
    long seconds = ((stamp >>> 32) - NTP_TO_UNIX_SECONDS) & 0xffffffffL;
    return seconds * 1000 + (((stamp & 0xffffffffL) * 1000) >>> 32);
  }

  /** The elements that can give the times of one direction of a flow. */
  private record Span(Moment start, Moment end, Element millis, Element micros) {
    static final Span FORWARD =
        new Span(
            new Moment(
                new Stamp(
                    Element.START_MS,
                    Element.START_MICROS,
                    Element.START_NANOS,
                    Element.START_SECONDS),
                Element.START_DELTA_MICROS,
                Element.START_UPTIME),
            new Moment(
                new Stamp(
                    Element.END_MS, Element.END_MICROS, Element.END_NANOS, Element.END_SECONDS),
                Element.END_DELTA_MICROS,
                Element.END_UPTIME),
            Element.DURATION_MS,
            Element.DURATION_MICROS);
    static final Span REVERSE =
        new Span(
            new Moment(
                new Stamp(
                    Element.REVERSE_START_MS,
                    Element.REVERSE_START_MICROS,
                    Element.REVERSE_START_NANOS,
                    Element.REVERSE_START_SECONDS),
                Element.REVERSE_START_DELTA_MICROS,
                Element.REVERSE_START_UPTIME),
            new Moment(
                new Stamp(
                    Element.REVERSE_END_MS,
                    Element.REVERSE_END_MICROS,
                    Element.REVERSE_END_NANOS,
                    Element.REVERSE_END_SECONDS),
                Element.REVERSE_END_DELTA_MICROS,
                Element.REVERSE_END_UPTIME),
            Element.REVERSE_DURATION_MS,
            Element.REVERSE_DURATION_MICROS);

    /** From two relative times of one kind, or else as it is stated. */
    long lengthMs(DataRecord data) {
      if (data.has(start.uptime()) && data.has(end.uptime())) {
        // Uptimes wrap at 32 bits.
        int lengthMs = (int) (data.value(end.uptime()) - data.value(start.uptime()));
        return plausible(lengthMs);
      }
      if (data.has(start.deltaMicros()) && data.has(end.deltaMicros())) {
        return plausible((data.value(start.deltaMicros()) - data.value(end.deltaMicros())) / 1000);
      }
      return statedDurationMs(data);
    }

    long statedDurationMs(DataRecord data) {
      if (data.has(millis)) {
        return plausible(data.value(millis));
      }
      return data.has(micros) ? plausible(data.value(micros) / 1000) : NO_TIME;
    }
  }

  /** A start or an end: absolute, before the export, or after the boot. */
  private record Moment(Stamp stamp, Element deltaMicros, Element uptime) {
    long ms(DataRecord data) {
      return stamp.ms(data);
    }

    boolean isIn(DataRecord data) {
      return stamp.isFine(data) || stamp.isCut(data) || data.has(deltaMicros) || data.has(uptime);
    }

    /** An exporter that keeps no times for replies leaves them at 0. */
    boolean isFilledIn(DataRecord data) {
      long fine =
          data.value(stamp.millis()) | data.value(stamp.micros()) | data.value(stamp.nanos());
      return (fine | data.value(stamp.seconds()) | data.value(uptime)) != 0
          || data.has(deltaMicros);
    }
  }

  /** The elements that can give one absolute time. */
  private record Stamp(Element millis, Element micros, Element nanos, Element seconds) {
    static final Stamp OBSERVED =
        new Stamp(
            Element.OBSERVED_MS,
            Element.OBSERVED_MICROS,
            Element.OBSERVED_NANOS,
            Element.OBSERVED_SECONDS);

    boolean isFine(DataRecord data) {
      return data.has(millis) || data.has(micros) || data.has(nanos);
    }

    boolean isCut(DataRecord data) {
      return !isFine(data) && data.has(seconds);
    }

    long fineMs(DataRecord data) {
      if (data.has(millis)) {
        return data.value(millis);
      }
      return isFine(data) ? ofNtp(data.value(data.has(micros) ? micros : nanos)) : NO_TIME;
    }

    long ms(DataRecord data) {
      if (data.has(millis)) {
        return data.value(millis);
      }
      return isFine(data) || !data.has(seconds) ? fineMs(data) : data.value(seconds) * 1000;
    }
  }
}
