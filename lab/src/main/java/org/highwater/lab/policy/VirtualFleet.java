package org.highwater.lab.policy;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.highwater.lab.traffic.Workload;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * The product's meters and tuner in virtual time. A fleet that is too large to run whole can be
 * sampled: the tuner then hears each switch that runs once for every switch that it stands for.
 */
public final class VirtualFleet {
  public final List<VirtualSwitch> switches = new ArrayList<>();
  public final Tuner tuner = new Tuner();

  /** While set, the switches hear no tuning. */
  boolean coordinatorsDown;

  /** If it is set, it is given after each step what the switches that run have told in all. */
  public @Nullable Consumer<Progress> tally;

  /**
   * Those tallies of the rest of the fleet. If there are any, the tuner hears them, and each switch
   * stands only for itself.
   */
  public List<Iterator<Progress>> otherParts = List.of();

  private final Tuner tallier = new Tuner();
  private final Policy policy;
  private final int oneIn;

  /**
   * @param oneIn n, if only one switch in n runs
   * @param firstId of those that run; below {@code oneIn}
   */
  public VirtualFleet(
      Workload workload, int oneIn, int firstId, Policy policy, SplittableRandom random) {
    this.policy = policy;
    this.oneIn = oneIn;
    boolean sampledInput = workload.profile().samplingRate() > 1;
    for (int id = firstId; id < workload.switches(); id += oneIn) {
      switches.add(new VirtualSwitch(id, policy, random.split(), sampledInput));
    }
  }

  /** Measures and seals one epoch at every switch. */
  public void run(Workload traffic, long epoch, Plan plan, CompiledPlan program) {
    runUntil(Epochs.LENGTH_MS, traffic, epoch, plan, program);
  }

  /** The same, but the traffic stops so far into the epoch. */
  public void runUntil(int stopMs, Workload traffic, long epoch, Plan plan, CompiledPlan program) {
    atEverySwitch(
        each -> {
          each.trafficStopsMs = stopMs;
          each.open(traffic, epoch, plan, program);
        });
    tuner.setPlan(plan);
    tallier.setPlan(plan);
    tallier.tuning(Epochs.startMs(epoch));
    Tuning heard = null;
    Tuning sent = tuner.tuning(Epochs.startMs(epoch));
    for (int ms = VirtualSwitch.STEP_MS; ms <= Epochs.LENGTH_MS; ms += VirtualSwitch.STEP_MS) {
      int elapsedMs = ms;
      Tuning tuning = coordinatorsDown ? null : policy.heard(heard);
      atEverySwitch(each -> each.step(elapsedMs, tuning));
      long nowMs = Epochs.startMs(epoch) + Math.min(ms, Epochs.LENGTH_MS - 1);
      hearProgress(nowMs);
      // A step goes by between a switch's telling and the fleet's hearing.
      heard = sent;
      sent = tuner.tuning(nowMs);
    }
  }

  private void hearProgress(long nowMs) {
    for (VirtualSwitch each : switches) {
      Progress told = each.progress;
      if (told != null && tally != null) {
        tallier.hearSwitch(each.id, told);
      }
      for (int copy = 0; told != null && copy < oneIn; copy++) {
        int id = each.id - each.id % oneIn + copy;
        if (otherParts.isEmpty() || id == each.id) {
          tuner.hearSwitch(id, told);
        }
      }
    }
    for (int part = 0; part < otherParts.size(); part++) {
      tuner.hearPeer(Integer.toString(part), otherParts.get(part).next());
    }
    if (tally != null) {
      tallier.tuning(nowMs);
      tally.accept(tallier.ownSumsOfLastTuning());
    }
  }

  /** Switches differ a hundredfold in work, so threads take them one at a time. */
  private void atEverySwitch(Consumer<VirtualSwitch> action) {
    AtomicInteger next = new AtomicInteger();
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            unused -> {
              for (int at; (at = next.getAndIncrement()) < switches.size(); ) {
                action.accept(switches.get(at));
              }
            });
  }
}
