package org.highwater.coordinator.maintenance;

import org.highwater.core.budget.Verdict;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.state.message.Command;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.submit.CommandSubmitter;

/** Commands for the edits that the leader makes by itself, with no request. */
public final class LeaderEdits {
  private LeaderEdits() {}

  /**
   * @param share what the new version counts against its owner's quota
   */
  public static Command.Builder of(
      StoredQuery stored, Query edited, Verdict.Admitted verdict, double share) {
    Command.Builder edit =
        AdmissionCodec.edit(stored.planned(), AdmissionCodec.submit(edited, verdict, "", share));
    QueryRequest before = stored.newest().request();
    boolean isChosen =
        before.leavesThreshold() || !edited.threshold().equals(before.draft().threshold());
    AdmissionCodec.notingChoices(edit, new QueryRequest(edited, isChosen, before.leavesEpsilon()));
    return Command.newBuilder()
        .setCaller(CommandSubmitter.TERMS)
        .setAwaitsSwitches(true)
        .setLeaderEdit(edit.getEdit());
  }
}
