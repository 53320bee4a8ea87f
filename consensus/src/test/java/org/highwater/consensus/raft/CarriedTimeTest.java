package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.Recovery;
import org.highwater.consensus.recovery.Witnesses;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;
import org.highwater.consensus.seats.SeatTable;
import org.highwater.consensus.seats.Seats;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CarriedTimeTest {
  /** L-911. */
  @ParameterizedTest(name = "the disk is of another cluster: {0}, and {1}")
  @CsvSource({"false, WHOLE, true", "true, NEW, true", "true, WHOLE, false"})
  void aMarkCarriesTheTimeOnlyToItsOwnClusterOrANewOne(
      boolean isOther, DiskCondition condition, boolean isCarried) throws IOException {
    SimulatedMachine machine = new SimulatedCluster(3, 1).machines.getFirst();
    machine.kill();
    SimulatedMachine.Disk disk = machine.disk;
    ClusterIdentity cluster =
        isOther ? ClusterIdentity.of(99, List.of("a")) : machine.seatTable().cluster();
    machine.disk =
        new SimulatedMachine.Disk(
            disk.term(),
            disk.vote(),
            disk.log(),
            SeatTable.first(cluster, "a", condition, Map.of()));
    DurabilityMark mark = new DurabilityMark(machine);
    mark.time().keep(5);

    new Recovery(
            "a",
            Set.of("a"),
            new Seats("a", machine.clock),
            mark,
            machine,
            Witnesses.NONE,
            new SplittableRandom(1))
        .inspect();

    assertThat(mark.time().recall().isPresent()).isEqualTo(isCarried);
  }
}
