package org.highwater.coordinator.api.query;

import io.micrometer.core.instrument.Counter;
import java.util.Optional;
import java.util.OptionalLong;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.QueryRequest;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Receipt;
import org.highwater.state.message.Submit;
import org.highwater.state.model.Allowance;
import org.highwater.state.model.RequestIds;
import org.highwater.state.model.StoredQuery;

/**
 * Admits a query: this coordinator assesses it, and the log saves it if the room is still there.
 */
public final class Submissions {
  private final Backend backend;
  private final Counter reassessed;

  public Submissions(Backend backend) {
    this.backend = backend;
    reassessed = Assessment.reassessments(backend);
  }

  /**
   * A verdict may rest on a stale plan, since the replicated state checks that it still holds. So
   * either kind usually takes one trip through the log.
   */
  public Reply submit(Call call) {
    String key = call.idempotencyKey();
    requireNotRefused(call);
    QueryRequest query;
    try {
      query = parse(call);
    } catch (Problem malformed) {
      // A switch that it names may have been renamed since. Looking the name up has caught up.
      return backend
          .state()
          .queries()
          .submittedWith(call.token().getOwner(), key)
          .filter(earlier -> earlier.first().wasSentAs(bodyDigest(call)))
          .map(earlier -> created(earlier.number()))
          .orElseThrow(() -> malformed);
    }
    // A retry of what was saved needs no statistics, and must not wake a coordinator that stands
    // by.
    Optional<StoredQuery> earlier =
        backend.state().queries().submittedWith(call.token().getOwner(), key);
    if (earlier.isPresent()) {
      return repeated(earlier.get(), query, bodyDigest(call));
    }
    return backend.onceTrafficIsKnown(Work.PLANNING, () -> save(call, query));
  }

  private Reply save(Call call, QueryRequest query) {
    String key = call.idempotencyKey();
    long firstVersion = backend.state().catalog().plan().version();
    for (int round = 0; round < Assessment.ROUNDS; round++) {
      Catalog catalog = backend.state().catalog();
      Optional<StoredQuery> earlier =
          backend.state().queries().submittedWith(call.token().getOwner(), key);
      if (earlier.isPresent()) {
        return repeated(earlier.get(), query, bodyDigest(call));
      }
      if (Assessment.lacksLists(query.draft(), catalog) && round == 0) {
        backend.catchUp();
        continue;
      }
      long version = catalog.plan().version();
      Assessment.requireDiskRoom(backend);
      Assessment assessment = assess(call, query, catalog);
      // A client that is told 422 must not find that an earlier attempt was saved after all.
      Outcome outcome =
          key.isEmpty() && assessment.shortBudget().isPresent()
              ? confirmRefusal(version)
              : request(call, assessment.command(key, round, firstVersion));
      if (outcome.getCode() == Outcome.Code.OVER_QUOTA && assessment.fitsBudgetsAndQuota()) {
        // The offers must allow for the owner's queries that this coordinator had yet to hear of.
        backend.catchUp();
        assessment = assess(call, query, backend.state().catalog());
      }
      if (outcome.getCode() != Outcome.Code.CAPACITY_CHANGED) {
        return created(unlessRefused(call, assessment, outcome).getNumber());
      }
      reassessed.increment();
      if (backend.state().catalog().plan().version() == version) {
        backend.catchUp();
      }
    }
    throw new Problem(
        Problem.Kind.UNAVAILABLE, "nothing was saved: other queries kept taking the room");
  }

  /** An earlier attempt's refusal comes before this one's. */
  private Outcome unlessRefused(Call call, Assessment assessment, Outcome outcome) {
    try {
      return assessment.unlessRefused(outcome);
    } catch (Problem present) {
      if (call.idempotencyKey().isEmpty() || !Assessment.isRefusal(outcome)) {
        throw present;
      }
      backend.catchUp();
      throw KeptRefusals.find(backend, call, call.idempotencyKey()).orElse(present);
    }
  }

  /** Throws the reply that this very request has had, which needs no statistics and no lists. */
  private void requireNotRefused(Call call) {
    String key = call.idempotencyKey();
    backend
        .state()
        .outcomes()
        .kept(RequestIds.ofRefusal(call.token().getOwner(), key))
        .filter(refusal -> refusal.getBodyDigest() == bodyDigest(call))
        .flatMap(_ -> KeptRefusals.find(backend, call, key))
        .ifPresent(
            first -> {
              throw first;
            });
  }

  private QueryRequest parse(Call call) {
    return QueryBody.parse(call, deviceNames(backend));
  }

  /** Looking a name up catches up with the log first. */
  static DeviceNames deviceNames(Backend backend) {
    return DeviceNames.of(
        () -> {
          backend.catchUp();
          return backend.state().deviceNames();
        });
  }

  private Assessment assess(Call call, QueryRequest query, Catalog catalog) {
    Allowance allowance = backend.state().queries().allowanceOf(call.token());
    return new Assessment(
        backend, backend::admissionWithFreshStats, query, OptionalLong.empty(), allowance, catalog);
  }

  private Outcome request(Call call, Command.Builder command) {
    Submit submit = command.getSubmit();
    Receipt.Builder receipt = submit.getReceipt().toBuilder().setBodyDigest(bodyDigest(call));
    return backend.request(
        call, command.setSubmit(submit.toBuilder().setReceipt(receipt)).setAwaitsSwitches(true));
  }

  private static long bodyDigest(Call call) {
    return call.idempotencyKey().isEmpty() ? 0 : RequestIds.digestOf(call.body());
  }

  public Reply explain(Call call) {
    QueryRequest query = parse(call);
    backend.catchUp();
    return Reply.json(assess(call, query, backend.state().catalog()).explanation());
  }

  /** For a request without an idempotency key, which has no other attempt. */
  private Outcome confirmRefusal(long planVersion) {
    backend.catchUp();
    boolean stale = backend.state().queries().hasFreedCapacitySince(planVersion);
    return Outcome.newBuilder()
        .setCode(stale ? Outcome.Code.CAPACITY_CHANGED : Outcome.Code.REFUSED)
        .build();
  }

  private Reply repeated(StoredQuery earlier, QueryRequest query, long bodyDigest) {
    if (!earlier.first().isRepeatedBy(query, bodyDigest)) {
      throw new Problem(
          Problem.Kind.CONFLICT, "this Idempotency-Key was used for a different query");
    }
    return created(earlier.number());
  }

  /** Only once the switches have the query, so that no outage can keep it from them. */
  private Reply created(long number) {
    return Queries.onceConfirmed(
        backend,
        number,
        stored ->
            Reply.json(QueryViews.admitted(stored))
                .withStatus(201)
                .withHeader("Location", "/v1/queries/" + QueryIds.of(stored.number())));
  }
}
