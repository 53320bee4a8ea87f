package org.highwater.lab.policy;

import java.io.PrintWriter;
import java.util.List;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.traffic.Workload;

/**
 * What every study is given.
 *
 * @param queries how many of the standard mix
 * @param checked whether the oracle recounts the epochs that a study reports on
 */
public record Study(
    Workload workload, int queries, int epochs, double headroom, boolean checked, PrintWriter out) {

  /** Throws if the oracle finds an answer untrue to its stated bound. */
  public EpochResult check(Workload traffic, EpochResult outcome) {
    List<Oracle.Wrong> wrong = checked ? Oracle.of(traffic).check(outcome.claims()) : List.of();
    if (!wrong.isEmpty()) {
      throw new IllegalStateException(wrong.size() + " wrong answers, such as " + wrong.get(0));
    }
    return outcome;
  }

  /** A network that has carried traffic for long enough that admission knows it. */
  public PolicyRun warm(Workload traffic) {
    PolicyRun simulation = new PolicyRun(traffic, Policy.OURS, headroom);
    simulation.run();
    simulation.run();
    return simulation;
  }
}
