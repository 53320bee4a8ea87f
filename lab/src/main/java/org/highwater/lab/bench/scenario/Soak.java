package org.highwater.lab.bench.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.bench.score.Quantiles;
import org.highwater.lab.traffic.Profile;

/**
 * An hour of churn with a short retention. The last quarter is compared with the second, by which
 * time caches, heaps and the retained answers have had their growth.
 */
final class Soak implements Scenario {
  /** Growth beyond this factor counts as a leak. Chosen by judgement. */
  private static final double MAX_GROWTH = 1.25;

  @Override
  public Defaults defaults() {
    return new Defaults(Profile.WIDE, 720, 2, 120);
  }

  @Override
  public List<Check> criteria(Outcome outcome, Figures figures) {
    List<Figures.Epoch> series = figures.series();
    List<Check> checks = new ArrayList<>(new Standard().criteria(outcome, figures));
    checks.add(
        flat(
            "coordinator memory",
            "MB",
            series,
            e -> e.usage().coordinatorResidentBytes() / 0x1p20));
    checks.add(flat("disk", "MB", series, e -> e.usage().coordinatorDiskBytes() / 0x1p20));
    checks.add(flat("wait", "ms", series, e -> e.readMs().max()));
    if (!Double.isNaN(figures.usage().switchProcessResidentBytes())) {
      checks.add(
          flat(
              "switch memory", "MB", series, e -> e.usage().switchProcessResidentBytes() / 0x1p20));
    }
    return checks;
  }

  private static Check flat(
      String what, String unit, List<Figures.Epoch> series, ToDoubleFunction<Figures.Epoch> value) {
    int quarter = series.size() / 4;
    double early = median(series.subList(quarter, 2 * quarter), value);
    double late = median(series.subList(series.size() - quarter, series.size()), value);
    return Check.of(
        what + " stays flat",
        late <= MAX_GROWTH * early,
        "a median of %,.0f %s in the second quarter, and %,.0f in the last",
        early,
        unit,
        late);
  }

  private static double median(List<Figures.Epoch> epochs, ToDoubleFunction<Figures.Epoch> value) {
    return Quantiles.of(epochs.stream().mapToDouble(value)).p50();
  }
}
