package org.highwater.lab.bench.recorded;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.oracle.Oracle.Wrong;

/**
 * Holds streamed answers to those that one process makes of the same recorded epoch. An answer must
 * equal the merge of its contributors' reports. A revision may instead equal the extension of the
 * revision before by the added switches, and must then also have that merge's total, and agree with
 * it within both answers' bounds.
 */
final class ReferenceAnswers {
  private record Name(long query, long epoch, int revision) {}

  /** A revision that is not the merge of its contributors, and the one before it. */
  private record Suspect(Wrong asMerge, Answer merged, Answer before) {
    Answer streamed() {
      return asMerge.claim().answer();
    }
  }

  /** One merge extends several queries' answers, but only one of each. */
  private record Step(long epoch, DeviceSet added, DeviceSet contributors) {}

  private final LocalMerge merge;
  private final LongPredicate isRandomized;
  private int extensions;

  /**
   * @param isRandomized by query: see {@link Differences#between}
   */
  ReferenceAnswers(LocalMerge merge, LongPredicate isRandomized) {
    this.merge = merge;
    this.isRandomized = isRandomized;
  }

  /** How many of the revisions so far were right extensions. */
  int extensions() {
    return extensions;
  }

  List<Wrong> check(List<Claim> claims) {
    Map<Name, Answer> byName = new HashMap<>();
    for (Claim claim : claims) {
      Answer answer = claim.answer();
      byName.put(new Name(answer.query(), answer.epoch(), answer.revision()), answer);
    }
    List<Wrong> wrong = new ArrayList<>();
    List<Suspect> suspects = new ArrayList<>();
    for (var group :
        claims.stream().collect(groupingBy(c -> c.answer().contributors())).entrySet()) {
      merge.forgetAnswers();
      Map<Long, Answer> references = byQuery(merge.merge(group.getKey()));
      for (Claim claim : group.getValue()) {
        Answer answer = claim.answer();
        Answer merged = requireNonNull(references.get(answer.query()));
        List<String> faults = differences(answer, merged);
        Answer before = byName.get(new Name(answer.query(), answer.epoch(), answer.revision() - 1));
        if (!faults.isEmpty() && before == null) {
          wrong.add(new Wrong(claim, faults));
        } else if (!faults.isEmpty() && before != null) {
          suspects.add(new Suspect(new Wrong(claim, faults), merged, before));
        }
      }
    }
    suspects.stream()
        .collect(groupingBy(ReferenceAnswers::stepOf))
        .forEach((step, alike) -> wrong.addAll(checkAsExtensions(step.added(), alike)));
    return wrong;
  }

  private static Step stepOf(Suspect suspect) {
    DeviceSet contributors = suspect.streamed().contributors();
    DeviceSet added = contributors.minus(suspect.before().contributors());
    return new Step(suspect.streamed().epoch(), added, contributors);
  }

  private List<Wrong> checkAsExtensions(DeviceSet added, List<Suspect> suspects) {
    Map<Long, Answer> extended =
        byQuery(merge.extend(suspects.stream().map(Suspect::before).toList(), added));
    List<Wrong> wrong = new ArrayList<>();
    for (Suspect suspect : suspects) {
      Answer streamed = suspect.streamed();
      Answer reference = extended.get(streamed.query());
      List<String> faults = new ArrayList<>();
      faults.addAll(
          reference == null ? List.of("it adds no switch") : differences(streamed, reference));
      faults.addAll(Differences.beyondTheirBounds(streamed, suspect.merged()));
      if (!Objects.equals(streamed.total(), suspect.merged().total())) {
        faults.add("its total is not that of its contributors");
      }
      if (faults.isEmpty()) {
        extensions++;
      } else {
        faults.replaceAll(fault -> "as an extension, " + fault);
        faults.addAll(0, suspect.asMerge().faults());
        wrong.add(new Wrong(suspect.asMerge().claim(), faults));
      }
    }
    return wrong;
  }

  private List<String> differences(Answer streamed, Answer reference) {
    return Differences.between(streamed, reference, isRandomized.test(streamed.query()));
  }

  private static Map<Long, Answer> byQuery(List<Answer> answers) {
    return answers.stream().collect(toMap(Answer::query, answer -> answer));
  }
}
