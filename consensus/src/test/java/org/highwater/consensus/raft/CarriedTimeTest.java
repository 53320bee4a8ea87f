package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.highwater.consensus.raft.SimulatedMachine.Disk;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;
import org.highwater.consensus.seats.SeatTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CarriedTimeTest {
  /** L-911. */
  @ParameterizedTest(name = "the disk is of another cluster: {0}, and {1}")
  @CsvSource({"false, WHOLE, true", "true, NEW, true", "true, WHOLE, false"})
  void aMarkCarriesTheTimeOnlyToItsOwnClusterOrANewOne(
      boolean isOther, DiskCondition condition, boolean isCarried) {
    SimulatedCluster cluster = new SimulatedCluster(3, 1);
    SimulatedMachine machine = cluster.machines.getFirst();
    proveTheTimeTo(machine);

    for (SimulatedMachine each : cluster.machines) {
      each.restartWith(isOther ? ofAnotherCluster(each, condition) : each.disk);
    }
    assertThat(hasTheTimeWith(machine.disk, machine)).isEqualTo(isCarried);
  }

  /** L-962. */
  @ParameterizedTest(name = "the disk of {0} is emptied")
  @CsvSource({"c, true", "non-voter, false"})
  void onlyAVotersMarkCarriesItWithoutItsLog(String name, boolean isCarried) {
    SimulatedCluster cluster = new SimulatedCluster(3, 1);
    if (!cluster.seats().contains(name)) {
      cluster.add(name, Disk.EMPTY);
      cluster.run(SimulatedCluster.PATIENCE_MS);
    }
    SimulatedMachine machine = cluster.machines.getLast();
    markOf(machine).onCommitted(new LogPosition(1, 1));
    proveTheTimeTo(machine);

    assertThat(hasTheTimeWith(Disk.EMPTY, machine)).isEqualTo(isCarried);
  }

  /** L-962. */
  @Test
  void anEmptyDiskBringsNoTimeFromAnotherCluster() {
    SimulatedCluster cluster = new SimulatedCluster(3, 1);
    SimulatedMachine machine = cluster.machines.getLast();
    machine.restartWith(ofAnotherCluster(machine, DiskCondition.WHOLE));
    cluster.run(1_000);
    proveTheTimeTo(machine);

    assertThat(hasTheTimeWith(Disk.EMPTY, machine)).isFalse();
  }

  private static Disk ofAnotherCluster(SimulatedMachine machine, DiskCondition condition) {
    Disk disk = machine.disk;
    SeatTable table =
        SeatTable.first(
            ClusterIdentity.of(99, machine.cluster.seats()), machine.name, condition, Map.of());
    return new Disk(disk.term(), disk.vote(), disk.log(), table);
  }

  private static void proveTheTimeTo(SimulatedMachine machine) {
    markOf(machine).time().keep(5);
    // The mark is written at the next poll.
    machine.cluster.run(SimulatedCluster.PATIENCE_MS);
  }

  private static boolean hasTheTimeWith(Disk disk, SimulatedMachine machine) {
    machine.restartWith(disk);
    SimulatedProcess process = machine.process().orElseThrow();
    assertThat(markOf(machine).time().recall()).hasValue(5);
    assertThat(machine.cluster.runUntil(process::isAdmitted, SimulatedCluster.PATIENCE_MS))
        .isTrue();
    return markOf(machine).time().recall().isPresent();
  }

  private static DurabilityMark markOf(SimulatedMachine machine) {
    return machine.process().orElseThrow().mark();
  }
}
