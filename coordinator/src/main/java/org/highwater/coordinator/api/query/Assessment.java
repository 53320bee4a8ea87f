package org.highwater.coordinator.api.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.highwater.admission.decision.Admission;
import org.highwater.admission.decision.Proposal;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Offers;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.plan.KeyThresholds;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Submit;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.Allowance;

/** Admission's verdict on a new query or an edit, and the replies that follow from it. */
final class Assessment {
  /** Each lost race means that another query got in, so only the last few to fit lose several. */
  static final int ROUNDS = 12;

  private final Backend backend;
  private final Admission admission;
  private final QueryRequest request;
  private final Proposal proposal;
  private final Allowance allowance;
  private final Catalog catalog;
  private final Verdict verdict;
  private final double share;

  /**
   * @param admission is asked only for a query that is well formed, and may block
   * @param replaces the number of the query that is edited
   */
  Assessment(
      Backend backend,
      Supplier<Admission> admission,
      QueryRequest request,
      OptionalLong replaces,
      Allowance allowance,
      Catalog catalog) {
    requireLists(request.draft(), catalog);
    this.backend = backend;
    this.request = request;
    this.allowance = allowance;
    this.catalog = catalog;
    this.admission = admission.get();
    Query query = this.admission.choose(request, replaces, allowance.maxShare(), catalog);
    proposal = new Proposal(query, replaces, allowance.maxShare());
    verdict = this.admission.assess(proposal, catalog);
    // An edit by an unlimited token does not take a query out of its owner's quota.
    share =
        allowance.token().getUnlimited() && allowance.replacedShare() == 0
            ? 0
            : this.admission.quotaShare(query, verdict, catalog);
  }

  /** The budget that is short; empty if the query fits them all. */
  Optional<Budget> shortBudget() {
    return verdict instanceof Verdict.Refused refused
        ? Optional.of(refused.budget())
        : Optional.empty();
  }

  boolean fitsBudgetsAndQuota() {
    return shortBudget().isEmpty() && allowance.violation(share).isEmpty();
  }

  /**
   * The submission that saves the query, or that makes its refusal final.
   *
   * @param round how many assessments of this request came before
   * @param firstPlanVersion the plan that the first of them saw
   */
  Command.Builder command(String idempotencyKey, int round, long firstPlanVersion) {
    Command.Builder command = submission(idempotencyKey, round, firstPlanVersion);
    if (!idempotencyKey.isEmpty() && backend.isUpgradedFromWire9()) {
      refusal()
          .map(KeptRefusals::pack)
          .ifPresent(
              reply -> command.setSubmit(command.getSubmit().toBuilder().setRefusalReply(reply)));
    }
    return command;
  }

  /** Empty if the query fits the budgets and the quota. */
  private Optional<Problem> refusal() {
    return verdict instanceof Verdict.Refused refused
        ? Optional.of(doesNotFit(refused))
        : overQuota()
            .map(
                reply ->
                    new Problem(Problem.Kind.OVER_QUOTA, reply.path("detail").asText())
                        .with(reply));
  }

  private Problem doesNotFit(Verdict.Refused refused) {
    return new Problem(Problem.Kind.DOES_NOT_FIT, refused.detail())
        .with(QueryViews.verdict(proposal.query(), refused));
  }

  private Command.Builder submission(String idempotencyKey, int round, long firstPlanVersion) {
    if (!(verdict instanceof Verdict.Admitted admitted)) {
      return AdmissionCodec.refuse(
          proposal.query(), idempotencyKey, shortBudget().orElseThrow(), catalog.plan().version());
    }
    // Every other time, since such a claim needs room for one more measurement.
    boolean despiteCancels =
        round % 2 == 1 && backend.state().queries().hasFreedCapacitySince(firstPlanVersion);
    Verdict.Admitted claimed =
        despiteCancels
            ? new Verdict.Admitted(
                admitted.envelope(), admitted.claim().despiteCancels(), admitted.ownMeasurement())
            : admitted;
    Command.Builder command =
        AdmissionCodec.notingChoices(
            AdmissionCodec.submit(proposal.query(), claimed, idempotencyKey, share), request);
    Submit submit = command.getSubmit();
    return command.setSubmit(
        submit.toBuilder().setReceipt(submit.getReceipt().toBuilder().addAllWarnings(warnings())));
  }

  private List<String> warnings() {
    return UnknownLabels.warningsFor(proposal.query(), catalog.plan());
  }

  /** As {@link Problem#unlessDone}, with the offers in a refusal. */
  Outcome unlessRefused(Outcome outcome) {
    if (outcome.getCode() == Outcome.Code.OVER_QUOTA && verdict instanceof Verdict.Admitted) {
      throw new Problem(Problem.Kind.OVER_QUOTA, outcome.getDetail())
          .with(overQuota().orElseGet(Json::object));
    }
    if (outcome.getCode() == Outcome.Code.REFUSED && verdict instanceof Verdict.Refused refused) {
      Counter.builder("highwater.submissions.refused")
          .description("Queries that did not fit, by the budget that was short")
          .tag("budget", refused.budget().label())
          .register(backend.metrics())
          .increment();
      throw doesNotFit(refused);
    }
    return unlessDone(outcome);
  }

  static boolean isRefusal(Outcome outcome) {
    return outcome.getCode() == Outcome.Code.REFUSED
        || outcome.getCode() == Outcome.Code.OVER_QUOTA;
  }

  /** For an outcome that no verdict explains, such as an earlier attempt's. */
  static Outcome unlessDone(Outcome outcome) {
    if (outcome.getCode() == Outcome.Code.REFUSED) {
      throw new Problem(Problem.Kind.DOES_NOT_FIT, outcome.getDetail())
          .with(Json.object().put("budget", outcome.getExceededBudget()));
    }
    return Problem.unlessDone(outcome);
  }

  /** What saving it would lead to, leaving its name aside. */
  ObjectNode explanation() {
    ObjectNode json = priced();
    return verdict instanceof Verdict.Refused
        ? json.put("verdict", "does_not_fit")
        : overQuota()
            .map(refusal -> refusal.put("verdict", "over_quota"))
            .orElseGet(() -> json.put("verdict", "fits"));
  }

  private ObjectNode priced() {
    ObjectNode json = QueryViews.verdict(proposal.query(), verdict).put("quota_share", share);
    return QueryViews.withWarnings(json, warnings());
  }

  /** The reason and the offers; empty if the query is within the quota. */
  private Optional<ObjectNode> overQuota() {
    return allowance
        .violation(share)
        .map(
            reason -> {
              Offers offers = admission.offers(proposal, catalog);
              return priced()
                  .put(
                      "detail",
                      allowance.hasTooManyQueries() ? reason : reason + ". " + offers.sentence())
                  .set("offer", QueryViews.offers(proposal.query(), offers));
            });
  }

  static void requireDiskRoom(Backend backend) {
    if (backend.fleet().diskRoom() != DiskRoom.AMPLE) {
      throw new Problem(
          Problem.Kind.UNAVAILABLE,
          "no query is added while the voters' disks are short of room: free some, or wait for answers to expire");
    }
  }

  /** Counts an assessment that was out of date by the time that the log reached it. */
  static Counter reassessments(Backend backend) {
    return Counter.builder("highwater.submissions.reassessed")
        .description("Submissions assessed again because the plan changed meanwhile")
        .register(backend.metrics());
  }

  /** Whether the catalog lacks a list or a column that the query needs. */
  static boolean lacksLists(Query query, Catalog catalog) {
    return lackedList(query, catalog).isPresent() || unsuitableColumn(query, catalog).isPresent();
  }

  private static Optional<String> unsuitableColumn(Query query, Catalog catalog) {
    return Optional.ofNullable(query.threshold().byLabel())
        .flatMap(column -> catalog.plan().newestList(column.list()))
        .map(ListVersion::content)
        .flatMap(list -> KeyThresholds.mismatch(query, list));
  }

  private static Optional<String> lackedList(Query query, Catalog catalog) {
    return query.listNames().stream()
        .filter(name -> catalog.plan().newestList(name).filter(ListVersion::isStanding).isEmpty())
        .findFirst();
  }

  static void requireLists(Query query, Catalog catalog) {
    lackedList(query, catalog)
        .ifPresent(
            name -> {
              String field =
                  query.filter().listNames().contains(name)
                      ? "filter"
                      : query.key().stream().anyMatch(part -> part.list().equals(name))
                          ? "key"
                          : query.effectiveFilter().listNames().contains(name)
                              ? "measure.distinct"
                              : "threshold.by_label";
              throw Problem.malformed(
                  field,
                  "there is no prefix list named " + name + "; save it with PUT /v1/lists/" + name);
            });
    unsuitableColumn(query, catalog)
        .ifPresent(
            why -> {
              throw Problem.malformed("threshold.by_label", why);
            });
  }
}
