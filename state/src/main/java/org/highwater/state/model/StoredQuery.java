package org.highwater.state.model;

import org.highwater.core.budget.Cost;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.state.message.Receipt;
import org.highwater.state.message.SavedQuery;
import org.highwater.wire.codec.PlanCodec;

/**
 * An acknowledged query.
 *
 * @param cancelledAtMs 0 while it stands
 */
public record StoredQuery(PlannedQuery planned, Receipt receipt, long cancelledAtMs) {
  public long number() {
    return planned.number();
  }

  public boolean isStanding() {
    return planned.lastEpoch() == PlannedQuery.STANDING;
  }

  /** What it added to the plan's cost when it was admitted. */
  public Cost cost() {
    return AdmissionCodec.cost(receipt.getCostList());
  }

  /** The envelope that it was admitted with. */
  public Envelope firstEnvelope() {
    return receipt.getEnvelopeFromEpoch() == 0
        ? planned.envelope()
        : new Envelope(receipt.getFirstEnvelopeTotal(), receipt.getFirstEnvelopeBusiestSwitch());
  }

  /** The first epoch for which its present envelope holds. */
  public long envelopeFromEpoch() {
    return Math.max(planned.firstEpoch(), receipt.getEnvelopeFromEpoch());
  }

  public StoredQuery raised(Envelope to, long fromEpoch, long version) {
    return new StoredQuery(
        planned.withEnvelope(planned.envelope().raisedTo(to), version),
        receipt.toBuilder()
            .setEnvelopeFromEpoch(fromEpoch)
            .setFirstEnvelopeTotal(firstEnvelope().total())
            .setFirstEnvelopeBusiestSwitch(firstEnvelope().busiestSwitch())
            .build(),
        cancelledAtMs);
  }

  public StoredQuery cancelled(long lastEpoch, long version, long nowMs) {
    return new StoredQuery(
        copy(
            planned,
            planned.query(),
            planned.firstEpoch(),
            lastEpoch,
            planned.addedVersion(),
            version),
        receipt,
        nowMs);
  }

  public StoredQuery rebased(long firstEpoch, long version) {
    return new StoredQuery(
        copy(planned, planned.query(), firstEpoch, planned.lastEpoch(), version, version),
        receipt,
        cancelledAtMs);
  }

  /** About how much memory it takes: a fixed part, and a part for each value of its filter. */
  public long approximateBytes() {
    Filter filter = planned.query().filter();
    int values = filter.srcIp().size() + filter.dstIp().size();
    values += filter.srcPort().size() + filter.dstPort().size() + filter.proto().size();
    return 600 + 40L * values;
  }

  public SavedQuery save() {
    return SavedQuery.newBuilder()
        .setPlanned(PlanCodec.encode(planned))
        .setName(planned.query().name())
        .setReceipt(receipt)
        .setCancelledAtMs(cancelledAtMs)
        .build();
  }

  public static StoredQuery load(SavedQuery saved) {
    PlannedQuery planned = PlanCodec.decode(saved.getPlanned());
    Query nameless = planned.query();
    Query query =
        new Query(
            saved.getName(),
            nameless.key(),
            nameless.measure(),
            nameless.filter(),
            nameless.threshold(),
            nameless.epsilon(),
            nameless.delta());
    return new StoredQuery(
        copy(
            planned,
            query,
            planned.firstEpoch(),
            planned.lastEpoch(),
            planned.addedVersion(),
            planned.changedVersion()),
        saved.getReceipt(),
        saved.getCancelledAtMs());
  }

  private static PlannedQuery copy(
      PlannedQuery of, Query query, long firstEpoch, long lastEpoch, long added, long changed) {
    return new PlannedQuery(
        of.number(), query, of.measurement(), of.envelope(), firstEpoch, lastEpoch, added, changed);
  }
}
