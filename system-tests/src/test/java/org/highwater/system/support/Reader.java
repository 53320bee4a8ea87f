package org.highwater.system.support;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Reply;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.time.Epochs;

/** Waits for one query's answers. */
public record Reader(HighwaterClient client, SavedQuery query) {
  /** The first epoch of the query that has not begun yet. */
  public long nextEpoch() {
    return Math.max(query.firstEpoch(), Epochs.at(System.currentTimeMillis()) + 1);
  }

  /** The epoch of the query that closes soonest. */
  public long presentEpoch() {
    return Math.max(query.firstEpoch(), Epochs.at(System.currentTimeMillis()));
  }

  public Answer answer(long epoch) throws Exception {
    AtomicReference<Optional<Answer>> found = new AtomicReference<>();
    Shell.await(
        "the answer for epoch " + epoch,
        () -> {
          found.set(client.answer(query.id(), epoch));
          return found.get().isPresent();
        });
    return found.get().orElseThrow();
  }

  public Answer answerAt(URI coordinator, long epoch) throws Exception {
    Request request = Request.get("/v1/queries/" + query.id() + "/answers/" + epoch);
    Shell.await(
        "the answer for epoch " + epoch + " at " + coordinator,
        () -> client.sendTo(coordinator, request).isSuccess());
    Reply reply = client.sendTo(coordinator, request).orThrow();
    return AnswerJson.parse(reply.body());
  }

  /** Waits for each epoch's answer up to the last, and takes the revisions that it has by then. */
  public List<Answer> everyRevision(long lastEpoch) throws Exception {
    List<Answer> answers = new ArrayList<>();
    for (long epoch = query.firstEpoch(); epoch <= lastEpoch; epoch++) {
      for (Answer answer = answer(epoch);
          answer != null;
          answer = client.answer(query.id(), epoch, answer.revision() + 1).orElse(null)) {
        answers.add(answer);
      }
    }
    return answers;
  }
}
