package org.highwater.consensus.recovery;

import java.util.List;

/** What a starting coordinator may do, given a poll. */
public sealed interface StartDecision {
  /** Nothing yet. The reason completes the sentence "waiting for ...". */
  record Wait(String reason) implements StartDecision {}

  /** Form a new cluster. */
  record Found() implements StartDecision {}

  /**
   * Start Raft.
   *
   * @param term to start in, without voting in it
   * @param floor until caught up, elect only a log that reaches this
   * @param reliedOn the deaths that stood in for absent voters
   */
  record Admit(
      long era, long term, LogPosition floor, RaftMembers roster, List<CrashRecord> reliedOn)
      implements StartDecision {}
}
