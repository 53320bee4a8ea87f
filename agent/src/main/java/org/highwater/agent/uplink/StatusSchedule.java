package org.highwater.agent.uplink;

import org.highwater.core.time.Epochs;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.SwitchStatusOrBuilder;

/**
 * When a switch sends a coordinator its status: when it has changed, and else as seldom as shows
 * that the switch is there. That matters most at a close, since an epoch's answers wait for the
 * switches that some coordinator has heard in the last {@link TimeBudget#SILENCE_MS} and {@link
 * TimeBudget#EXPIRY_MS} together.
 */
final class StatusSchedule {
  /** Nearly two fit in a silence, after which the home no longer has the switch waited for. */
  static final int SHORTEST_MS = 400;

  /** For a coordinator to which the switch may soon move. Chosen by judgement. */
  static final int WATCHFUL_MS = 1_500;

  /** From this long before a close every holder is told once, in case the home cannot hear. */
  private static final int BEFORE_CLOSE_MS = 700;

  /** A clock or a backlog that has changed by less is no news. Chosen by judgement. */
  private static final int CLOCK_STEP_MS = 100;

  private static final int BEHIND_STEP_MS = 500;

  private StatusSchedule() {}

  /** Whether any holder would be due one now. */
  static boolean isDue(Route route, long unixMs, long nowMs) {
    long passedMs = nowMs - route.statusSentMs;
    long sentUnixMs = route.status.getUnixMs();
    return Epochs.at(unixMs + BEFORE_CLOSE_MS) != Epochs.at(sentUnixMs + BEFORE_CLOSE_MS)
        || Math.abs(unixMs - sentUnixMs - passedMs) > CLOCK_STEP_MS;
  }

  /** Whether the home needs to hear this status, after the last one that it was sent. */
  static boolean isNews(SwitchStatusOrBuilder status, SwitchStatus last) {
    return status.getPlanVersion() != last.getPlanVersion()
        || status.getPlanBaseVersion() != last.getPlanBaseVersion()
        || status.getListsWantedCount() + last.getListsWantedCount() > 0
        || status.getBackfillBytes() + last.getBackfillBytes() > 0
        || Math.abs(status.getBehindMs() - last.getBehindMs()) > BEHIND_STEP_MS;
  }
}
