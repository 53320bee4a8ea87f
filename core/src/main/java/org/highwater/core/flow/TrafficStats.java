package org.highwater.core.flow;

import java.util.List;
import org.highwater.core.time.Epochs;

/**
 * One switch's statistics for one epoch: the volume and a sample of its traffic, and its use of its
 * budgets. Admission and monitoring read them. No answer depends on them.
 *
 * @param sample drawn uniformly from the epoch's records; busy switches send more
 * @param flowSample drawn uniformly from its different flows, with no packets or bytes
 * @param pairSample drawn uniformly from its different address pairs, if it has many. A row has
 *     only a header, and the code of its {@link HeaderVariety} in place of packets
 * @param flows about how many different combinations of addresses, ports and flags it saw
 * @param addressPairs about how many different pairs of addresses
 * @param countersPeak the most counters that it held at once
 * @param countersNeeded counters still in use right after making room, at the worst moment: what
 *     the plan needs there, as opposed to the spare counters that it used
 * @param reportBytes the size of the epoch's reports
 * @param sampledPairs pairs reported for distinct counts
 * @param throttled how many measurements were degraded to keep a budget
 * @param helpers how many threads it may start beside its own
 * @param forecast whether it is scaled up from part of the epoch, and says nothing of budgets
 */
public record TrafficStats(
    int device,
    long epoch,
    long planVersion,
    long records,
    long packets,
    long bytes,
    List<SampledRecord> sample,
    List<SampledRecord> flowSample,
    List<SampledRecord> pairSample,
    long flows,
    long addressPairs,
    int countersPeak,
    int countersNeeded,
    int reportBytes,
    int sampledPairs,
    int throttled,
    Input input,
    int helpers,
    boolean forecast,
    LargeRecords large) {
  /**
   * A sample of the records that are larger than any packet, drawn in proportion to their bytes.
   *
   * @param thresholdBytes a smaller record in it stands for so many bytes
   */
  public record LargeRecords(List<SampledRecord> sample, long thresholdBytes) {
    public static final LargeRecords NONE = new LargeRecords(List.of(), 0);
  }

  /** With no large records. */
  public TrafficStats(
      int device,
      long epoch,
      long planVersion,
      long records,
      long packets,
      long bytes,
      List<SampledRecord> sample,
      List<SampledRecord> flowSample,
      List<SampledRecord> pairSample,
      long flows,
      long addressPairs,
      int countersPeak,
      int countersNeeded,
      int reportBytes,
      int sampledPairs,
      int throttled,
      Input input,
      int helpers,
      boolean forecast) {
    this(
        device,
        epoch,
        planVersion,
        records,
        packets,
        bytes,
        sample,
        flowSample,
        pairSample,
        flows,
        addressPairs,
        countersPeak,
        countersNeeded,
        reportBytes,
        sampledPairs,
        throttled,
        input,
        helpers,
        forecast,
        LargeRecords.NONE);
  }

  /**
   * How the switch's traffic reaches it.
   *
   * @param delayMs how long after an epoch's close a listener waits for exports
   * @param bufferedBytes of records that it holds meanwhile
   * @param bufferLimitBytes 0 for a source that holds none
   * @param unknownFields the {@link UnknownFields} of this epoch
   * @param lackingFields those that its kind of input does not show, whatever the packets are
   * @param ringRecords how many records a capture holds before it drops any; 0 for other sources
   */
  public record Input(
      InputSampling sampling,
      int delayMs,
      long bufferedBytes,
      long bufferLimitBytes,
      int unknownFields,
      int lackingFields,
      int ringRecords) {
    /** Every packet, as it passes. */
    public static final Input DIRECT = new Input(InputSampling.NONE, 0, 0, 0);

    /** One that shows every field. */
    public Input(InputSampling sampling, int delayMs, long bufferedBytes, long bufferLimitBytes) {
      this(
          sampling,
          delayMs,
          bufferedBytes,
          bufferLimitBytes,
          UnknownFields.NONE,
          UnknownFields.NONE,
          0);
    }
  }

  /**
   * A switch with this many records an epoch is busy: it reports its progress, and is tuned, more
   * often. Chosen by judgement.
   */
  public static final int BUSY_RECORDS = 40_000;

  /**
   * A switch with this many packets an epoch starts its helper threads. It is about an eighth of
   * what one core was measured to carry with 500 queries (journal/packet-path.md).
   */
  public static final long HELPED_RECORDS = 3_000_000;

  /** Statistics this old are still used, so a few may be lost or late. Chosen by judgement. */
  private static final int FRESH_EPOCHS = 4;

  /** The same with the longest wait for exports. */
  public static final int MAX_FRESH_EPOCHS =
      FRESH_EPOCHS + Epochs.LATE_EXPORT_MS / Epochs.LENGTH_MS;

  /** Five minutes, which is long enough for a switch to be restarted. */
  public static final int SILENT_EPOCHS = 60;

  /**
   * Whether a switch's records are packets and not flows. A few trains among them change nothing.
   */
  public static boolean areSinglePackets(double records, double packets) {
    return packets < 2 * records;
  }

  /**
   * Whether a switch with so much traffic an epoch starts its helper threads. Those cost it
   * counters, and flow records run short of counters long before they fill a core. So they start at
   * twice as many (journal/ok-in-a-storm.md).
   */
  public static boolean needsHelpers(double records, double packets) {
    return records >= HELPED_RECORDS * (areSinglePackets(records, packets) ? 1 : 2);
  }

  /** Whether it still stands for a switch that has gone silent, whose traffic may well return. */
  public boolean isRecentIn(long currentEpoch) {
    return currentEpoch <= lastRecentEpoch();
  }

  /** The last epoch for which {@link #isRecentIn} holds. */
  public long lastRecentEpoch() {
    return epochAfter(SILENT_EPOCHS);
  }

  /** Whether it still describes the switch. */
  public boolean isFreshIn(long currentEpoch) {
    return currentEpoch <= lastFreshEpoch();
  }

  /** The last epoch for which {@link #isFreshIn} holds. */
  public long lastFreshEpoch() {
    return epochAfter(
        FRESH_EPOCHS + Math.min(input.delayMs(), Epochs.LATE_EXPORT_MS) / Epochs.LENGTH_MS);
  }

  /** A switch may name any epoch, and the sum must not overflow. */
  private long epochAfter(int epochs) {
    return Math.clamp(epoch, Long.MIN_VALUE / 2, Long.MAX_VALUE / 2) + epochs;
  }
}
