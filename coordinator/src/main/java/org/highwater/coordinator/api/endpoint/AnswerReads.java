package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.query.Queries;
import org.highwater.coordinator.api.stream.AnswerExcerpt;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.model.StoredQuery;
import org.jspecify.annotations.Nullable;

/** Reading published answers, exactly as their merge rendered them. */
final class AnswerReads {
  private static final long LATEST = -1;

  /** Five minutes. */
  private static final int DEFAULT_EPOCHS = 60;

  /** An hour, which is the default retention. */
  private static final int PAGE_EPOCHS = 720;

  /** A day. */
  private static final int MAX_STEP_EPOCHS = 17_280;

  /** An eighth of the least that the API holds for all its replies. */
  private static final int PAGE_BYTES = 4 << 20;

  /** A list of recent keys parses this many of each answer of a minute. */
  private static final int MAX_RECENT_KEYS = 2_000;

  private final Backend backend;
  private final CurrentAnswers current;
  private final RecentKeys recent;

  AnswerReads(Backend backend, CurrentAnswers current, RecentKeys recent) {
    this.recent = recent;
    this.backend = backend;
    this.current = current;
  }

  Reply one(Call call) {
    String when = call.pathParameter("epoch");
    if (when.equals("latest")) {
      return latest(call);
    }
    long epoch = when.contains(":") ? Call.epochAt("epoch", when) : Call.wholeNumber("epoch", when);
    long revision = revision(call);
    PlannedQuery query = Queries.find(backend, call.pathParameter("id")).planned();
    if (revision == LATEST) {
      backend.catchUp();
      requireAllUpTo(epoch, query, revision);
    }
    return backend
        .lookUp(() -> Optional.ofNullable(readKept(query.number(), epoch, revision)))
        .map(Reply::json)
        .orElseThrow(() -> absence(query, epoch));
  }

  private Problem absence(PlannedQuery query, long epoch) {
    return query.isActiveIn(epoch) && backend.state().answers().isLost(query.number(), epoch)
        ? new Problem(
            Problem.Kind.GONE,
            "if this answer was published, it was lost when the cluster was forced to start or restored")
        : new Problem(Problem.Kind.NOT_FOUND, "this answer is not published");
  }

  private Reply latest(Call call) {
    backend.catchUp();
    backend.requireWholeLog();
    return current
        .of(Queries.find(backend, call.pathParameter("id")).planned())
        .map(CurrentAnswers.Current::head)
        .flatMap(this::withItsAge)
        .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "this query has no recent answer"));
  }

  /** The age is a header, since an answer's bytes never change. */
  private Optional<Reply> withItsAge(Answer head) {
    long ageMs = Math.max(0, backend.fleet().clusterTimeMs() - Epochs.closeMs(head.epoch()));
    return Optional.ofNullable(readKept(head.query(), head.epoch(), head.revision()))
        .map(json -> Reply.json(json).withHeader("Highwater-Age-Ms", Long.toString(ageMs)));
  }

  /** Each key of the last minute's answers and revisions, at its peak. */
  Reply recentKeys(Call call) {
    long top = call.number("top").orElse(MAX_RECENT_KEYS);
    if (top > MAX_RECENT_KEYS) {
      throw Problem.malformed("top", "may be " + MAX_RECENT_KEYS + " at most");
    }
    backend.catchUp();
    backend.requireWholeLog();
    StoredQuery query = Queries.find(backend, call.pathParameter("id"));
    return Reply.inItsTurn(
        () -> {
          RecentKeys.Peaks peaks =
              recent.peaks(query.number(), query.newest().query(), recent.lastMinute(), (int) top);
          return Reply.json(Json.written(json -> write(json, peaks)));
        });
  }

  private static void write(JsonGenerator json, RecentKeys.Peaks peaks) throws IOException {
    json.writeStartObject();
    json.writeBooleanField("complete", peaks.leastKeyCount() == peaks.largest().size());
    json.writeArrayFieldStart("keys");
    for (RecentKeys.Peak peak : peaks.largest()) {
      json.writeStartObject();
      AnswerJson.writeKeyParts(json, peak.listed().key());
      json.writeNumberField("estimate", peak.listed().estimate());
      json.writeNumberField("lower", peak.listed().lower());
      json.writeNumberField("upper", peak.listed().upper());
      json.writeNumberField("epoch", peak.source().epoch());
      json.writeNumberField("revision", peak.source().revision());
      json.writeNumberField("covered_epochs", peak.source().coveredEpochs());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  /** Oldest first. An epoch that is not published is left out. */
  Reply history(Call call) {
    long revision = revision(call);
    backend.catchUp();
    PlannedQuery query = Queries.find(backend, call.pathParameter("id")).planned();
    AnswerExcerpt excerpt = AnswerExcerpt.askedIn(call, Stream.of(query.query()), false);
    requireAllUpTo(call.epoch("to").orElse(Long.MAX_VALUE), query, revision);
    return Reply.inItsTurn(() -> page(call, query, revision, excerpt));
  }

  /** Says 503 if this log may be old, and a later one could have other answers for the request. */
  private void requireAllUpTo(long epoch, PlannedQuery query, long revision) {
    Optional<Problem> doubt = backend.doubtOfTheLog();
    if (doubt.isPresent()
        && (epoch > backend.state().answers().highestEpoch()
            || epoch >= backend.state().firstUnpublishedEpoch(query.number())
            || (revision != 0 && epoch >= backend.state().answers().finalizedBelowEpoch()))) {
      throw doubt.get();
    }
  }

  private Reply page(Call call, PlannedQuery query, long revision, AnswerExcerpt excerpt) {
    AnswerState stored = backend.state().answers();
    long newest = Math.min(query.lastEpoch(), stored.highestEpoch());
    long last = Math.min(newest, call.epoch("to").orElse(newest));
    long oldest = Math.max(query.firstEpoch(), stored.oldestEpoch());
    long epoch = Math.max(oldest, call.epoch("from").orElse(last - DEFAULT_EPOCHS + 1));
    long step = call.number("step_epochs").orElse(1);
    if (step < 1 || step > MAX_STEP_EPOCHS) {
      throw Problem.malformed("step_epochs", "must be from 1 to " + MAX_STEP_EPOCHS);
    }
    epoch = Math.ceilDiv(Math.min(epoch, last + 1), step) * step;
    long pageEnd = Math.min(last, epoch + step * PAGE_EPOCHS - 1);

    ObjectNode json = Json.object();
    ArrayNode answers = json.putArray("answers");
    for (long bytes = 0; epoch <= pageEnd && bytes < PAGE_BYTES; epoch += step) {
      byte[] answer = read(stored, query.number(), epoch, revision);
      if (answer != null) {
        answers.addRawValue(new RawValue(new String(excerpt.of(answer), StandardCharsets.UTF_8)));
        // The whole answer counts: a page also bounds what one request reads from the disk.
        bytes += answer.length;
      }
    }
    return Reply.json(
        json.put("oldest_epoch", Math.max(oldest, stored.oldestEpoch()))
            .put("next_epoch", epoch <= last ? Long.valueOf(epoch) : null));
  }

  /** Checks after reading, so that an answer that expires meanwhile is a 410 and not a 404. */
  private byte @Nullable [] readKept(long query, long epoch, long revision) {
    byte[] answer = read(backend.state().answers(), query, epoch, revision);
    long oldest = backend.state().answers().oldestEpoch();
    if (epoch < oldest) {
      throw new Problem(
              Problem.Kind.GONE,
              "answers are kept only from "
                  + Instant.ofEpochMilli(Epochs.startMs(oldest))
                  + " (epoch "
                  + oldest
                  + ") on")
          .with(Json.object().put("oldest_epoch", oldest));
    }
    return answer;
  }

  private static byte @Nullable [] read(AnswerState stored, long query, long epoch, long revision) {
    return revision == LATEST
        ? stored.readLatest(query, epoch)
        : stored.read(query, epoch, revision);
  }

  private static long revision(Call call) {
    return "latest".equals(call.parameters().get("revision"))
        ? LATEST
        : call.number("revision").orElse(0);
  }
}
