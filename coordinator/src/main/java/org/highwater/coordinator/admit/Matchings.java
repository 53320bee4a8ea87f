package org.highwater.coordinator.admit;

import java.util.LinkedHashMap;
import java.util.Map;
import org.highwater.core.plan.Measurement;

/**
 * The last few measurements' views of one survey. A query is costed when it is assessed and again
 * moments later when the plan has it, but all of a plan's views would be too large to keep.
 */
final class Matchings {
  private static final int KEPT = 32;

  final Survey survey;

  private final Map<Measurement, Matching> recent =
      new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Measurement, Matching> eldest) {
          return size() > KEPT;
        }
      };

  Matchings(Survey survey) {
    this.survey = survey;
  }

  Matching of(Measurement measurement) {
    Measurement shape =
        new Measurement(0, measurement.filter(), measurement.key(), measurement.measure(), false);
    synchronized (recent) {
      Matching known = recent.get(shape);
      if (known != null) {
        return known;
      }
    }
    Matching matching = new Matching(survey, shape);
    synchronized (recent) {
      recent.put(shape, matching);
    }
    return matching;
  }
}
