package org.highwater.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Fault;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;

/**
 * Checks each epoch's answers against what is still promised despite its faults: time, contributors
 * and status.
 */
final class EpochChecks {
  private final History history;
  private final Conditions conditions;
  private final FivePromises promises;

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

  EpochChecks(History history, Conditions conditions, FivePromises promises) {
    this.history = history;
    this.conditions = conditions;
    this.promises = promises;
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
    if (conditions.hasMajorityThroughout(epoch)
        && !conditions.isStormy(epoch)
        && !healthy.isEmpty()) {
      checkNone(
          Promise.OK,
          notOk.stream()
              .filter(a -> a.reports.byEpoch().keySet().stream().noneMatch(conditions::isStormy))
              .toList(),
          when,
          answer -> "is " + answer.status + ": " + answer.reason);
    }
    long closeMs = Epochs.closeMs(epoch);
    checkRevised(Promise.LATE_REPORTS, answers, healthy, closeMs + Epochs.DEADLINE_MS);
    DeviceSet exported = conditions.healthyExportedSwitches(epoch);
    if (!exported.isEmpty()) {
      List<PublishedAnswer> served = answers.stream().filter(this::suitsFlowRecords).toList();
      checkRevised(Promise.EXPORTS, served, exported, closeMs + Epochs.LATE_REPORT_MS);
    }
    for (Fault fault : conditions.faultsIn(epoch)) {
      if (fault.forgetful() == Fault.Forgetful.KILLED) {
        checkWholeEpochs(fault, epoch, answers, when);
      } else if (!fault.switches().isEmpty() && !history.run.live()) {
        // A live feed runs in its switch's process, so it is held too, and its records come late.
        checkHeldSwitches(fault, epoch, answers);
      }
    }
    return new Outcome(
        epoch,
        answers.size(),
        answers.size() - notOk.size(),
        conditions.owingDeadline(epoch).stream()
            .mapToLong(coordinator -> history.waitMs(answers, coordinator))
            .max()
            .orElse(-1),
        answers.stream().mapToLong(a -> a.firstReadMs - a.closeMs()).max().orElseThrow(),
        share,
        leastShare(answers.stream().map(history::lastRevision), healthy));
  }

  /** A held switch owes its reports, but only for queries that it knew of before the fault. */
  private void checkHeldSwitches(Fault fault, long epoch, List<PublishedAnswer> answers) {
    long arrivedMs = Math.max(fault.endMs(), Epochs.closeMs(epoch)) + Conditions.SENT_WITHIN_MS;
    if (fault.forgetful() != Fault.Forgetful.NO
        || arrivedMs > Epochs.closeMs(epoch) + Epochs.LATE_REPORT_MS) {
      return;
    }
    DeviceSet held = fault.switchIds().minus(conditions.lagging());
    for (Fault other : history.faults) {
      if (other != fault
          && other.startMs() <= arrivedMs
          && (other.startMs() >= fault.startMs() || conditions.faultsIn(epoch).contains(other))) {
        held = held.minus(other.switchIds());
      }
    }
    List<PublishedAnswer> known =
        answers.stream()
            .filter(a -> Epochs.startMs(history.versionOf(a).fromEpoch()) < fault.startMs())
            .toList();
    checkRevised(Promise.LATE_REPORTS, known, held, arrivedMs);
  }

  private void checkRevised(
      Promise promise, List<PublishedAnswer> answers, DeviceSet switches, long arrivedMs) {
    if (!answers.isEmpty()) {
      long dueMs = conditions.revisionDueMs(answers.get(0).name.epoch(), arrivedMs);
      if (dueMs <= history.endMs) {
        promises.checkCounted(
            promise,
            answers.stream().map(a -> history.revisedBy(a, dueMs)).toList(),
            _ -> switches);
      }
    }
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
              .map(history::lastRevision)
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
    promises
        .findings()
        .checkNone(promise, when, wrong.stream().map(a -> a.name + " " + how.apply(a)).toList());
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
    return history.versionOf(answer).query().filter().flagMask() == 0;
  }
}
