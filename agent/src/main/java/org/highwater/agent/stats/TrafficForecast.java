package org.highwater.agent.stats;

import java.util.function.Supplier;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.TrafficMix;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/**
 * A statistics message ahead of time, scaled up from the first moments of traffic. A switch that
 * has just started, or was idle, would otherwise be unknown to admission for up to two epochs. One
 * whose traffic surges sends a forecast too, so that admission knows of a storm before its first
 * epoch has closed. So does one whose {@link TrafficMix} shifts.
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
   * A change that shows only now is told without samples, which would take the uplink from the
   * closing reports. It still reaches every coordinator before the close.
   */
  private static final int LAST_LOOK_MS = Epochs.LENGTH_MS - 500;

  /** Times the last epoch's records, packets or bytes. */
  static final double SURGE = TrafficMix.NOTABLE_RISE;

  private static final long NONE = Long.MAX_VALUE;

  private boolean wanted = true;
  private boolean toldAny;
  private long firstRecordMs = NONE;
  private long lookedMs;
  private long flows;
  private long addressPairs;

  /** The figures of the last sealed epoch, without its samples. */
  private StatsMessage last =
      StatsMessage.newBuilder().setRecords(NONE).setPackets(NONE).setBytes(NONE).build();

  private long startMs;
  private long surgeLookAtMs = NONE;
  private final MixSample mix = new MixSample();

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
    startMs = Epochs.startMs(epoch);
    surgeLookAtMs = startMs + SURGE_LOOK_MS;
  }

  public void sealed(StatsMessage.Builder stats) {
    mix.sealed(stats.getRecords());
    last =
        StatsMessage.newBuilder()
            .setPlanVersion(stats.getPlanVersion())
            .setRecords(stats.getRecords())
            .setPackets(stats.getPackets())
            .setBytes(stats.getBytes())
            .setFlows(stats.getFlows())
            .setAddressPairs(stats.getAddressPairs())
            .setCountersNeeded(stats.getCountersNeeded())
            .setReportBytes(stats.getReportBytes())
            .setThrottled(stats.getThrottled())
            .build();
  }

  public void sawRecord(long unixMs) {
    firstRecordMs = Math.min(firstRecordMs, unixMs);
  }

  /** As {@link #sawRecord}, and counts some of the records in the epoch's mix. */
  public void saw(RecordBatch batch, int from, int to) {
    sawRecord(batch.timeMs[from]);
    mix.offer(batch, from, to);
  }

  /**
   * Where a gate counts the records that it sees, since most of them never come to {@link #saw}.
   */
  public MixSample mix() {
    return mix;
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
    return whole == null ? null : whole.setReshaped(true);
  }

  private StatsMessage.@Nullable Builder ofSurge(
      long untilMs, Supplier<StatsMessage.Builder> soFar) {
    if (untilMs < surgeLookAtMs) {
      return null;
    }
    StatsMessage.Builder change = ofChange(soFar.get(), timesToWhole(untilMs - startMs));
    boolean isLast = surgeLookAtMs == startMs + LAST_LOOK_MS;
    surgeLookAtMs = change != null || isLast ? NONE : startMs + LAST_LOOK_MS;
    return change != null && isLast ? TrafficStatsCodec.withoutSamples(change) : change;
  }

  private StatsMessage.@Nullable Builder ofChange(StatsMessage.Builder seen, double times) {
    boolean hasShifted = mix.hasShifted();
    boolean hasMoreRecords = times * seen.getRecords() > SURGE * last.getRecords();
    if (hasMoreRecords
        || times * seen.getPackets() > SURGE * last.getPackets()
        || times * seen.getBytes() > SURGE * last.getBytes()) {
      return scaled(seen, times, MIN_EXPONENT, MIN_EXPONENT)
          .setReshaped(hasShifted || hasMoreRecords);
    }
    // Only the samples are news.
    return hasShifted ? scaled(seen, 0, 1, 1).mergeFrom(last).setReshaped(true) : null;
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
