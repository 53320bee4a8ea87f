package org.highwater.lab.simulation.invariant;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.highwater.core.answer.Answer;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.simulation.cluster.Question;

/** Every revision is true to its stated bound, over exactly its contributors. */
final class Accurate implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    run.forEachAnswer(
        (expected, answer) -> {
          List<String> flaws =
              AnswerForm.faults(expected.asked().planned().query(), answer, run.cluster.enrolled());
          findings.require(flaws.isEmpty(), () -> expected + ": " + flaws);
          Map<Long, Long> unlisted = new HashMap<>(run.truth(expected, answer).values());
          for (Answer.ListedKey listed : answer.keys()) {
            long value = Objects.requireNonNullElse(unlisted.remove(Question.keyOf(listed)), 0L);
            findings.require(
                listed.lower() <= value
                    && value <= listed.upper()
                    && value >= (1 - answer.epsilon()) * answer.threshold(),
                () -> expected + " lists " + listed + ", which is truly " + value);
          }
          long largest = unlisted.values().stream().max(Comparator.naturalOrder()).orElse(0L);
          findings.require(
              largest <= (1 + answer.epsilon()) * answer.threshold(),
              () -> expected + " leaves out a key of " + largest + ", over " + answer.threshold());
        });
  }
}
