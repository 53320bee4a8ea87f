package org.highwater.lab.check;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.backlog.BacklogWatch;
import org.highwater.lab.history.Fault;
import org.highwater.lab.history.History;
import org.highwater.lab.history.RecordFiles;

/**
 * Checks a record against every {@link Promise}. It was written from the contract, and knows the
 * system only as its clients do.
 */
public final class Checker {
  private Checker() {}

  /**
   * Also saves the report, and every failure, beside the record.
   *
   * @param oracleEpochs the most epochs to count again exactly
   */
  public static Verdict check(RecordFiles files, int oracleEpochs) throws IOException {
    History history = new History(files);
    Conditions conditions = new Conditions(history);
    Findings findings = new Findings();
    EnvelopeChecks envelopes = new EnvelopeChecks(history, conditions, findings);
    envelopes.run();
    FivePromises promises =
        new FivePromises(
            history, new RecordedTerms(history, conditions, envelopes, oracleEpochs), findings);
    promises.checkAll();
    if (history.run.unhealthy()) {
      checkBacklogs(history, conditions, promises);
    }
    new QueryChecks(history, conditions, findings).run();
    new ChangeChecks(history, conditions, findings).run();
    new AnswerChecks(history, findings).run();
    new ReadChecks(history, findings).run();
    new AlertChecks(history, findings).run();
    List<EpochChecks.Outcome> outcomes = new EpochChecks(history, conditions, promises).run();
    new ServiceChecks(history, conditions, findings).run();
    new MajorityChecks(history, conditions, findings).run();
    new OutageChecks(history, conditions, findings).run();
    new AttackChecks(history, conditions, findings).run();

    VerdictText report = new VerdictText(history, conditions, findings, outcomes);
    Files.writeString(files.report(), report.text(Integer.MAX_VALUE));
    return new Verdict(
        findings.broken(),
        outcomes.stream().mapToLong(EpochChecks.Outcome::answers).sum(),
        report.text(5));
  }

  /** The checks of the deadline and of contributors already hold the present to its promises. */
  private static void checkBacklogs(History history, Conditions conditions, FivePromises promises) {
    long firstRevisable = BacklogWatch.firstRevisableEpoch(history.backlogs);
    long lastFaultMs =
        history.faults.stream().mapToLong(Fault::endMs).reduce(history.run.startMs(), Math::max);
    promises
        .findings()
        .check(
            Promise.BACKLOG_ENDS,
            firstRevisable > Epochs.at(lastFaultMs),
            "first_revisable_epoch stayed at %d, and the last fault ended in %d",
            firstRevisable,
            Epochs.at(lastFaultMs));
    BacklogWatch.Memory memory = BacklogWatch.Memory.atEndOf(history.backlogs);
    promises.findings().check(Promise.MEMORY_FLAT, memory.isFlat(), "%s", memory);
    promises.checkNotLost(
        answer ->
            answer.name.epoch() < firstRevisable
                ? conditions.switchesOwedOnceFinished(
                    answer.name.epoch(), history.versionOf(answer).fromEpoch())
                : DeviceSet.EMPTY);
  }
}
