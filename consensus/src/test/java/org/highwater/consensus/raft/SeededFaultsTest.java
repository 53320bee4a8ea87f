package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.SeatTable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random faults against the real recovery code, in virtual time. Any number of machines are killed,
 * paused, rebooted or cut off, and a minority of the seats at a time have a harmed disk. Afterwards
 * the cluster must come back.
 *
 * <p>For a long run: {@code -Drecovery.seeds=100000}.
 */
@Tag("slow")
class SeededFaultsTest {
  private static final int FAULTS_PER_SEED = 60;

  /** No hypervisor takes and loads a snapshot in less. */
  private static final int LEAST_LOST_MS = 1_000;

  @ParameterizedTest(name = "{0} seats, machines put back with their memory: {1}")
  @CsvSource({"2, false", "3, false", "4, false", "5, false", "3, true", "5, true"})
  void nothingSavedIsLostAndAllComeBack(int seats, boolean putsBack) {
    for (int seed = 0; seed < Integer.getInteger("recovery.seeds", 150); seed++) {
      Campaign campaign = new Campaign(new SimulatedCluster(seats, seed), putsBack);
      assertThatCode(campaign::run).as("seed %d", seed).doesNotThrowAnyException();
    }
  }

  @ParameterizedTest(name = "{0} seats")
  @ValueSource(ints = {3, 5})
  void aSwitchsReceiptsHoldUpNoSuchCluster(int seats) {
    for (int seed = 0; seed < Integer.getInteger("recovery.seeds", 50); seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seats, seed);
      cluster.hasSwitch = true;
      assertThatCode(new Campaign(cluster, false)::run)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  /** K-22 showed with these seeds. */
  @ParameterizedTest
  @ValueSource(ints = {200, 2377, 3578})
  void receiptsHoldUpNoClusterWhoseOnlyWitnessOfAReplacementLosesItsDisk(int seed) {
    assertThatCode(new Campaign(new SimulatedCluster(2, seed), false)::run)
        .doesNotThrowAnyException();
  }

  private static final class Campaign {
    private final SimulatedCluster cluster;
    private final Random random;
    private final boolean putsBack;
    private final Map<SimulatedMachine, SimulatedMachine.Image> images = new HashMap<>();

    /** Those that have not caught up since their disks were harmed. */
    private final Set<SimulatedMachine> harmed = new HashSet<>();

    /** Each of two clones is an old disk to the other, for as long as both exist. */
    private final Set<String> cloned = new HashSet<>();

    Campaign(SimulatedCluster cluster, boolean putsBack) {
      this.putsBack = putsBack;
      this.cluster = cluster;
      this.random = cluster.random;
    }

    void run() {
      cluster.unreliability = random.nextDouble(0.2);
      for (int i = 0; i < FAULTS_PER_SEED; i++) {
        strike(any());
        cluster.run(random.nextInt(random.nextBoolean() ? 100 : 3_000));
        harmed.removeIf(SimulatedMachine::serves);
      }
      mend();
    }

    private SimulatedMachine any() {
      return cluster.machines.get(random.nextInt(cluster.machines.size()));
    }

    private void strike(SimulatedMachine machine) {
      switch (random.nextInt(16)) {
        case 0 -> machine.kill();
        case 1 -> machine.pause();
        case 2 -> machine.rebootWith(machine.disk);
        case 3 -> machine.restartWith(machine.disk);
        case 4 -> cluster.cut(machine, any());
        case 5, 6, 7 -> {
          cluster.heal();
          cluster.isolate(machine);
        }
        case 8, 9 -> cluster.heal();
        case 10 -> images.put(machine, machine.image());
        case 11, 12, 13 -> harmIfBearable(machine);
        default -> cluster.machines.forEach(SimulatedMachine::start);
      }
    }

    private void harmIfBearable(SimulatedMachine machine) {
      if (inSeat(machine.name).size() > 1 || !isBearableWith(List.of(machine))) {
        return;
      }
      SimulatedMachine.Image image = images.getOrDefault(machine, machine.image());
      SimulatedMachine.Disk disk =
          random.nextBoolean() ? image.disk() : SimulatedMachine.Disk.EMPTY;
      if (putsBack && cluster.nowMs() - image.takenMs() > LEAST_LOST_MS) {
        machine.putBack(image);
        harmed.add(machine);
        return;
      }
      SimulatedMachine victim = machine;
      switch (random.nextInt(12)) {
        case 0 -> {
          machine.pause();
          victim = cluster.add(machine.name, SimulatedMachine.Disk.EMPTY);
        }
        case 1 -> {
          cloned.add(machine.name);
          victim = cluster.add(machine.name, machine.disk);
        }
        case 2, 3, 4, 5, 6 -> machine.restartWith(disk);
        default -> machine.rebootWith(disk);
      }
      harmed.add(victim);
    }

    private boolean isBearableWith(List<SimulatedMachine> more) {
      return seatsHarmedWith(more).size() <= cluster.seats().size() / 2;
    }

    private Set<String> seatsHarmedWith(List<SimulatedMachine> more) {
      Set<String> seats = new HashSet<>(cloned);
      Stream.concat(harmed.stream(), more.stream()).forEach(machine -> seats.add(machine.name));
      return seats;
    }

    /**
     * An operator leaves each seat one machine, and empties a disk only if it is said to be
     * replaced. A start is forced only if two seats ask for that, and must lose nothing either.
     */
    private void mend() {
      List<SimulatedMachine> everyMachine = List.copyOf(cluster.machines);
      cluster.unreliability = 0;
      cluster.heal();
      for (String seat : cluster.seats()) {
        for (SimulatedMachine spare : inSeat(seat).stream().skip(1).toList()) {
          spare.kill();
          cluster.machines.remove(spare);
        }
      }
      cluster.machines.forEach(SimulatedMachine::start);
      if (!cluster.allServe()) {
        String reasons = cluster.machines.toString();
        List<SimulatedMachine> displaced =
            cluster.machines.stream()
                .filter(one -> reasons.contains(one.name + " has been replaced"))
                .toList();
        if (!isBearableWith(displaced) && !asksForAForcedStart()) {
          // Two machines have taken a seat from each other, which harmed one seat too many.
          return;
        }
        displaced.forEach(machine -> machine.restartWith(SimulatedMachine.Disk.EMPTY));
      }
      if (!cluster.allServe() && asksForAForcedStart()) {
        cluster.forceStartFromNewestOf(everyMachine);
      }
      cluster.assertAllServe();
    }

    private boolean asksForAForcedStart() {
      return cluster.machines.toString().contains("one of two disks lost");
    }

    /** The one with the latest run comes first. */
    private List<SimulatedMachine> inSeat(String seat) {
      return cluster.machines.stream()
          .filter(one -> one.name.equals(seat))
          .sorted(Comparator.comparing(Campaign::lastRun).reversed())
          .toList();
    }

    private static Run lastRun(SimulatedMachine machine) {
      return Optional.ofNullable(machine.disk.table()).map(SeatTable::own).orElse(Run.NONE);
    }
  }
}
