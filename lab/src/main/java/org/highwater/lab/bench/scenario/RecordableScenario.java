package org.highwater.lab.bench.scenario;

import java.util.List;
import org.highwater.core.query.Query;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.traffic.Workload;

/**
 * A scenario that a recording can play: its queries are known beforehand, and its events all begin
 * in one epoch and last equally long.
 */
public interface RecordableScenario extends Scenario {
  /** As {@link #plant}, with the events beginning in this epoch. */
  default Workload plantForRecording(Workload workload, long eventEpoch) {
    return plant(workload, eventEpoch - 1);
  }

  /** Its own queries, which are submitted before the mix. */
  default List<Query> watchedQueries(Workload workload) {
    return List.of();
  }

  /** What a recorded run must show. */
  default List<Check> recordedCriteria(Outcome outcome, Figures figures) {
    return criteria(outcome, figures);
  }
}
