package org.highwater.state.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.highwater.core.budget.Cost;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.state.message.Receipt;
import org.highwater.state.message.SavedVersion;
import org.highwater.wire.codec.PlanCodec;

/**
 * One version of a saved query: its entry in the plan, and what was decided at its admission.
 *
 * @param savedBytes the most that it takes in a backup, which is more than it takes in the plan
 * @param memoryBytes about what it takes of the heap
 */
public record QueryVersion(
    PlannedQuery planned, Receipt receipt, long savedBytes, long memoryBytes) {
  /** Tags, lengths, and the numbers that an edit, a cancel, a restore or a larger envelope adds. */
  private static final int GROWTH_BYTES = 96;

  // Of the heap: for any query, and for each prefix or range of its filter.
  private static final long FIXED_BYTES = 600;
  private static final long VALUE_BYTES = 40;

  public QueryVersion(PlannedQuery planned, Receipt receipt) {
    this(
        planned,
        receipt,
        save(planned, receipt).getSerializedSize() + (long) GROWTH_BYTES,
        memoryBytes(planned.query(), receipt));
  }

  public Query query() {
    return planned.query();
  }

  /** Its query, and what of that admission chose. */
  public QueryRequest request() {
    return new QueryRequest(query(), receipt.getChosenThreshold(), receipt.getChosenEpsilon());
  }

  /**
   * Whether a request with its idempotency key asks for it again. The same body does, even if the
   * switches' names in it now stand for other ids.
   *
   * @param bodyDigest 0 for none
   */
  public boolean isRepeatedBy(Query query, long bodyDigest) {
    return wasSentAs(bodyDigest) || planned.query().equals(query);
  }

  /** The same for a request that may leave to admission only what this one's did. */
  public boolean isRepeatedBy(QueryRequest request, long bodyDigest) {
    boolean leavesMore =
        (request.leavesThreshold() && !receipt.getChosenThreshold())
            || (request.leavesEpsilon() && !receipt.getChosenEpsilon());
    return leavesMore
        ? wasSentAs(bodyDigest)
        : isRepeatedBy(request.completedLike(query()), bodyDigest);
  }

  public boolean wasSentAs(long bodyDigest) {
    return bodyDigest != 0 && bodyDigest == receipt.getBodyDigest();
  }

  /** What it added to the cost of the other queries when it was admitted. */
  public Cost cost() {
    return AdmissionCodec.cost(receipt.getCostList());
  }

  /** The same, or what its lists and its envelope have since come to need, if that is more. */
  public Cost reserved() {
    return cost().max(AdmissionCodec.cost(receipt.getPresentCostList()));
  }

  /** The envelope that it was admitted with. */
  public Envelope firstEnvelope() {
    return receipt.getEnvelopeFromEpoch() == 0
        ? planned.envelope()
        : new Envelope(receipt.getFirstEnvelopeTotal(), receipt.getFirstEnvelopeBusiestSwitch())
            .withEpsilonPart(planned.envelope().epsilonPart())
            .withFullWindowNeeded(planned.envelope().needsFullWindow());
  }

  /** Whether its envelope has been raised since it was admitted. */
  public boolean hasGrown() {
    return receipt.getEnvelopeFromEpoch() != 0;
  }

  /** The first epoch for which its present envelope holds. */
  public long envelopeFromEpoch() {
    return Math.max(planned.firstEpoch(), receipt.getEnvelopeFromEpoch());
  }

  /** The first epoch in the reply that acknowledged it, which a retry must repeat. */
  public long toldFirstEpoch() {
    return Math.max(planned.firstEpoch(), receipt.getToldFirstEpoch());
  }

  /** Of an edit: its first epoch in the cluster where it was made, which a restore leaves alone. */
  public long originalFirstEpoch() {
    return receipt.getOriginalFirstEpoch() == 0
        ? planned.firstEpoch()
        : receipt.getOriginalFirstEpoch();
  }

  QueryVersion notingOriginalFirstEpoch() {
    return new QueryVersion(
        planned, receipt.toBuilder().setOriginalFirstEpoch(originalFirstEpoch()).build());
  }

  /** Whether it needs its full window, or carries on one that an earlier version still needed. */
  public boolean awaitsFullWindow() {
    return planned.envelope().needsFullWindow() || receipt.getInheritedEpochs() > 0;
  }

  /** How many of its first answers may be degraded, because its window is still filling. */
  public int fillingEpochs() {
    return awaitsFullWindow() ? query().windowEpochs() - 1 - receipt.getInheritedEpochs() : 0;
  }

  /** Notes how far that version has filled the window, unless this edit may restart it. */
  QueryVersion continuingWindowOf(QueryVersion before) {
    long since = planned.firstEpoch() - before.planned.firstEpoch();
    if (!(planned.envelope().needsFullWindow() || since < before.fillingEpochs())
        || !query().asksNoMoreThan(before.query())) {
      return this;
    }
    long filled = since + before.receipt.getInheritedEpochs();
    return inheriting((int) Math.min(filled, query().windowEpochs() - 1));
  }

  QueryVersion inheriting(int epochs) {
    return new QueryVersion(planned, receipt.toBuilder().setInheritedEpochs(epochs).build());
  }

  QueryVersion raised(Envelope to, long fromEpoch, long planVersion) {
    Envelope raised = planned.envelope().raisedTo(to);
    if (to.earlyForAlerts() != raised.earlyForAlerts()) {
      // Such a change leaves the limits as they are, and so their first epoch.
      return with(
          planned.withEnvelope(raised.withEarlyForAlerts(to.earlyForAlerts()), planVersion));
    }
    return new QueryVersion(
        planned.withEnvelope(raised, planVersion),
        receipt.toBuilder()
            .setEnvelopeFromEpoch(fromEpoch)
            .setFirstEnvelopeTotal(firstEnvelope().total())
            .setFirstEnvelopeBusiestSwitch(firstEnvelope().busiestSwitch())
            .build());
  }

  QueryVersion endingWith(long lastEpoch, long planVersion) {
    return with(
        planned
            .withEpochs(planned.firstEpoch(), lastEpoch)
            .withPlanVersions(planned.addedVersion(), planVersion));
  }

  /** Switches need not be told: it does no harm that they measure it too soon. */
  QueryVersion postponedTo(long epoch) {
    return with(planned.withEpochs(Math.max(epoch, planned.firstEpoch()), planned.lastEpoch()));
  }

  /**
   * @param wasTold whether a client may have been told its first epoch
   */
  QueryVersion broughtForwardTo(long epoch, boolean wasTold) {
    return new QueryVersion(
        planned.withEpochs(Math.min(epoch, planned.firstEpoch()), planned.lastEpoch()),
        receipt.toBuilder().setToldFirstEpoch(wasTold ? toldFirstEpoch() : 0).build());
  }

  QueryVersion with(PlannedQuery other) {
    return new QueryVersion(other, receipt);
  }

  /** What the first release took for its memory, which left out much of a filter. */
  public long firstReleaseBytes() {
    Filter filter = planned.query().filter();
    int values = filter.srcIp().size() + filter.dstIp().size();
    values += filter.srcPort().size() + filter.dstPort().size() + filter.proto().size();
    return FIXED_BYTES + VALUE_BYTES * values;
  }

  private static long memoryBytes(Query query, Receipt receipt) {
    Filter filter = query.filter();
    return FIXED_BYTES
        + VALUE_BYTES * filter.values()
        + filter.listsRead().stream()
            .flatMap(condition -> condition.labels().stream())
            .mapToLong(label -> 48L + label.getBytes(UTF_8).length)
            .sum()
        + query.name().length()
        + receipt.getIdempotencyKey().length();
  }

  SavedVersion save() {
    return save(planned, receipt).toBuilder()
        .setMeasuredEarlierBy(planned.addedVersion() - planned.measuredSinceVersion())
        .build();
  }

  private static SavedVersion save(PlannedQuery planned, Receipt receipt) {
    return SavedVersion.newBuilder()
        .setPlanned(PlanCodec.encode(planned))
        .setName(planned.query().name())
        .setReceipt(receipt)
        .setPendingEdit(planned.isPendingEdit())
        .build();
  }

  static QueryVersion load(SavedVersion saved) {
    PlannedQuery planned = PlanCodec.decode(saved.getPlanned());
    return new QueryVersion(
        planned
            .withQuery(planned.query().withName(saved.getName()))
            .withPendingEdit(saved.getPendingEdit())
            .measuredSince(planned.addedVersion() - saved.getMeasuredEarlierBy()),
        saved.getReceipt());
  }
}
