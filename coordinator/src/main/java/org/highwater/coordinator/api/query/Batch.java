package org.highwater.coordinator.api.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.highwater.admission.decision.Admission;
import org.highwater.coordinator.api.call.ArrayReply;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Continued;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.coordinator.api.query.BatchResult.Refused;
import org.highwater.coordinator.api.query.BatchResult.Saved;
import org.highwater.core.flow.Hashing;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.state.machine.BatchDraft;
import org.highwater.state.machine.Outcomes;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Receipt;
import org.highwater.state.message.Submit;
import org.highwater.state.model.RequestIds;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.submit.CommandSubmitter;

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

  /** A result that holds if the log decides so many of the draft's submissions as drafted. */
  private record Drafted(BatchResult result, int submissions) {}

  private final Backend backend;
  private final Call call;

  private final List<byte[]> bodies;
  private final DeviceNames names;
  private final String keyPrefix;
  private final long digest;
  private final List<BatchResult> results = new ArrayList<>();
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
    return backend.onceTrafficIsKnown(Work.GENERAL, this::proceed);
  }

  /** The well-formed queries that have no result yet. */
  private List<Query> undecided() {
    List<Query> queries = new ArrayList<>();
    for (int index = results.size(); index < bodies.size(); index++) {
      try {
        queries.add(parse(index).draft());
      } catch (Problem problem) {
        // It is refused in its turn.
      }
    }
    return queries;
  }

  /** Waits for statistics before its turn to draft, so that the waits of batches do not add up. */
  private Reply proceed() {
    if (results.size() == bodies.size()) {
      return onceConfirmed(backend, results);
    }
    if (!isDecided(bodies.size() - 1)) {
      try {
        backend.admissionWithFreshStats();
      } catch (Problem problem) {
        throw unavailable(problem);
      }
    }
    return new Continued(Work.DRAFTING, this::draft);
  }

  private Reply draft() {
    int before = results.size();
    if (decideSome()) {
      backend.catchUp();
      // Another attempt may have been refused first.
      for (int index = before; index < results.size(); index++) {
        results.set(index, keptRefusal(index).orElse(results.get(index)));
      }
    }
    racesLost = results.size() == before ? racesLost + 1 : 0;
    if (racesLost == Assessment.ROUNDS) {
      throw new Problem(
          Problem.Kind.UNAVAILABLE, "not all was decided: other queries kept taking the room");
    }
    return new Continued(Work.GENERAL, this::proceed);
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
      BatchResult result;
      try {
        Optional<BatchResult> earlier = earlierResult(index);
        if (earlier.isPresent()) {
          result = earlier.get();
        } else {
          QueryRequest query = parse(index);
          if (admission == null) {
            admission = backend.admissionWithFreshStats().forBatch(draft.catalog());
            if (results.isEmpty() && racesLost == 0) {
              admission.lookUp(undecided(), draft.catalog());
            }
          }
          result = assess(query, keyOf(index), draft, admission);
        }
      } catch (Problem problem) {
        if (problem.kind == Problem.Kind.UNAVAILABLE) {
          throw unavailable(problem);
        }
        result = Refused.of(problem);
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
      case TOO_MANY_KEYS -> outcome;
      default -> Problem.unlessDone(outcome);
    };
  }

  private void keep(List<Drafted> drafted, Outcome outcome) {
    long number = outcome.getBatchSavedAfter();
    int submissions = 0;
    for (Drafted each : drafted) {
      if (outcome.getCode() == Outcome.Code.TOO_MANY_KEYS) {
        results.add(
            each.submissions == submissions
                ? each.result
                : Refused.of(new Problem(Problem.Kind.RATE_LIMITED, outcome.getDetail())));
        submissions = each.submissions;
      } else if (each.submissions <= outcome.getBatchDecided()) {
        boolean isNew = each.result.equals(new Saved(0));
        results.add(isNew ? new Saved(++number) : each.result);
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

  private QueryRequest parse(int index) {
    int limit = backend.config().api().maxRequestBytes();
    if (bodies.get(index).length > limit) {
      throw new Problem(Problem.Kind.TOO_LARGE, "at most " + limit + " bytes");
    }
    return QueryBody.parseJson(call.withBody(bodies.get(index)), names);
  }

  private BatchResult assess(
      QueryRequest query, String key, BatchDraft draft, Admission admission) {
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
    return new Saved(0);
  }

  /** What another attempt with the same key got. A refusal whose reply was not kept is thrown. */
  private Optional<BatchResult> earlierResult(int index) {
    Optional<BatchResult> saved = savedAs(index).map(query -> new Saved(query.number()));
    if (saved.isEmpty()) {
      Optional<BatchResult> refused = keptRefusal(index);
      if (refused.isPresent()) {
        return refused;
      }
      refusedAs(index).map(Outcomes::repeatedRefusal).ifPresent(Assessment::unlessDone);
    }
    return saved;
  }

  private Optional<BatchResult> keptRefusal(int index) {
    return KeptRefusals.find(backend, call, keyOf(index)).map(Refused::of);
  }

  private boolean isDecided(int index) {
    return savedAs(index).isPresent() || refusedAs(index).isPresent();
  }

  private Optional<Outcome> refusedAs(int index) {
    return backend
        .state()
        .outcomes()
        .kept(RequestIds.ofRefusal(call.token().getOwner(), keyOf(index)));
  }

  private boolean isOfAnotherBatch(int index) {
    return savedAs(index).filter(query -> !query.first().wasSentAs(digest)).isPresent()
        || refusedAs(index)
            .map(Outcome::getBodyDigest)
            .filter(kept -> kept != 0 && kept != digest)
            .isPresent();
  }

  private void requireNoOtherBatchWithTheKey() {
    if (!keyPrefix.isEmpty()
        && IntStream.range(0, BatchBody.MAX_QUERIES).anyMatch(this::isOfAnotherBatch)) {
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
  private static Reply onceConfirmed(Backend backend, List<BatchResult> results) {
    List<Long> saved =
        results.stream()
            .filter(Saved.class::isInstance)
            .map(each -> ((Saved) each).number())
            .toList();
    long heldBytes =
        results.stream()
            .mapToLong(each -> each instanceof Refused refused ? refused.compressed().length : 0)
            .sum();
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
                      "results",
                      results.stream().map(each -> view(each, confirmed)).iterator(),
                      heldBytes));
        });
  }

  private static ObjectNode view(BatchResult result, Map<Long, StoredQuery> confirmed) {
    return switch (result) {
      case Saved saved ->
          Json.object()
              .put("status", 201)
              .set("body", QueryViews.admitted(requireNonNull(confirmed.get(saved.number()))));
      case Refused refused -> refused.view();
    };
  }
}
