package org.highwater.consensus.recovery;

import org.highwater.consensus.seats.ClusterIdentity;

/** What a starting coordinator may do, given a poll. */
public sealed interface StartDecision {
  /** Nothing yet. The reason completes the sentence "waiting for ...". */
  record Wait(String reason) implements StartDecision {}

  /** Form a new cluster. */
  record FormCluster() implements StartDecision {}

  /**
   * Take part in Raft.
   *
   * @param term to start in, without voting in it
   * @param minLog until caught up, elect only a log that reaches this
   * @param isNew no voter of that cluster has caught up yet
   */
  record Admit(
      ClusterIdentity cluster, long term, LogPosition minLog, RaftMembers members, boolean isNew)
      implements StartDecision {}
}
