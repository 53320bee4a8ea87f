package org.highwater.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.util.LifeCycle;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.storage.LogDigest;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.StoredRevocations;
import org.highwater.core.time.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that has applied two commands is sent a snapshot of a later entry. */
class ReceivedSnapshotTest {
  @TempDir Path directory;

  @Test
  void aSnapshotOfTheSameCommandsIsTaken() throws IOException {
    RatisStateMachine machine = receiving(digestOf("same"), digestOf("same").trail());
    machine.pause();
    assertThat(machine.getLifeCycleState()).isEqualTo(LifeCycle.State.PAUSED);
  }

  @Test
  void aSnapshotOfOtherCommandsIsRefused() throws IOException {
    assertThatThrownBy(receiving(digestOf("other"), digestOf("same").trail())::pause)
        .hasMessageContaining("other entries");
  }

  @Test
  void aSnapshotOfOtherCommandsIsTakenIfThisDiskHasNothingLeftToLose() throws IOException {
    RatisStateMachine machine = receiving(digestOf("other"), new Trail());
    machine.pause();
    assertThat(machine.getLifeCycleState()).isEqualTo(LifeCycle.State.PAUSED);
  }

  private RatisStateMachine receiving(LogDigest digest, Trail applied) throws IOException {
    LogDisk disk = new LogDisk(directory, Clock.SYSTEM);
    disk.reset(new ClusterIdentity(1, List.of("a")));
    Path snapshot =
        disk.snapshots()
            .take(new LogPosition(2, 9), state -> digest.saveTo(Files.createDirectory(state)))
            .directory();
    Path transfer = Files.createDirectories(snapshot.resolve("../../tmp/transfer").normalize());
    Files.move(snapshot, transfer.resolve(snapshot.getFileName()));
    Replica replica = new Replica(unused(ReplicatedState.class));
    replica.recall(applied);
    return new RatisStateMachine(
        replica,
        disk,
        new DurabilityMark(unused(DurabilityMark.Memory.class)),
        new StoredRevocations(directory, any -> false, List::of, all -> {}),
        failure -> {});
  }

  private static <T> T unused(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              throw new AssertionError(method);
            }));
  }

  private static LogDigest digestOf(String first) {
    LogDigest digest = new LogDigest();
    digest.add(new LogPosition(1, 1), first.getBytes(UTF_8), new byte[0]);
    digest.add(new LogPosition(1, 2), "second".getBytes(UTF_8), new byte[0]);
    return digest;
  }
}
