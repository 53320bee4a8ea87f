package org.highwater.admission.decision;

import java.util.OptionalLong;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;

/**
 * What admission is asked to assess.
 *
 * @param replaces the number of the query that this is an edit of, whose reservation it may take
 * @param maxShare the largest part of any budget that the caller's quota leaves. It limits offers
 *     only, since the replicated state enforces quotas
 * @param least for an edit, the limits below which its envelope must not be
 */
public record Proposal(Query query, OptionalLong replaces, double maxShare, Envelope least) {
  /** With whatever envelope the traffic calls for. */
  public Proposal(Query query, OptionalLong replaces, double maxShare) {
    this(query, replaces, maxShare, Envelope.NOTHING);
  }

  /** A new query, from a caller without a quota. */
  public static Proposal of(Query query) {
    return new Proposal(query, OptionalLong.empty(), Double.POSITIVE_INFINITY);
  }
}
