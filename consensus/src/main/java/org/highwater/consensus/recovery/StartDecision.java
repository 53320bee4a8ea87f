package org.highwater.consensus.recovery;

import java.util.List;

/** What a starting coordinator may do, given a poll. */
public sealed interface StartDecision {
  /** Nothing yet. The reason completes the sentence "waiting for ...". */
  record Wait(String reason) implements StartDecision {}

  /** Form a new cluster. */
  record FormCluster() implements StartDecision {}

  /**
   * Start Raft.
   *
   * @param term to start in, without voting in it
   * @param minLog until caught up, elect only a log that reaches this
   * @param reliedOn the crashes that stood in for absent voters
   */
  record Admit(
      long history, long term, LogPosition minLog, RaftMembers members, List<CrashRecord> reliedOn)
      implements StartDecision {}
}
