package org.highwater.lab.bench.scenario;

import java.util.List;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;

/** The standard mix with churn, on steady traffic. */
final class Standard implements RecordableScenario {
  @Override
  public Defaults defaults() {
    return Defaults.wide(60);
  }

  @Override
  public List<Check> criteria(Outcome outcome, Figures figures) {
    return List.of(
        Criteria.allAdmitted(figures),
        Criteria.nearlyAllOk(figures),
        Criteria.nearlyAllContribute(figures),
        Criteria.onTime(figures));
  }

  @Override
  public List<Check> recordedCriteria(Outcome outcome, Figures figures) {
    return List.of(
        Criteria.allAdmitted(figures),
        Criteria.nearlyAllOk(figures),
        Criteria.onlySlowSwitchesAreLeftOut(outcome),
        Criteria.onTime(figures));
  }
}
