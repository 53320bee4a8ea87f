package org.highwater.lab.check;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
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
}
