package org.highwater.admission.decision;

import java.util.OptionalLong;
import org.highwater.core.query.Query;

/**
 * What admission is asked to assess.
 *
 * @param replaces the number of the query that this is an edit of, whose reservation it may take
 * @param maxShare the largest part of any budget that the caller's quota leaves. It limits offers
 *     only, since the replicated state enforces quotas
 */
public record Proposal(Query query, OptionalLong replaces, double maxShare) {
  /** A new query, from a caller without a quota. */
  public static Proposal of(Query query) {
    return new Proposal(query, OptionalLong.empty(), Double.POSITIVE_INFINITY);
  }
}
