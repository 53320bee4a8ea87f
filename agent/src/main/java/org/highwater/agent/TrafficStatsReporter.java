package org.highwater.agent;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.highwater.agent.stats.HeldForecast;
import org.highwater.agent.stats.MixSample;
import org.highwater.agent.stats.StartupSample;
import org.highwater.agent.stats.TrafficForecast;
import org.highwater.agent.uplink.Uplink;
import org.highwater.core.flow.HeldTraffic;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.Software;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Upstream;
import org.jspecify.annotations.Nullable;

/**
 * Tells coordinators of a switch's traffic: a statistics message of each epoch, and forecasts
 * before one.
 */
final class TrafficStatsReporter {
  private final TrafficForecast forecast = new TrafficForecast();
  private final HeldForecast heldForecast = new HeldForecast();
  private final RecordSource source;
  private final Uplink uplink;
  private final SplittableRandom random;
  private final long startedMs;
  private final int delayMs;
  private int helpers;
  private @Nullable Software software;
  private int countersPeak;
  private int heldSealDelayMs;
  private String heldSealProblem = "";
  private StatsMessage.@Nullable Builder dueStats;
  private StatsMessage.@Nullable Builder dueForecast;
  private @Nullable StartupSample startupSample;

  /**
   * @param delayMs how long after the close a statistics message waits, to stay out of the answers'
   *     way
   */
  TrafficStatsReporter(
      RecordSource source, Uplink uplink, SplittableRandom random, long startedMs, int delayMs) {
    this.source = source;
    this.uplink = uplink;
    this.random = random;
    this.startedMs = startedMs;
    this.delayMs = delayMs;
  }

  void tellHelpers(int count) {
    helpers = count;
  }

  void describeAs(Software own) {
    software = own;
  }

  boolean hasSealedAny() {
    return countersPeak > 0;
  }

  /** Looks at the traffic while the switch waits for its first whole epoch. */
  void sampleAhead(long nextEpoch, SourceCursor cursor, int switches, long nowMs) {
    if (nextEpoch == Epochs.at(startedMs) + 1) {
      if (startupSample == null) {
        startupSample = new StartupSample(source, startedMs, switches, forecast, random);
      }
      cursor.showTo(startupSample, nowMs);
      keep(startupSample.forecast());
    }
  }

  void open(long epoch) {
    startupSample = null;
    forecast.open(epoch, hasSealedAny());
  }

  /**
   * @param passedGate whether the rows did, in which case the gate has put them in the {@link #mix}
   */
  void saw(RecordBatch batch, int from, int to, boolean passedGate) {
    if (passedGate) {
      forecast.sawRecord(batch.timeMs[from]);
    } else {
      forecast.saw(batch, from, to);
    }
  }

  MixSample mix() {
    return forecast.mix();
  }

  void measuredUntil(long unixMs, Supplier<StatsMessage.Builder> soFar) {
    keep(forecast.due(unixMs, soFar));
  }

  private void keep(StatsMessage.@Nullable Builder newer) {
    dueForecast = newer == null ? dueForecast : newer;
  }

  void sealed(StatsMessage.Builder stats) {
    countersPeak = Math.max(countersPeak, stats.getCountersPeak());
    dueStats = stats.setCountersPeakEver(countersPeak);
    forecast.sealed(stats);
    heldForecast.sealed(stats);
    // A forecast that is still waiting would now only delay the closing reports.
    dueForecast = null;
  }

  /**
   * What is still unsent was measured by the last incarnation, so it is only a forecast now. A
   * coordinator would otherwise take the two for duplicates that ran in one epoch.
   */
  void startOver() {
    dueStats = dueStats == null ? null : dueStats.clone().setForecast(true);
  }

  /**
   * A seal that was held has left. The next message tells of it, since its own may have gone.
   *
   * @param problem empty unless the epoch has turned out to be incomplete
   */
  void released(long sourceDelayMs, String problem) {
    heldSealDelayMs = (int) sourceDelayMs;
    heldSealProblem = problem.isEmpty() ? heldSealProblem : problem;
  }

  /**
   * @param addCounters adds the switch's running counts, as they are when the statistics message
   *     leaves
   */
  void sendDue(long nowMs, Consumer<StatsMessage.Builder> addCounters) {
    if (dueStats != null && nowMs > Epochs.closeMs(dueStats.getEpoch()) + delayMs) {
      addCounters.accept(dueStats);
      dueStats.setSourceDelayMs(Math.max(dueStats.getSourceDelayMs(), heldSealDelayMs));
      dueStats.setProblem(
          dueStats.getProblem().isEmpty() ? heldSealProblem : dueStats.getProblem());
      if (offer(dueStats)) {
        dueStats = null;
        heldSealDelayMs = 0;
        heldSealProblem = "";
      }
    }
    HeldTraffic held = source.heldTraffic();
    StatsMessage.Builder due = heldForecast.due(held, dueForecast);
    if (due != null && offer(TrafficStatsCodec.put(source.recentSampling(), due))) {
      heldForecast.sent(held);
      dueForecast = null;
    }
  }

  private boolean offer(StatsMessage.Builder stats) {
    if (software != null) {
      stats.setSoftware(software);
    }
    stats.setLackingFields(stats.getLackingFields() | source.lackingFields());
    int queued = helpers > 0 ? Budgets.queuedRecords(source.queueBytes()) : 0;
    // A gate takes one of those threads, and shares none of the work on what passes it.
    stats.setHelpers(queued > 0 ? helpers - 1 : helpers);
    stats.setRingRecords(source.ringRecords() + queued);
    stats.setLongestWaitMs(source.holding().longestWaitMs());
    return uplink.offer(Upstream.newBuilder().setStats(stats).build());
  }
}
