package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.Fault;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;

/**
 * Checks each epoch's answers against what is still promised despite its faults: time, contributors
 * and status.
 */
final class EpochChecks {
  /**
   * From the guarantees. The checker keeps its own copy, so that a change to the product cannot
   * loosen it.
   */
  private static final long REVISED_WITHIN_MS = 10_000;

  /**
   * A client cannot see when a report arrives, so a switch that is free to send gets this long: its
   * budget of 2 Mbps empties a send buffer of 2.5 MB no sooner.
   */
  private static final long SENT_WITHIN_MS = 10_000;

  private final History history;
  private final Conditions conditions;
  private final Findings findings;

  /**
   * How one epoch went.
   *
   * @param waitMs the longest wait at a coordinator that owed the deadline; -1 if none did
   * @param firstWaitMs the longest wait until an answer was read anywhere
   * @param share the least share of the healthy switches in a revision 0
   * @param finalShare the same, in a last revision
   */
  record Outcome(
      long epoch,
      int answers,
      int ok,
      long waitMs,
      long firstWaitMs,
      double share,
      double finalShare) {}

  EpochChecks(History history, Conditions conditions, Findings findings) {
    this.history = history;
    this.conditions = conditions;
    this.findings = findings;
  }

  List<Outcome> run() {
    List<Outcome> outcomes = new ArrayList<>();
    history.forEachAnsweredEpoch((epoch, answers) -> outcomes.add(check(epoch, answers)));
    return outcomes;
  }

  private Outcome check(long epoch, List<PublishedAnswer> answers) {
    String when = conditions.describe(epoch);
    DeviceSet healthy = conditions.healthySwitches(epoch);
    double share = leastShare(answers.stream(), healthy);
    List<PublishedAnswer> notOk =
        answers.stream().filter(answer -> !answer.status.equals("ok")).toList();
    if (conditions.hasMajorityThroughout(epoch)) {
      boolean single = conditions.isAtMostOneFailure(epoch);
      List<PublishedAnswer> poor =
          answers.stream().filter(answer -> !answer.contributors.containsAll(healthy)).toList();
      checkNone(
          single ? Promise.CONTRIBUTORS : Promise.TWO_DOWN,
          poor,
          when,
          a -> "lacks " + healthy.minus(a.contributors));
      if (!conditions.isStormy(epoch) && !healthy.isEmpty()) {
        checkNone(
            single ? Promise.OK : Promise.OK_TWO_DOWN,
            notOk.stream()
                .filter(
                    answer ->
                        answer.reports.byEpoch().keySet().stream().noneMatch(conditions::isStormy))
                .toList(),
            when,
            answer -> "is " + answer.status + ": " + answer.reason);
      }
    }
    long closeMs = Epochs.closeMs(epoch);
    checkRevised(Promise.LATE_REPORTS, answers, healthy, closeMs + Epochs.DEADLINE_MS, when);
    DeviceSet exported = conditions.healthyExportedSwitches(epoch);
    if (!exported.isEmpty()) {
      List<PublishedAnswer> served = answers.stream().filter(this::suitsFlowRecords).toList();
      checkRevised(Promise.EXPORTS, served, exported, closeMs + Epochs.LATE_REPORT_MS, when);
    }
    for (Fault fault : conditions.faultsIn(epoch)) {
      if (fault.forgetful() == Fault.Forgetful.KILLED) {
        checkWholeEpochs(fault, epoch, answers, when);
      } else if (!fault.switches().isEmpty() && !history.run.live()) {
        // A live feed runs in its switch's process, so it is held too, and its records come late.
        checkHeldSwitches(fault, epoch, answers, when);
      }
    }
    return new Outcome(
        epoch,
        answers.size(),
        answers.size() - notOk.size(),
        checkDeadline(epoch, answers, when),
        answers.stream().mapToLong(a -> a.firstReadMs - a.closeMs()).max().orElseThrow(),
        share,
        leastShare(answers.stream().map(answer -> revisedBy(answer, Long.MAX_VALUE)), healthy));
  }

  private long checkDeadline(long epoch, List<PublishedAnswer> answers, String when) {
    long longestMs = -1;
    for (String coordinator : conditions.owingDeadline(epoch)) {
      long waitMs =
          answers.stream()
              .mapToLong(
                  a -> a.readAtMs.getOrDefault(coordinator, history.run.endMs()) - a.closeMs())
              .max()
              .orElseThrow();
      findings.check(
          Promise.DEADLINE,
          waitMs <= Epochs.DEADLINE_MS,
          "%s: %d ms at %s",
          when,
          waitMs,
          coordinator);
      longestMs = Math.max(longestMs, waitMs);
    }
    return longestMs;
  }

  /** A held switch owes its reports, but only for queries that it knew of before the fault. */
  private void checkHeldSwitches(
      Fault fault, long epoch, List<PublishedAnswer> answers, String when) {
    long arrivedMs = Math.max(fault.endMs(), Epochs.closeMs(epoch)) + SENT_WITHIN_MS;
    if (fault.forgetful() != Fault.Forgetful.NO
        || arrivedMs > Epochs.closeMs(epoch) + Epochs.LATE_REPORT_MS) {
      return;
    }
    DeviceSet held = fault.switchIds();
    for (Fault other : history.faults) {
      if (other != fault
          && other.startMs() <= arrivedMs
          && (other.startMs() >= fault.startMs() || conditions.faultsIn(epoch).contains(other))) {
        held = held.minus(other.switchIds());
      }
    }
    List<PublishedAnswer> known =
        answers.stream()
            .filter(
                a ->
                    Epochs.startMs(requireNonNull(history.queries.get(a.name.query())).firstEpoch())
                        < fault.startMs())
            .toList();
    checkRevised(Promise.LATE_REPORTS, known, held, arrivedMs, when);
  }

  private void checkRevised(
      Promise promise,
      List<PublishedAnswer> answers,
      DeviceSet switches,
      long arrivedMs,
      String when) {
    if (answers.isEmpty()) {
      return;
    }
    long epoch = answers.get(0).name.epoch();
    long dueMs = dueMs(epoch, arrivedMs);
    if (dueMs > history.run.endMs()) {
      return;
    }
    Function<PublishedAnswer, DeviceSet> absent =
        a -> switches.minus(revisedBy(a, dueMs).contributors);
    checkNone(
        promise,
        answers.stream().filter(answer -> !absent.apply(answer).isEmpty()).toList(),
        when,
        a ->
            "still lacks %s %d ms after the close".formatted(absent.apply(a), dueMs - a.closeMs()));
  }

  /** After an outage of the majority, a report has all its time again from the return. */
  private long dueMs(long epoch, long arrivedMs) {
    long fromMs = Epochs.startMs(epoch);
    long dueMs = arrivedMs + REVISED_WITHIN_MS;
    while (dueMs <= history.run.endMs() && conditions.majority(fromMs, dueMs).isEmpty()) {
      fromMs = Math.min(history.run.endMs(), conditions.firstReadyFrom(fromMs)) + 1;
      dueMs = Math.max(dueMs, fromMs + Epochs.LATE_REPORT_MS + REVISED_WITHIN_MS);
    }
    return dueMs;
  }

  private void checkWholeEpochs(
      Fault fault, long epoch, List<PublishedAnswer> answers, String when) {
    // The kill is dated just before its signal, which may take a while on a busy machine.
    long deadByMs = fault.startMs() + 1_000;
    if (deadByMs < Epochs.closeMs(epoch)
        && fault.endMs() > Epochs.startMs(epoch) + Conditions.CLOCK_TOLERANCE_MS) {
      DeviceSet killed = fault.switchIds();
      checkNone(
          Promise.WHOLE_EPOCHS,
          answers.stream()
              .map(answer -> revisedBy(answer, Long.MAX_VALUE))
              .filter(answer -> !answer.contributors.intersect(killed).isEmpty())
              .toList(),
          when,
          answer -> "counts " + answer.contributors.intersect(killed));
    }
  }

  private void checkNone(
      Promise promise,
      List<PublishedAnswer> wrong,
      String when,
      Function<PublishedAnswer, String> how) {
    String example = wrong.isEmpty() ? "" : wrong.get(0).name + " " + how.apply(wrong.get(0));
    findings.check(promise, wrong.isEmpty(), "%s: %d answers; %s", when, wrong.size(), example);
  }

  private PublishedAnswer revisedBy(PublishedAnswer answer, long atMs) {
    PublishedAnswer next = history.answer(answer.name.withRevision(answer.name.revision() + 1));
    return next == null || next.firstReadMs > atMs ? answer : revisedBy(next, atMs);
  }

  private static double leastShare(Stream<PublishedAnswer> answers, DeviceSet healthy) {
    return answers.mapToDouble(answer -> share(answer, healthy)).min().orElseThrow();
  }

  private static double share(PublishedAnswer answer, DeviceSet healthy) {
    return healthy.isEmpty()
        ? 1
        : (double) answer.contributors.intersect(healthy).size() / healthy.size();
  }

  /** A flow record does not show each packet's flags. */
  private boolean suitsFlowRecords(PublishedAnswer answer) {
    AcknowledgedQuery query = history.queries.get(answer.name.query());
    return query == null || query.query().filter().flagMask() == 0;
  }
}
