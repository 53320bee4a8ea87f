package org.highwater.consensus.supervisor;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.consensus.supervisor.Cluster.awaitInTouch;
import static org.highwater.consensus.supervisor.Cluster.awaitWaitingFor;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.core.time.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A frozen process stands for the snapshot of a machine, a second process under its name for that
 * machine's life after the snapshot, and a file for the hypervisor's VMClock device.
 */
class RestoredMachineIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void aMachineThatIsPutBackWithItsMemoryRecoversBeforeItVotes() throws Exception {
    try (Cluster cluster = formOnVirtualMachines()) {
      saveMoreInALaterLifeOfB(cluster);
      setGeneration(cluster.nodes.get(1), 1);
      assertWaitsForA(cluster);
    }
  }

  /** L-24. No hypervisor tells of it, and only c's mark has kept b's time. */
  @Test
  void aRestoredMachineThatOnlyItsMonotonicClockGivesAwayRecoversBeforeItVotes() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      long snapshotMs = saveMoreInALaterLifeOfB(cluster);
      cluster.nodes.get(1).loseTime(Clock.SYSTEM.monotonicMs() - snapshotMs);
      assertWaitsForA(cluster);
    }
  }

  /**
   * Leaves a dead, b frozen as it was at the time that is returned, and c without the last entries.
   */
  private static long saveMoreInALaterLifeOfB(Cluster cluster) throws Exception {
    Node a = cluster.nodes.get(0);
    Node b = cluster.nodes.get(1);
    Node c = cluster.nodes.get(2);
    cluster.write(a, 3, 0);
    cluster.assertNothingLost();
    c.kill();
    b.freeze();
    long snapshotMs = Clock.SYSTEM.monotonicMs();

    // With the mark it continues the same run, as the machine itself would.
    Node later = cluster.replace(b);
    later.swapDisk(b.copyDisk());
    Files.copy(b.mark(), later.mark());
    later.start();
    cluster.write(a, 24, 0);
    a.kill();
    later.kill();
    cluster.nodes.set(1, b);
    c.start();
    awaitWaitingFor(c, "to elect a leader");
    return snapshotMs;
  }

  private static void assertWaitsForA(Cluster cluster) throws Exception {
    Node b = cluster.nodes.get(1);
    b.thaw();
    Cluster.assertSavesNothing(b);
    awaitWaitingFor(b, "for n0, which may hold saved data");
    cluster.startAll();
    cluster.assertNothingLost();
  }

  @Test
  void aPauseNeedsNoRecoveryAndAllMachinesMayBeLoadedAtOnce() throws Exception {
    try (Cluster cluster = formOnVirtualMachines()) {
      Node dead = cluster.leader();
      Node paused = cluster.others(dead).get(0);
      paused.freeze();
      cluster.write(dead, 3, 0);
      dead.kill();
      paused.thaw();
      cluster.write(paused, 3, 0);
      assertThat(paused.output()).doesNotContain("recovers as after a start");

      dead.start();
      awaitInTouch(cluster.nodes);
      for (Node node : cluster.nodes) {
        setGeneration(node, 1);
      }
      for (Node node : cluster.nodes) {
        Cluster.await("a recovery", () -> node.output().contains("recovers as after a start"));
      }
      cluster.write(paused, 3, 0);
      cluster.assertNothingLost();
    }
  }

  @Test
  void aMarkFromBeforeTheMachineWasLoadedIsNoMark() throws Exception {
    try (Cluster cluster = formOnVirtualMachines()) {
      Node loaded = cluster.nodes.get(1);

      cluster.write(loaded, 3, 0);
      cluster.assertNothingLost();
      cluster.nodes.get(0).kill();
      cluster.write(loaded, 3, 0);
      loaded.kill();
      setGeneration(loaded, 1);
      loaded.start();
      awaitWaitingFor(loaded, "for n0, which may hold saved data");
      cluster.startAll();
      cluster.assertNothingLost();
    }
  }

  private Cluster formOnVirtualMachines() throws Exception {
    Cluster cluster = new Cluster(directory, 3);
    for (Node node : cluster.nodes) {
      setGeneration(node, 0);
    }
    return cluster.form();
  }

  private void setGeneration(Node node, long generation) throws IOException {
    ByteBuffer page = ByteBuffer.allocate(4_096).order(ByteOrder.LITTLE_ENDIAN);
    page.putInt(0, 0x4b4c4356).putLong(24, 1 << 8).putLong(104, generation);
    Path next = Files.write(directory.resolve("next"), page.array());
    Files.move(next, Path.of(node.disk + ".vmclock"), ATOMIC_MOVE);
  }
}
