package org.highwater.core.early;

import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;

/**
 * The local thresholds and the limits of one query's early notices. Switches keep to them whatever
 * the traffic does, and admission charges for them. None of them affects whether a notice is true.
 * journal/early-notices.md says how they were chosen.
 *
 * @param threshold the least that any key of the query has
 */
public record EarlySettings(double threshold, EarlyBound bound, Envelope envelope) {

  /** Of one query, a switch is told of at most so many watched keys, and as many proven ones. */
  public static final int MAX_WATCHED_KEYS = 32;

  /**
   * For all queries together. Nothing that a switch can do frees these, and measurements' own state
   * may take half of its counters.
   */
  public static final int MAX_COUNTERS = 3 * Budgets.COUNTERS / 8;

  /** Reports of an epoch are sent and taken until so long after its close. */
  public static final int GRACE_MS = 1_000;

  /** What a report takes beside its key: the address family, the credit and the steps. */
  public static final int REPORT_BYTES = 7;

  private static final int STEPS_TO_THRESHOLD = 16;

  /** The part of the threshold that all switches together may hold back of a watched key. */
  private static final double WATCHED_SLACK_PART = 0.03;

  /** Eviction then takes at most a quarter of the threshold from a key, at half of the envelope. */
  private static final int ENTRIES_PER_THRESHOLD = 4;

  public static final int MIN_ENTRIES = 64;
  public static final int MAX_ENTRIES = 1_024;
  private static final int COUNTERS_PER_ENTRY = 2;
  private static final int OWN_COUNTERS = 8;

  /** So many reports of each watched key are allowed for. */
  private static final int REPORTS_WHILE_WATCHED = 8;

  /** They take about 10 ms. */
  private static final int MIN_UPDATES = 250_000;

  private static final int SHORTEST_INTERVAL_MS = 50;

  /** A coordinator spends about 40 µs on a message, so these take under one core in all. */
  private static final int FLEET_MESSAGES_PER_MS = 20;

  /**
   * @param query at the least threshold that it has in the epoch
   */
  public static EarlySettings of(Query query, Envelope envelope) {
    double threshold = Math.max(1, query.threshold().value());
    return new EarlySettings(
        threshold, EarlyBound.of(threshold, query.epsilon(), query.delta()), envelope);
  }

  /** A switch reports at most once in this time, for all queries, and is re-tuned at most once. */
  public static int intervalMs(int switches) {
    return Math.max(SHORTEST_INTERVAL_MS, switches / FLEET_MESSAGES_PER_MS);
  }

  /** The distance between a key's local thresholds. The first lies at random within one step. */
  public double step() {
    return threshold / STEPS_TO_THRESHOLD;
  }

  /** A switch reports a watched key whenever it has grown by this much. */
  public double watchedStep(int switches) {
    return WATCHED_SLACK_PART * threshold / Math.max(1, switches);
  }

  /** The keys that a switch holds. */
  public int entries() {
    return (int)
        Math.clamp(ENTRIES_PER_THRESHOLD * envelope.total() / threshold, MIN_ENTRIES, MAX_ENTRIES);
  }

  public int counters() {
    return countersFor(entries());
  }

  public static int countersFor(int entries) {
    return COUNTERS_PER_ENTRY * entries + 2 * MAX_WATCHED_KEYS + OWN_COUNTERS;
  }

  /** The reports that a switch with so much matching traffic may need in an epoch. */
  public double reports(double traffic) {
    return Math.min(traffic / step(), (double) STEPS_TO_THRESHOLD * entries())
        + REPORTS_WHILE_WATCHED * MAX_WATCHED_KEYS;
  }

  /** The reports that any switch may send in an epoch. */
  public double mostReports() {
    return reports(envelope.busiestSwitch());
  }

  /** After so many updates of its table in an epoch, a switch takes half as many samples. */
  public double updatesBeforeThinning() {
    return Math.max(MIN_UPDATES, envelope.busiestSwitch() / bound.sampleWeight());
  }
}
