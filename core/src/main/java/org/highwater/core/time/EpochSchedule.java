package org.highwater.core.time;

/**
 * The moments between an epoch's close and its deadline, in milliseconds from the close and in
 * their order. {@link TimeBudget#schedule} computes them, a coordinator fixes them before the
 * close, and the merge, credit, switches and admission all plan by them. docs/protocol.md has the
 * timeline, and journal/one-schedule.md the reasons.
 *
 * @param quietMs a switch with little to send has reported. From here, a pause in the seals starts
 *     a <em>provisional</em> merge, whose answers are held back
 * @param fallbackMs a punctual switch with a full uplink has reported. A large epoch's provisional
 *     merge starts here at the latest
 * @param cutoffMs switches are awaited no longer, unless an aggregator has been lost
 * @param lastMergeMs nor are they if one has: no later merge could be on time
 * @param lastResortMs coordinators begin to propose, in turns, whatever answers they have
 * @param lastProposalMs the last of those turns
 * @param roundTripMs the longest, by which all these were computed
 * @param mergeMs what is allowed for a merge that was not asked for ahead, without its scans
 * @param commitMs what is allowed from a proposal until every coordinator can show it
 */
public record EpochSchedule(
    int quietMs,
    int fallbackMs,
    int cutoffMs,
    int lastMergeMs,
    int lastResortMs,
    int lastProposalMs,
    int roundTripMs,
    int mergeMs,
    int commitMs) {

  /** How much of the switches' reports the coordinators' links can carry. */
  public enum Links {
    AMPLE,

    /** All, but only by credit, and packets get lost. */
    PACED,

    /** Not all, so waiting for an epoch's reports only takes the links from the next. */
    OVERFULL
  }

  /**
   * @throws IllegalArgumentException if the moments are out of order, or do not add up
   */
  public EpochSchedule {
    require(quietMs <= fallbackMs && fallbackMs <= cutoffMs, "the fallback precedes the cutoff");
    require(cutoffMs <= lastMergeMs, "a loss only lengthens the wait");
    require(lastMergeMs + mergeMs + commitMs <= Epochs.DEADLINE_MS, "the last merge is on time");
    require(lastResortMs <= lastProposalMs, "the last resort has time for its turns");
    require(lastProposalMs + commitMs <= Epochs.DEADLINE_MS, "the last proposal is on time");
  }

  private static void require(boolean holds, String what) {
    if (!holds) {
      throw new IllegalArgumentException("an epoch's schedule does not hold that " + what);
    }
  }
}
