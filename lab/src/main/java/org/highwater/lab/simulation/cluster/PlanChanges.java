package org.highwater.lab.simulation.cluster;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.state.message.Command;
import org.highwater.state.message.SavedList;
import org.highwater.state.model.AdmissionCodec;

/**
 * Lowers a threshold, replaces a prefix list and revokes certificates throughout a run of {@link
 * Scenario#CHANGES}. It asks for each change once, so a fault may lose it.
 */
final class PlanChanges {

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final UnaryOperator<Command.Builder> signed;

  PlanChanges(
      SimulatedCluster cluster, SplittableRandom random, UnaryOperator<Command.Builder> signed) {
    this.cluster = cluster;
    this.random = random;
    this.signed = signed;
  }

  void makeOne() {
    Command.Builder command =
        switch (random.nextInt(3)) {
          case 0 -> lowerThreshold();
          case 1 -> replaceList();
          default ->
              Command.newBuilder()
                  .setRevokeCertificate(Long.toHexString(random.nextLong(1L << 40, 1L << 60)));
        };
    cluster
        .coordinators
        .get(random.nextInt(cluster.coordinators.size()))
        .append(signed.apply(command.setAwaitsSwitches(true)), _ -> {});
  }

  private Command.Builder lowerThreshold() {
    Plan plan = cluster.seen.plan();
    List<PlannedQuery> shares =
        plan.standing().stream()
            .filter(each -> each.query().threshold() instanceof Threshold.Share)
            .toList();
    PlannedQuery base = shares.get(random.nextInt(shares.size()));
    Query lower = base.query().withThreshold(0.99 * base.query().threshold().value());
    return AdmissionCodec.editKeepingReservation(base, lower, plan.version());
  }

  private Command.Builder replaceList() {
    return put(randomList(random));
  }

  /** Most of the sources, each with a number for a label. */
  static PrefixList randomList(SplittableRandom random) {
    Map<Prefix, String> entries = new HashMap<>();
    random
        .ints(50, 0, 40)
        .forEach(
            rank ->
                entries.put(
                    new Prefix(false, 0, Traffic.FIRST_SOURCE + rank, 32),
                    Integer.toString(rank / 3 + random.nextInt(8) / 7)));
    return PrefixList.of(entries);
  }

  static Command.Builder put(PrefixList list) {
    return Command.newBuilder()
        .setPutList(
            SavedList.newBuilder()
                .setName(Question.LIST)
                .setContent(ByteString.copyFrom(list.encoded())));
  }
}
