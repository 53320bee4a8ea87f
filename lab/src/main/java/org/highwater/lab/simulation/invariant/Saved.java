package org.highwater.lab.simulation.invariant;

import org.highwater.lab.simulation.cluster.Observations;

/**
 * An acknowledged query has an answer for every epoch of its life, everywhere, and for no other.
 */
final class Saved implements Invariant {
  @Override
  public void check(Evidence run, Findings findings) {
    int coordinators = run.cluster.coordinators.size();
    for (Evidence.Expected expected : run.expected()) {
      findings.require(
          !expected.revisions().isEmpty()
              && expected.revisions().get(0).readMs().size() == coordinators,
          () -> expected + " cannot be read on every coordinator at the end");
    }
    for (Observations.Slot slot : run.seen.answers.keySet()) {
      Observations.Asked asked = run.seen.queries.get(slot.query());
      findings.require(
          asked != null && asked.planned().isActiveIn(slot.epoch()),
          () -> slot + " has an answer that nobody asked for");
    }
  }
}
