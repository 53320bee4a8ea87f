package org.highwater.state.model;

import java.util.LinkedHashMap;
import org.highwater.core.json.SplitAnswer;
import org.jspecify.annotations.Nullable;

/**
 * The events that streams last read from disk, in bounded memory. A slow reader comes back for the
 * same large answer many times, and after a failover many readers want the same ones. Safe for any
 * thread.
 */
public final class RereadEvents {
  /** As much as {@link RecentEvents} holds. */
  private static final long MAX_BYTES = 24 << 20;

  private final LinkedHashMap<Long, SplitAnswer> leastRecentFirst =
      new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  /** The event's JSON; null if it is not here. */
  public synchronized @Nullable SplitAnswer at(long position) {
    return leastRecentFirst.get(position);
  }

  public synchronized void add(long position, SplitAnswer json) {
    if (leastRecentFirst.putIfAbsent(position, json) == null) {
      bytes += json.length();
    }
    while (bytes > MAX_BYTES) {
      bytes -= leastRecentFirst.pollFirstEntry().getValue().length();
    }
  }
}
