package org.highwater.coordinator.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.highwater.coordinator.ledger.AnswerBook;
import org.highwater.core.plan.PlannedQuery;

/** Reading published answers, exactly as their mergers rendered them. */
final class AnswerReads {
  private static final long LATEST = -1;
  private static final int DEFAULT_EPOCHS = 60;
  private static final int PAGE_EPOCHS = 720;
  private static final int PAGE_BYTES = 4 << 20;

  private final Backend backend;

  AnswerReads(Backend backend) {
    this.backend = backend;
  }

  Reply one(Call call) {
    long epoch = Call.wholeNumber("epoch", call.path().get("epoch"));
    long revision = revision(call);
    long query = Queries.find(backend, call.path().get("id")).number();
    if (revision == LATEST) {
      backend.catchUp();
    }
    return backend
        .lookUp(() -> Optional.ofNullable(readKept(query, epoch, revision)))
        .map(Reply::json)
        .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "this answer is not published"));
  }

  /** Oldest first. An epoch that is not published is left out. */
  Reply history(Call call) {
    long revision = revision(call);
    Excerpt excerpt = Excerpt.askedIn(call);
    backend.catchUp();
    PlannedQuery query = Queries.find(backend, call.path().get("id")).planned();
    AnswerBook book = backend.ledger().answers();
    long newest = Math.min(query.lastEpoch(), book.highestEpoch());
    long last = Math.min(newest, call.number("to_epoch").orElse(newest));
    long oldest = Math.max(query.firstEpoch(), book.oldestEpoch());
    long epoch = Math.max(oldest, call.number("from_epoch").orElse(last - DEFAULT_EPOCHS + 1));
    long pageEnd = Math.min(last, epoch + PAGE_EPOCHS - 1);

    ObjectNode json = Json.object();
    ArrayNode answers = json.putArray("answers");
    for (long bytes = 0; epoch <= pageEnd && bytes < PAGE_BYTES; epoch++) {
      byte[] answer = read(book, query.number(), epoch, revision);
      if (answer != null) {
        answers.addRawValue(new RawValue(new String(excerpt.of(answer), StandardCharsets.UTF_8)));
        // The whole answer counts: a page also bounds what one request reads from the disk.
        bytes += answer.length;
      }
    }
    return Reply.json(
        json.put("oldest_epoch", Math.max(oldest, book.oldestEpoch()))
            .put("next_epoch", epoch <= last ? Long.valueOf(epoch) : null));
  }

  /** Checks after reading, so that an answer that expires meanwhile is a 410 and not a 404. */
  private byte[] readKept(long query, long epoch, long revision) {
    byte[] answer = read(backend.ledger().answers(), query, epoch, revision);
    long oldest = backend.ledger().answers().oldestEpoch();
    if (epoch < oldest) {
      throw new Problem(Problem.Kind.GONE, "the oldest epoch kept is " + oldest)
          .with(Json.object().put("oldest_epoch", oldest));
    }
    return answer;
  }

  private static byte[] read(AnswerBook book, long query, long epoch, long revision) {
    return revision == LATEST ? book.readLatest(query, epoch) : book.read(query, epoch, revision);
  }

  private static long revision(Call call) {
    return "latest".equals(call.parameters().get("revision"))
        ? LATEST
        : call.number("revision").orElse(0);
  }
}
