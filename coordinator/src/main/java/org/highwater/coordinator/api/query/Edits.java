package org.highwater.coordinator.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.Counter;
import java.util.Optional;
import java.util.OptionalLong;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.budget.Budget;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.QueryRequest;
import org.highwater.state.message.Command;
import org.highwater.state.message.Edit;
import org.highwater.state.message.Outcome;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.Allowance;
import org.highwater.state.model.StoredQuery;

/**
 * Edits a standing query. This coordinator patches the newest version and has the result assessed
 * in its place. The log saves it only if that version is still the newest, so concurrent edits of
 * different fields all take effect.
 */
public final class Edits {
  /** Each of these lost races means that another edit of the same query was saved. */
  private static final int MAX_OVERTAKING_EDITS = 200;

  private final Backend backend;
  private final Counter reassessed;

  public Edits(Backend backend) {
    this.backend = backend;
    reassessed = Assessment.reassessments(backend);
  }

  /** Replies only once the switches have the new version, which fixes its first epoch. */
  public Reply edit(Call call) {
    backend.catchUp();
    if (backend.isDecided(call, anyEdit())) {
      Outcome earlier = backend.attempt(call, anyEdit());
      return onceConfirmed(call, unlessRefused(call, earlier, Optional.empty()));
    }
    // A malformed edit is refused without waiting.
    QueryBody.patch(
        call, find(call).newest().query(), DeviceNames.of(backend.state()::deviceNames));
    return backend.onceTrafficIsKnown(Work.PLANNING, () -> onceConfirmed(call, save(call)));
  }

  private static Command.Builder anyEdit() {
    return Command.newBuilder().setEdit(Edit.getDefaultInstance());
  }

  /** Every attempt with one idempotency key is refused in the words of the first. */
  private Outcome unlessRefused(Call call, Outcome outcome, Optional<Assessment> assessment) {
    try {
      return assessment.isPresent()
          ? assessment.get().unlessRefused(outcome)
          : Assessment.unlessDone(outcome);
    } catch (Problem present) {
      throw Assessment.isRefusal(outcome)
          ? KeptRefusals.of(backend.firstReply(call, anyEdit(), present::document))
          : present;
    }
  }

  private Reply onceConfirmed(Call call, Outcome saved) {
    return backend.onceSwitchesHave(true, () -> confirmed(call, saved.getQueryVersion()));
  }

  private Outcome save(Call call) {
    long firstPlanVersion = backend.state().catalog().plan().version();
    int firstBase = find(call).planned().queryVersion();
    for (int round = 0; ; round++) {

      StoredQuery stored = find(call);
      Catalog catalog = backend.state().catalog();
      PlannedQuery base = stored.planned();
      if (round
          >= Assessment.ROUNDS + Math.min(MAX_OVERTAKING_EDITS, base.queryVersion() - firstBase)) {
        throw new Problem(
            Problem.Kind.UNAVAILABLE, "nothing was saved: other changes kept coming first");
      }
      QueryRequest request = patched(call, stored, catalog);
      Query query = request.draft();
      // The log refuses an edit that is not allowed, and puts that in the audit log.
      Optional<Assessment> assessment =
          stored.isStanding() && stored.mayBeChangedBy(call.token())
              ? assess(call, stored, query, catalog)
              : Optional.empty();
      Command.Builder edit =
          assessment.isPresent()
              ? AdmissionCodec.edit(base, assessment.get().command("", round, firstPlanVersion))
              : AdmissionCodec.editKeepingReservation(base, query, catalog.plan().version());
      Outcome outcome = backend.attempt(call, AdmissionCodec.notingChoices(edit, request));
      if (outcome.getCode() != Outcome.Code.CAPACITY_CHANGED) {
        return unlessRefused(call, outcome, assessment);
      }
      reassessed.increment();
      backend.catchUp();
    }
  }

  public Reply explain(Call call) {
    backend.catchUp();
    StoredQuery stored = find(call);
    Catalog catalog = backend.state().catalog();
    Query query = patched(call, stored, catalog).draft();
    if (!stored.isStanding()) {
      throw new Problem(Problem.Kind.CONFLICT, QueryIds.of(stored.number()) + " is cancelled");
    }
    return Reply.json(
        assess(call, stored, query, catalog)
            .map(Assessment::explanation)
            .orElseGet(() -> QueryViews.fitsInPlaceOf(stored.newest(), query)));
  }

  /**
   * Empty if the edit takes over the present reservation. A new name does. So does an edit that
   * asks for less, if there is no room for an envelope with fresh headroom: to loosen a query must
   * be possible above all when the budgets are full.
   */
  private Optional<Assessment> assess(Call call, StoredQuery stored, Query query, Catalog catalog) {
    PlannedQuery present = stored.planned();
    if (query.withName(stored.name()).equals(present.query())) {
      return Optional.empty();
    }
    Allowance allowance = backend.state().queries().allowanceOf(call.token(), stored);
    Assessment assessment =
        new Assessment(
            backend,
            backend::admissionWithFreshStats,
            QueryRequest.of(query),
            OptionalLong.of(stored.number()),
            allowance,
            catalog);
    boolean keepsReservation =
        !assessment.fitsBudgetsAndQuota()
            && !assessment.shortBudget().equals(Optional.of(Budget.ACCURACY))
            && query.asksNoMoreThan(present.query())
            && Planner.samplingFor(query) == PairSampling.of(present.measurement());
    return keepsReservation ? Optional.empty() : Optional.of(assessment);
  }

  private Optional<Reply> confirmed(Call call, int version) {
    StoredQuery stored = find(call).withoutPendingEdits();
    if (stored.planned().queryVersion() < version) {
      return Optional.empty();
    }
    return Optional.of(
        Reply.json(
            QueryViews.edited(
                stored
                    .version(version)
                    .orElseThrow(
                        () ->
                            new Problem(
                                Problem.Kind.GONE,
                                "this was saved as version "
                                    + version
                                    + ", which is past retention")))));
  }

  /** What admission chose earlier stays its choice until an edit states it. */
  private QueryRequest patched(Call call, StoredQuery stored, Catalog catalog) {
    QueryRequest request =
        QueryBody.patch(
            call, stored.newest().query(), DeviceNames.of(backend.state()::deviceNames));
    Query query = request.draft();
    if (!request.isComplete() && stored.isStanding()) {
      Assessment.requireLists(query, catalog);
      double maxShare = backend.state().queries().allowanceOf(call.token(), stored).maxShare();
      query =
          backend
              .admissionWithFreshStats()
              .choose(request, OptionalLong.of(stored.number()), maxShare, catalog);
    }
    JsonNode patch = QueryJson.readTree(call.body());
    QueryRequest before = stored.newest().request();
    QueryRequest edited =
        new QueryRequest(
            query,
            (patch.has("threshold") ? request : before).leavesThreshold(),
            (patch.has("epsilon") ? request : before).leavesEpsilon());
    backend.routeRules().checkEdit(stored, edited, call.token());
    return edited;
  }

  private StoredQuery find(Call call) {
    return Queries.find(backend, call.pathParameter("id"));
  }
}
