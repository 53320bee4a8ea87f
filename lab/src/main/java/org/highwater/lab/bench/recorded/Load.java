package org.highwater.lab.bench.recorded;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.lab.launch.Roles;
import org.highwater.lab.recording.FleetRecording;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/**
 * All that a recording depends on, apart from the code.
 *
 * @param workload in the recording's epochs
 * @param offered the queries, in the order of their submission
 */
record Load(Workload workload, List<Query> offered, double headroom, List<Member> members) {
  /** An epoch of more records takes over ten minutes of processor time. */
  private static final double MANY_RECORDS = 1e10;

  /** For coordinators in one site. */
  Load(Workload workload, List<Query> offered, double headroom, Roles roles) {
    this(
        workload,
        offered,
        headroom,
        IntStream.range(0, roles.count())
            .mapToObj(
                at ->
                    new Member(
                        "coordinator-" + at, "", "", "", "", roles.votes(at), roles.aggregates(at)))
            .toList());
  }

  /** The storm or attack, if there is one. */
  Optional<Event> event() {
    return workload.events().stream()
        .filter(event -> event.epoch() == FleetRecording.EVENT_EPOCH)
        .findAny();
  }

  /** Whether only one epoch is recorded, which is then played again and again. */
  boolean isCountedOnce() {
    return workload.profile().isFullLink()
        && workload.nominalRecords() > MANY_RECORDS
        && event().isEmpty();
  }

  Roles roles() {
    int voters = (int) members.stream().filter(Member::voter).count();
    return new Roles(voters, members.size() - voters, members.getFirst().aggregator());
  }

  int calmEpochs() {
    return isCountedOnce() ? 1 : FleetRecording.CALM_EPOCHS;
  }

  long lastEpoch() {
    return event().isPresent()
        ? FleetRecording.LAST_EPOCH
        : FleetRecording.FIRST_CALM_EPOCH + calmEpochs() - 1;
  }

  DeviceSet enrolled() {
    return DeviceSet.parse("0-" + (workload.switches() - 1));
  }

  Catalog catalog(Plan plan) {
    return new Catalog(plan, enrolled(), members, Set.of());
  }
}
