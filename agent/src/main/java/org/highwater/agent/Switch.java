package org.highwater.agent;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.report.Backlog;
import org.highwater.agent.report.Events;
import org.highwater.agent.report.Uplink;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.SwitchCensus;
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
  private static final int SLOWEST_POLL_MS = 200;
  private static final int FASTEST_POLL_MS = 10;

  /** The next epoch can wait this long, which leaves the processor to the close. */
  private static final int OPEN_AFTER_MS = 60;

  /** A switch that is further behind than this skips ahead: nobody would take its reports. */
  private static final int HOPELESS_MS = Epochs.LATE_REPORT_MS + 2 * Epochs.LENGTH_MS;

  /** The meter hears of the backlog this often, by the records' time. */
  private static final int OBSERVE_MS = 25;

  /** Below this rate one core is enough for any plan that is admitted, and helpers cost memory. */
  private static final int HELPED_RECORDS_A_MS = 600;

  /** A switch that opens an epoch this late will read much of it before any tuning comes. */
  private static final int BEHIND_MS = 1_000;

  private static final int RECORDS_A_REST = 3_000;
  private static final int LONGEST_REST_MS = 900;

  private static final int WAIT_FOR_PLAN_MS = 1_500;

  /** Bytes that have really left through this switch's sockets. */
  public interface SocketMeter {
    long totalBytes();

    long peakBytesPerSecond();
  }

  private final Lookahead source;
  private final SplittableRandom random;
  private final Clock clock;
  private final PlanCompiler compiler;
  private final SocketMeter sockets;
  private final Events events = new Events();
  private final Backlog backlog = new Backlog();
  private final Timetable timetable = new Timetable();
  private final Feed feed;
  private final Uplink uplink;
  private final Meter meter;
  private final CensusTaker census;
  private final long incarnation;

  /** Spreads the fleet's periodic work over time. */
  private final int jitterMs;

  private Plan plan = Plan.NONE;
  private Tuning tuning;
  private int helpers;
  private long epoch;
  private boolean open;
  private long observedMs;
  private long restUntilMs;
  private long waitingSinceMs = Long.MAX_VALUE;
  private long recordsLastEpoch;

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
    this.source = new Lookahead(source);
    this.random = random;
    this.clock = clock;
    this.compiler = compiler;
    this.sockets = sockets;
    incarnation = random.nextLong();
    jitterMs = random.nextInt(200);
    uplink = new Uplink(id, coordinators, dialer, clock, random.split(), this, events);
    meter = new Meter(this::enqueue, random.split(), source.maySample());
    long startedMs = clock.unixMs();
    census = new CensusTaker(source, uplink, random.split(), startedMs, 700 + 3 * jitterMs);
    feed = new Feed(this.source, this::measure, this::drop);
    skipTo(Epochs.at(startedMs) + 1);
    source.skipTo(startedMs);
  }

  /** Lets it start so many more threads, should its traffic call for them. Before any poll. */
  public void allowHelpers(int count) {
    helpers = count;
    census.tellHelpers(count);
  }

  /** Does what is due, and returns the milliseconds until it should be called again. */
  public long poll() {
    long pause = measure(clock.unixMs());
    census.sendDue(clock.unixMs(), this::addCounters);
    return uplink.poll() ? Math.min(pause, FASTEST_POLL_MS) : pause;
  }

  private long measure(long now) {
    if (!open && !tryToOpen(now)) {
      if (plan != Plan.NONE) {
        census.glanceAhead(epoch, feed, plan.switches(), now);
      }
      return Math.max(FASTEST_POLL_MS, Math.min(SLOWEST_POLL_MS, opensAtMs() - now));
    }
    long closeMs = Epochs.closeMs(epoch);
    if (tuning != null && tuning.getEpoch() <= epoch) {
      meter.tune(tuning);
      if (tuning.getEpoch() == epoch) {
        // The others are not held up with this switch, so their bytes go by the clock.
        long sinceStartMs = Math.min(Epochs.LENGTH_MS, now - Epochs.startMs(epoch));
        backlog.hearNetwork(tuning.getBytesAtLeast(), (int) sinceStartMs);
      }
      tuning = null;
    }
    if (now < restUntilMs && restUntilMs - now <= LONGEST_REST_MS) {
      return Math.min(SLOWEST_POLL_MS, restUntilMs - now);
    }
    boolean caughtUp = feed.read(Epochs.startMs(epoch), Math.min(now + 1, closeMs), now);
    observe();
    // Also while behind: if the whole fleet is, nobody else can raise the gates.
    reportProgress();
    if (!caughtUp) {
      return 0;
    }
    if (feed.readUntilMs() >= closeMs && now >= closeMs) {
      seal();
      return Math.max(0, opensAtMs() - now);
    }
    census.measuredUntil(feed.readUntilMs(), meter::census);
    restUntilMs = restAfter(now);
    return pauseUntilNextRead(closeMs - now);
  }

  private void measure(RecordBatch batch, int from, int to) {
    census.sawRecord(batch.timeMs[from]);
    meter.measure(batch, from, to, feed.selection());
    if (feed.readUntilMs() - observedMs >= OBSERVE_MS) {
      observe();
    }
  }

  private void drop(RecordBatch batch, int from, int to) {
    events.count(
        census.hasSealedAny() ? "records_out_of_order" : "records_before_start", to - from);
  }

  private void enqueue(long ofEpoch, byte[] frame, boolean sealed) {
    backlog.add(frame.length, feed.readUntilMs());
    uplink.enqueue(ofEpoch, frame, sealed);
  }

  private void observe() {
    observedMs = feed.readUntilMs();
    if (helpers > 0
        && !source.isHelped()
        && meter.records() > HELPED_RECORDS_A_MS * (elapsedMs() + 50L)) {
      source.startHelpers(helpers, meter::criteria, random.split());
    }
    meter.observe(
        elapsedMs(),
        backlog.bytes(
            uplink.timelyBytes(), uplink.lateBytes(), meter.bytes(), observedMs, elapsedMs()));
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
      source.skipTo(feed.readUntilMs());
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
    if (!census.hasSealedAny()) {
      source.skipTo(feed.readUntilMs());
    }
    census.open(epoch);
    meter.open(epoch, plan, compiler.compile(plan, epoch));
    if (now - Epochs.startMs(epoch) > BEHIND_MS) {
      meter.hurry();
    }
    backlog.open(plan);
    open = true;
    restUntilMs = 0;
    timetable.open(recordsLastEpoch);
    return true;
  }

  private void skipTo(long firstEpoch) {
    meter.abstain(firstEpoch - 1);
    epoch = firstEpoch;
    feed.startAt(Epochs.startMs(epoch));
  }

  private int elapsedMs() {
    return (int) (feed.readUntilMs() - Epochs.startMs(epoch));
  }

  private boolean isBusy() {
    return Math.max(recordsLastEpoch, meter.records()) >= SwitchCensus.BUSY_RECORDS;
  }

  private void reportProgress() {
    int elapsed = elapsedMs();
    if (timetable.isProgressDue(isBusy(), elapsed)) {
      Progress progress = meter.progress(elapsed);
      if (progress != null && !uplink.offer(Upstream.newBuilder().setProgress(progress).build())) {
        events.count("progress_not_sent");
      }
    }
    if (timetable.isFlushDue(elapsed)) {
      meter.flush();
    }
  }

  /**
   * Until when a light switch leaves its source alone. A few hundred records do not repay bringing
   * its tables into the cache, where many switches share a core.
   */
  private long restAfter(long now) {
    long restMs = RECORDS_A_REST * (elapsedMs() + 1L) / Math.max(1, meter.records());
    if (restMs <= SLOWEST_POLL_MS
        || isBusy()
        || recordsLastEpoch == 0
        || feed.isWaitingForLive(now)) {
      return 0;
    }
    long dueMs = Epochs.startMs(epoch) + timetable.nextDueWhenLightMs() + jitterMs;
    return Math.min(now + Math.min(restMs, LONGEST_REST_MS), dueMs);
  }

  /** Reads in large steps, which is cheaper, but leaves little for after the close. */
  private long pauseUntilNextRead(long untilCloseMs) {
    if (feed.isWaitingForLive(clock.unixMs()) || untilCloseMs <= 0) {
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
    meter.seal(fidelity);
    events.count("epochs_incomplete", fidelity.complete() ? 0 : 1);
    census.sealed(meter.census().setSamplingRate(fidelity.samplingRate()));
    recordsLastEpoch = meter.records();
    open = false;
    epoch++;
  }

  private void addCounters(Census.Builder due) {
    due.setUpstreamBitsPerSecondPeak(8 * sockets.peakBytesPerSecond())
        .setUpstreamBytesTotal(sockets.totalBytes())
        .putAllEvents(events.snapshot())
        .putAllEvents(source.counters());
  }

  @Override
  public SwitchStatus.Builder status() {
    long now = clock.unixMs();
    return SwitchStatus.newBuilder()
        .setIncarnation(incarnation)
        .setPlanVersion(plan.version())
        .setPlanBaseVersion(plan.baseVersion())
        .setUnixMs(now)
        .setBehindMs(Math.max(0, now - Math.max(feed.readUntilMs(), restUntilMs)));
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
