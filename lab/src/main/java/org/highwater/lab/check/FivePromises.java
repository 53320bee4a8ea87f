package org.highwater.lab.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.AnswerHistory;
import org.highwater.lab.history.AnswerName;
import org.highwater.lab.history.PublishedAnswer;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.Clauses;
import org.highwater.lab.oracle.CountedReports;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Truth;
import org.highwater.lab.oracle.WindowRules;

/**
 * Holds a run's answers to the five promises of docs/guarantees.md. The simulation and real
 * processes are both judged by this class, and each adds the checks that only it can make.
 */
public record FivePromises(AnswerHistory history, Terms terms, Findings findings) {
  /** The checker keeps its own copy of each limit, so that the product cannot loosen it. */
  private static final long COUNTERS = 64_000;

  static final long BITS_PER_SECOND = 2_000_000;

  public void checkAll() {
    checkSaved();
    checkOnTime();
    checkContributors();
    checkNotLost(terms::owedInTheEnd);
    checkTruth();
    checkNotDegraded();
    checkBudgets();
  }

  /** A query has an answer for every epoch of its life, and for no other. */
  public void checkSaved() {
    history
        .due()
        .forEach(
            (epoch, names) -> {
              String when = terms.describe(epoch);
              for (AnswerName name : names) {
                boolean exists = history.answer(name) != null;
                findings.check(Promise.EVERY_EPOCH, exists, "%s: %s has none", when, name.query());
              }
            });
    for (PublishedAnswer answer : history.answers().toList()) {
      AcknowledgedQuery query = history.queryOf(answer);
      findings.check(
          Promise.LIFETIME,
          query.firstEpoch() <= answer.name.epoch() && answer.name.epoch() <= query.lastEpoch(),
          "%s is outside %d to %d",
          answer.name,
          query.firstEpoch(),
          query.lastEpoch());
    }
  }

  private void checkOnTime() {
    history.forEachAnsweredEpoch(
        (epoch, answers) -> {
          String when = terms.describe(epoch);
          for (String coordinator : terms.owingDeadline(epoch)) {
            long waitMs = history.waitMs(answers, coordinator);
            findings.check(
                Promise.DEADLINE,
                waitMs <= Epochs.DEADLINE_MS,
                "%s: %d ms at %s",
                when,
                waitMs,
                coordinator);
          }
        });
  }

  private void checkContributors() {
    history.forEachAnsweredEpoch(
        (epoch, answers) -> {
          DeviceSet healthy = terms.owedInRevisionZero(epoch);
          DeviceSet owed = healthy.minus(terms.slowAndSmall(epoch, healthy));
          checkCounted(Promise.CONTRIBUTORS, answers, _ -> owed);
        });
  }

  /** The last revision of each answer counts the switches that are owed to it. */
  public void checkNotLost(Function<PublishedAnswer, DeviceSet> owed) {
    history.forEachAnsweredEpoch(
        (epoch, answers) ->
            checkCounted(
                Promise.NOT_LOST, answers.stream().map(history::lastRevision).toList(), owed));
  }

  /** These revisions of one epoch each count the switches that are owed to them. */
  void checkCounted(
      Promise promise, List<PublishedAnswer> answers, Function<PublishedAnswer, DeviceSet> owed) {
    List<String> poor = new ArrayList<>();
    boolean isAnyOwed = false;
    for (PublishedAnswer answer : answers) {
      DeviceSet switches = owed.apply(answer);
      isAnyOwed |= !switches.isEmpty();
      if (!answer.contributors.containsAll(switches)) {
        poor.add(answer.name + " lacks " + switches.minus(answer.contributors));
      }
    }
    if (isAnyOwed) {
      findings.checkNone(promise, terms.describe(answers.getFirst().name.epoch()), poor);
    }
  }

  /** Answers are final, accurate and counted once. No fault excuses any of this. */
  public void checkTruth() {
    history.texts.forEach(
        (name, texts) ->
            findings.check(
                Promise.FINAL, texts.size() == 1, "%s has %d texts", name, texts.size()));
    history.answers().filter(answer -> answer.name.revision() > 0).forEach(this::checkRevision);
    history
        .answersByEpoch()
        .forEach(
            (epoch, answers) -> {
              String when = terms.describe(epoch);
              Oracle.byScope(checkForms(answers))
                  .forEach((reports, claims) -> checkClaims(reports, claims, when));
            });
    history.queries.values().stream()
        .filter(query -> query.first().query().hasWindow())
        .forEach(this::checkWindows);
  }

  private void checkRevision(PublishedAnswer answer) {
    PublishedAnswer before = history.answer(answer.name.withRevision(answer.name.revision() - 1));
    findings.check(
        Promise.REVISIONS,
        before != null && answer.reports.isStrictSupersetOf(before.reports),
        "%s has %s, after %s",
        answer.name,
        answer.contributors,
        before == null ? "none" : before.contributors);
  }

  /** Returns a claim for each answer that can be parsed. */
  private List<Oracle.Claim> checkForms(List<PublishedAnswer> answers) {
    DeviceSet enrolled = terms.enrolled();
    List<Oracle.Claim> claims = new ArrayList<>();
    for (PublishedAnswer published : answers) {
      Query query = history.versionOf(published).query();
      List<String> faults;
      try {
        Answer answer = published.parse();
        claims.add(new Oracle.Claim(query, answer));
        faults = new ArrayList<>(AnswerForm.faults(query, answer, enrolled));
        // The oracle excuses the total of such an answer, and no generated input is sampled.
        if (!answer.sampled().isEmpty()) {
          faults.add("it calls " + answer.sampled() + " sampled");
        }
        checkVersion(published, answer.version());
        if (answer.status() == Answer.Status.DEGRADED) {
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
      } catch (IllegalArgumentException malformed) {
        faults = List.of(malformed.toString());
      }
      findings.check(Promise.FORM, faults.isEmpty(), "%s: %s", published.name, faults);
    }
    return claims;
  }

  /** The leader can make a version by itself, so one that nobody was told of may come between. */
  private void checkVersion(PublishedAnswer answer, int stated) {
    int due = history.versionOf(answer).number();
    findings.check(
        Promise.VERSION,
        stated >= due
            && history.queryOf(answer).versions().stream()
                .noneMatch(later -> later.number() > due && later.number() <= stated),
        "%s is for version %d, and not %d",
        answer.name,
        stated,
        due);
  }

  private void checkClaims(CountedReports reports, List<Oracle.Claim> claims, String when) {
    List<Truth> truths = terms.truths(reports, claims);
    for (int i = 0; i < truths.size(); i++) {
      Oracle.Claim claim = claims.get(i);
      List<String> faults = Clauses.faults(claim.answer(), truths.get(i));
      Oracle.Wrong wrong = new Oracle.Wrong(claim, faults);
      long ofTotal = faults.stream().filter(fault -> fault.startsWith("total is")).count();
      if (claim.query().threshold() instanceof Threshold.Share || ofTotal > 0) {
        findings.check(Promise.EXACT_TOTAL, ofTotal == 0, "%s: %s", when, wrong);
      }
      findings.check(Promise.BOUND, faults.size() == ofTotal, "%s: %s", when, wrong);
    }
  }

  /** A forced start makes a new cluster, whose windows owe nothing to the answers that it lost. */
  private void checkWindows(AcknowledgedQuery query) {
    Set<Long> restarts = new HashSet<>(query.restartEpochs());
    restarts.addAll(terms.restartsByList(query));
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
        .forEach(
            revisions ->
                findings.checkNone(
                    Promise.WINDOWS,
                    query.id(),
                    WindowRules.faults(
                        query.first().query(), query.firstEpoch(), restarts, revisions)));
  }

  private void checkNotDegraded() {
    for (PublishedAnswer answer : history.answers().toList()) {
      Optional<String> objection =
          answer.status.equals("degraded") ? terms.objectionToDegraded(answer) : Optional.empty();
      findings.check(
          Promise.ENVELOPE,
          objection.isEmpty(),
          "%s %s: %s",
          answer.name,
          objection.orElse(""),
          answer.reason);
    }
  }

  private void checkBudgets() {
    for (Terms.Usage usage : terms.usages()) {
      findings.check(
          Promise.BUDGETS,
          usage.counters() <= COUNTERS && usage.bitsPerSecond() <= BITS_PER_SECOND,
          "%s",
          usage);
    }
  }
}
