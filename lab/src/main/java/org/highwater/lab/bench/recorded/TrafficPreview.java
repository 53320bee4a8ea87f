package org.highwater.lab.bench.recorded;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Plan;
import org.highwater.lab.policy.Policy;
import org.highwater.lab.policy.VirtualFleet;
import org.highwater.lab.traffic.Workload;
import org.highwater.wire.codec.TrafficStatsCodec;

/**
 * Stands in for the epochs before a recording of thousands of full links, each of which would take
 * hours of processor time. Every link sees only the start of one epoch. That gives it samples of
 * its own, and tells it that it is fast. The totals come from one link's whole epoch, since all
 * carry as much.
 */
final class TrafficPreview {
  private static final int SEEN_MS = 500;

  private TrafficPreview() {}

  /** Runs the epoch on the fleet, and returns the statistics that admission is to go by. */
  static List<TrafficStats> run(VirtualFleet fleet, Workload workload, long epoch, Plan empty) {
    CompiledPlan program = new PlanCompiler().compile(empty, epoch);
    VirtualFleet oneLink =
        new VirtualFleet(
            workload, workload.switches(), 0, Policy.OURS, new SplittableRandom(workload.seed()));
    oneLink.run(workload, epoch, empty, program);
    TrafficStats whole = requireNonNull(oneLink.switches.getFirst().stats);
    fleet.runUntil(SEEN_MS, workload, epoch, empty, program);
    return fleet.switches.stream()
        .map(
            each ->
                each.statsMessage.toBuilder()
                    .setRecords(whole.records())
                    .setPackets(whole.packets())
                    .setBytes(whole.bytes())
                    .setFlows(whole.flows())
                    .setAddressPairs(whole.addressPairs())
                    .build())
        .map(TrafficStatsCodec::decode)
        .toList();
  }
}
