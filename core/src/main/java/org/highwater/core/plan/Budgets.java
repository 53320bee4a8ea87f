package org.highwater.core.plan;

import org.highwater.core.time.Epochs;

/** The limits on one switch's counters, uplink and send buffer, and how they are divided. */
public final class Budgets {
  /** For all queries together. A requirement of the product, as are the uplink and send buffer. */
  public static final int COUNTERS = 64_000;

  /** The words of state of a filter: its exact totals and its sampling thresholds. */
  public static final int COUNTERS_PER_FILTER = 5;

  /** The words of state of a measurement: its thresholds, error so far, and use of both budgets. */
  public static final int COUNTERS_PER_MEASUREMENT = 11;

  /**
   * What a switch with helper threads sets aside for the lists that they have made ahead of it.
   * That is several batches' with the standard mix.
   */
  public static final int HELPER_COUNTERS = 2_048;

  /** A capture's rings and the queue behind its gate, together. A requirement of the product. */
  public static final int INPUT_BUFFER_BYTES = 64_000_000;

  /** The most that a packet takes in that queue: one of IPv6, with its own time. */
  private static final int QUEUED_RECORD_BYTES = 50;

  /**
   * The most measurements that may stand. Their own state and their filters' then takes about half
   * of the counters, and nothing that a switch can do frees any of that.
   */
  public static final int MEASUREMENTS = 2_048;

  /**
   * An eviction pass leaves the table of sums at most this full, so that the next pass is not due
   * at once. Chosen by judgement.
   */
  public static final double MAX_FILL_AFTER_EVICTION = 0.94;

  /** 2 Mbps, in any sliding second, over all sockets, with framing, TLS and resends. */
  public static final int UPLINK_BYTES_PER_SECOND = 250_000;

  /**
   * What is left for reports in an epoch after the pacer's margin, headers and control traffic: 80%
   * of the uplink.
   */
  public static final int REPORT_BYTES_PER_EPOCH = 1_000_000;

  public static final int REPORT_BYTES_PER_MS = REPORT_BYTES_PER_EPOCH / Epochs.LENGTH_MS;

  /**
   * The most report bytes that a switch plans to send after a close. They fit one window of its
   * pacer, and so have left 1.06 s after the seal was made.
   */
  public static final int CLOSING_BYTES = 225_000;

  /**
   * Of those, the most that is planned for traffic beyond its envelope. It leaves in a third of a
   * second, so a storm's answers have time for a failover too (journal/pair-bands.md).
   */
  public static final int PROMPT_CLOSING_BYTES = 64_000;

  /**
   * A switch sends no more than this beyond what its home has acknowledged, or twice this to end an
   * epoch. So if the home fails, little of the uplink's second has been spent on frames that must
   * be sent again. It is about a quarter of a second of the uplink.
   */
  public static final int UNACKNOWLEDGED_BYTES = 64_000;

  /** Encoded reports that wait to be sent or acknowledged: ten seconds of a full uplink. */
  public static final int SEND_BUFFER_BYTES = 2_500_000;

  /** Those that do not fit there wait on disk: an hour of a full uplink. */
  public static final long SPOOL_BYTES = 3_600L * UPLINK_BYTES_PER_SECOND;

  /**
   * The most 64-bit words that one switch's reports of an epoch may be decoded into. Coordinators
   * allow at least so many words and so many reports, and take a switch that sends more for
   * damaged. The uplink does not imply it: a pair that several counts share takes under a byte.
   */
  public static final int DECODED_WORDS = 1_250_000;

  /**
   * The most symbols and pairs that decoding those reports may take, which is about 0.2 s
   * (journal/hostile-input.md). A pair takes at most three for each of its words, so a switch that
   * keeps within {@link #DECODED_WORDS} keeps within this too.
   */
  public static final int DECODING_STEPS = 4 * DECODED_WORDS;

  /** The most frames of one switch in an epoch, its seal included. */
  public static final int FRAMES_PER_EPOCH = 1_024;

  /**
   * Of {@link #DECODED_WORDS}, what a switch plans to use before the close, and so what admission
   * may promise to distinct counts. The rest is for closing reports and for errors in that plan.
   */
  public static final int PLANNED_WORDS = 900_000;

  /** With so many address pairs an epoch, a switch's counters go to its duplicate filters. */
  private static final long MANY_ADDRESS_PAIRS = 500_000;

  /** A larger fleet pools enough flows to estimate a rare filter from. */
  private static final int MAX_FLEET_SAMPLING_PAIRS = 100;

  private Budgets() {}

  /** Returns how many packets that have passed the gate fit a queue of this size. */
  public static int queuedRecords(int queueBytes) {
    return queueBytes / QUEUED_RECORD_BYTES;
  }

  /**
   * Returns the most words that a report is decoded into.
   *
   * @param wideValue whether its amount or coupon may have more than 32 bits
   */
  public static int wordsOfReport(int keyBytes, boolean v6, boolean wideValue) {
    if (!v6 && keyBytes <= Integer.BYTES) {
      // Rows of one word and of two can alternate, and each change takes a header.
      return wideValue ? 3 : 1;
    }
    return Math.max(1, (keyBytes + Long.BYTES - 1) / Long.BYTES) + 1;
  }

  /**
   * Returns how many records a switch samples in an epoch for admission. The fleet samples about
   * 32,768 in all, and a busy switch at least one record in 4,000, up to 256. The sizes were chosen
   * by judgement, to keep a statistics message small beside the reports.
   */
  public static int sampleSize(long records, int switches) {
    long ofBusy = Math.min(256, records / 4_000);
    long ofFleet = Math.min(400, 32_768 / Math.max(1, switches));
    return (int) Math.max(4, Math.max(ofBusy, ofFleet));
  }

  /** Returns how many large records a switch samples beside a uniform sample of this size. */
  public static int largeSampleSize(int sampleSize) {
    return Math.clamp(sampleSize / 4, 1, 32);
  }

  /** Returns how many address pairs a switch samples for admission, after an epoch with so many. */
  public static int pairSampleSize(long addressPairs, int switches) {
    return addressPairs >= MANY_ADDRESS_PAIRS && switches <= MAX_FLEET_SAMPLING_PAIRS ? 1_024 : 0;
  }
}
