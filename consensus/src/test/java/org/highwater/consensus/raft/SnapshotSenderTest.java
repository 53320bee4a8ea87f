package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.junit.jupiter.api.Test;

class SnapshotSenderTest {
  private static final int CHUNKS = 10;

  private final List<Integer> sent = new ArrayList<>();

  @Test
  void everyChunkIsSentInOrder() throws Exception {
    send(-1);

    assertThat(sent).isEqualTo(IntStream.range(0, CHUNKS).boxed().toList());
  }

  @Test
  void noChunkFollowsOneThatWasRefused() {
    for (int refused = 0; refused < CHUNKS; refused++) {
      int chunk = refused;
      sent.clear();

      assertThatThrownBy(() -> send(chunk)).isInstanceOf(Exception.class);
      assertThat(sent).hasSize(chunk + 1);
    }
  }

  private void send(int refused) throws Exception {
    byte[] success =
        InstallSnapshotReplyProto.newBuilder()
            .setResult(InstallSnapshotResult.SUCCESS)
            .build()
            .toByteArray();
    SnapshotSender.send(
        IntStream.range(0, CHUNKS)
            .mapToObj(
                i -> SnapshotChunkProto.newBuilder().setRequestIndex(i).setDone(i == CHUNKS - 1))
            .map(chunk -> InstallSnapshotRequestProto.newBuilder().setSnapshotChunk(chunk).build())
            .toList(),
        request -> {
          int index = request.getSnapshotChunk().getRequestIndex();
          sent.add(index);
          return index == refused
              ? CompletableFuture.failedFuture(new IOException("not taking part yet"))
              : CompletableFuture.completedFuture(success);
        });
  }
}
