package org.highwater.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.storage.LogDigest;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.core.time.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that has saved a revocation is sent a snapshot of a later entry. */
class ReceivedSnapshotTest {
  @TempDir Path directory;

  @Test
  void oneOfTheSameCommandsIsTaken() throws IOException {
    receiving(digestOf("true"), true).pause();
  }

  @Test
  void oneOfOtherCommandsIsRefused() throws IOException {
    assertThatThrownBy(receiving(digestOf("forged"), true)::pause)
        .hasMessageContaining("lacks what was saved");
  }

  @Test
  void unlessThisDiskHasNothingLeftToLose() throws IOException {
    receiving(digestOf("forged"), false).pause();
  }

  private RatisStateMachine receiving(LogDigest digest, boolean holdsAnchor) throws IOException {
    LogDisk disk = new LogDisk(directory, Clock.SYSTEM);
    disk.reset(new Lineage(1, 1, Set.of()));
    disk.save(digestOf("true").latest().orElseThrow());
    Path snapshot =
        disk.snapshots()
            .take(new LogPosition(2, 9), state -> digest.saveTo(Files.createDirectory(state)))
            .directory();
    Path transfer = Files.createDirectories(snapshot.resolve("../../tmp/transfer").normalize());
    Files.move(snapshot, transfer.resolve(snapshot.getFileName()));
    ReplicatedState unused =
        (ReplicatedState)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicatedState.class},
                (state, method, arguments) -> {
                  throw new AssertionError(method);
                });
    return new RatisStateMachine(
        new Replica(unused), disk, index -> {}, failure -> {}, entry -> holdsAnchor);
  }

  private static LogDigest digestOf(String first) {
    LogDigest digest = new LogDigest();
    digest.add(new LogPosition(1, 1), first.getBytes(UTF_8), false);
    digest.add(new LogPosition(1, 2), "revoke".getBytes(UTF_8), true);
    return digest;
  }
}
