package org.highwater.aggregation.publish;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A stopwatch that remembers its reading at the start of each epoch, and so tells which epochs have
 * been closed for a given time while it ran. It keeps one entry for each epoch of that time.
 */
final class EpochClock {
  /** By the reading at which it was first seen, the current epoch. */
  private final NavigableMap<Long, Long> epochs = new TreeMap<>();

  private final long longestMs;
  private long readingMs;

  /**
   * @param longestMs the most that {@link #firstYoungerThan} is asked for
   */
  EpochClock(long longestMs) {
    this.longestMs = longestMs;
  }

  void advance(long byMs, long currentEpoch) {
    readingMs += byMs;
    // The cluster's time may have been set back.
    while (!epochs.isEmpty() && epochs.lastEntry().getValue() > currentEpoch) {
      epochs.pollLastEntry();
    }
    if (epochs.isEmpty() || epochs.lastEntry().getValue() < currentEpoch) {
      epochs.put(readingMs, currentEpoch);
    }
    Long oldestMs = epochs.floorKey(readingMs - longestMs);
    if (oldestMs != null) {
      epochs.headMap(oldestMs).clear();
    }
  }

  /** The first epoch since whose close it has run for less than so long; 1 if that is all. */
  long firstYoungerThan(long ms) {
    Map.Entry<Long, Long> then = epochs.floorEntry(readingMs - ms);
    return then == null ? 1 : then.getValue();
  }

  /** It then takes these for young, which matters to nobody once they are finished. */
  void forgetBefore(long epoch) {
    epochs.values().removeIf(each -> each < epoch);
  }

  long readingMs() {
    return readingMs;
  }
}
