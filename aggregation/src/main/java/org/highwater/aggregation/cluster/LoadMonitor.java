package org.highwater.aggregation.cluster;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.LinkState;

/**
 * The one owner of the state of {@link Load}. It tells the peers what this coordinator is short of,
 * and derives the cluster's state from what all of them have told.
 */
final class LoadMonitor {
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final InboundLink link;

  /** By when each ended, how long the stalls of the last hold-down took. */
  private final NavigableMap<Long, Integer> stallsMs = new TreeMap<>();

  /** When processors were last short at all, and when that was last more than a moment's matter. */
  private long briefMs = NEVER;

  private long lastingMs = NEVER;
  private long inboxWaitMs;
  private volatile Load load = Load.NORMAL;
  private boolean linksPaced;
  private int commitAllowanceMs;

  LoadMonitor(InboundLink link) {
    this.link = link;
  }

  /** This node's thread did not run for so long. */
  void onStall(long gapMs, long now) {
    // Anything longer is a pause, and no shortage of processors.
    if (gapMs > TimeBudget.PAUSE_TOLERANCE_MS && gapMs <= TimeBudget.SILENCE_MS) {
      lastingMs = stallsMs.tailMap(now - TimeBudget.HOLD_DOWN_MS).isEmpty() ? lastingMs : now;
      briefMs = now;
      stallsMs.put(now, (int) gapMs);
    }
  }

  void setInboxWaitMs(long ms) {
    inboxWaitMs = ms;
  }

  boolean isBehindSwitches() {
    return inboxWaitMs > TimeBudget.PAUSE_TOLERANCE_MS;
  }

  /** Adds this node's shortages to its statement. */
  void describe(boolean workersStarved, long now, LinkState.Builder own) {
    briefMs = workersStarved ? now : briefMs;
    // Its switches will soon take it for silent, which is no remedy if the others are as slow.
    lastingMs = inboxWaitMs > TimeBudget.SILENCE_MS / 2 ? now : lastingMs;
    long sinceMs = now - TimeBudget.HOLD_DOWN_MS;
    stallsMs.headMap(sinceMs).clear();
    own.setProcessors(shortage(briefMs > sinceMs, lastingMs > sinceMs));
    own.setLink(shortage(link.isCrowded(now), link.isPaced()));
    own.setStallMs(stallsMs.isEmpty() ? 0 : Collections.max(stallsMs.values()));
  }

  private static LinkState.Shortage shortage(boolean brief, boolean lasting) {
    if (lasting) {
      return LinkState.Shortage.LASTING;
    }
    return brief ? LinkState.Shortage.BRIEF : LinkState.Shortage.NO_SHORTAGE;
  }

  void update(Statements statements, MembershipView view, long now) {
    linksPaced = statements.areTooMany(LoadMonitor::isPaced, now);
    if (statements.areTooMany(LoadMonitor::isCpuBound, now)) {
      load = Load.CPU_BOUND;
    } else if ((view.congested() || link.isFull())
        && statements.areTooMany(LoadMonitor::isShortOfAnything, now)) {
      load = Load.CONGESTED;
    } else {
      load = linksPaced ? Load.PACED : Load.NORMAL;
    }
    commitAllowanceMs = load == Load.NORMAL ? 0 : TimeBudget.PAUSE_TOLERANCE_MS;
    if (load.isOverload()) {
      for (LinkState state : statements.within(TimeBudget.SILENCE_MS, now)) {
        commitAllowanceMs =
            Math.clamp(state.getStallMs(), commitAllowanceMs, TimeBudget.SILENCE_MS);
      }
    }
  }

  static boolean isCpuBound(LinkState state) {
    return state.getProcessors() == LinkState.Shortage.LASTING;
  }

  private static boolean isPaced(LinkState state) {
    return state.getLink() == LinkState.Shortage.LASTING;
  }

  static boolean isShortOfLink(LinkState state) {
    return state.getLink() != LinkState.Shortage.NO_SHORTAGE;
  }

  static boolean isShortOfProcessors(LinkState state) {
    return state.getProcessors() != LinkState.Shortage.NO_SHORTAGE;
  }

  static boolean isShortOfAnything(LinkState state) {
    return isShortOfLink(state) || isShortOfProcessors(state);
  }

  /** Safe for any thread. */
  Load load() {
    return load;
  }

  boolean areLinksPaced() {
    return linksPaced;
  }

  int commitAllowanceMs() {
    return commitAllowanceMs;
  }
}
