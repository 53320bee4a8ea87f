package org.highwater.lab.simulation.invariant;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.highwater.lab.check.Findings;
import org.highwater.lab.check.FivePromises;
import org.highwater.lab.simulation.cluster.Scenario;

/**
 * Checks of a finished simulation. {@link FivePromises} makes those that real processes get too.
 * The classes of this package make those that need the simulation's insides.
 */
public interface Invariant {
  void check(Evidence run, Findings findings);

  /** Those that no fault may ever break. */
  static List<Invariant> ofTruth() {
    return List.of(shared(FivePromises::checkTruth), new ReplicasAgree());
  }

  /** Those that hold however late the answers are. */
  static List<Invariant> ofSavedAndTrueAnswers() {
    return Stream.concat(
            ofTruth().stream(), Stream.of(shared(FivePromises::checkSaved), new NothingDamaged()))
        .toList();
  }

  static List<Invariant> ofLateReports() {
    return List.of(ofRevisionTimes(), ofLostReports());
  }

  static Invariant ofRevisionTimes() {
    return new LateReportsRevised();
  }

  static Invariant ofLostReports() {
    return shared(promises -> promises.checkNotLost(promises.terms()::owedInTheEnd));
  }

  static Invariant ofReportsWithoutBacklogs() {
    return (run, findings) -> {
      SimulatedTerms terms = new SimulatedTerms(run);
      new FivePromises(run.history, terms, findings).checkNotLost(terms::owedWithoutBacklogs);
    };
  }

  /** For a run that has been calm for long enough to send every backlog. */
  static Invariant ofReportsGivenUp() {
    return (run, findings) -> {
      SimulatedTerms terms = new SimulatedTerms(run);
      FivePromises promises = new FivePromises(run.history, terms, findings);
      promises.checkSaved();
      promises.checkNotLost(terms::owedAfterEveryBacklog);
    };
  }

  /** Those of every run, and those that only this scenario puts to the test. */
  static List<Invariant> of(Scenario scenario) {
    return scenario.hasFloods()
        ? Stream.concat(all().stream(), Stream.of(new NoticesAreTrue(), new FloodsAreNoticed()))
            .toList()
        : all();
  }

  static List<Invariant> all() {
    return List.of(
        shared(FivePromises::checkAll),
        new ReplicasAgree(),
        new PlanArrives(),
        new LateReportsRevised(),
        new NothingDamaged());
  }

  private static Invariant shared(Consumer<FivePromises> checks) {
    return (run, findings) ->
        checks.accept(new FivePromises(run.history, new SimulatedTerms(run), findings));
  }
}
