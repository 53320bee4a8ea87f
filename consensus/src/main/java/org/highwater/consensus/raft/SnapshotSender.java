package org.highwater.consensus.raft;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;

/**
 * Sends a snapshot's chunks to one follower, several at a time (Raft's InstallSnapshot).
 *
 * <p>Ratis refuses a chunk whose predecessor it has not had, and logs an error. So the first chunk
 * goes alone, and none is sent after one that has failed. The caller then starts again.
 */
final class SnapshotSender {
  /** Chunks have 1 MB, so this keeps 800 Mbit/s busy over a round trip of 40 ms. */
  private static final int WINDOW_CHUNKS = 4;

  private SnapshotSender() {}

  /**
   * Returns once the follower has accepted every chunk, and throws if it has not.
   *
   * @param call sends one chunk, and completes with the follower's reply
   */
  static void send(
      Iterable<InstallSnapshotRequestProto> chunks,
      Function<InstallSnapshotRequestProto, CompletableFuture<byte[]>> call)
      throws IOException, ExecutionException, InterruptedException {
    Deque<CompletableFuture<byte[]>> replies = new ArrayDeque<>();
    for (InstallSnapshotRequestProto chunk : chunks) {
      if (replies.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
        throw new IOException("a chunk of the snapshot was not delivered");
      }
      replies.add(call.apply(chunk));
      boolean alone =
          chunk.getSnapshotChunk().getRequestIndex() == 0 || chunk.getSnapshotChunk().getDone();
      while (replies.size() > (alone ? 0 : WINDOW_CHUNKS)) {
        InstallSnapshotResult result =
            InstallSnapshotReplyProto.parseFrom(replies.remove().get()).getResult();
        if (result != InstallSnapshotResult.SUCCESS
            && result != InstallSnapshotResult.ALREADY_INSTALLED) {
          throw new IOException("the snapshot was not taken: " + result);
        }
      }
    }
  }
}
