package org.highwater.consensus.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.highwater.consensus.storage.SnapshotCheck;
import org.highwater.consensus.storage.Snapshots;
import org.jspecify.annotations.Nullable;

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

  /**
   * The same chunks, each checked as it is read. Iterating throws {@link UncheckedIOException} in
   * place of the chunk that shows a file to be damaged, missing or unreadable.
   */
  static Iterable<InstallSnapshotRequestProto> checked(
      Iterable<InstallSnapshotRequestProto> chunks, Snapshots.Snapshot snapshot) {
    return () ->
        new Iterator<>() {
          private final Iterator<InstallSnapshotRequestProto> unchecked = chunks.iterator();
          private @Nullable SnapshotCheck check;

          @Override
          public boolean hasNext() {
            return unchecked.hasNext();
          }

          @Override
          public InstallSnapshotRequestProto next() {
            try {
              check = check == null ? new SnapshotCheck(snapshot) : check;
              return checked(unchecked.next(), snapshot, check);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            } catch (IllegalStateException e) {
              throw e.getCause() instanceof IOException unread
                  ? new UncheckedIOException(unread)
                  : e;
            }
          }
        };
  }

  private static InstallSnapshotRequestProto checked(
      InstallSnapshotRequestProto chunk, Snapshots.Snapshot snapshot, SnapshotCheck check)
      throws IOException {
    for (FileChunkProto part : chunk.getSnapshotChunk().getFileChunksList()) {
      // Ratis names a file as in sm/TERM_INDEX/state/NAME.
      Path name = Path.of(part.getFilename());
      Path file = snapshot.directory().resolve(name.subpath(2, name.getNameCount()));
      check.add(file, part.getData().asReadOnlyByteBuffer(), part.getDone());
    }
    if (chunk.getSnapshotChunk().getDone()) {
      check.finish();
    }
    return chunk;
  }
}
