package org.highwater.lab.simulation.invariant;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.highwater.core.answer.Answer;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.Clauses;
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
          Question question = expected.asked().question();
          LongSet listedKeys = new LongOpenHashSet();
          for (Answer.ListedKey listed : answer.keys()) {
            long key = Question.keyOf(listed);
            double threshold = question.thresholdOf(key, answer.threshold());
            long value = listedKeys.add(key) ? values.get(key) : 0;
            findings.require(
                listed.lower() <= value
                    && value <= listed.upper()
                    && value >= (1 - answer.epsilon()) * threshold
                    && (listed.threshold() == null || listed.threshold() == threshold),
                () -> expected + " lists " + listed + ", which is truly " + value);
            Optional<String> ofRank = Clauses.rankFault(listed, value, values.values());
            findings.require(ofRank.isEmpty(), () -> expected + ": " + ofRank.orElseThrow());
          }
          List<Long> leftOut =
              values
                  .keySet()
                  .longStream()
                  .filter(key -> !listedKeys.contains(key))
                  .filter(
                      key ->
                          values.get(key)
                              > Objects.requireNonNullElse(
                                  answer.unlistedUpper(),
                                  (1 + answer.epsilon())
                                      * question.thresholdOf(key, answer.threshold())))
                  .map(values::get)
                  .boxed()
                  .toList();
          findings.require(
              leftOut.isEmpty(),
              () -> expected + " leaves out keys of " + leftOut + ", over " + answer.threshold());
        });
  }
}
