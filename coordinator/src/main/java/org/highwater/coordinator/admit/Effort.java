package org.highwater.coordinator.admit;

import org.highwater.core.bound.SumAllowance;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;

/**
 * What a query takes of each switch's core. A switch that runs out falls behind and drops out of
 * every answer, so this only has to catch links that are near that. The costs are rough ones, from
 * the packet path's benchmark on a recent server core, in nanoseconds.
 */
final class Effort {
  private static final double READ_RECORD = 50;
  private static final double TRY_FILTER = 0.5;
  private static final double OFFER_RECORD = 4;
  private static final double UPDATE_TABLE = 45;
  private static final double LOOK_UP_PAIR = 12;
  private static final double REPORT_PAIR = 100;

  /** Gates are open for this part of an epoch, and then follow the traffic so far. */
  private static final double UNGATED_PART = 0.06;

  private static final double TIMES_FINAL_GATE = 4;

  private Effort() {}

  /** In microseconds an epoch, with no query at all. */
  static double ofReading(Survey survey, int at) {
    return READ_RECORD * measuredRecords(survey, at) / 1e3;
  }

  /** A load that is only expected has no records to time. */
  private static double measuredRecords(Survey survey, int at) {
    return survey.newest[at] == null ? 0 : survey.records[at];
  }

  /**
   * @param probability of sampling a pair, for a distinct count
   */
  static void add(
      Load load, Query query, Envelope envelope, Matching matching, double probability) {
    Survey survey = matching.survey;
    boolean distinct = query.measure().isDistinct();
    double filtering = query.filter().equals(Filter.ALL) ? 0 : TRY_FILTER;
    double gate = distinct ? 1 : finalGate(query, envelope, matching);
    for (int at : load.costed) {
      double all = measuredRecords(survey, at);
      double population = distinct ? survey.flows[at] : survey.records[at];
      double records = all * Math.min(1, matching.draws[at] / Math.max(1, population));
      double mass = Math.min(matching.mass[at], distinct ? records : Double.MAX_VALUE);
      double counting =
          distinct
              ? probability * (LOOK_UP_PAIR * records + REPORT_PAIR * mass)
              : UPDATE_TABLE
                  * Math.min(records, UNGATED_PART * records + TIMES_FINAL_GATE * mass / gate);
      load.processorMicros[at] = (filtering * all + OFFER_RECORD * records + counting) / 1e3;
    }
  }

  private static double finalGate(Query query, Envelope envelope, Matching matching) {
    SumAllowance allowance = new SumAllowance(query, envelope);
    return Math.max(
        1, allowance.gate(allowance.thresholdAtLeast(matching.total, matching.wholeTotal)));
  }
}
