package org.highwater.core.query;

/**
 * A query as somebody asks for it, which may leave its threshold or its epsilon for admission to
 * choose. Only a whole {@link Query} is ever saved.
 *
 * @param draft the query. In place of what is left out it has {@link #USEFUL_SHARE} and {@link
 *     #USEFUL_EPSILON}, or admission's choice once that is made
 */
public record QueryRequest(Query draft, boolean leavesThreshold, boolean leavesEpsilon) {
  /** Where it fits, a chosen threshold is at most this part of the matching traffic. */
  public static final double USEFUL_SHARE = 0.005;

  /** Where it fits, a chosen epsilon is at most this. */
  public static final double USEFUL_EPSILON = 0.25;

  /** A request that leaves nothing out. */
  public static QueryRequest of(Query query) {
    return new QueryRequest(query, false, false);
  }

  public boolean isComplete() {
    return !leavesThreshold && !leavesEpsilon;
  }

  public String name() {
    return draft.name();
  }

  /**
   * Returns the query that this request would be if admission chose what {@code saved} has. That
   * equals {@code saved} exactly if {@code saved} could have come from this request.
   */
  public Query completedLike(Query saved) {
    Query query = leavesEpsilon ? draft.withEpsilon(saved.epsilon()) : draft;
    return leavesThreshold && saved.threshold().byLabel() == null
        ? query.withThreshold(saved.threshold())
        : query;
  }
}
