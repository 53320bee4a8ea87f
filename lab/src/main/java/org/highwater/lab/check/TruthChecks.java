package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;
import org.highwater.lab.history.SavedLists;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.oracle.WindowRules;
import org.highwater.lab.traffic.Workload;

/** Checks every revision against the exact oracle, over exactly the contributors that it lists. */
final class TruthChecks {
  private final History history;
  private final Conditions conditions;
  private final Findings findings;
  private final SavedLists lists;

  TruthChecks(History history, Conditions conditions, Findings findings) {
    this.history = history;
    this.conditions = conditions;
    this.findings = findings;
    lists = new SavedLists(history);
  }

  /**
   * @param mostEpochs how many to count again; if that is not all, those with the most different
   *     sets of contributors come first, and then those with faults
   */
  void run(int mostEpochs) {
    history.unreadable.forEach(text -> findings.check(Promise.FORM, false, "no answer: %s", text));
    Map<Long, List<PublishedAnswer>> byEpoch =
        history
            .answers()
            .collect(Collectors.groupingBy(a -> a.name.epoch(), TreeMap::new, Collectors.toList()));
    Map<Long, Long> interest = new HashMap<>();
    byEpoch.forEach(
        (epoch, answers) ->
            interest.put(
                epoch,
                2 * answers.stream().map(answer -> answer.contributors).distinct().count()
                    + (conditions.faultsIn(epoch).isEmpty() ? 0 : 1)));
    Set<Long> counted =
        byEpoch.keySet().stream()
            .sorted(Comparator.comparingLong(epoch -> -requireNonNull(interest.get(epoch))))
            .limit(mostEpochs)
            .collect(Collectors.toSet());

    checkWindows();
    Workload workload = Workload.parse(history.run.workload());
    Oracle oracle = new Oracle(Replay.of(workload), lists.contents(), workload.nominalRecords());
    byEpoch.forEach(
        (epoch, answers) -> {
          List<Oracle.Claim> claims = checkForms(answers);
          if (counted.contains(epoch)) {
            checkTruth(claims, oracle.check(claims), conditions.describe(epoch));
          }
        });
  }

  /** A forced start makes a new cluster, whose windows owe nothing to the answers that it lost. */
  private void checkWindows() {
    for (AcknowledgedQuery query : history.queries.values()) {
      if (query.query().hasWindow()) {
        history
            .answers()
            .filter(answer -> answer.name.query().equals(query.id()))
            .collect(
                Collectors.groupingBy(
                    answer -> answer.cluster,
                    Collectors.mapping(
                        answer -> new WindowRules.Published(answer.parse(), answer.firstReadMs),
                        Collectors.toList())))
            .values()
            .forEach(revisions -> checkWindows(query, revisions));
      }
    }
  }

  private void checkWindows(AcknowledgedQuery query, List<WindowRules.Published> revisions) {
    Set<Long> restarts =
        query.query().threshold().byLabel() == null ? Set.of() : lists.firstEpochs();
    List<String> faults =
        WindowRules.faults(query.query(), query.firstEpoch(), restarts, revisions);
    findings.check(
        Promise.WINDOWS,
        faults.isEmpty(),
        "%d answers: %s",
        faults.size(),
        faults.stream().limit(3).toList());
  }

  private List<Oracle.Claim> checkForms(List<PublishedAnswer> answers) {
    DeviceSet enrolled = history.run.enrolled();
    List<Oracle.Claim> claims = new ArrayList<>();
    for (PublishedAnswer published : answers) {
      Query query = requireNonNull(history.queries.get(published.name.query())).query();
      List<String> faults;
      try {
        Answer answer = published.parse();
        claims.add(new Oracle.Claim(query, answer));
        faults = new ArrayList<>(AnswerForm.faults(query, answer, enrolled));
        // The oracle excuses the total of such an answer, and no generated input is sampled.
        if (!answer.sampled().isEmpty()) {
          faults.add("it calls " + answer.sampled() + " sampled");
        }
        if (!query.listNames().isEmpty()) {
          int version = lists.versionIn(answer.epoch());
          findings.check(
              Promise.LIST_EPOCH,
              answer.lists().equals(Map.of(SavedLists.NAME, version)),
              "%s is by %s, and not by version %d",
              published.name,
              answer.lists(),
              version);
        }
        if (answer.status() == Answer.Status.DEGRADED) {
          checkDegraded(published, query, answer);
        }
      } catch (IllegalArgumentException malformed) {
        faults = List.of(malformed.toString());
      }
      findings.check(Promise.FORM, faults.isEmpty(), "%s: %s", published.name, faults);
    }
    return claims;
  }

  private void checkDegraded(PublishedAnswer published, Query query, Answer answer) {
    findings.check(
        Promise.EXPLAINED,
        (answer.epsilon() > query.epsilon() || answer.delta() > query.delta())
            && published.reason.chars().anyMatch(Character::isDigit),
        "%s is degraded at epsilon %s, with %s asked: %s",
        published.name,
        answer.epsilon(),
        query.epsilon(),
        published.reason);
  }

  private void checkTruth(List<Oracle.Claim> claims, List<Oracle.Wrong> wrongs, String when) {
    IdentityHashMap<Oracle.Claim, Oracle.Wrong> byClaim = new IdentityHashMap<>();
    wrongs.forEach(wrong -> byClaim.put(wrong.claim(), wrong));
    for (Oracle.Claim claim : claims) {
      Oracle.Wrong wrong = byClaim.get(claim);
      List<String> faults = wrong == null ? List.of() : wrong.faults();
      long ofTotal = faults.stream().filter(fault -> fault.startsWith("total is")).count();
      if (claim.query().threshold() instanceof Threshold.Share) {
        findings.check(Promise.EXACT_TOTAL, ofTotal == 0, "%s: %s", when, wrong);
      }
      findings.check(Promise.BOUND, faults.size() == ofTotal, "%s: %s", when, wrong);
    }
  }
}
