package org.highwater.lab.bench.score;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.highwater.client.AnswerEvent;
import org.highwater.core.answer.Answer;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.Subscribers;

/** The answers that clients read, each with the moment at which it was first read. */
public final class Transcript {
  /** How long after the last close the run waits for missing answers. Chosen by judgement. */
  private static final int ANSWER_TIMEOUT_MS = 20_000;

  private final Map<Name, Read> reads = new HashMap<>();
  private final List<Answer> changed = new ArrayList<>();

  private record Name(String query, long epoch, int revision) {}

  private record Read(Answer answer, int contentHash, long arrivedAtMs) {}

  public void add(List<AnswerEvent> events) {
    List<Answer> answers = events.parallelStream().map(AnswerEvent::answer).toList();
    IntStream.range(0, events.size()).forEach(i -> add(answers.get(i), events.get(i)));
  }

  /** Adds what the streams have read, until no answer is missing or it is too late for any. */
  public List<ExpectedAnswer> awaitDues(
      Subscribers streams, List<Submission> submissions, long lastEpoch)
      throws InterruptedException {
    while (true) {
      boolean lastTry = System.currentTimeMillis() > Epochs.closeMs(lastEpoch) + ANSWER_TIMEOUT_MS;
      add(streams.drain());
      List<ExpectedAnswer> dues = dues(submissions, lastEpoch);
      if (lastTry || dues.stream().noneMatch(ExpectedAnswer::isMissing)) {
        return dues;
      }
      Thread.sleep(1_000);
    }
  }

  /** Every answer that the admitted queries are owed up to an epoch, read or not. */
  public List<ExpectedAnswer> dues(List<Submission> submissions, long lastEpoch) {
    List<ExpectedAnswer> dues = new ArrayList<>();
    for (Submission submission : submissions) {
      if (submission.isAdmitted()) {
        long last = Math.min(lastEpoch, submission.lastEpoch());
        for (long epoch = requireNonNull(submission.saved()).firstEpoch(); epoch <= last; epoch++) {
          dues.add(due(submission, epoch));
        }
      }
    }
    return dues;
  }

  /** Answers that were read twice, with different contents. */
  List<Answer> changed() {
    return changed;
  }

  private void add(Answer answer, AnswerEvent event) {
    Read read = new Read(answer, Arrays.hashCode(event.data()), event.arrivedAtMs());
    Name name = new Name(QueryIds.of(answer.query()), answer.epoch(), answer.revision());
    Read earlier = reads.get(name);
    if (earlier != null && earlier.contentHash() != read.contentHash()) {
      changed.add(answer);
    }
    if (earlier == null || read.arrivedAtMs() < earlier.arrivedAtMs()) {
      reads.put(name, read);
    }
  }

  private ExpectedAnswer due(Submission submission, long epoch) {
    String id = requireNonNull(submission.saved()).id();
    List<Answer> revisions = new ArrayList<>(1);
    long revisedAtMs = 0;
    for (Read read; (read = reads.get(new Name(id, epoch, revisions.size()))) != null; ) {
      revisions.add(read.answer());
      revisedAtMs = read.arrivedAtMs();
    }
    long arrivedAtMs =
        revisions.isEmpty() ? 0 : requireNonNull(reads.get(new Name(id, epoch, 0))).arrivedAtMs();
    return new ExpectedAnswer(submission, epoch, revisions, arrivedAtMs, revisedAtMs);
  }
}
