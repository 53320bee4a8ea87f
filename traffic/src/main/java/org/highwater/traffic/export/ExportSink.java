package org.highwater.traffic.export;

import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.ipfix.LossTotals;

/**
 * Takes what an exporter's datagram turns out to hold. The default methods are for a sink that also
 * judges whether anything is missing.
 */
public interface ExportSink {
  /** The time of a record that states none. */
  long NO_TIME = Long.MIN_VALUE;

  /** The rate of a record whose exporter has stated none. */
  int UNSTATED_RATE = 0;

  /** The rate of a record that was sampled, but not simply 1 in n. */
  int UNUSABLE_RATE = -1;

  /** Both timeouts of an exporter that states them as 0, since it has no flow cache. */
  long NO_CACHE_MS = 1;

  /** For a datagram whose records have had their turn. */
  ExportSink NOWHERE =
      new ExportSink() {
        @Override
        public void packet(RecordBatch one, int samplingRate) {}

        @Override
        public void lose(Counter why) {}

        @Override
        public void loseSamples(Counter why, long samples) {}
      };

  /**
   * @param one a batch of one record, with the flow's end and its counts as exported; the sink may
   *     change it
   */
  default void flow(RecordBatch one, ExportedFlow flow, Place place) {}

  /**
   * Says where a packet sample in IPFIX was taken. Only at the edge does {@link #packet} follow.
   */
  default void sampledAt(RecordBatch one, int samplingRate, Place place) {}

  /** Whether the elements 23 and 24 that a record has filled in may count replies. */
  default boolean mayCountReplies(OutCounts counts) {
    return false;
  }

  /** The exporter has these templates for totals of losses, whose records may come much later. */
  default void announcedLossTotals(List<Integer> templates) {}

  /** The exporter states how much it has lost since it started. */
  default void declared(LossTotals totals) {}

  /** Takes one packet, which was sampled 1 in so many and exported as it passed. */
  void packet(RecordBatch one, int samplingRate);

  /** An unknown amount of traffic may have been missed, up to now. */
  void lose(Counter why);

  /** The same, with figures for the operator. */
  default void lose(Counter why, String details) {
    lose(why);
  }

  /** At most so many packet samples were lost since the stream's previous datagram. */
  void loseSamples(Counter why, long samples);

  /** The same since an earlier time. */
  default void loseSamplesSince(long sinceMs, Counter why, long samples) {
    loseSamples(why, samples);
  }

  /** In place of {@link #packet}, for one that may or may not be due to be counted. */
  default void doubtfulPacket(RecordBatch one, int samplingRate, Counter why) {
    loseSamples(why, 1);
  }

  /** The longest timeouts that the exporter states at present. One that it does not state is 0. */
  default void timeouts(long activeMs, long idleMs) {}

  /** The next record is softflowd's. */
  default void fromSoftflowd() {}

  /** The next sample is of a program that captures behind a card, as pmacct does. */
  default void fromProbe() {}

  /** An agent names its first port, so any samples before were of its own packets. */
  default void fromRouter() {}

  /** A sample is left out because it entered by this port, which is not listed as an edge's. */
  default void inTransit(long input) {}

  /** Comes before the datagram's records, with the time in its header, cut to seconds. */
  default void exported(long exportMs) {}

  /** The datagram's flows are timed by a clock that its header shows to be too far ahead. */
  default void stampedAhead() {}

  /** In place of {@link #packet}, for one that was cut off before these {@link UnknownFields}. */
  default void cutPacket(RecordBatch one, int samplingRate, int cutFields) {
    packet(one, samplingRate);
  }

  /** In place of {@link #packet}, for a long one whose IP length is 0, as an offload leaves it. */
  default void packetWithoutLength(RecordBatch one) {
    lose(Counter.RECORDS_OVERSIZED);
  }

  /** A packet was sampled at this rate, but gives no record. */
  default void skipped(int samplingRate) {}

  /** The exporter says that it has a sampler with this rate, which may not have picked anything. */
  default void samples(int samplingRate) {}

  /**
   * Records that were given with the first rate may have been sampled at the second.
   *
   * @param confirmedMs when the exporter last stated the first, or 0 if it never has
   */
  default void rateChanged(int before, long confirmedMs, int after) {}

  /**
   * Whether a fact may be relied on. It is asked only where the next record's count rests on it.
   */
  default boolean mayAssume(StatedFact fact) {
    return true;
  }

  /** The next record was picked by a sampler that says that it takes every nth packet. */
  default void sampledPeriodically() {
    if (!mayAssume(StatedFact.TRAFFIC_IS_APERIODIC)) {
      lose(Counter.RECORDS_SAMPLED_PERIODICALLY);
    }
  }

  /** The next record states no direction, and may be a copy from egress. */
  default void meteredEitherWay() {
    if (!mayAssume(StatedFact.SAMPLES_PACKETS_ONCE)) {
      lose(Counter.RECORDS_WITHOUT_DIRECTION);
    }
  }

  /** The rate that this sink gives to records whose exporter has stated none. */
  default int promisedRate() {
    return UNSTATED_RATE;
  }

  /** The datagram arrived no earlier than this. */
  default long earliestArrivalMs() {
    return 0;
  }

  /** The datagram arrived no later than this. */
  default long latestArrivalMs() {
    return 0;
  }

  /** The last record contradicts a fact that earlier counts rested on. */
  default void refuted(StatedFact fact, Counter why) {
    lose(why);
  }
}
