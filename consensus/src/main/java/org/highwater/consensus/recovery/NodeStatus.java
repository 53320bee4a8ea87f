package org.highwater.consensus.recovery;

import java.util.List;

/**
 * What a coordinator says of itself when polled.
 *
 * @param history names one history of the cluster by the Unix millisecond at which it was formed,
 *     restored or forced; 0 for an empty disk
 * @param diskLost it started with an empty or damaged disk and has not caught up yet
 * @param bootstrapping an operator asked it to form a cluster, and it has not yet seen one at work
 */
public record NodeStatus(
    String name,
    Stage stage,
    boolean inTouch,
    long history,
    long term,
    LogPosition last,
    RaftMembers members,
    boolean diskLost,
    boolean bootstrapping,
    List<CrashRecord> crashes) {

  /** Every start goes through these, since a node cannot tell that its disk is old. */
  public enum Stage {
    /** Takes no part in Raft. */
    WAITING,
    /** Knows a term as high as any it ever saw, so may take entries. Its vote is restricted. */
    ADMITTED,
    /** Holds everything that it ever acknowledged. */
    RECOVERED
  }
}
