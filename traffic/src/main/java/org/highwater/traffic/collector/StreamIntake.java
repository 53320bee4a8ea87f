package org.highwater.traffic.collector;

import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.export.ExportSink;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.live.EpochLossTracker;
import org.highwater.traffic.live.OpenEpochs;
import org.jspecify.annotations.Nullable;

/**
 * Takes what one stream's datagrams hold into its router's open epochs, and says whether the stream
 * has shown the first of those to be complete. Each datagram is one call of {@link #begin}, the
 * decoder's calls of {@link ExportSink}, and then {@link #end}.
 */
abstract class StreamIntake implements ExportSink {
  /** A header's time is cut to seconds, so it can be this much too early. */
  static final int HEADER_ERROR_MS = 999;

  /** TCP's default size of a segment (RFC 9293). */
  private static final int SHORTEST_SEGMENT_BYTES = 536;

  final Router router;
  final CollectorSettings settings;
  final OpenEpochs epochs;
  final EpochLossTracker losses;
  final StreamId id;

  /** Of the stream's last datagram. */
  Arrival arrival = new Arrival(0, 0, 0);

  /** The time in that datagram's header; 0 if it has none. */
  long exportMs;

  /** How far the headers' times trail their arrival, if records are stamped by arrival. */
  private long clockLagMs;

  StreamIntake(Router router, StreamId id) {
    this.router = router;
    this.id = id;
    settings = router.settings;
    epochs = router.epochs;
    losses = epochs.losses();
  }

  void begin(Arrival next) {
    arrival = next;
    exportMs = 0;
  }

  /** Judges a whole datagram's timing. It is called only once the stream has carried traffic. */
  abstract void end();

  /**
   * Null if all that the stream had of the first open epoch has been read, or is known to be lost.
   *
   * @param drainedMs every datagram that arrived before this has been read
   */
  abstract @Nullable Doubt silence(long drainedMs);

  /** Any other evidence that the first open epoch lacks. It is asked once no stream is silent. */
  abstract @Nullable Doubt doubt(long drainedMs);

  /** Whether an epoch without doubts should still wait for something that may be about to come. */
  boolean expectsMore(long drainedMs) {
    return false;
  }

  /** Whether records that were just stamped by their arrival may yet turn out to be older. */
  boolean mayBeSendingBacklog(long drainedMs) {
    return false;
  }

  /** The last datagram shows that its meter was at work by this time. */
  long meteringSinceMs() {
    return arrival.latestMs();
  }

  /** The longest that the stream is known to hold traffic, of the times that can be waited for. */
  long longestHoldMs() {
    return 0;
  }

  @Override
  public void exported(long headerMs) {
    exportMs = headerMs;
  }

  /** Until the edge gives a record of its own, it is taken to be sampled as the rest is. */
  @Override
  public void skipped(int statedRate) {
    if (router.countedAny || settings.samplingRate() == 1) {
      return;
    }
    int rate = rateOf(statedRate);
    Counter fault = rateFault(rate);
    if (fault == null) {
      losses.sampler(epochs.first(), rate);
    } else {
      refuse(fault, rate);
    }
  }

  @Override
  public void samples(int rate) {
    if (rateFault(rate) == null) {
      losses.sampler(epochs.first(), rate);
    }
  }

  /**
   * At a router any sender can forge such a frame, so one that fits the link is only lost, as the
   * packets that an offload could have merged in it.
   */
  @Override
  public void packetWithoutLength(RecordBatch one) {
    if (router.isProbe || one.bytes[0] > settings.largestPacketBytes()) {
      lose(Counter.RECORDS_OVERSIZED);
    } else {
      loseSamples(Counter.FRAMES_DAMAGED, Math.ceilDiv(one.bytes[0], SHORTEST_SEGMENT_BYTES));
    }
  }

  @Override
  public void fromSoftflowd() {
    router.recognizeProbe(/* isSoftflowd= */ true);
  }

  @Override
  public void fromRouter() {
    router.isProbe = false;
  }

  @Override
  public void fromProbe() {
    router.recognizeProbe(/* isSoftflowd= */ false);
  }

  @Override
  public void inTransit(long input) {
    router.edgePorts.leftOut(input, arrival.latestMs(), arrival.latestMs());
  }

  @Override
  public boolean mayAssume(StatedFact fact) {
    return settings.states(fact);
  }

  @Override
  public int promisedRate() {
    return settings.samplingRate();
  }

  @Override
  public long earliestArrivalMs() {
    return arrival.earliestMs();
  }

  @Override
  public long latestArrivalMs() {
    return arrival.latestMs();
  }

  final void note(Counter why) {
    router.note(why, id, arrival.latestMs());
  }

  /** Notes a problem that leaves every open epoch incomplete. */
  final void spoil(Counter why) {
    router.lose(why, id, arrival.latestMs());
  }

  /** The time for a record that is stamped by its arrival. */
  final long stampMs() {
    if (arrival.latestMs() - arrival.earliestMs() > Collector.MAX_UNREAD_MS
        && Epochs.at(arrival.latestMs()) != Epochs.at(arrival.earliestMs())) {
      spoil(Counter.LISTENER_STALLS);
    }
    return arrival.latestMs();
  }

  /** Lowers an age that puts its record in a finalized epoch by no more than clocks may differ. */
  final long withinOpenEpochs(long ageMs) {
    long openMs = Math.max(0, arrival.latestMs() - Epochs.startMs(epochs.first()));
    return ageMs - openMs <= TimeBudget.CLOCK_ERROR_MS ? Math.min(ageMs, openMs) : ageMs;
  }

  /** Whether the datagram can have arrived this long after its header's time, if it has one. */
  final boolean headerAgrees(long lagMs, int laterMs) {
    long sentMs = exportMs + lagMs;
    return exportMs == 0
        || (sentMs - Collector.MAX_SKEW_MS <= arrival.latestMs()
            && sentMs + HEADER_ERROR_MS + laterMs >= arrival.earliestMs());
  }

  /** Whether this header trails its arrival by another time than earlier ones, which it learns. */
  final boolean headerLagChanged() {
    if (headerAgrees(clockLagMs, Collector.MAX_SKEW_MS)) {
      return false;
    }
    clockLagMs = arrival.latestMs() - exportMs - HEADER_ERROR_MS / 2;
    return true;
  }

  final int rateOf(int statedRate) {
    return statedRate == UNSTATED_RATE ? settings.samplingRate() : statedRate;
  }

  /** Why the record cannot be scaled by this rate; null if it can. */
  final @Nullable Counter scalingFault(RecordBatch one, int rate) {
    Counter fault = rateFault(rate);
    if (fault != null) {
      return fault;
    }
    long packets = one.packets[0];
    // Anything longer was merged by an offload. Linux does that by default, so behind a card only
    // the operator can vouch for jumbo frames.
    double longestBytes =
        router.isProbe
            ? settings.knownPacketBytes()
            : Math.max(settings.largestPacketBytes(), InputSampling.JUMBO_PACKET_BYTES);
    boolean merged = one.bytes[0] > Math.max(1, packets) * longestBytes && !one.isFromLoopback(0);
    boolean oversized =
        merged
            || (packets >>> 16 != 0 && packets > (Long.MAX_VALUE >> 16) / rate)
            || (rate > 1 && one.bytes[0] > packets * settings.largestPacketBytes());
    return oversized ? Counter.RECORDS_OVERSIZED : null;
  }

  private @Nullable Counter rateFault(int rate) {
    if (rate < 1) {
      return Counter.RECORDS_UNKNOWN_RATE;
    }
    if (rate > 1 && settings.samplingRate() == 1) {
      return Counter.RECORDS_UNEXPECTEDLY_SAMPLED;
    }
    return rate > settings.maxSamplingRate() ? Counter.RECORDS_SAMPLING_NOT_ALLOWED : null;
  }

  final void refuse(Counter fault, int rate) {
    if (fault == Counter.RECORDS_SAMPLING_NOT_ALLOWED) {
      router.log.noteSamplingNotAllowed(id, rate, arrival.latestMs());
    }
    spoil(fault);
  }

  /** Counts scaled packets and bytes of this record, at a time in an open epoch. */
  final void count(RecordBatch one, long timeMs, long packets, long bytes, int rate) {
    router.countedAny = true;
    if (!epochs.add(one, timeMs, packets, bytes, rate)) {
      note(Counter.RECORDS_QUEUE_FULL);
    }
  }
}
