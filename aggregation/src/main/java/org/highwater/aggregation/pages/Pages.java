package org.highwater.aggregation.pages;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.highwater.aggregation.store.Arena;
import org.highwater.aggregation.store.ChunkPool;

/**
 * Hands out pages of an arena's chunks, since most lanes are far smaller than a chunk. A page is
 * only a number, because an epoch has some 100,000, which the garbage collector would have to copy.
 * Safe for any thread.
 */
public final class Pages {
  static final long NO_ROOM = -1;

  private static final int CHUNK_WORDS = ChunkPool.CHUNK_BYTES / Long.BYTES;

  private final Arena arena;
  private volatile LongBuffer[] chunks = new LongBuffer[16];
  private int chunkCount;
  private int used = CHUNK_WORDS;

  public Pages(Arena arena) {
    this.arena = arena;
  }

  /**
   * Adding n to the result names the page's rest from its word n on. Returns {@link #NO_ROOM} if
   * the pool is at its limit.
   */
  synchronized long take(int words) {
    if (CHUNK_WORDS - used < words) {
      ByteBuffer next = arena.take();
      if (next == null) {
        return NO_ROOM;
      }
      LongBuffer[] all =
          chunkCount < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunkCount);
      all[chunkCount++] = next.asLongBuffer();
      chunks = all;
      used = 0;
    }
    used += words;
    return (chunkCount - 1L) << Integer.SIZE | (used - words);
  }

  /** Copies words into a page, from its word {@code at} on. */
  void write(long page, int at, long[] words, int from, int length) {
    chunks[(int) (page >>> Integer.SIZE)].put((int) page + at, words, from, length);
  }

  /** Copies them out. */
  void read(long page, int at, long[] words, int to, int length) {
    chunks[(int) (page >>> Integer.SIZE)].get((int) page + at, words, to, length);
  }
}
