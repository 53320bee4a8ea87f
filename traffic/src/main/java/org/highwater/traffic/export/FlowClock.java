package org.highwater.traffic.export;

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

  // The absolute times that the present record states, or NO_TIME.
  private long statedStartMs;
  private long statedEndMs;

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
    statedStartMs = Stamp.START.ms(data);
    statedEndMs = Stamp.END.ms(data);
    if (statedEndMs != ExportSink.NO_TIME) {
      return statedEndMs;
    }
    if (data.has(Element.END_DELTA_MICROS)) {
      return exportMs - (data.value(Element.END_DELTA_MICROS) + 999) / 1000;
    }
    learn(data);
    if (data.has(Element.END_UPTIME) && bootMs != 0) {
      return ofUptime(data.value(Element.END_UPTIME));
    }
    return ExportSink.NO_TIME;
  }

  /**
   * Whether the record's times come from a clock that the header shows to be too far ahead. A
   * header that times count back from may be rounded up, and NetFlow's uptimes are placed by their
   * arrival.
   */
  boolean isAhead(DataRecord data, long arrivalMs) {
    return exportMs > arrivalMs + TimeBudget.CLOCK_ERROR_MS
        && (statedEndMs != ExportSink.NO_TIME
            || (data.has(Element.END_UPTIME) && latestBootMs == Long.MAX_VALUE));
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
  int placeEarliest(RecordBatch one, long startStamp, boolean isUptime, boolean inWholeSeconds) {
    long tooLateMs = 0;
    if (isUptime && uptimeMayBeCut) {
      long doubtMs = bootStated ? 0 : Math.min(bootMs, latestBootMs) - earliestBootMs;
      tooLateMs = doubtMs > TimeBudget.CLOCK_ERROR_MS ? doubtMs : 0;
    } else if (isUptime && inWholeSeconds && headerUptimeMs >= 0) {
      // A corrected clock ticks at any point of the second, in the header as in the record.
      tooLateMs = (int) (headerUptimeMs - startStamp) % HEADER_STEP_MS == 0 ? CUT_MS : 0;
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
    return (Stamp.OBSERVED.isFine(data) ? Stamp.OBSERVED : Stamp.END).fineMs(data);
  }

  /** {@link ExportSink#NO_TIME} if the record does not say. */
  long durationMs(DataRecord data) {
    long durationMs;
    if (statedStartMs > 0 && statedEndMs > 0) {
      durationMs = statedEndMs - statedStartMs;
    } else if (data.has(Element.START_UPTIME) && data.has(Element.END_UPTIME)) {
      durationMs = (int) (data.value(Element.END_UPTIME) - data.value(Element.START_UPTIME));
    } else if (data.has(Element.START_DELTA_MICROS)) {
      durationMs =
          (data.value(Element.START_DELTA_MICROS) - data.value(Element.END_DELTA_MICROS)) / 1000;
    } else if (data.has(Element.DURATION_MS)) {
      durationMs = data.value(Element.DURATION_MS);
    } else {
      return ExportSink.NO_TIME;
    }
    return plausible(durationMs);
  }

  /** Whether its start or end is cut to seconds, and so may be 999 ms too early. */
  static boolean isInWholeSeconds(DataRecord data) {
    return Stamp.END.isFine(data)
        ? !Stamp.START.isFine(data) && data.has(Element.START_SECONDS)
        : data.has(Element.END_SECONDS);
  }

  /** Whether its flows' times are relative to the router's boot. */
  boolean isInUptime(DataRecord data) {
    return statedStartMs == ExportSink.NO_TIME && data.has(Element.START_UPTIME);
  }

  /** The start as the record states it, so without the error of an estimated boot time. */
  long startStamp(DataRecord data, long computedMs) {
    if (statedStartMs != ExportSink.NO_TIME) {
      return statedStartMs;
    }
    return data.has(Element.START_UPTIME) ? data.value(Element.START_UPTIME) : computedMs;
  }

  /** A start that lies after the end, by more than rounding to seconds explains, says nothing. */
  static long plausible(long durationMs) {
    return durationMs < -HEADER_STEP_MS ? ExportSink.NO_TIME : Math.max(0, durationMs);
  }

  private static long ofNtp(long stamp) {
    // The subtraction wraps, as NTP's seconds will in 2036.
    long seconds = ((stamp >>> 32) - NTP_TO_UNIX_SECONDS) & 0xffffffffL;
    return seconds * 1000 + (((stamp & 0xffffffffL) * 1000) >>> 32);
  }

  /** The elements that can give one moment. */
  private record Stamp(Element millis, Element micros, Element nanos, Element seconds) {
    static final Stamp START =
        new Stamp(
            Element.START_MS, Element.START_MICROS, Element.START_NANOS, Element.START_SECONDS);
    static final Stamp END =
        new Stamp(Element.END_MS, Element.END_MICROS, Element.END_NANOS, Element.END_SECONDS);
    static final Stamp OBSERVED =
        new Stamp(
            Element.OBSERVED_MS,
            Element.OBSERVED_MICROS,
            Element.OBSERVED_NANOS,
            Element.OBSERVED_SECONDS);

    boolean isFine(DataRecord data) {
      return data.has(millis) || data.has(micros) || data.has(nanos);
    }

    long fineMs(DataRecord data) {
      if (data.has(millis)) {
        return data.value(millis);
      }
      return isFine(data)
          ? ofNtp(data.value(data.has(micros) ? micros : nanos))
          : ExportSink.NO_TIME;
    }

    long ms(DataRecord data) {
      if (data.has(millis)) {
        return data.value(millis);
      }
      return isFine(data) || !data.has(seconds) ? fineMs(data) : data.value(seconds) * 1000;
    }
  }
}
