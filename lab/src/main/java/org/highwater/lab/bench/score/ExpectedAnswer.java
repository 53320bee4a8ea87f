package org.highwater.lab.bench.score;

import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.Submission;

/**
 * The answer that one query must have for one epoch.
 *
 * @param revisions from 0; empty if the answer never came
 * @param arrivedAtMs when a client had read revision 0
 * @param revisedAtMs when it had read the last revision
 */
public record ExpectedAnswer(
    Submission submission, long epoch, List<Answer> revisions, long arrivedAtMs, long revisedAtMs) {
  public boolean isMissing() {
    return revisions.isEmpty();
  }

  public Answer answer() {
    return revisions.get(0);
  }

  public boolean isOk() {
    return !isMissing() && answer().status() == Answer.Status.OK;
  }

  /** From the close until its last revision was read. */
  public double revisedAfterMs() {
    return isMissing() ? Double.POSITIVE_INFINITY : revisedAtMs - Epochs.closeMs(epoch);
  }

  /** From the close until it was read, whatever it said. Infinite if it never was. */
  public double readAfterMs() {
    return isMissing() ? Double.POSITIVE_INFINITY : arrivedAtMs - Epochs.closeMs(epoch);
  }
}
