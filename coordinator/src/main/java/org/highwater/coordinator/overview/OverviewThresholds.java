package org.highwater.coordinator.overview;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.highwater.admission.decision.Admission;
import org.highwater.admission.decision.Proposal;
import org.highwater.coordinator.maintenance.LeaderEdits;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.query.Threshold;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Command;
import org.highwater.state.model.StoredQuery;

/**
 * Chooses the overview's thresholds again when the fleet or its traffic has changed. It keeps no
 * record of the fleet. It asks what admission would choose now, and edits a query that is far from
 * that, so a new leader carries on where the last one stopped.
 */
public final class OverviewThresholds {
  /** A look takes some hundred assessments, so only one epoch in so many has one. */
  public static final int EVERY_EPOCHS = 3;

  /** Each edit goes to every switch, so smaller changes than by this factor are let be. */
  private static final double FAR_FACTOR = 3;

  private OverviewThresholds() {}

  /**
   * Returns the edits for the leader to propose. One that is lost is due again at the next look.
   */
  public static List<Command.Builder> dueEdits(ClusterState state, Admission admission) {
    List<Command.Builder> edits = new ArrayList<>();
    for (Panel panel : Panel.values()) {
      panel
          .standingIn(state.queries())
          .filter(stored -> admission.hasSnapshot() && !stored.hasPendingEdit())
          .forEach(stored -> edit(stored, admission, state.catalog()).ifPresent(edits::add));
    }
    return edits;
  }

  private static Optional<Command.Builder> edit(
      StoredQuery stored, Admission admission, Catalog catalog) {
    PlannedQuery present = stored.planned();
    OptionalLong number = OptionalLong.of(stored.number());
    Query draft =
        present.query().withThreshold(Threshold.shareOfMatched(QueryRequest.USEFUL_SHARE));
    Query chosen =
        admission.choose(
            new QueryRequest(draft, true, false), number, Double.POSITIVE_INFINITY, catalog);
    Verdict ofPresent =
        admission.assess(new Proposal(present.query(), number, Double.POSITIVE_INFINITY), catalog);
    if (!(isFar(present.query().threshold(), chosen.threshold())
            || isOutgrownBySampling(present, ofPresent))
        || !(admission.assess(new Proposal(chosen, number, Double.POSITIVE_INFINITY), catalog)
            instanceof Verdict.Admitted admitted)) {
      return Optional.empty();
    }
    double share =
        stored.newest().receipt().getShare() == 0
            ? 0
            : admission.quotaShare(chosen, admitted, catalog);
    return Optional.of(LeaderEdits.of(stored, chosen, admitted, share));
  }

  /** A share is chosen only for lack of traffic, which is no reason to give up a threshold. */
  private static boolean isFar(Threshold present, Threshold chosen) {
    return switch (chosen) {
      case Threshold.Share _ -> false;
      case Threshold.Absolute _ ->
          !present.isSameKindAs(chosen)
              || Math.abs(Math.log(chosen.value() / present.value())) > Math.log(FAR_FACTOR);
    };
  }

  /** Whether routers have begun to sample, or sample more coarsely than the query allows for. */
  private static boolean isOutgrownBySampling(PlannedQuery present, Verdict now) {
    return switch (now) {
      case Verdict.Refused refused -> refused.budget() == Budget.ACCURACY;
      case Verdict.Admitted admitted ->
          admitted.envelope().epsilonPart() < present.envelope().epsilonPart() / 2
              || (admitted.envelope().leavesRoomForSampling()
                  && !present.envelope().leavesRoomForSampling());
    };
  }
}
