package org.highwater.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.storage.LogDigest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas that begin at a snapshot of an earlier release, which has no digest. */
class UpgradedReplicaTest {
  @TempDir Path directory;

  private final byte[] barrier = new LogDigest().barrier();

  @Test
  void replicasThatBeginAtOtherEntriesAgreeFromTheFirstBarrierOn() throws IOException {
    assertThat(upgraded(0, "old", "old", "barrier", "same", "barrier", "same").claim())
        .isPresent()
        .isEqualTo(upgraded(2, "barrier", "same", "barrier", "same").claim());
  }

  @Test
  void otherCommandsAfterItShow() throws IOException {
    assertThat(upgraded(2, "barrier", "other").contradicts(upgraded(2, "barrier", "same")))
        .isTrue();
  }

  @Test
  void upgradedReplicasClaimNothingBeforeTheFirstBarrier() throws IOException {
    assertThat(upgraded(2, "old").claim()).isEmpty();
  }

  private Trail upgraded(long snapshot, String... later) throws IOException {
    ReplicatedState state =
        (ReplicatedState)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicatedState.class},
                (proxy, method, arguments) -> null);
    Replica replica = new Replica(state);
    replica.load(snapshot, directory);
    for (String word : later) {
      byte[] command = word.equals("barrier") ? barrier : word.getBytes(UTF_8);
      replica.apply(
          LogEntryProto.newBuilder()
              .setTerm(1)
              .setIndex(replica.applied() + 1)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(command)))
              .build());
    }
    return replica.trail();
  }
}
