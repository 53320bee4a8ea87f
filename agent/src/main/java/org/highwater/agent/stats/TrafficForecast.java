package org.highwater.agent.stats;

import java.util.function.Supplier;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/**
 * A statistics message ahead of time, scaled up from the first moments of traffic. A switch that
 * has just started, or was idle, would otherwise be unknown to admission for up to two epochs.
 */
public final class TrafficForecast {
  /** The first look is not told. It shows the next one how fast new flows still arrive. */
  private static final int FIRST_LOOK_MS = 100;

  private static final int TIMES_LONGER = 3;

  /** Flows that all began at once would otherwise pass for all that there will be. */
  private static final double MIN_EXPONENT = 0.5;

  private static final long NONE = Long.MAX_VALUE;

  private boolean wanted = true;
  private boolean toldAny;
  private long firstRecordMs = NONE;
  private long lookedMs;
  private long flows;
  private long addressPairs;

  /**
   * Starts on an epoch.
   *
   * @param afterStats whether the one before was measured from its start
   */
  public void open(long epoch, boolean afterStats) {
    boolean beganLate = firstRecordMs > Epochs.startMs(epoch - 1) + Epochs.LENGTH_MS / 4;
    wanted = !afterStats || firstRecordMs == NONE || (wanted && beganLate);
    firstRecordMs = NONE;
    lookedMs = 0;
  }

  public void sawRecord(long unixMs) {
    firstRecordMs = Math.min(firstRecordMs, unixMs);
  }

  /**
   * @param soFar the statistics message of the epoch's records up to {@code untilMs}
   * @return null if none is due
   */
  public StatsMessage.@Nullable Builder due(long untilMs, Supplier<StatsMessage.Builder> soFar) {
    if (firstRecordMs == NONE) {
      return toldAny ? null : scaled(soFar.get(), 1, 1);
    }
    long coveredMs = untilMs - firstRecordMs;
    if (!wanted || coveredMs < Math.max(FIRST_LOOK_MS, TIMES_LONGER * lookedMs)) {
      return null;
    }
    StatsMessage.Builder seen = soFar.get();
    double times = Math.max(1, (double) Epochs.LENGTH_MS / coveredMs);
    StatsMessage.Builder whole =
        lookedMs == 0 ? null : scaled(seen, times, (double) coveredMs / lookedMs);
    lookedMs = coveredMs;
    flows = seen.getFlows();
    addressPairs = seen.getAddressPairs();
    return whole;
  }

  private StatsMessage.Builder scaled(
      StatsMessage.Builder seen, double times, double timesLastLook) {
    toldAny = true;
    return StatsMessage.newBuilder()
        .setForecast(true)
        .setEpoch(seen.getEpoch())
        .setSamplingRate(1)
        .setRecords(Math.round(times * seen.getRecords()))
        .setPackets(Math.round(times * seen.getPackets()))
        .setBytes(Math.round(times * seen.getBytes()))
        .setFlows(distinct(flows, seen.getFlows(), timesLastLook, times))
        .setAddressPairs(distinct(addressPairs, seen.getAddressPairs(), timesLastLook, times))
        .addAllSample(seen.getSampleList())
        .addAllSampleInIf(seen.getSampleInIfList())
        .addAllFlowSample(seen.getFlowSampleList())
        .addAllFlowSampleInIf(seen.getFlowSampleInIfList());
  }

  /** Heaps' law through the last two looks. Real growth slows down, so this errs high. */
  private static long distinct(long before, long now, double timesLastLook, double times) {
    double exponent = now == 0 ? 1 : Math.log((double) now / before) / Math.log(timesLastLook);
    return Math.round(now * Math.pow(times, Math.max(MIN_EXPONENT, Math.min(1, exponent))));
  }
}
