package org.highwater.lab.bench.drive;

import com.fasterxml.jackson.databind.JsonNode;
import org.highwater.client.SavedQuery;
import org.highwater.core.query.Query;
import org.jspecify.annotations.Nullable;

/** One query that was offered to the cluster, and what became of it. */
public final class Submission {
  /** Why it was offered. */
  public enum Purpose {
    /** One of the mix as the run begins. */
    MIX,
    /** An arrival of churn. */
    CHURN,
    /** A scenario's own, which it needs answered. */
    WATCH,
    /** A scenario's own, which may well be refused. */
    PROBE
  }

  private final Purpose purpose;
  private final int operator;
  private final Query query;
  private final double replyMs;
  private final @Nullable SavedQuery saved;
  private final int status;
  private final @Nullable JsonNode problem;
  private volatile long lastEpoch = Long.MAX_VALUE;

  /**
   * @param saved null unless it was admitted
   * @param status of the reply; 0 if no coordinator gave one
   */
  public Submission(
      Purpose purpose,
      int operator,
      Query query,
      double replyMs,
      @Nullable SavedQuery saved,
      int status,
      @Nullable JsonNode problem) {
    this.purpose = purpose;
    this.operator = operator;
    this.query = query;
    this.replyMs = replyMs;
    this.saved = saved;
    this.status = status;
    this.problem = problem;
  }

  public Purpose purpose() {
    return purpose;
  }

  public Query query() {
    return query;
  }

  public double replyMs() {
    return replyMs;
  }

  public boolean isAdmitted() {
    return saved != null;
  }

  public boolean isRefused() {
    return status == 422;
  }

  public @Nullable SavedQuery saved() {
    return saved;
  }

  /** The problem document, unless it was admitted. */
  public @Nullable JsonNode problem() {
    return problem;
  }

  /** {@link Long#MAX_VALUE} while it stands. */
  public long lastEpoch() {
    return lastEpoch;
  }

  int operator() {
    return operator;
  }

  void cancelled(long last) {
    lastEpoch = last;
  }
}
