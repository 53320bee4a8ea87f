package org.highwater.admission.cost;

import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.core.early.EarlySettings;

/**
 * What early notices add to a query's cost: the limits that {@link EarlySettings} gives a switch.
 */
final class EarlyCost {

  /**
   * Every coordinator puts an early report into a hash table, where one sorts an ordinary report.
   */
  private static final double TIMES_ORDINARY_REPORT = 10;

  private EarlyCost() {}

  /**
   * @param growth how many times the snapshot's matching traffic to assume
   */
  static SwitchLoads of(
      EarlySettings settings, FilteredTraffic matching, double growth, int[] places) {
    SwitchLoads load = new SwitchLoads(matching.mass.length, places);
    load.fixedCounters = settings.counters();
    load.mergeReports = TIMES_ORDINARY_REPORT * growth * matching.total / settings.step();
    for (int at : places) {
      load.uplinkBytes[at] =
          settings.reports(growth * matching.mass[at])
              * (matching.keyBytes + EarlySettings.REPORT_BYTES);
    }
    CpuCost.addEarly(load, matching, settings.bound().sampleWeight(), growth);
    return load;
  }
}
