package org.highwater.wire.codec;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.flow.TrafficStats;
import org.highwater.wire.message.Census;

/** A switch's census on the wire. */
public final class TrafficStatsCodec {
  /** Numbers for each sampled record. */
  public static final int RECORD_WORDS = 7;

  public static final int FLOW_WORDS = 5;

  private TrafficStatsCodec() {}

  /** Refuses negative figures, which admission would set against other switches' traffic. */
  public static void check(Census census) {
    long signs = census.getRecords() | census.getPackets() | census.getBytes();
    signs |= census.getFlows() | census.getAddressPairs() | census.getSamplingRate();
    signs |= census.getCountersPeak() | census.getCountersNeeded() | census.getThrottled();
    signs |= census.getReportBytes() | census.getSampledPairs();
    signs |= census.getLargestPacketBytes() | census.getJumboBytes() | census.getLostPackets();
    for (int at = 0; at + RECORD_WORDS <= census.getSampleCount(); at += RECORD_WORDS) {
      signs |= census.getSample(at + 5) | census.getSample(at + 6);
    }
    if (signs < 0) {
      throw new BadFrameException("a census with a negative figure");
    }
  }

  public static Census.Builder put(InputSampling sampling, Census.Builder census) {
    return census
        .setSamplingRate(sampling.rate())
        .setLargestPacketBytes(sampling.largestPacketBytes())
        .setJumboBytes(sampling.jumboBytes())
        .setLostPackets(sampling.lostPackets());
  }

  public static TrafficStats decode(Census census) {
    List<SampledRecord> sample = new ArrayList<>();
    for (int at = 0; at + RECORD_WORDS <= census.getSampleCount(); at += RECORD_WORDS) {
      sample.add(
          new SampledRecord(
              census.getSample(at),
              census.getSample(at + 1),
              census.getSample(at + 2),
              census.getSample(at + 3),
              census.getSample(at + 4),
              census.getSample(at + 5),
              census.getSample(at + 6),
              orZero(census.getSampleInIfList(), at / RECORD_WORDS)));
    }
    return new TrafficStats(
        census.getDevice(),
        census.getEpoch(),
        census.getPlanVersion(),
        census.getRecords(),
        census.getPackets(),
        census.getBytes(),
        sample,
        flowSample(census),
        census.getFlows(),
        census.getAddressPairs(),
        census.getCountersPeak(),
        census.getCountersNeeded(),
        census.getReportBytes(),
        census.getSampledPairs(),
        census.getThrottled(),
        new TrafficStats.Input(
            new InputSampling(
                Math.max(1, census.getSamplingRate()),
                census.getLargestPacketBytes(),
                census.getJumboBytes(),
                census.getLostPackets()),
            census.getBufferLimitBytes() > 0 ? census.getSourceDelayMs() : 0,
            census.getBufferedBytes(),
            census.getBufferLimitBytes()),
        census.getHelpers(),
        census.getForecast());
  }

  private static List<SampledRecord> flowSample(Census census) {
    List<SampledRecord> flows = new ArrayList<>();
    for (int at = 0; at + FLOW_WORDS <= census.getFlowSampleCount(); at += FLOW_WORDS) {
      flows.add(
          new SampledRecord(
              census.getFlowSample(at),
              census.getFlowSample(at + 1),
              census.getFlowSample(at + 2),
              census.getFlowSample(at + 3),
              census.getFlowSample(at + 4),
              0,
              0,
              orZero(census.getFlowSampleInIfList(), at / FLOW_WORDS)));
    }
    return flows;
  }

  private static int orZero(List<Integer> interfaces, int row) {
    return row < interfaces.size() ? interfaces.get(row) : 0;
  }
}
