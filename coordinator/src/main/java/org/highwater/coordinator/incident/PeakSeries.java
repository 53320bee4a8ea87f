package org.highwater.coordinator.incident;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.highwater.state.message.Amount;
import org.highwater.state.message.Incident;
import org.highwater.state.message.IncidentSeries;

/** Keeps an incident's traffic over time in a bounded size, by halving the resolution. */
final class PeakSeries {
  /** Ten minutes of single epochs, and about three pixels each on a phone. */
  static final int MAX_VALUES = 120;

  private PeakSeries() {}

  /** For peaks that were measured on only a part of what has become the target. */
  static void dropUpperBounds(Incident.Builder incident, LongPredicate ofEpochs) {
    for (int i = 0; i < incident.getSeriesCount(); i++) {
      IncidentSeries series = incident.getSeries(i);
      if (ofEpochs.test(series.getPeak().getEpoch())) {
        incident.setSeries(
            i, series.toBuilder().setPeak(series.getPeak().toBuilder().setPartial(true)));
      }
    }
  }

  /** Only maxima are kept, so the epochs may come in any order and any number of times. */
  static IncidentSeries add(IncidentSeries.Builder series, Amount amount) {
    if (amount.getEstimate() > series.getPeak().getEstimate()) {
      series.setPeak(amount);
    }
    int bits = series.getStepBits();
    NavigableMap<Long, Float> byEpoch = new TreeMap<>();
    for (int i = 0; i < series.getValuesCount(); i++) {
      byEpoch.put((series.getFirstStep() + i) << bits, series.getValues(i));
    }
    byEpoch.merge(amount.getEpoch(), (float) amount.getEstimate(), Math::max);
    while ((byEpoch.lastKey() >> bits) - (byEpoch.firstKey() >> bits) >= MAX_VALUES) {
      bits++;
    }
    series.setStepBits(bits).setFirstStep(byEpoch.firstKey() >> bits).clearValues();
    for (Map.Entry<Long, Float> point : byEpoch.entrySet()) {
      int i = (int) ((point.getKey() >> bits) - series.getFirstStep());
      while (series.getValuesCount() <= i) {
        series.addValues(0);
      }
      series.setValues(i, Math.max(series.getValues(i), point.getValue()));
    }
    return series.build();
  }
}
