package org.highwater.aggregation.store;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * All the memory that holds reports: chunks of bytes for frames, and chunks of words for decoded
 * rows. It never allocates more than its limit. Chunks are used again, so the garbage collector's
 * work does not grow with the traffic. Safe for any thread.
 */
public final class ChunkPool {
  /** Twice the largest frame, and too small to be a humongous object for the G1 collector. */
  public static final int CHUNK_BYTES = 128 << 10;

  public static final int CHUNK_WORDS = CHUNK_BYTES / Long.BYTES;

  private final long maxChunks;
  private final Deque<byte[]> freeBytes = new ArrayDeque<>();
  private final Deque<long[]> freeWords = new ArrayDeque<>();
  private long usedChunks;

  public ChunkPool(long limitBytes) {
    maxChunks = limitBytes / CHUNK_BYTES;
  }

  /** Returns null at the limit. The chunk's content is whatever its last user left. */
  byte @Nullable [] takeBytes() {
    byte[] chunk;
    synchronized (this) {
      if (!reserve(freeBytes, freeWords)) {
        return null;
      }
      chunk = freeBytes.poll();
    }
    return chunk == null ? new byte[CHUNK_BYTES] : chunk;
  }

  /** Returns null at the limit. The chunk's content is whatever its last user left. */
  long @Nullable [] takeWords() {
    long[] chunk;
    synchronized (this) {
      if (!reserve(freeWords, freeBytes)) {
        return null;
      }
      chunk = freeWords.poll();
    }
    return chunk == null ? new long[CHUNK_WORDS] : chunk;
  }

  /** A new chunk at the limit takes the place of a free one of the other kind. */
  private boolean reserve(Deque<?> ofThisKind, Deque<?> ofOtherKind) {
    if (usedChunks == maxChunks) {
      return false;
    }
    if (ofThisKind.isEmpty() && usedChunks + ofOtherKind.size() == maxChunks) {
      ofOtherKind.poll();
    }
    usedChunks++;
    return true;
  }

  synchronized void giveBack(Object chunk) {
    usedChunks--;
    if (chunk instanceof byte[] bytes) {
      freeBytes.push(bytes);
    } else {
      freeWords.push((long[]) chunk);
    }
  }

  /** Whether less than a quarter is left, so that what is kept only for revisions should go. */
  public synchronized boolean isLow() {
    return 4 * usedChunks > 3 * maxChunks;
  }

  public long limitBytes() {
    return maxChunks * CHUNK_BYTES;
  }

  public synchronized long usedBytes() {
    return usedChunks * CHUNK_BYTES;
  }
}
