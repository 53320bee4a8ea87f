package org.highwater.aggregation.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * All the memory that holds reports, as frames and as decoded rows, in chunks that are used again.
 * It never allocates more than its limit. Safe for any thread.
 */
public final class ChunkPool {
  /** Twice the largest frame. */
  public static final int CHUNK_BYTES = 128 << 10;

  private final long maxChunks;
  private final IntFunction<ByteBuffer> allocator;
  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private long usedChunks;

  /** On the heap, for a pool that does not last as long as its process. */
  public ChunkPool(long limitBytes) {
    this(limitBytes, ByteBuffer::allocate);
  }

  private ChunkPool(long limitBytes, IntFunction<ByteBuffer> allocator) {
    maxChunks = limitBytes / CHUNK_BYTES;
    this.allocator = allocator;
  }

  /**
   * Outside the heap. A storm makes a pool grow by gigabytes within an epoch, and the garbage
   * collector would stop every thread to copy them, just when there is no time for that.
   */
  public static ChunkPool offHeap(long limitBytes) {
    return new ChunkPool(limitBytes, ByteBuffer::allocateDirect);
  }

  /** Returns null at the limit. The chunk's content is whatever its last user left. */
  @Nullable ByteBuffer take() {
    ByteBuffer chunk;
    synchronized (this) {
      if (usedChunks == maxChunks) {
        return null;
      }
      usedChunks++;
      chunk = free.poll();
    }
    return chunk == null ? allocator.apply(CHUNK_BYTES).order(ByteOrder.nativeOrder()) : chunk;
  }

  synchronized void giveBack(List<ByteBuffer> chunks) {
    usedChunks -= chunks.size();
    chunks.forEach(free::push);
  }

  /** Whether over half is used, so that the rows which are kept only for revisions should go. */
  public synchronized boolean isHalfFull() {
    return 2 * usedChunks > maxChunks;
  }

  /** Whether less than a quarter is left, so that even the frames kept for revisions should go. */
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
