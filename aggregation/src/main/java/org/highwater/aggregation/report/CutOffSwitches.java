package org.highwater.aggregation.report;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Notices switches that vanished together with an aggregator, or while one was out of reach. They
 * may be cut off with it, and it then stores their reports until the cut ends.
 */
final class CutOffSwitches {
  /** A switch may be missed before the aggregator is, and its last epoch may be unanswered. */
  private static final int EARLIER_EPOCHS = 2;

  /** By the epoch in which they were last connected, the switches that are gone. */
  private final NavigableMap<Long, BitSet> gone = new TreeMap<>();

  private BitSet connectedBefore = new BitSet();
  private long epochBefore;

  /** A node that has just started does not know who left while it was away. */
  void presumeConnected(BitSet switches) {
    connectedBefore = switches;
  }

  /** Returns the first epoch of which they may have stored a report; Long.MAX_VALUE if none. */
  long firstEpoch(BitSet connected, boolean reachesAll, long finishedBelow, long currentEpoch) {
    // This node may have stood still since it last saw them.
    long lastSeen = Math.max(epochBefore, finishedBelow + EARLIER_EPOCHS);
    gone.computeIfAbsent(lastSeen, _ -> new BitSet()).or(connectedBefore);
    epochBefore = currentEpoch;
    connectedBefore = connected;
    gone.values().forEach(switches -> switches.andNot(connected));
    gone.values().removeIf(BitSet::isEmpty);
    gone.headMap(reachesAll ? currentEpoch - 1 : finishedBelow + EARLIER_EPOCHS).clear();
    return gone.isEmpty() || reachesAll ? Long.MAX_VALUE : gone.firstKey() - EARLIER_EPOCHS;
  }
}
