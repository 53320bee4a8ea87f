package org.highwater.lab.bench.scenario;

import java.util.List;
import org.highwater.core.query.Query;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.traffic.Workload;

/**
 * A scenario that a recording can play: its queries are known beforehand, and it plants at most one
 * event, which begins in the epoch after the one that {@link #plant} is given.
 */
public interface RecordableScenario extends Scenario {
  /** Its own queries, which are submitted before the mix. */
  default List<Query> watchedQueries(Workload workload) {
    return List.of();
  }

  /** What a recorded run must show. */
  default List<Check> recordedCriteria(Outcome outcome, Figures figures) {
    return criteria(outcome, figures);
  }
}
