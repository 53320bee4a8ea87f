package org.highwater.lab.policy;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.ReportSchedule;
import org.highwater.agent.SwitchHost;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.uplink.Backlog;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.highwater.lab.traffic.Workload;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.message.Upstream;
import org.jspecify.annotations.Nullable;

/**
 * One switch in virtual time. Its uplink loses nothing and drains at the budget's rate, and it
 * keeps the real one's reporting schedule, to the nearest step.
 */
public final class VirtualSwitch {
  /** A message for a coordinator, and when it was made, counted from its epoch's start. */
  public record Made(int atMs, byte[] message) {}

  static final int STEP_MS = 125;
  static final int DRAIN_BYTES_PER_MS = Budgets.REPORT_BYTES_PER_MS;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final int OBSERVE_MS = 25;
  private static final int TUNING_MS = 250;
  private static final int QUIET_TUNING_MS = 750;

  /** A real switch sends its statistics about this long after the close. */
  private static final int STATS_DELAY_MS = 1_000;

  public final int id;

  /** Every message of the open epoch, in the order of their making. */
  public final List<Made> messages = new ArrayList<>();

  /** The open epoch's. */
  final List<byte[]> frames = new ArrayList<>();

  /** Of the last step; null if it told nothing. */
  @Nullable Progress progress;

  /** Of the last sealed epoch. */
  public @Nullable TrafficStats stats;

  public StatsMessage statsMessage = StatsMessage.getDefaultInstance();

  /** It sees no traffic from so far into an epoch on. */
  int trafficStopsMs = Epochs.LENGTH_MS;

  /** Bytes that have yet to leave. */
  long backlog;

  /** Those of epochs that are past their deadline, which get what the others leave. */
  private long lateBytes;

  /** The processor's time in the open epoch: for generating its traffic, and for all its steps. */
  long generatorNanos;

  long allNanos;

  private final Backlog pressure = new Backlog();
  private final Counting counting;
  private final RecordBatch batch = new RecordBatch();
  private final ReportSchedule schedule = new ReportSchedule();

  @SuppressWarnings("NullAway.Init")
  private RecordSource source;

  private long epoch;
  private long records;
  private long trafficBytes;

  private int row;
  private int nowMs;
  private boolean helped;

  VirtualSwitch(int id, Policy policy, SplittableRandom random, boolean sampledInput) {
    this.id = id;
    counting =
        policy.splitsMemoryEvenly()
            ? new EvenSplitCounting(this::send)
            : new HighwaterCounting(new Meter(this::send, random, sampledInput));
    if (policy == Policy.NO_EARLY_FLUSH && counting instanceof HighwaterCounting ours) {
      ours.meter().disableEarlyFlush();
    }
  }

  private void send(long unusedEpoch, byte[] message, boolean unusedSealed) {
    frames.add(message);
    messages.add(new Made(nowMs, message));
    backlog += message.length;
  }

  private void tell(int atMs, Upstream.Builder message) {
    messages.add(new Made(atMs, Messages.control(message.build())));
  }

  void limitCounters(int counters) {
    if (counting instanceof HighwaterCounting ours) {
      ours.meter().limitCounters(counters);
    }
  }

  /** As if an outage had filled its send buffer. */
  void holdUp() {
    lateBytes = Budgets.SEND_BUFFER_BYTES;
  }

  void open(Workload workload, long newEpoch, Plan plan, CompiledPlan program) {
    epoch = newEpoch;
    frames.clear();
    messages.clear();
    nowMs = 0;
    source = workload.input(id, epoch, epoch);
    batch.size = 0;
    row = 0;
    schedule.open(records);
    records = 0;
    trafficBytes = 0;
    generatorNanos = 0;
    allNanos = 0;
    pressure.open(plan);
    counting.open(epoch, plan, program);
  }

  /**
   * Runs the step that ends at {@code elapsedMs}.
   *
   * @param tuning from the progress of earlier steps; null for none
   */
  void step(int elapsedMs, @Nullable Tuning tuning) {
    long beganNanos = THREADS.getCurrentThreadCpuTime();
    int startMs = elapsedMs - STEP_MS;
    boolean closing = elapsedMs == Epochs.LENGTH_MS;
    boolean often = isBusy() || (tuning != null && tuning.getLevelsCount() > 0);
    if (tuning != null && (closing || startMs % (often ? TUNING_MS : QUIET_TUNING_MS) == 0)) {
      counting.tune(tuning);
      pressure.hearNetwork(tuning.getBytesAtLeast(), startMs);
    }
    for (int ms = startMs; ms < elapsedMs; ms += OBSERVE_MS) {
      nowMs = ms;
      observe(ms);
      measureUntil(Epochs.startMs(epoch) + Math.min(ms + OBSERVE_MS, trafficStopsMs));
      int drained = DRAIN_BYTES_PER_MS * OBSERVE_MS;
      lateBytes = Math.max(0, lateBytes - Math.max(0, drained - backlog));
      backlog = Math.max(0, backlog - drained);
    }
    schedule.notePace(records, elapsedMs);
    boolean due = schedule.isProgressDue(isBusy(), elapsedMs) || counting.hasUrgentProgress();
    progress = due ? counting.progress(elapsedMs) : null;
    if (progress != null) {
      tell(nowMs, Upstream.newBuilder().setProgress(progress));
    }
    if (schedule.isFlushDue(elapsedMs)) {
      counting.flush();
    }
    if (closing) {
      nowMs = elapsedMs;
      observe(elapsedMs);
      InputQuality quality = source.quality(epoch);
      statsMessage =
          TrafficStatsCodec.put(quality.sampling(), counting.seal(quality))
              .setDevice(id)
              .setHelpers(SwitchHost.MAX_HELPERS)
              .build();
      stats = TrafficStatsCodec.decode(statsMessage);
      tell(elapsedMs + STATS_DELAY_MS, Upstream.newBuilder().setStats(statsMessage));
    }
    allNanos += THREADS.getCurrentThreadCpuTime() - beganNanos;
  }

  private void observe(int elapsedMs) {
    counting.observe(
        elapsedMs, pressure.bytes(backlog, lateBytes, backlog, trafficBytes, elapsedMs));
  }

  /** It has no helper threads, but must do without the counters that a real switch gives them. */
  private void makeRoomForHelpersIfFast() {
    if (!helped
        && counting instanceof HighwaterCounting ours
        && TrafficStats.needsHelpers((double) records, (double) ours.meter().packets())) {
      helped = true;
      ours.meter().makeRoomForHelpers();
    }
  }

  private boolean isBusy() {
    return Math.max(records, stats == null ? 0 : stats.records()) >= TrafficStats.BUSY_RECORDS;
  }

  private void measureUntil(long limitMs) {
    while (true) {
      if (row == batch.size) {
        long beganNanos = THREADS.getCurrentThreadCpuTime();
        source.read(batch);
        generatorNanos += THREADS.getCurrentThreadCpuTime() - beganNanos;
        row = 0;
      }
      int from = row;
      while (row < batch.size && batch.timeMs[row] < limitMs) {
        row++;
      }
      if (row == from) {
        return;
      }
      counting.measure(batch, from, row);
      records += row - from;
      makeRoomForHelpersIfFast();
      trafficBytes += Arrays.stream(batch.bytes, from, row).sum();
    }
  }
}
