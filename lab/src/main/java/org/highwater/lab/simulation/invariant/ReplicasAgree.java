package org.highwater.lab.simulation.invariant;

import java.util.stream.IntStream;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.Promise;

/**
 * The log takes only answers that somebody asked for, with their revisions in order. Every replica
 * shows the log's bytes, and has every answer by the end.
 */
final class ReplicasAgree implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    findings.check(Promise.FINAL, run.seen.disagreements.isEmpty(), "%s", run.seen.disagreements);
    run.seen.answers.forEach(
        (slot, revisions) -> {
          boolean isAsked = run.seen.queries.containsKey(slot.query());
          findings.check(Promise.LIFETIME, isAsked, "nobody asked for %s", slot);
          findings.check(
              Promise.REVISIONS,
              IntStream.range(0, revisions.size())
                  .allMatch(i -> revisions.get(i).answer().revision() == i),
              "%s repeats or skips a revision",
              slot);
          findings.check(
              Promise.EVERY_EPOCH,
              slot.epoch() > run.history.lastEpoch()
                  || revisions.get(0).readMs().size() == run.cluster.coordinators.size(),
              "%s cannot be read on every coordinator at the end",
              slot);
        });
  }
}
