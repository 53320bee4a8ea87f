package org.highwater.aggregation.report;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Notices switches that vanished together with a coordinator, or while one was out of reach. They
 * may be cut off with it, and it then stores their reports until the cut ends.
 */
final class CutOffSwitches {
  /** A switch may be missed before the aggregator is, and its last epoch may be unanswered. */
  private static final int EARLIER_EPOCHS = 2;

  /** Switches that were last known to be connected in one epoch, and were missed in another. */
  private record Gone(BitSet switches, long seenEpoch, long missedEpoch) {}

  /** The oldest first. */
  private final List<Gone> gone = new ArrayList<>();

  private BitSet connectedBefore = new BitSet();
  private long steadyEpoch;

  /** A node that has just started does not know who left while it was away. */
  void presumeConnected(BitSet switches) {
    connectedBefore = switches;
  }

  /**
   * @param connected a new set
   * @param isSteady false for a node that has just woken, and may be reading old messages
   */
  void observe(BitSet connected, long currentEpoch, boolean isSteady) {
    gone.add(new Gone(connectedBefore, steadyEpoch, currentEpoch));
    connectedBefore = connected;
    steadyEpoch = isSteady ? currentEpoch : steadyEpoch;
    gone.forEach(each -> each.switches().andNot(connected));
    gone.removeIf(each -> each.switches().isEmpty());
  }

  /** Returns the first epoch of which they may have stored a report; Long.MAX_VALUE if none. */
  long firstEpoch(boolean reachesAll, long finishedBelow) {
    gone.removeIf(each -> each.missedEpoch() < (reachesAll ? steadyEpoch - 1 : finishedBelow));
    return gone.isEmpty() || reachesAll
        ? Long.MAX_VALUE
        : Math.max(finishedBelow, gone.getFirst().seenEpoch() - EARLIER_EPOCHS);
  }
}
