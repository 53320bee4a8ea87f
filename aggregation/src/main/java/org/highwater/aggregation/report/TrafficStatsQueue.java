package org.highwater.aggregation.report;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.StatsMessage;

/**
 * Statistics messages that wait to be passed on to the peers: the latest of each switch, and its
 * latest forecast. A fleet's come all at once, and would fill a narrow link for seconds before
 * anybody knew that it was narrow. So each batch waits for the last to be acknowledged, and may be
 * twice as large, as in TCP's slow start. A large fleet's links have just carried a merge, so its
 * window is kept from one epoch to the next: starting anew took over a second in three sites.
 */
final class TrafficStatsQueue {
  /** The statistics of so few switches are passed on even while answers are being made. */
  static final int FEW_SWITCHES = 256;

  /** From the close. Statistics that leave then still arrive before admission stops waiting. */
  static final int LONGEST_YIELD_MS = Epochs.DEADLINE_MS / 2;

  /** A sixteenth of the largest message. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** About one message of a small fleet. */
  private static final int FIRST_BATCH_BYTES = 16_000;

  private final Map<Integer, StatsMessage> waiting = new LinkedHashMap<>();
  private long roomBytes;
  private long windowBytes = FIRST_BATCH_BYTES;
  private long sentMs = Long.MIN_VALUE / 2;
  private int fleetSwitches;

  void setFleetSize(int switches) {
    fleetSwitches = switches;
  }

  void add(StatsMessage stats) {
    if (stats.getClockOnly()) {
      addUnlessWaiting(stats);
    } else {
      waiting.put(key(stats), stats);
    }
  }

  /** For one that is told again, which must not take a newer one's place. */
  void addUnlessWaiting(StatsMessage stats) {
    waiting.putIfAbsent(key(stats), stats);
  }

  private static int key(StatsMessage stats) {
    return stats.getForecast() ? ~stats.getDevice() : stats.getDevice();
  }

  /**
   * The next batch, which may be empty.
   *
   * @param maxBytes on average; a batch that exceeds it is made up for by the next calls
   * @param acknowledged whether the last batch has arrived
   */
  List<StatsMessage> take(long maxBytes, boolean acknowledged, long nowMs) {
    roomBytes = Math.min(0, roomBytes) + Math.min(MAX_BATCH_BYTES, maxBytes);
    List<StatsMessage> batch = new ArrayList<>();
    if (!acknowledged && nowMs - sentMs < TimeBudget.EXPIRY_MS) {
      return batch;
    }
    long bytes = 0;
    Iterator<StatsMessage> oldestFirst = waiting.values().iterator();
    while (bytes < Math.min(roomBytes, windowBytes) && oldestFirst.hasNext()) {
      StatsMessage stats = oldestFirst.next();
      oldestFirst.remove();
      batch.add(stats);
      bytes += stats.getSerializedSize();
    }
    roomBytes -= bytes;
    sentMs = batch.isEmpty() ? sentMs : nowMs;
    boolean keepsWindow = fleetSwitches > FEW_SWITCHES && acknowledged;
    windowBytes =
        Math.max(
            keepsWindow ? windowBytes : FIRST_BATCH_BYTES, Math.min(MAX_BATCH_BYTES, 2 * bytes));
    return batch;
  }
}
