package org.highwater.coordinator.api.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import org.highwater.admission.decision.Admission;
import org.highwater.coordinator.api.call.ArrayReply;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.core.flow.Hashing;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.query.Query;
import org.highwater.state.machine.BatchDraft;
import org.highwater.state.machine.QueryState;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Receipt;
import org.highwater.state.message.Submit;
import org.highwater.state.model.RequestIds;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.submit.CommandSubmitter;
import org.jspecify.annotations.Nullable;

/**
 * One request for many queries. They are assessed in order on a {@link BatchDraft}, saved by one
 * log entry, and sent to the switches together. If other changes take room that the draft counted
 * on, the rest is assessed again. See journal/batches.md.
 */
public final class Batch {
  /**
   * What has been assessed in this time is saved before the rest is looked at. That bounds the work
   * that a lost race wastes, and the time that the entry takes the log's thread.
   */
  private static final long DRAFT_NANOS = 1_000_000_000;

  /** The log commits this much well within one attempt. */
  private static final int DRAFT_BYTES = 1 << 20;

  /**
   * What became of one query.
   *
   * @param problem null if it was saved
   * @param number 0 unless it was saved, and the log has said as what
   */
  private record Result(long number, @Nullable Problem problem) {}

  /** A result that holds if the log decides so many of the draft's submissions as drafted. */
  private record Drafted(Result result, int submissions) {}

  private final Backend backend;
  private final Call call;

  private final List<byte[]> bodies;
  private final DeviceNames names;
  private final String keyPrefix;
  private final long digest;
  private final List<Result> results = new ArrayList<>();
  private long draftNanos = DRAFT_NANOS;
  private int racesLost;
  private long firstPlanVersion;

  public Batch(Backend backend, Call call) {
    this.backend = backend;
    this.call = call;
    bodies = BatchBody.split(call);
    names = Submissions.deviceNames(backend);
    // No header holds a line break, so no single submission has such a key.
    keyPrefix = call.idempotencyKey().isEmpty() ? "" : RequestIds.of(call.idempotencyKey()) + "\n";
    digest =
        keyPrefix.isEmpty()
            ? 0
            : bodies.stream().mapToLong(RequestIds::digestOf).reduce(0, Hashing::draw) | 1;
  }

  public Reply submit() {
    backend.catchUp();
    firstPlanVersion = backend.state().catalog().plan().version();
    while (results.size() < bodies.size()) {
      int before = results.size();
      Lock drafting = backend.submitter().drafting();
      drafting.lock();
      try {
        if (decideSome()) {
          backend.catchUp();
        }
      } finally {
        drafting.unlock();
      }
      racesLost = results.size() == before ? racesLost + 1 : 0;
      if (racesLost == Assessment.ROUNDS) {
        throw new Problem(
            Problem.Kind.UNAVAILABLE, "not all was decided: other queries kept taking the room");
      }
    }
    return onceConfirmed(backend, results);
  }

  /** Returns whether the log was asked. */
  private boolean decideSome() {
    call.requireClient();
    requireNoOtherBatchWithTheKey();
    BatchDraft draft =
        backend
            .state()
            .draft(call.token(), CommandSubmitter.TERMS, backend.fleet().clusterTimeMs());
    Admission admission = null;
    List<Drafted> drafted = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int index = results.size(); index < bodies.size(); index++) {
      Result result;
      try {
        Optional<Result> earlier = earlierResult(index);
        if (earlier.isPresent()) {
          result = earlier.get();
        } else {
          Query query = parse(index);
          admission =
              admission == null
                  ? backend.admissionWithFreshStats().forBatch(draft.catalog())
                  : admission;
          result = assess(query, keyOf(index), draft, admission);
        }
      } catch (Problem problem) {
        if (problem.kind == Problem.Kind.UNAVAILABLE) {
          throw unavailable(problem);
        }
        result = new Result(0, problem);
      }
      drafted.add(new Drafted(result, draft.size()));
      if (System.nanoTime() - startNanos > draftNanos || draft.bytes() > DRAFT_BYTES) {
        break;
      }
    }
    keep(drafted, draft.size() == 0 ? Outcome.getDefaultInstance() : save(draft));
    return draft.size() > 0;
  }

  private Outcome save(BatchDraft draft) {
    Outcome outcome;
    try {
      outcome = backend.requestAnyway(call, draft.command());
    } catch (Problem problem) {
      throw unavailable(problem);
    }
    if (outcome.getBatchDecided() < draft.size()) {
      Assessment.reassessments(backend).increment();
      draftNanos /= 4;
    } else {
      draftNanos = Math.min(DRAFT_NANOS, 2 * draftNanos + DRAFT_NANOS / 100);
    }
    return switch (outcome.getCode()) {
      // The first submission met a change that the next draft will know of.
      case CAPACITY_CHANGED, OVER_QUOTA, REFUSED, CONFLICT -> outcome;
      default -> Problem.unlessDone(outcome);
    };
  }

  private void keep(List<Drafted> drafted, Outcome outcome) {
    long number = outcome.getBatchSavedAfter();
    for (Drafted each : drafted) {
      if (each.submissions <= outcome.getBatchDecided()) {
        boolean isNew = each.result.problem == null && each.result.number == 0;
        results.add(isNew ? new Result(++number, null) : each.result);
      }
    }
  }

  private Problem unavailable(Problem cause) {
    return results.isEmpty()
        ? cause
        : new Problem(
            cause.kind,
            "the first "
                + results.size()
                + " queries were decided. Of the others, "
                + cause.getMessage());
  }

  private Query parse(int index) {
    int limit = backend.config().api().maxRequestBytes();
    if (bodies.get(index).length > limit) {
      throw new Problem(Problem.Kind.TOO_LARGE, "at most " + limit + " bytes");
    }
    return QueryBody.parseJson(call.withBody(bodies.get(index)), names);
  }

  private Result assess(Query query, String key, BatchDraft draft, Admission admission) {
    Assessment.requireDiskRoom(backend);
    Assessment assessment =
        new Assessment(
            backend,
            () -> admission,
            query,
            OptionalLong.empty(),
            draft.allowance(),
            draft.catalog());
    Submit submit = assessment.command(key, racesLost, firstPlanVersion).getSubmit();
    Receipt.Builder receipt = submit.getReceipt().toBuilder().setBodyDigest(digest);
    assessment.unlessRefused(draft.add(submit.toBuilder().setReceipt(receipt).build()));
    return new Result(0, null);
  }

  /** What another attempt with the same key got. A refusal is thrown. */
  private Optional<Result> earlierResult(int index) {
    Optional<Result> saved = savedAs(index).map(query -> new Result(query.number(), null));
    if (saved.isEmpty()) {
      backend
          .state()
          .outcomes()
          .kept(RequestIds.ofRefusal(call.token().getOwner(), keyOf(index)))
          .map(kept -> QueryState.repeatedRefusal(kept.getExceededBudget()))
          .ifPresent(Assessment::unlessDone);
    }
    return saved;
  }

  private void requireNoOtherBatchWithTheKey() {
    if (IntStream.range(0, BatchBody.MAX_QUERIES)
        .mapToObj(this::savedAs)
        .flatMap(Optional::stream)
        .anyMatch(query -> !query.first().wasSentAs(digest))) {
      throw new Problem(
          Problem.Kind.CONFLICT, "this Idempotency-Key was used for a different batch");
    }
  }

  private Optional<StoredQuery> savedAs(int index) {
    return backend.state().queries().submittedWith(call.token().getOwner(), keyOf(index));
  }

  private String keyOf(int index) {
    return keyPrefix.isEmpty() ? "" : keyPrefix + index;
  }

  /** Static, so that a request that waits for the switches does not hold on to its body. */
  private static Reply onceConfirmed(Backend backend, List<Result> results) {
    List<Long> saved =
        results.stream().filter(each -> each.problem == null).map(Result::number).toList();
    return backend.onceSwitchesHave(
        saved.stream().anyMatch(number -> Queries.needsLists(backend, number)),
        () -> {
          Map<Long, StoredQuery> confirmed = new HashMap<>();
          saved.forEach(
              number ->
                  backend
                      .state()
                      .queries()
                      .findConfirmed(number)
                      .ifPresent(query -> confirmed.put(number, query)));
          return confirmed.size() < saved.size()
              ? Optional.empty()
              : Optional.of(
                  ArrayReply.of(
                      "results", results.stream().map(each -> view(each, confirmed)).iterator()));
        });
  }

  private static ObjectNode view(Result result, Map<Long, StoredQuery> confirmed) {
    ObjectNode body =
        result.problem == null
            ? QueryViews.admitted(requireNonNull(confirmed.get(result.number)))
            : result.problem.document();
    return Json.object().put("status", body.path("status").asInt(201)).set("body", body);
  }
}
