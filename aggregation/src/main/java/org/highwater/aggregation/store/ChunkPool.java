package org.highwater.aggregation.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All the memory that holds reports, as frames and as decoded rows, in chunks that are used again.
 * It never allocates more than its limit. Safe for any thread.
 */
public final class ChunkPool {
  /** Twice the largest frame. */
  public static final int CHUNK_BYTES = 128 << 10;

  /** It tries to have so many times the most that was ever in use. */
  private static final int RESERVE_FACTOR = 2;

  /** So many new chunks take 4 to 30 ms. */
  private static final int CHUNKS_PER_GROWTH = 32;

  private final long maxChunks;

  /** It allocates no more than so many before they are needed. */
  private final long maxReserved;

  private final IntFunction<ByteBuffer> allocator;
  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private long usedChunks;
  private long mostUsedChunks;
  private long expectedChunks;

  /** On the heap, for a pool that does not last as long as its process. */
  public ChunkPool(long limitBytes) {
    this(limitBytes, 0, ByteBuffer::allocate);
  }

  private ChunkPool(long limitBytes, long reserveLimitBytes, IntFunction<ByteBuffer> allocator) {
    maxReserved = reserveLimitBytes / CHUNK_BYTES;
    maxChunks = limitBytes / CHUNK_BYTES;
    this.allocator = allocator;
  }

  /**
   * Outside the heap. A storm makes a pool grow by gigabytes within an epoch, and the garbage
   * collector would stop every thread to copy them, just when there is no time for that.
   */
  public static ChunkPool offHeap(long limitBytes) {
    return new ChunkPool(limitBytes, limitBytes / 4 * 3, ByteBuffer::allocateDirect);
  }

  /** Returns null at the limit. The chunk's content is whatever its last user left. */
  @Nullable ByteBuffer take() {
    ByteBuffer chunk;
    synchronized (this) {
      if (usedChunks == maxChunks) {
        return null;
      }
      mostUsedChunks = Math.max(mostUsedChunks, ++usedChunks);
      chunk = free.poll();
    }
    return chunk == null ? newChunk() : chunk;
  }

  private ByteBuffer newChunk() {
    return allocator.apply(CHUNK_BYTES).order(ByteOrder.nativeOrder());
  }

  /**
   * Asks for a reserve of this much before any of it has been used, up to a quarter of the limit.
   */
  public synchronized void expect(long bytes) {
    expectedChunks = Math.min(bytes / CHUNK_BYTES, maxChunks / 4);
  }

  /** Whether {@link #growReserve} should be called when there is time. */
  synchronized boolean lacksReserve() {
    return usedChunks + free.size() + CHUNKS_PER_GROWTH
        <= Math.min(maxReserved, Math.max(expectedChunks, RESERVE_FACTOR * mostUsedChunks));
  }

  /** Whether the reserve is about to run out, so that growing it cannot wait. */
  synchronized boolean isReserveShort() {
    return lacksReserve() && 4L * free.size() < usedChunks;
  }

  /** Allocates a few chunks ahead of their use. */
  void growReserve() {
    List<ByteBuffer> fresh = Stream.generate(this::newChunk).limit(CHUNKS_PER_GROWTH).toList();
    synchronized (this) {
      if (lacksReserve()) {
        free.addAll(fresh);
      }
    }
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

  /** How much must be freed for it not to be low. */
  synchronized long bytesBeyondLow() {
    return (usedChunks - 3 * maxChunks / 4) * CHUNK_BYTES;
  }

  /** Whether less than an eighth is left, so that even a backlog that is being merged must go. */
  synchronized boolean isNearlyFull() {
    return 8 * usedChunks > 7 * maxChunks;
  }

  public long limitBytes() {
    return maxChunks * CHUNK_BYTES;
  }

  public synchronized long usedBytes() {
    return usedChunks * CHUNK_BYTES;
  }
}
