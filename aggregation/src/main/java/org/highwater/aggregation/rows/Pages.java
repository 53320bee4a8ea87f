package org.highwater.aggregation.rows;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import org.highwater.aggregation.store.Arena;
import org.jspecify.annotations.Nullable;

/**
 * Hands out pages of an arena's chunks, since most lanes are far smaller than a chunk. Safe for any
 * thread.
 */
final class Pages {
  private final Arena arena;
  private LongBuffer chunk = LongBuffer.allocate(0);
  private int used;

  Pages(Arena arena) {
    this.arena = arena;
  }

  /** Returns null if the pool is at its limit. */
  synchronized @Nullable LongBuffer take(int words) {
    if (chunk.capacity() - used < words) {
      ByteBuffer next = arena.take();
      if (next == null) {
        return null;
      }
      chunk = next.asLongBuffer();
      used = 0;
    }
    used += words;
    return chunk.slice(used - words, words);
  }
}
