package org.highwater.aggregation.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chunks that go back to their pool together, when the last reference to them is released. The
 * creator holds the first reference. Whoever hands the chunks to another thread retains one until
 * that thread is done, since a chunk that is back in the pool will soon hold other reports.
 */
public final class Arena {
  private final ChunkPool pool;
  private final List<ByteBuffer> chunks = new ArrayList<>();
  private int references = 1;

  public Arena(ChunkPool pool) {
    this.pool = pool;
  }

  /** Returns null if the pool is at its limit. */
  public @Nullable ByteBuffer take() {
    ByteBuffer chunk = pool.take();
    if (chunk != null) {
      synchronized (this) {
        chunks.add(chunk);
      }
    }
    return chunk;
  }

  synchronized long bytes() {
    return (long) chunks.size() * ChunkPool.CHUNK_BYTES;
  }

  /** Whether anybody but its creator holds it. */
  synchronized boolean isShared() {
    return references > 1;
  }

  public synchronized void retain() {
    if (references == 0) {
      throw new IllegalStateException("the chunks are back in the pool");
    }
    references++;
  }

  public synchronized void release() {
    if (--references == 0) {
      pool.giveBack(chunks);
      chunks.clear();
    }
  }
}
