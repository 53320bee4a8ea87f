package org.highwater.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.highwater.consensus.ReplicatedState;
import org.highwater.consensus.storage.LogDigest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas that begin at a snapshot of an earlier release, which has no digest. */
class UpgradedReplicaTest {
  @TempDir Path directory;

  @Test
  void aRevocationInThatSnapshotGetsAnAnchor() throws IOException {
    Anchor anchor = upgraded(2, true, "barrier", "true").latest().orElseThrow();
    assertThat(upgraded(2, false, "barrier", "forged").contradicts(anchor)).isTrue();
    assertThat(upgraded(2, true, "barrier", "forged").contradicts(anchor)).isTrue();
  }

  @Test
  void oneThatReplaysTheRevocationHasTheSameAnchor() throws IOException {
    assertThat(upgraded(0, false, "revoke", "old", "barrier", "true", "barrier", "true").latest())
        .isPresent()
        .isEqualTo(upgraded(2, true, "barrier", "true", "barrier", "true").latest());
  }

  @Test
  void aForgedLogIsNotHiddenByStartingItsHashLate() throws IOException {
    Anchor anchor = upgraded(2, false, "barrier", "revoke").latest().orElseThrow();
    assertThat(upgraded(2, false, "forged", "forged", "barrier").mayHold(anchor)).isFalse();
    assertThat(upgraded(2, false, "forged", "forged", "barrier", "forged").contradicts(anchor))
        .isTrue();
  }

  @Test
  void withoutARevocationThereIsNoAnchor() throws IOException {
    assertThat(upgraded(2, false, "barrier", "true").latest()).isEmpty();
  }

  private LogDigest upgraded(long snapshot, boolean hasRevocation, String... later)
      throws IOException {
    Set<BigInteger> revoked = new HashSet<>(hasRevocation ? Set.of(BigInteger.ONE) : Set.of());
    ReplicatedState state =
        (ReplicatedState)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicatedState.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("apply")
                      && new String((byte[]) arguments[1], UTF_8).equals("revoke")) {
                    revoked.add(BigInteger.ONE);
                  }
                  return method.getName().equals("revoked") ? revoked : null;
                });
    Replica replica = new Replica(state);
    replica.load(snapshot, directory);
    for (String word : later) {
      byte[] command = word.equals("barrier") ? replica.digest().barrier() : word.getBytes(UTF_8);
      replica.apply(
          LogEntryProto.newBuilder()
              .setTerm(1)
              .setIndex(replica.applied() + 1)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(command)))
              .build());
    }
    return replica.digest();
  }
}
