package org.highwater.consensus.storage;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides how many applied entries the log keeps for a node that is away. A quick restart should
 * not cost a snapshot, and a dead node must not fill the others' disks.
 */
public final class LogRetention {
  // Both limits were chosen by hand, as twice what is written between two snapshots.
  private static final int MAX_ENTRIES = 2_048;
  private static final long MAX_BYTES = 128 << 20;

  /** Enough for a follower that is only a moment behind. */
  private static final int ENTRIES_ON_A_FILLING_DISK = 12;

  private record Entry(long index, int bytes) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private long bytes;
  private volatile long neededAfter;
  private volatile long lastIndex;

  public void add(long index, int entryBytes) {
    entries.add(new Entry(index, entryBytes));
    lastIndex = index;
    bytes += entryBytes;
    while (entries.size() > MAX_ENTRIES || bytes > MAX_BYTES) {
      Entry oldest = entries.poll();
      bytes -= oldest.bytes();
      neededAfter = oldest.index();
    }
  }

  /** Entries up to this index may go once a snapshot has them. Safe for any thread. */
  public long neededAfter(boolean isDiskFilling) {
    return isDiskFilling
        ? Math.max(neededAfter, lastIndex - ENTRIES_ON_A_FILLING_DISK)
        : neededAfter;
  }
}
