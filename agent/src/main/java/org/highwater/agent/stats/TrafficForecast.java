package org.highwater.agent.stats;

import java.util.function.Supplier;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.StatsMessageOrBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A statistics message ahead of time, scaled up from the first moments of traffic. A switch that
 * has just started, or was idle, would otherwise be unknown to admission for up to two epochs. One
 * whose traffic surges sends a forecast too, so that admission knows of a storm before its first
 * epoch has closed. That epoch's traffic is what the next query's envelope must cover.
 */
public final class TrafficForecast {
  /**
   * The first look is not told. It shows the next one how fast new flows still arrive. Chosen by
   * judgement.
   */
  private static final int FIRST_LOOK_MS = 100;

  /** Each look covers so many times the last, which makes three forecasts in an epoch. */
  private static final int TIMES_LONGER = 3;

  /**
   * Flows that all began at once would otherwise pass for all that there will be. Chosen by
   * judgement.
   */
  private static final double MIN_EXPONENT = 0.5;

  /** Halfway through the epoch, which leaves coordinators 2.5 s to cost the plan again. */
  private static final int SURGE_LOOK_MS = Epochs.LENGTH_MS / 2;

  /**
   * Times the last epoch's records, packets or bytes. It is half of the default headroom, on a
   * logarithmic scale.
   */
  static final double SURGE = Math.sqrt(2);

  private static final long NONE = Long.MAX_VALUE;

  private boolean wanted = true;
  private boolean toldAny;
  private long firstRecordMs = NONE;
  private long lookedMs;
  private long flows;
  private long addressPairs;
  private long recordsLastEpoch = NONE;
  private long packetsLastEpoch = NONE;
  private long bytesLastEpoch = NONE;
  private long surgeLookAtMs = NONE;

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
    surgeLookAtMs = Epochs.startMs(epoch) + SURGE_LOOK_MS;
  }

  public void sealed(StatsMessageOrBuilder stats) {
    recordsLastEpoch = stats.getRecords();
    packetsLastEpoch = stats.getPackets();
    bytesLastEpoch = stats.getBytes();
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
      return toldAny ? null : scaled(soFar.get(), 1, 1, 1);
    }
    if (!wanted) {
      return ofSurge(untilMs, soFar);
    }
    long coveredMs = untilMs - firstRecordMs;
    if (coveredMs < Math.max(FIRST_LOOK_MS, TIMES_LONGER * lookedMs)) {
      return null;
    }
    StatsMessage.Builder seen = soFar.get();
    double times = timesToWhole(coveredMs);
    double timesLastLook = (double) coveredMs / lookedMs;
    StatsMessage.Builder whole =
        lookedMs == 0
            ? null
            : scaled(
                seen,
                times,
                exponent(flows, seen.getFlows(), timesLastLook),
                exponent(addressPairs, seen.getAddressPairs(), timesLastLook));
    lookedMs = coveredMs;
    flows = seen.getFlows();
    addressPairs = seen.getAddressPairs();
    return whole;
  }

  private StatsMessage.@Nullable Builder ofSurge(
      long untilMs, Supplier<StatsMessage.Builder> soFar) {
    if (untilMs < surgeLookAtMs) {
      return null;
    }
    double times = timesToWhole(untilMs - surgeLookAtMs + SURGE_LOOK_MS);
    surgeLookAtMs = NONE;
    StatsMessage.Builder seen = soFar.get();
    return times * seen.getRecords() > SURGE * recordsLastEpoch
            || times * seen.getPackets() > SURGE * packetsLastEpoch
            || times * seen.getBytes() > SURGE * bytesLastEpoch
        ? scaled(seen, times, MIN_EXPONENT, MIN_EXPONENT)
        : null;
  }

  private StatsMessage.Builder scaled(
      StatsMessage.Builder seen, double times, double flowExponent, double pairExponent) {
    toldAny = true;
    return StatsMessage.newBuilder()
        .setForecast(true)
        .setEpoch(seen.getEpoch())
        .setSamplingRate(1)
        .setLackingFields(seen.getLackingFields())
        .setRecords(Math.round(times * seen.getRecords()))
        .setPackets(Math.round(times * seen.getPackets()))
        .setBytes(Math.round(times * seen.getBytes()))
        .setFlows(Math.round(Math.pow(times, flowExponent) * seen.getFlows()))
        .setAddressPairs(Math.round(Math.pow(times, pairExponent) * seen.getAddressPairs()))
        .addAllSample(seen.getSampleList())
        .addAllSampleColumns(seen.getSampleColumnsList())
        .addAllLargeSample(seen.getLargeSampleList())
        .addAllLargeSampleColumns(seen.getLargeSampleColumnsList())
        .setLargeThresholdBytes(seen.getLargeThresholdBytes())
        .addAllPairSample(seen.getPairSampleList())
        .addAllFlowSample(seen.getFlowSampleList())
        .addAllFlowSampleColumns(seen.getFlowSampleColumnsList());
  }

  private static double timesToWhole(long coveredMs) {
    return Epochs.forecastFactor((int) Math.min(coveredMs, Epochs.LENGTH_MS));
  }

  /** Heaps' law through the last two looks. Real growth slows down, so this errs high. */
  private static double exponent(long before, long now, double timesLastLook) {
    double exponent = now == 0 ? 1 : Math.log((double) now / before) / Math.log(timesLastLook);
    return Math.max(MIN_EXPONENT, Math.min(1, exponent));
  }
}
