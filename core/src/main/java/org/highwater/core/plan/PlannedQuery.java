package org.highwater.core.plan;

import java.util.List;
import org.highwater.core.query.Query;

/**
 * One version of a query, as switches and coordinators need it. An edit adds an entry to the plan
 * and ends the one before, so at most one version of a query is active in an epoch.
 *
 * @param lastEpoch {@link #STANDING} until the query is cancelled or its next version is confirmed
 * @param addedVersion the first plan version that has this entry
 * @param changedVersion the plan version that last changed this entry
 * @param entryId is never reused, and also names the measurement that this entry brings, if any
 * @param queryVersion 1 until the query is edited
 * @param isPendingEdit whether this is an edit that switches have yet to confirm. Until they do,
 *     the version before it is answered. Switches are not sent this mark, so they measure both
 * @param measuredSinceVersion the first plan version by which a switch measures all that this entry
 *     needs. It is before {@code addedVersion} for an edit that asks nothing new of the switches
 */
public record PlannedQuery(
    long number,
    Query query,
    Measurement measurement,
    Envelope envelope,
    long firstEpoch,
    long lastEpoch,
    long addedVersion,
    long changedVersion,
    long entryId,
    int queryVersion,
    boolean isPendingEdit,
    long measuredSinceVersion) {
  public static final long STANDING = Long.MAX_VALUE;

  /** An entry that switches measure only once they have it. */
  public PlannedQuery(
      long number,
      Query query,
      Measurement measurement,
      Envelope envelope,
      long firstEpoch,
      long lastEpoch,
      long addedVersion,
      long changedVersion,
      long entryId,
      int queryVersion,
      boolean isPendingEdit) {
    this(
        number,
        query,
        measurement,
        envelope,
        firstEpoch,
        lastEpoch,
        addedVersion,
        changedVersion,
        entryId,
        queryVersion,
        isPendingEdit,
        addedVersion);
  }

  /** The first version of a query, in a plan that has had no edit. */
  public PlannedQuery(
      long number,
      Query query,
      Measurement measurement,
      Envelope envelope,
      long firstEpoch,
      long lastEpoch,
      long addedVersion,
      long changedVersion) {
    this(
        number,
        query,
        measurement,
        envelope,
        firstEpoch,
        lastEpoch,
        addedVersion,
        changedVersion,
        number,
        1,
        false);
  }

  public boolean isActiveIn(long epoch) {
    return !isPendingEdit && firstEpoch <= epoch && epoch <= lastEpoch;
  }

  public boolean givesNotices() {
    return query.early() || envelope.earlyForAlerts();
  }

  /** As {@link Query#listNames}, but usually without any work. */
  public List<String> listNames() {
    return query.threshold().byLabel() == null
        ? measurement.filter().listNames()
        : query.listNames();
  }

  /** Whether it needs this prefix list. */
  public boolean uses(String list) {
    return listNames().contains(list);
  }

  /** The same entry with another envelope, as changed in that version of the plan. */
  public PlannedQuery withEnvelope(Envelope other, long version) {
    return new PlannedQuery(
        number,
        query,
        measurement,
        other,
        firstEpoch,
        lastEpoch,
        addedVersion,
        version,
        entryId,
        queryVersion,
        isPendingEdit,
        measuredSinceVersion);
  }

  public PlannedQuery withQuery(Query other) {
    return new PlannedQuery(
        number,
        other,
        measurement,
        envelope,
        firstEpoch,
        lastEpoch,
        addedVersion,
        changedVersion,
        entryId,
        queryVersion,
        isPendingEdit,
        measuredSinceVersion);
  }

  public PlannedQuery withMeasurement(Measurement other) {
    return new PlannedQuery(
        number,
        query,
        other,
        envelope,
        firstEpoch,
        lastEpoch,
        addedVersion,
        changedVersion,
        entryId,
        queryVersion,
        isPendingEdit,
        measuredSinceVersion);
  }

  public PlannedQuery withEpochs(long first, long last) {
    return new PlannedQuery(
        number,
        query,
        measurement,
        envelope,
        first,
        last,
        addedVersion,
        changedVersion,
        entryId,
        queryVersion,
        isPendingEdit,
        measuredSinceVersion);
  }

  public PlannedQuery withPlanVersions(long added, long changed) {
    return new PlannedQuery(
        number,
        query,
        measurement,
        envelope,
        firstEpoch,
        lastEpoch,
        added,
        changed,
        entryId,
        queryVersion,
        isPendingEdit,
        added == addedVersion ? measuredSinceVersion : added);
  }

  public PlannedQuery withPendingEdit(boolean isPending) {
    return new PlannedQuery(
        number,
        query,
        measurement,
        envelope,
        firstEpoch,
        lastEpoch,
        addedVersion,
        changedVersion,
        entryId,
        queryVersion,
        isPending,
        measuredSinceVersion);
  }

  /**
   * This entry as the version after that one. A switch that has not heard of an edit measures the
   * version before, and that serves as well if the edit asks no more of the same measurement.
   */
  public PlannedQuery following(PlannedQuery before) {
    boolean needsNothingNew =
        measurement.equals(before.measurement) && query.asksNoMoreThan(before.query);
    return measuredSince(needsNothingNew ? before.measuredSinceVersion : addedVersion);
  }

  public PlannedQuery measuredSince(long version) {
    return new PlannedQuery(
        number,
        query,
        measurement,
        envelope,
        firstEpoch,
        lastEpoch,
        addedVersion,
        changedVersion,
        entryId,
        queryVersion,
        isPendingEdit,
        version);
  }
}
