package org.highwater.state.model;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.CapacityClaim;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.budget.ListVerdict;
import org.highwater.core.budget.Verdict;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.state.message.Command;
import org.highwater.state.message.Edit;
import org.highwater.state.message.ListClaim;
import org.highwater.state.message.QueryCost;
import org.highwater.state.message.RaiseEnvelopes;
import org.highwater.state.message.Receipt;
import org.highwater.state.message.Submit;

/** How an admitted query travels through the log. */
public final class AdmissionCodec {
  private AdmissionCodec() {}

  /**
   * @param idempotencyKey empty for none
   * @param share counts against its owner's quota
   */
  public static Command.Builder submit(
      Query query, Verdict.Admitted verdict, String idempotencyKey, double share) {
    return Command.newBuilder()
        .setSubmit(
            Submit.newBuilder()
                .setQueryJson(json(query))
                .setReceipt(
                    Receipt.newBuilder()
                        .setIdempotencyKey(idempotencyKey)
                        .addAllCost(amounts(verdict.cost()))
                        .setShare(share))
                .setLossyFilter(Planner.wantsLossyFilter(query))
                .setEnvelopeTotal(verdict.envelope().total())
                .setEnvelopeBusiestSwitch(verdict.envelope().busiestSwitch())
                .setEpsilonPart(verdict.envelope().epsilonPart())
                .setFloorPart(verdict.envelope().floorPartUnlessUsual())
                .setNeedsFullWindow(verdict.envelope().needsFullWindow())
                .setEnvelopeSpread(verdict.envelope().spread())
                .setSamplesCoarsely(verdict.envelope().samplesCoarsely())
                .setReservedCounters(verdict.envelope().reserved().counters())
                .setReservedUplinkBytes(verdict.envelope().reserved().uplinkBytes())
                .setFromReserve(verdict.envelope().reserved().reserves())
                .setOwnMeasurement(verdict.ownMeasurement())
                .setAssessedPlanVersion(verdict.claim().planVersion())
                .setSharedMeasurement(verdict.claim().shared().measurement())
                .setSharingQueries(verdict.claim().shared().queries())
                .setMostMeasurements(verdict.claim().mostMeasurements())
                .addAllFallbacks(
                    verdict.claim().fallbacks().stream().map(AdmissionCodec::save).toList())
                .addAllFreeCapacity(amounts(verdict.claim().roomLeft())));
  }

  /**
   * Makes a refusal final for its key, unless another attempt with that key got in first, or room
   * has been freed since that version of the plan.
   */
  public static Command.Builder refuse(
      Query query, String idempotencyKey, Budget lacking, long planVersion) {
    return Command.newBuilder()
        .setSubmit(
            Submit.newBuilder()
                .setQueryJson(json(query))
                .setReceipt(
                    Receipt.newBuilder()
                        .setIdempotencyKey(idempotencyKey)
                        .setExceededBudget(lacking.label()))
                .setAssessedPlanVersion(planVersion)
                .setRefused(true));
  }

  /** Turns what {@link #submit} or {@link #refuse} made into an edit of this version. */
  public static Command.Builder edit(PlannedQuery base, Command.Builder assessed) {
    return Command.newBuilder().setEdit(editOf(base).setSubmit(assessed.getSubmit()));
  }

  /** An edit that takes over this version's measurement, envelope and cost. */
  public static Command.Builder editKeepingReservation(
      PlannedQuery base, Query query, long planVersion) {
    return Command.newBuilder()
        .setEdit(
            editOf(base)
                .setKeepsReservation(true)
                .setSubmit(
                    Submit.newBuilder()
                        .setQueryJson(json(query))
                        .setAssessedPlanVersion(planVersion)));
  }

  /** Notes in a submission's or an edit's receipt what its request left to admission. */
  public static Command.Builder notingChoices(Command.Builder command, QueryRequest request) {
    Submit.Builder submit =
        (command.hasEdit() ? command.getEdit().getSubmit() : command.getSubmit()).toBuilder();
    submit.setReceipt(
        submit.getReceipt().toBuilder()
            .setChosenThreshold(request.leavesThreshold())
            .setChosenEpsilon(request.leavesEpsilon()));
    return command.hasEdit()
        ? command.setEdit(command.getEdit().toBuilder().setSubmit(submit))
        : command.setSubmit(submit);
  }

  private static Edit.Builder editOf(PlannedQuery base) {
    return Edit.newBuilder().setQuery(base.number()).setBaseVersion(base.queryVersion());
  }

  /** The measurement of a submitted query: one of the plan's, or a new one with this id. */
  public static Measurement measurement(Submit submit, Query query, long id, Plan plan) {
    return Planner.measurementFor(
        query, submit.getLossyFilter(), id, submit.getOwnMeasurement() ? Plan.NONE : plan);
  }

  /** The envelope of a submitted query, beside a plan in which its claim holds. */
  public static Envelope envelope(Submit submit, Plan plan) {
    return of(submit)
        .envelopeIn(
            plan, new Envelope(submit.getEnvelopeTotal(), submit.getEnvelopeBusiestSwitch()))
        .withSpread(submit.getEnvelopeSpread())
        .withCoarseSampling(submit.getSamplesCoarsely())
        .withEpsilonPart(submit.getEpsilonPart())
        .withFloorPart(submit.getFloorPart())
        .withFullWindowNeeded(submit.getNeedsFullWindow())
        .withReservation(
            submit.getReservedCounters(), submit.getReservedUplinkBytes(), submit.getFromReserve());
  }

  /** The envelope that a query is raised to. */
  public static Envelope envelope(RaiseEnvelopes.Raised raised) {
    return new Envelope(raised.getTotal(), raised.getBusiestSwitch())
        .withSpread(raised.getSpread())
        .withEarlyForAlerts(raised.getEarlyForAlerts())
        .withReservation(raised.getReservedCounters(), raised.getReservedUplinkBytes(), 0);
  }

  /** A command that a coordinator gives by itself. */
  public static Command.Builder raise(EnvelopeIncrease raise) {
    RaiseEnvelopes.Builder command =
        RaiseEnvelopes.newBuilder()
            .setAssessedPlanVersion(raise.claim().planVersion())
            .addAllCosts(save(raise.costs()))
            .addAllFreeCapacity(amounts(raise.claim().roomLeft()));
    raise
        .envelopes()
        .forEach(
            (number, envelope) ->
                command.addQueries(
                    RaiseEnvelopes.Raised.newBuilder()
                        .setNumber(number)
                        .setTotal(envelope.total())
                        .setBusiestSwitch(envelope.busiestSwitch())
                        .setSpread(envelope.spread())
                        .setEarlyForAlerts(envelope.earlyForAlerts())
                        .setReservedCounters(envelope.reserved().counters())
                        .setReservedUplinkBytes(envelope.reserved().uplinkBytes())));
    return Command.newBuilder().setRaiseEnvelopes(command);
  }

  public static CapacityClaim of(RaiseEnvelopes raise) {
    return new CapacityClaim(
        raise.getAssessedPlanVersion(), Cost.NONE, cost(raise.getFreeCapacityList()));
  }

  public static ListClaim claim(ListVerdict verdict, long planVersion) {
    return ListClaim.newBuilder()
        .setAssessedPlanVersion(planVersion)
        .addAllCosts(save(verdict.costs()))
        .addAllFreeCapacity(verdict.roomLeft().map(AdmissionCodec::amounts).orElse(List.of()))
        .build();
  }

  public static CapacityClaim of(ListClaim claim) {
    return new CapacityClaim(
        claim.getAssessedPlanVersion(), Cost.NONE, cost(claim.getFreeCapacityList()));
  }

  private static ByteString json(Query query) {
    return ByteString.copyFrom(QueryJson.write(query).toString(), StandardCharsets.UTF_8);
  }

  public static CapacityClaim of(Submit submit) {
    return new CapacityClaim(
        submit.getAssessedPlanVersion(),
        cost(submit.getReceipt().getCostList()),
        cost(submit.getFreeCapacityList()),
        new CapacityClaim.Shared(submit.getSharedMeasurement(), submit.getSharingQueries()),
        submit.getMostMeasurements(),
        submit.getFallbacksList().stream().map(AdmissionCodec::load).toList());
  }

  private static Submit.FallbackEnvelope save(CapacityClaim.Fallback fallback) {
    return Submit.FallbackEnvelope.newBuilder()
        .setQueries(fallback.queries())
        .setTotal(fallback.total())
        .setBusiestSwitch(fallback.busiestSwitch())
        .build();
  }

  private static List<QueryCost> save(Map<Long, Cost> costs) {
    return costs.entrySet().stream()
        .map(
            each ->
                QueryCost.newBuilder()
                    .setNumber(each.getKey())
                    .addAllCost(amounts(each.getValue()))
                    .build())
        .toList();
  }

  private static CapacityClaim.Fallback load(Submit.FallbackEnvelope saved) {
    return new CapacityClaim.Fallback(
        saved.getQueries(), saved.getTotal(), saved.getBusiestSwitch());
  }

  /** A budget that did not exist when the amounts were saved counts as 0. */
  static Cost cost(List<Long> amounts) {
    long[] saved = amounts.stream().mapToLong(Long::longValue).toArray();
    return Cost.of(Arrays.copyOf(saved, Cost.NONE.toArray().length));
  }

  private static List<Long> amounts(Cost cost) {
    return Arrays.stream(cost.toArray()).boxed().toList();
  }
}
