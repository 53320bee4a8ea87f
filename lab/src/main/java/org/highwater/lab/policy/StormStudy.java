package org.highwater.lab.policy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.bound.Bound;
import org.highwater.core.bound.DistinctBound;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SumBound;
import org.highwater.core.bound.SumNoise;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.frame.UnpackedPairs;

/**
 * What the admitted mix costs a large fleet before, in and after a storm: bytes, what is left for
 * after the close, and pairs that are sent only to be discarded. It counts no keys, and computes
 * each answer's epsilon from what the switches declare, so it can run on a sample of the fleet.
 */
public final class StormStudy {
  private static final int LAST_SEAL_MS = 1_200;

  /** One measurement's blocks in one epoch, scaled up to the whole fleet. */
  private static final class Reported {
    double mass;
    long busiestMass;
    double slack;
    double variance;
    int recordThresholdCode;
    int evictionThresholdCode;
    int startLevel;
    int level;
    double bytes;

    /** For a distinct count, each pack's bytes over the probability that it was sampled with. */
    double unsampledBytes;
  }

  private final Study study;
  private final int oneIn;
  private final Plan plan;
  private final CompiledPlan program;
  private final List<String> notes = new ArrayList<>();
  private long slowestMs;

  /**
   * @param oneIn n, if only one switch in n runs, and stands for the others
   */
  public StormStudy(Study study, int oneIn) {
    this(study, oneIn, admitMix(study));
  }

  StormStudy(Study study, int oneIn, Plan plan) {
    this.study = study;
    this.oneIn = oneIn;
    this.plan = plan;
    program = new PlanCompiler().compile(plan, Long.MAX_VALUE);
  }

  /** Admission sees the whole fleet. */
  static Plan admitMix(Study study) {
    PolicyRun network = study.warm(study.workload());
    StandardMix.queries(study.workload(), study.queries()).forEach(network::submit);
    return network.plan();
  }

  /**
   * @param growth how many times its calm traffic the network has in the storm
   * @param mergeCapacity the reports an epoch that coordinators can merge
   * @return whether our switches always sent their seal within 1.2 s of the close
   */
  public boolean run(List<Policy> policies, double growth, long mergeCapacity) {
    MarkdownTable table =
        new MarkdownTable(
            study.out(),
            "policy",
            "traffic",
            "ok of " + plan.queries().size(),
            "sums not ok",
            "of those inside their envelope",
            "worst epsilon, times that asked",
            "MB",
            "MB of sums",
            "MB after the close",
            "kB, busiest switch",
            "ms to the last seal",
            "million pairs",
            "of those discarded",
            "counters needed",
            "CPU-s, generators",
            "CPU-s, meters",
            "CPU-ms, busiest generator",
            "CPU-ms, busiest meter");
    for (Policy policy : policies) {
      Workload calm = study.workload();
      VirtualFleet fleet =
          new VirtualFleet(calm, oneIn, 0, policy, new SplittableRandom(calm.seed()));
      fleet.tuner.setMergeCapacity(mergeCapacity);
      long epoch = 0;
      fleet.run(calm, epoch++, plan, program);
      fleet.run(calm, epoch++, plan, program);
      addRow(table, policy, "calm", fleet);
      Workload storm =
          calm.withLoad(calm.load() * growth / Event.STORM_GROWTH)
              .with(new Event(Event.Kind.STORM_UP, epoch, Event.FOREVER));
      for (int done = 1; done <= study.epochs(); done++) {
        fleet.run(storm, epoch++, plan, program);
        addRow(table, policy, "storm " + done, fleet);
      }
      fleet.run(calm, epoch++, plan, program);
      addRow(table, policy, "calm again", fleet);
      fleet.run(calm.withLoad(calm.load() * study.headroom()), epoch, plan, program);
      addRow(table, policy, "times the headroom", fleet);
    }
    study.out().println();
    notes.forEach(study.out()::println);
    return slowestMs <= LAST_SEAL_MS;
  }

  private void addRow(MarkdownTable table, Policy policy, String phase, VirtualFleet fleet) {
    Map<Long, Reported> reported = new HashMap<>();
    fleet.switches.forEach(
        each -> each.frames.forEach(frame -> add(Frame.fromSwitch(frame), reported)));
    List<TrafficStats> stats = fleet.switches.stream().map(each -> each.stats).toList();
    int ok = 0;
    int sumsNotOk = 0;
    int inside = 0;
    double worst = 0;
    for (PlannedQuery planned : plan.queries()) {
      Query query = planned.query();
      Reported own = reported.get(planned.measurement().id());
      double times = own == null ? 0 : epsilon(planned, own, stats) / query.epsilon();
      ok += times <= 1 ? 1 : 0;
      if (times > 1 && !query.measure().isDistinct()) {
        sumsNotOk++;
        inside +=
            new Demand((long) requireNonNull(own).mass, own.busiestMass)
                    .isInside(planned.envelope())
                ? 1
                : 0;
      }
      worst = Math.max(worst, times);
      if (times > 1 && policy == Policy.OURS) {
        notes.add("%s: %s has %.2f times its epsilon".formatted(phase, query.name(), times));
      }
    }
    double pairs = 0;
    double kept = 0;
    double sumBytes = 0;
    for (Map.Entry<Long, Reported> entry : reported.entrySet()) {
      Reported own = entry.getValue();
      if (program.pairSlotOf(entry.getKey()) < 0) {
        sumBytes += own.bytes;
      } else if (own.bytes > 0) {
        pairs += own.mass;
        kept += own.mass * probability(own.level) * own.unsampledBytes / own.bytes;
      }
    }
    long lastBytes = fleet.switches.stream().mapToLong(each -> each.backlog).max().orElse(0);
    long lastSealMs = lastBytes / VirtualSwitch.DRAIN_BYTES_PER_MS;
    slowestMs = Math.max(slowestMs, policy == Policy.OURS ? lastSealMs : 0);
    LongSummaryStatistics generators =
        fleet.switches.stream().mapToLong(each -> each.generatorNanos).summaryStatistics();
    LongSummaryStatistics meters =
        fleet.switches.stream()
            .mapToLong(each -> each.allNanos - each.generatorNanos)
            .summaryStatistics();
    table.row(
        policy,
        phase,
        ok,
        sumsNotOk,
        inside,
        worst,
        oneIn * stats.stream().mapToLong(TrafficStats::reportBytes).sum() / 1_000_000,
        (long) sumBytes / 1_000_000,
        oneIn * fleet.switches.stream().mapToLong(each -> each.backlog).sum() / 1_000_000,
        stats.stream().mapToLong(TrafficStats::reportBytes).max().orElse(0) / 1000,
        lastSealMs,
        pairs / 1e6,
        Math.max(0, Math.rint((pairs - kept) / 1e4) / 100),
        stats.stream().mapToLong(TrafficStats::countersNeeded).max().orElse(0),
        oneIn * generators.getSum() / 1e9,
        oneIn * meters.getSum() / 1e9,
        generators.getMax() / 1_000_000,
        meters.getMax() / 1_000_000);
  }

  private void add(Frame frame, Map<Long, Reported> reported) {
    Block block = new Block();
    int blockBytes = 0;
    for (long sections = frame.sections(); sections != 0; sections &= sections - 1) {
      for (block.open(frame, Long.numberOfTrailingZeros(sections)); block.next(); ) {
        Reported own = reported.computeIfAbsent(block.measurement(), unused -> new Reported());
        own.bytes += (double) oneIn * block.reports().remaining();
        blockBytes += block.reports().remaining();
        if (program.pairSlotOf(block.measurement()) >= 0) {
          own.level = Math.max(own.level, (int) block.scale());
        }
        Summary summary = block.summary();
        if (summary != null) {
          own.mass += (double) oneIn * summary.mass();
          own.busiestMass = Math.max(own.busiestMass, summary.mass());
          own.slack += (double) oneIn * summary.slack();
          own.variance += oneIn * summary.variance();
          own.recordThresholdCode =
              Math.max(own.recordThresholdCode, summary.recordThresholdCode());
          own.evictionThresholdCode =
              Math.max(own.evictionThresholdCode, summary.evictionThresholdCode());
          own.startLevel = Math.max(own.startLevel, summary.startLevel());
        }
      }
    }
    // Measurements share a pack's keys and coupons, so each pair is given an equal part of it.
    UnpackedPairs pairs = frame.pairs();
    double bytesPerPair = (double) (frame.size() - blockBytes) / pairs.first(pairs.measurements());
    for (int place = 0; place < pairs.measurements(); place++) {
      Reported own = reported.computeIfAbsent(pairs.id(place), unused -> new Reported());
      double bytes = oneIn * bytesPerPair * (pairs.first(place + 1) - pairs.first(place));
      own.bytes += bytes;
      own.unsampledBytes += bytes / probability(pairs.level(place));
      own.level = Math.max(own.level, pairs.level(place));
    }
  }

  private static double probability(int level) {
    return PairSampling.COMPACT.probability(level);
  }

  private double epsilon(PlannedQuery planned, Reported own, List<TrafficStats> stats) {
    Query query = planned.query();
    boolean bytes = query.measure().kind() == Measure.Kind.BYTES;
    double whole = stats.stream().mapToDouble(each -> bytes ? each.bytes() : each.packets()).sum();
    double threshold =
        query.threshold().value()
            * switch (query.threshold()) {
              case Threshold.Absolute _ -> 1;
              case Threshold.ShareOfMatched _ -> own.mass;
              case Threshold.ShareOfTotal _ -> oneIn * whole;
            };
    SumNoise noise =
        new SumNoise(
            own.slack,
            own.variance,
            LogScale.value(own.recordThresholdCode),
            LogScale.value(own.evictionThresholdCode));
    PairSampling sampling = PairSampling.of(planned.measurement());
    Bound bound =
        query.measure().isDistinct()
            ? new DistinctBound(
                sampling, own.level, own.startLevel, own.mass, own.slack, query.delta(), threshold)
            : new SumBound(noise, own.mass, threshold, query.epsilon(), query.delta());
    return ListingCutoff.best(bound, threshold).epsilon();
  }
}
