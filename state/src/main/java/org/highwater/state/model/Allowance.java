package org.highwater.state.model;

import java.util.Locale;
import java.util.Optional;
import org.highwater.state.message.Token;

/**
 * What a token's quota leaves for one query. A query's share is its largest part of any budget.
 *
 * @param hasTooManyQueries whether the owner may add no query, however cheap
 * @param othersShare of the owner's other standing queries
 * @param replacedShare of the version that an edit replaces, which it may always take over
 */
public record Allowance(
    Token token,
    String owner,
    boolean hasTooManyQueries,
    double othersShare,
    double replacedShare) {
  /** The largest share that the query may have; negative if there may be no query. */
  public double maxShare() {
    if (token.getUnlimited()) {
      return Double.POSITIVE_INFINITY;
    }
    return hasTooManyQueries ? -1 : Math.max(replacedShare, token.getMaxShare() - othersShare);
  }

  /** Why the query may not have this share; empty if it may. */
  public Optional<String> violation(double share) {
    if (token.getUnlimited() || (replacedShare > 0 && share <= replacedShare)) {
      return Optional.empty();
    }
    if (hasTooManyQueries) {
      return Optional.of(
          owner + " may have at most " + token.getMaxQueries() + " standing queries");
    }
    if (othersShare + share > token.getMaxShare()) {
      return Optional.of(
          String.format(
              Locale.ROOT,
              "%s may reserve %.2f%% of the fleet and has reserved %.2f%%%s; this query needs %.2f%%",
              owner,
              100 * token.getMaxShare(),
              100 * othersShare,
              replacedShare > 0 ? " for other queries" : "",
              100 * share));
    }
    return Optional.empty();
  }
}
