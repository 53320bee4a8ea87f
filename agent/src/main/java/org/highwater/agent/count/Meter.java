package org.highwater.agent.count;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.highwater.agent.count.account.CounterBudget;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.count.pair.PairSampler;
import org.highwater.agent.count.sum.NetworkVolumeEstimate;
import org.highwater.agent.count.sum.ParallelCounting;
import org.highwater.agent.count.sum.PreAggregation;
import org.highwater.agent.count.sum.SumCounter;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.agent.sample.PairHashSampler;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.agent.stats.FlowSample;
import org.highwater.agent.stats.RecordSample;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.PairPacker;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.SamplingLevel;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Tuning;

/**
 * The packet path: classifies one switch's records, counts them, and writes frames of reports. It
 * has no clock and no I/O, and allocates nothing for a record.
 */
public final class Meter {
  /** Beyond so many bits a record is nonsense, and sums over a fleet could overflow. */
  private static final int TOTAL_BITS = 50;

  private final int device;
  private final FrameBuilder frames;
  private final boolean gated;
  private final CounterBudget budget = new CounterBudget();
  private final TrafficTotals totals = new TrafficTotals();
  private final NetworkVolumeEstimate outlook = new NetworkVolumeEstimate(totals);
  private final ReportWriter reporter;
  private final SumCounter sums;
  private final PairSampler pairs;
  private final RecordSample sample;
  private final FlowSample flows;
  private final PreAggregation deferral;
  private final BatchSampler selector;
  private final SampledBatch own = new SampledBatch();
  private final IntSupplier sumsNeed;
  private final IntConsumer shrinkSums = this::shrinkSumsTo;

  /** The only field that other threads read. Null before the first epoch. */
  private volatile SamplingRules criteria;

  private HashSecrets.Secret secret;
  private Plan plan;
  private CompiledPlan program;
  private long epoch;
  private long retuneAtRecords;
  private boolean outOfRange;
  private boolean reportsInAdvance = true;

  /** Those of the last epoch, as a forecast for this one. */
  private int untoldSumReports;

  /** The meter of switch 0. */
  public Meter(FrameBuilder.Output output, SplittableRandom random, boolean sampledInput) {
    this(0, output, random, sampledInput);
  }

  /**
   * @param device the switch's id
   * @param random secret
   * @param sampledInput whether records may already be a sample, which then stands in for the gate
   */
  public Meter(
      int device, FrameBuilder.Output output, SplittableRandom random, boolean sampledInput) {
    this.device = device;
    frames = new FrameBuilder(output);
    gated = !sampledInput;
    reporter = new ReportWriter(frames);
    sums = new SumCounter(budget, totals, outlook, reporter, random);
    sumsNeed = sums::needed;
    pairs = new PairSampler(budget, totals, reporter, sums::closingBytes, random);
    sample = new RecordSample(random);
    flows = new FlowSample(random);
    selector = new BatchSampler(random);
    deferral = new PreAggregation(budget, totals, sums, selector, own, random);
  }

  /** Starts an epoch. The previous one, if any, has been sealed. */
  public void open(long newEpoch, Plan newPlan, CompiledPlan next) {
    CompiledPlan last = program;
    int[] previousSums = new int[next.sums.length];
    int[] previousPairs = new int[next.pairs.length];
    Arrays.setAll(previousSums, slot -> last == null ? -1 : last.sumSlotOf(next.sums[slot].id()));
    Arrays.setAll(
        previousPairs, slot -> last == null ? -1 : last.pairSlotOf(next.pairs[slot].id()));
    pairs.filters.expect(totals.records, flows.pairs());
    untoldSumReports = sums.reported();
    reporter.open();

    epoch = newEpoch;
    plan = newPlan;
    program = next;
    retuneAtRecords = 0;
    outOfRange = false;
    frames.open(epoch);
    sample.open(totals.records, plan.switches());
    flows.open(sample.capacity() / 2);
    budget.open(
        next,
        sample.counters() + flows.counters() + (next.pairs.length > 0 ? PairPacker.CAPACITY : 0));
    outlook.open(epoch, next, previousSums, plan.switches());
    SamplingThresholds gates = new SamplingThresholds(next);
    deferral.open(gates, next.sumsReadInterface);
    totals.open(next);
    pairs.open(next, previousPairs, sums.sweeps() > 0 ? sums.needed() : 0);
    sums.open(next);
    secret = plan.secrets().inForce(epoch);
    long epochSecret = Hashing.mix(secret.value(), ~secret.value() + epoch);
    criteria =
        new SamplingRules(
            device, next, gates, PairHashSampler.secretsOf(epochSecret), deferral.deferred());
  }

  private boolean isCoarsened(int index) {
    int firstPair = program.sums.length;
    return index < firstPair ? sums.isCoarsened(index) : pairs.isCoarsened(index - firstPair);
  }

  /** Measures rows {@code [from, to)}, which all belong to the open epoch. */
  public void measure(RecordBatch batch, int from, int to) {
    measure(batch, from, to, null);
  }

  /** What another thread may select by, ahead of time. */
  public SamplingRules criteria() {
    return criteria;
  }

  /** Lets so many other threads count from now on. Once only, in an open epoch. */
  public ParallelCounting shareCounting(int helpers) {
    return sums.share(helpers);
  }

  /**
   * @param preselected a selection from the whole batch, which is used if it still holds; or null.
   *     Unless it is null, helpers may read the batch until {@link ParallelCounting#finish}
   */
  public void measure(RecordBatch batch, int from, int to, SampledBatch preselected) {
    retune();
    long allBytes = 0;
    long allPackets = 0;
    long largest = 0;
    for (int row = from; row < to; row++) {
      allBytes += batch.bytes[row];
      allPackets += batch.packets[row];
      largest |= batch.bytes[row] | batch.packets[row];
    }
    outOfRange |=
        (largest | totals.bytes + allBytes | totals.packets + allPackets) >>> TOTAL_BITS != 0;
    if (outOfRange) {
      return;
    }
    totals.addAll(to - from, allBytes, allPackets);
    sample.offer(batch, from, to);
    flows.offer(batch, from, to);

    deferral.offer(batch, from, to, criteria);
    if (criteria.deferred != deferral.deferred()) {
      criteria = criteria.with(criteria.gates, deferral.deferred());
    }
    boolean usable =
        preselected != null
            && to - from == batch.size
            && preselected.criteria != null
            && preselected.criteria.holdUnder(criteria);
    SampledBatch selection = usable ? preselected : own;
    if (!usable) {
      selector.select(batch, from, to, criteria, own);
    }
    totals.add(batch, selection);
    if (!criteria.deferred.unfiltered) {
      sums.countPlain(batch, from, to, criteria.gates, preselected != null);
    }
    sums.count(batch, selection);
    pairs.take(batch, selection);
    pairs.filters.grow(sumsNeed, shrinkSums);
  }

  private void retune() {
    if (gated && totals.records >= retuneAtRecords) {
      retuneAtRecords = totals.records * 3 / 2 + 4_096;
      criteria = criteria.with(sums.raise(criteria.gates), criteria.deferred);
    }
  }

  private void shrinkSumsTo(int limit) {
    deferral.end(criteria);
    sums.shrinkTo(limit);
  }

  /** Tells how far the epoch has come, and how many timely bytes are waiting for the uplink. */
  public void observe(int elapsedMs, long backlogBytes) {
    reporter.observe(elapsedMs, backlogBytes);
    outlook.observe(elapsedMs);
    retune();
    if (reportsInAdvance && elapsedMs >= sums.advanceDueMs() && elapsedMs < Epochs.LENGTH_MS) {
      deferral.end(criteria);
      sums.reportInAdvance();
      frames.flush();
    }
  }

  /** Leaves all sums to the close, so that the lab can measure what reporting in advance buys. */
  public void neverReportInAdvance() {
    reportsInAdvance = false;
  }

  /** When in the epoch {@link #observe} is next due. */
  public int dueMs() {
    return sums.advanceDueMs();
  }

  /** The bytes that would be waiting on a link that never failed. */
  public long ownBacklog() {
    return reporter.ownBacklog();
  }

  /** Written since the last epoch was opened. */
  public long reportBytes() {
    return reporter.epochBytes();
  }

  /** Takes in what coordinators know of the network's traffic, if it is about the open epoch. */
  public void tune(Tuning tuning) {
    if (tuning.getEpoch() == epoch) {
      outlook.hear(tuning);
      for (SamplingLevel level : tuning.getLevelsList()) {
        int slot = program.pairSlotOf(level.getMeasurement());
        if (slot >= 0) {
          pairs.follow(slot, level.getAbovePlan());
        }
      }
      retuneAtRecords = 0;
    }
  }

  /** Just after opening an epoch late: saves work by taking the traffic not to have collapsed. */
  public void hurry() {
    outlook.presumeLastEpoch();
  }

  /** What to tell coordinators of the traffic since the last call; null if there was none. */
  public Progress progress(int elapsedMs) {
    Progress.Builder progress = outlook.tell(elapsedMs);
    if (progress == null) {
      return null;
    }
    pairs.tell(progress.setReports(untoldSumReports));
    untoldSumReports = 0;
    return progress.build();
  }

  /** Whether it has had to sample less, which the fleet should hear of at once. */
  public boolean hasUrgentProgress() {
    return pairs.hasNewLevel();
  }

  /** Puts the reports made so far into a frame. */
  public void flush() {
    pairs.flush();
    frames.flush();
  }

  /** Records measured in this epoch, or in the last one if that is sealed. */
  public long records() {
    return totals.records;
  }

  /** The bytes of those records. */
  public long bytes() {
    return totals.bytes;
  }

  /** Reports what is left and ends the epoch. */
  public void seal(InputQuality fidelity) {
    outlook.setInputRate(fidelity.sampling().rate());
    deferral.end(criteria);
    pairs.close();
    sums.close(criteria.gates);
    frames.seal(
        outOfRange || budget.isOverrun() || !fidelity.complete()
            ? EpochTrailer.ABSTAIN
            : new EpochTrailer(
                plan.version(),
                plan.baseVersion(),
                totals.bytes,
                totals.packets,
                fidelity.sampling(),
                program.listIds,
                secret.version()));
  }

  /** Declines an epoch that was never opened. */
  public void abstain(long skippedEpoch) {
    frames.open(skippedEpoch);
    frames.seal(EpochTrailer.ABSTAIN);
  }

  /** About the epoch that was just sealed. */
  public StatsMessage.Builder stats() {
    StatsMessage.Builder stats =
        StatsMessage.newBuilder()
            .setEpoch(epoch)
            .setPlanVersion(plan.version())
            .setRecords(totals.records)
            .setPackets(totals.packets)
            .setBytes(totals.bytes)
            .setCountersPeak(budget.peak())
            .setCountersNeeded(budget.setAside() + sums.needed() + pairs.filters.countersNeeded())
            .setReportBytes((int) reporter.epochBytes())
            .setSampledPairs(pairs.reported())
            .setThrottled(
                (int)
                    IntStream.range(0, program.sums.length + program.pairs.length)
                        .filter(this::isCoarsened)
                        .count());
    sample.addTo(stats);
    flows.addTo(stats);
    return stats;
  }
}
