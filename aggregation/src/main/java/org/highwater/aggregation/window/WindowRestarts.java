package org.highwater.aggregation.window;

import java.nio.charset.StandardCharsets;
import org.highwater.core.flow.Hashing;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.wire.message.Pane;
import org.highwater.wire.message.PaneTerms;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a window goes on into an epoch, or restarts there. It restarts if its earlier
 * panes counted other traffic, or counted it more coarsely than the query now needs. Each pane
 * carries its terms, since the plan forgets old versions of queries and lists within a window.
 */
final class WindowRestarts {
  private WindowRestarts() {}

  /**
   * Sets a new pane's terms and its restart epoch.
   *
   * @param before the window's newest earlier pane; null if it has none
   */
  static void decide(
      Pane.Builder pane, @Nullable Pane before, PlannedQuery planned, Plan plan, long epoch) {
    PaneTerms terms = termsOf(planned, plan, epoch);
    pane.setTerms(terms);
    if (before == null) {
      pane.setRestartEpoch(planned.firstEpoch());
    } else if (asksMore(terms, before.getTerms())
        || filterChanged(before.getTerms(), planned, plan)
        || plan.ignoresLimitSince(
            planned,
            epoch,
            Math.max(before.getRestartEpoch(), epoch - planned.query().windowEpochs() + 1))) {
      pane.setRestartEpoch(epoch);
    } else {
      pane.setRestartEpoch(before.getRestartEpoch());
    }
  }

  private static PaneTerms termsOf(PlannedQuery planned, Plan plan, long epoch) {
    Query query = planned.query();
    long secret =
        query.measure().isDistinct() ? plan.secrets().inForce(epoch).valueForWindows() : 0;
    return PaneTerms.newBuilder()
        .setQueryVersion(planned.queryVersion())
        .setFilterDigest(filterDigest(planned))
        .setBasis(
            switch (query.threshold()) {
              case Threshold.Absolute _ -> "ABSOLUTE";
              case Threshold.ShareOfTotal _ -> "TOTAL";
              case Threshold.ShareOfMatched _ -> "MATCHED";
            })
        .setLeastThreshold(query.threshold().value())
        .setEpsilon(query.epsilon())
        .setDelta(query.delta())
        .setExactPairs(planned.measurement().exactPairs())
        .setSecretDigest(Panes.digestOf(secret))
        .build();
  }

  private static boolean asksMore(PaneTerms now, PaneTerms before) {
    return !now.getBasis().equals(before.getBasis())
        || now.getLeastThreshold() < before.getLeastThreshold()
        || now.getEpsilon() < before.getEpsilon()
        || now.getDelta() < before.getDelta()
        || (now.getExactPairs() && !before.getExactPairs());
  }

  /** In any version since, even one that the next displaced before it had an epoch. */
  private static boolean filterChanged(PaneTerms before, PlannedQuery now, Plan plan) {
    return now.queryVersion() != before.getQueryVersion()
        && plan.queries().stream()
            .filter(each -> each.number() == now.number())
            .filter(
                each ->
                    each.queryVersion() > before.getQueryVersion()
                        && each.queryVersion() <= now.queryVersion())
            .anyMatch(each -> filterDigest(each) != before.getFilterDigest());
  }

  /** Of the API's JSON, the one form that never changes. */
  private static long filterDigest(PlannedQuery planned) {
    return Hashing.digest(
        QueryJson.write(planned.query())
            .path("filter")
            .toString()
            .getBytes(StandardCharsets.UTF_8));
  }
}
