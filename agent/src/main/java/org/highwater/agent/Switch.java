package org.highwater.agent;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.Forecast;
import org.highwater.agent.count.Glance;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.report.Events;
import org.highwater.agent.report.IdealLink;
import org.highwater.agent.report.Uplink;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.Fidelity;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Census;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.message.Upstream;

/**
 * One switch: follows the clock through its source's records, epoch by epoch, and keeps its uplink
 * fed. It has no thread or socket of its own; whoever owns it calls {@link #poll} from one thread.
 */
public final class Switch implements Uplink.Owner, AutoCloseable {
  /** After this many records a poll returns, so that catching up does not starve the sockets. */
  private static final int RECORDS_PER_POLL = 131_072;

  private static final int SLOWEST_POLL_MS = 200;
  private static final int FASTEST_POLL_MS = 10;

  /** The next epoch can wait this long, which leaves the processor to the close. */
  private static final int OPEN_AFTER_MS = 60;

  /** A switch that is further behind than this skips ahead: nobody would take its reports. */
  private static final int HOPELESS_MS = Epochs.LATE_REPORT_MS + 2 * Epochs.LENGTH_MS;

  private static final int WAIT_FOR_PLAN_MS = 1_500;
  private static final int BUSY_RECORDS = 40_000;
  private static final int[] PROGRESS_MS = {600, 2_500, 4_300};
  private static final int[] BUSY_PROGRESS_MS = {60, 300, 700, 1_300, 2_100, 3_100, 4_300};
  private static final int[] FLUSH_MS = {2_300, 4_600};

  /** Bytes that have really left through this switch's sockets. */
  public interface SocketMeter {
    long totalBytes();

    long peakBytesPerSecond();
  }

  private final RecordSource source;
  private final Clock clock;
  private final PlanCompiler compiler;
  private final SocketMeter sockets;
  private final Events events = new Events();
  private final RecordBatch batch = new RecordBatch();
  private final IdealLink idealLink = new IdealLink();
  private final Uplink uplink;
  private final Meter meter;
  private final Forecast forecast = new Forecast();
  private final long incarnation;
  private final long startedMs;
  private final SplittableRandom random;

  /** Spreads the fleet's periodic work over time. */
  private final int jitterMs;

  private Plan plan = Plan.NONE;
  private Tuning tuning;
  private long epoch;
  private boolean open;
  private int row;
  private long measuredUntilMs;
  private long waitingSinceMs = Long.MAX_VALUE;
  private long recordsLastEpoch;
  private int progressSent;
  private int flushed;
  private int countersPeak;
  private Census.Builder census;
  private Census.Builder dueForecast;
  private Glance glance;

  /**
   * @param random secret
   */
  public Switch(
      int id,
      List<String> coordinators,
      RecordSource source,
      Connection.Dialer dialer,
      SocketMeter sockets,
      PlanCompiler compiler,
      Clock clock,
      SplittableRandom random) {
    this.source = source;
    this.clock = clock;
    this.compiler = compiler;
    this.sockets = sockets;
    incarnation = random.nextLong();
    jitterMs = random.nextInt(200);
    uplink = new Uplink(id, coordinators, dialer, clock, random.split(), this, events);
    meter = new Meter(this::enqueue, random.split(), source.maySample());
    this.random = random.split();
    startedMs = clock.unixMs();
    skipTo(Epochs.at(startedMs) + 1);
    source.skipTo(startedMs);
  }

  /** Does what is due, and returns the milliseconds until it should be called again. */
  public long poll() {
    long pause = measure(clock.unixMs());
    sendCensus();
    sendForecast();
    return uplink.poll() ? Math.min(pause, FASTEST_POLL_MS) : pause;
  }

  private long measure(long now) {
    if (!open && !tryToOpen(now)) {
      glanceAhead(now);
      return Math.max(FASTEST_POLL_MS, Math.min(SLOWEST_POLL_MS, opensAtMs() - now));
    }
    long closeMs = Epochs.closeMs(epoch);
    if (tuning != null && tuning.getEpoch() <= epoch) {
      meter.tune(tuning);
      tuning = null;
    }
    meter.observe(elapsedMs(), backlogBytes());
    if (!readUntil(Math.min(now + 1, closeMs), now)) {
      return 0;
    }
    if (measuredUntilMs >= closeMs && now >= closeMs) {
      seal();
      return Math.max(0, opensAtMs() - now);
    }
    reportProgress();
    keep(forecast.due(measuredUntilMs, meter::census));
    return pauseUntilNextRead(closeMs - now);
  }

  private void glanceAhead(long now) {
    if (plan != Plan.NONE && epoch == Epochs.at(startedMs) + 1) {
      if (glance == null) {
        glance = new Glance(source, startedMs, plan.switches(), forecast, random);
      }
      row = glance.read(batch, row, now);
      keep(glance.forecast());
    }
  }

  private void keep(Census.Builder newer) {
    dueForecast = newer == null ? dueForecast : newer;
  }

  private void enqueue(long ofEpoch, byte[] frame, boolean sealed) {
    idealLink.add(frame.length, measuredUntilMs);
    uplink.enqueue(ofEpoch, frame, sealed);
  }

  private long backlogBytes() {
    return Math.min(uplink.backlogBytes(), idealLink.backlogBytes(measuredUntilMs));
  }

  private long opensAtMs() {
    return Epochs.startMs(epoch) + OPEN_AFTER_MS + (isBusy() ? 0 : jitterMs);
  }

  private boolean tryToOpen(long now) {
    if (now < Epochs.startMs(epoch) || plan == Plan.NONE) {
      return false;
    }
    long earliest = Math.max(plan.validFromEpoch(), Epochs.at(now - HOPELESS_MS));
    if (epoch < earliest) {
      events.count("epochs_skipped", earliest - epoch);
      skipTo(earliest);
      source.skipTo(measuredUntilMs);
      return false;
    }
    // After a pause its plan may lack queries of the epochs that it slept through.
    if (now > Epochs.closeMs(epoch) && !uplink.heardLately()) {
      waitingSinceMs = Math.min(waitingSinceMs, clock.monotonicMs());
      if (clock.monotonicMs() - waitingSinceMs < WAIT_FOR_PLAN_MS) {
        return false;
      }
    } else {
      waitingSinceMs = Long.MAX_VALUE;
    }
    if (countersPeak == 0) {
      source.skipTo(measuredUntilMs);
    }
    glance = null;
    forecast.open(epoch, countersPeak > 0);
    meter.open(epoch, plan, compiler.compile(plan, epoch));
    open = true;
    progressSent = 0;
    flushed = 0;
    return true;
  }

  private void skipTo(long firstEpoch) {
    meter.abstain(firstEpoch - 1);
    epoch = firstEpoch;
    measuredUntilMs = Epochs.startMs(epoch);
  }

  /** Measures the records stamped before the limit; false if there are more of them. */
  private boolean readUntil(long limitMs, long now) {
    long startMs = Epochs.startMs(epoch);
    for (int budget = RECORDS_PER_POLL; budget > 0; ) {
      if (row == batch.size) {
        source.read(batch);
        row = 0;
        if (batch.size == 0) {
          advanceTo(Math.min(limitMs, source.completeUntilMs(now)));
          return true;
        }
      }
      int from = row;
      while (row < batch.size && batch.timeMs[row] >= startMs && batch.timeMs[row] < limitMs) {
        row++;
      }
      if (row > from) {
        forecast.sawRecord(batch.timeMs[from]);
        meter.measure(batch, from, row);
        advanceTo(batch.timeMs[row - 1]);
      } else if (batch.timeMs[row] >= limitMs) {
        advanceTo(limitMs);
        return true;
      } else {
        dropSealedRecords(startMs);
      }
      budget -= row - from;
    }
    return false;
  }

  private void dropSealedRecords(long startMs) {
    int from = row;
    while (row < batch.size && batch.timeMs[row] < startMs) {
      row++;
    }
    boolean everSealed = countersPeak > 0;
    events.count(everSealed ? "records_out_of_order" : "records_before_start", row - from);
  }

  private void advanceTo(long unixMs) {
    measuredUntilMs = Math.max(measuredUntilMs, unixMs);
  }

  private int elapsedMs() {
    return (int) (measuredUntilMs - Epochs.startMs(epoch));
  }

  private boolean isBusy() {
    return Math.max(recordsLastEpoch, meter.records()) >= BUSY_RECORDS;
  }

  private void reportProgress() {
    int elapsed = elapsedMs();
    int due = countDue(isBusy() ? BUSY_PROGRESS_MS : PROGRESS_MS, elapsed);
    if (due > progressSent) {
      progressSent = due;
      Progress progress = meter.progress(elapsed);
      if (progress != null && !uplink.offer(Upstream.newBuilder().setProgress(progress).build())) {
        events.count("progress_not_sent");
      }
    }
    if (countDue(FLUSH_MS, elapsed) > flushed) {
      flushed = countDue(FLUSH_MS, elapsed);
      meter.flush();
    }
  }

  private static int countDue(int[] times, int elapsedMs) {
    int due = 0;
    while (due < times.length && times[due] <= elapsedMs) {
      due++;
    }
    return due;
  }

  /** Reads in large steps, which is cheaper, but leaves little for after the close. */
  private long pauseUntilNextRead(long untilCloseMs) {
    boolean live = batch.size == 0 && source.completeUntilMs(clock.unixMs()) != Long.MAX_VALUE;
    if (live || untilCloseMs <= 0) {
      return FASTEST_POLL_MS;
    }
    long records = Math.max(1, Math.max(recordsLastEpoch, meter.records()));
    long step = Math.max(FASTEST_POLL_MS, Math.min(SLOWEST_POLL_MS, 25_000_000 / records));
    long lastReadMs = 20 + jitterMs / 4;
    return untilCloseMs <= lastReadMs + FASTEST_POLL_MS
        ? Math.min(step, untilCloseMs)
        : Math.min(step, untilCloseMs - lastReadMs);
  }

  private void seal() {
    Fidelity fidelity = source.fidelity(epoch);
    meter.observe(Epochs.LENGTH_MS, backlogBytes());
    meter.seal(fidelity);
    uplink.poll();
    events.count("epochs_incomplete", fidelity.complete() ? 0 : 1);
    census = meter.census().setSamplingRate(fidelity.samplingRate());
    countersPeak = Math.max(countersPeak, census.getCountersPeak());
    recordsLastEpoch = meter.records();
    open = false;
    epoch++;
  }

  /** A while after the close, to stay out of the answers' way. */
  private void sendCensus() {
    if (census != null && clock.unixMs() > Epochs.closeMs(census.getEpoch()) + 700 + 3 * jitterMs) {
      census
          .setCountersPeakEver(countersPeak)
          .setUpstreamBitsPerSecondPeak(8 * sockets.peakBytesPerSecond())
          .setUpstreamBytesTotal(sockets.totalBytes())
          .putAllEvents(events.snapshot())
          .putAllEvents(source.counters());
      if (uplink.offer(Upstream.newBuilder().setCensus(census).build())) {
        census = null;
      }
    }
  }

  private void sendForecast() {
    if (dueForecast != null && uplink.offer(Upstream.newBuilder().setCensus(dueForecast).build())) {
      dueForecast = null;
    }
  }

  @Override
  public SwitchStatus.Builder status() {
    long now = clock.unixMs();
    return SwitchStatus.newBuilder()
        .setIncarnation(incarnation)
        .setPlanVersion(plan.version())
        .setPlanBaseVersion(plan.baseVersion())
        .setUnixMs(now)
        .setBehindMs(Math.max(0, now - measuredUntilMs));
  }

  @Override
  public void hear(Downstream news) {
    if (news.hasPlan()) {
      plan = compiler.apply(plan, news.getPlan());
    }
    if (!news.getTuning().isEmpty()) {
      try {
        tuning = Tuning.parseFrom(news.getTuning());
      } catch (InvalidProtocolBufferException e) {
        throw new BadFrameException("tuning: " + e.getMessage());
      }
    }
  }

  @Override
  public void close() {
    uplink.close();
    source.close();
  }
}
