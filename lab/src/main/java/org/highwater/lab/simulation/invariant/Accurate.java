package org.highwater.lab.simulation.invariant;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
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
          Long2LongMap values = run.truth(expected, answer).values();
          LongSet listedKeys = new LongOpenHashSet();
          for (Answer.ListedKey listed : answer.keys()) {
            long key = Question.keyOf(listed);
            long value = listedKeys.add(key) ? values.get(key) : 0;
            findings.require(
                listed.lower() <= value
                    && value <= listed.upper()
                    && value >= (1 - answer.epsilon()) * answer.threshold(),
                () -> expected + " lists " + listed + ", which is truly " + value);
          }
          long largest =
              values.long2LongEntrySet().stream()
                  .filter(entry -> !listedKeys.contains(entry.getLongKey()))
                  .mapToLong(Long2LongMap.Entry::getLongValue)
                  .max()
                  .orElse(0);
          findings.require(
              largest <= (1 + answer.epsilon()) * answer.threshold(),
              () -> expected + " leaves out a key of " + largest + ", over " + answer.threshold());
        });
  }
}
