package org.highwater.admission.cost;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.admission.traffic.TrafficSnapshot;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Query;

/**
 * What a query takes of each switch's processor. A switch that runs out falls behind and drops out
 * of every answer, so this only has to catch links that are near that. The costs are in nanoseconds
 * on a busy 32-core AMD EPYC VM; journal/packet-path.md holds them against a switch.
 *
 * <p>A switch's threads share the selecting, and the counting of <em>plain</em> sums, which have no
 * filter. The rest is <em>serial</em>: only the switch's own thread can do it.
 */
public final class CpuCost {
  /** Selecting: reading a record, and looking up all of its fields. */
  private static final double READ_RECORD = 45;

  private static final double TRY_FILTER = 0.08;
  private static final double OFFER_RECORD = 2;
  private static final double HASH_PAIR = 3;

  /** In a large prefix list, for a mix of both families. */
  private static final double LOOK_UP_LABEL = 25;

  private static final double HASH_WIDE_PAIR = 12;

  /** A plain sum: its part of a record's draw, and one update. */
  private static final double GATE_RECORD = 0.2;

  private static final double UPDATE_PLAIN = 19;

  /** Serial: a record's totals and samples. */
  private static final double TAKE_RECORD = 12;

  private static final double UPDATE_TABLE = 30;
  private static final double LOOK_UP_PAIR = 25;
  private static final double REPORT_PAIR = 250;

  /**
   * With helpers all work takes so much longer: records move between the cores' caches, and the
   * threads slow each other down. It is 1.45 where the machine's other cores are idle and 2.1 where
   * they are busy, and that was too little on a VM whose host was busy too.
   */
  private static final double SHARING = 2.6;

  /** The same for serial work, which waits for no other thread. */
  private static final double SERIAL_SHARING = 2.1;

  /** Gates are open for this part of an epoch, and then follow the traffic so far. */
  private static final double UNGATED_PART = 0.06;

  private static final double TIMES_FINAL_GATE = 4;

  /**
   * An absolute threshold's gate is known from the epoch's start, but is rounded down to a step.
   */
  private static final double GATE_STEP = 1.2;

  /**
   * A sum that would make more table updates than this in an epoch, at any switch, samples
   * coarsely. They take about 1% of a core.
   */
  private static final double COARSE_FROM_UPDATES = 2e6;

  private CpuCost() {}

  /**
   * Decides whether a sum {@linkplain Envelope#samplesCoarsely samples coarsely}. Those that cost a
   * fast link most of its processor hold few counters, so they can afford to.
   */
  public static Envelope chooseSampling(Query query, Envelope envelope, FilteredTraffic matching) {
    if (query.measure().isDistinct()) {
      return envelope;
    }
    double threshold = finalGate(query, envelope, matching);
    for (int at : matching.survey.places) {
      if (measuredRecords(matching.survey, at) > COARSE_FROM_UPDATES
          && updates(query, matching, at, threshold) > COARSE_FROM_UPDATES) {
        return envelope.withCoarseSampling(true);
      }
    }
    return envelope;
  }

  /** What switches do with no query at all. */
  static void addReading(SwitchLoads load, TrafficSnapshot survey) {
    for (int at : survey.places) {
      double records = measuredRecords(survey, at);
      book(load, at, survey.helpers[at], READ_RECORD * records, TAKE_RECORD * records);
    }
  }

  private static void book(
      SwitchLoads load, int at, int helpers, double sharedNs, double serialNs) {
    double allNs = (helpers > 0 ? SHARING : 1) * (sharedNs + serialNs);
    load.processorMicros[at] += allNs / (helpers + 1) / 1e3;
    load.serialMicros[at] += (helpers > 0 ? SERIAL_SHARING : 1) * serialNs / 1e3;
  }

  /**
   * What it takes to find so many labels of every record. A switch finds each address's label in
   * each list once, however many queries use it.
   */
  public static SwitchLoads ofLabels(TrafficSnapshot survey, int labels) {
    SwitchLoads load = new SwitchLoads(survey);
    for (int at : survey.places) {
      book(load, at, survey.helpers[at], labels * LOOK_UP_LABEL * measuredRecords(survey, at), 0);
    }
    return load;
  }

  /** The labels that these queries need of every record. */
  static Set<KeyPart> labelsOf(Stream<Query> queries) {
    return queries
        .flatMap(query -> query.effectiveFilter().lists().stream())
        .map(ListCondition::part)
        .collect(Collectors.toSet());
  }

  /** A pair's labels are looked up again as it is hashed. */
  private static double ofHashing(Query query) {
    List<KeyPart> parts =
        Stream.concat(query.key().stream(), query.measure().items().stream()).toList();
    return parts.stream().allMatch(KeyPart::isInHeader)
        ? HASH_PAIR
        : HASH_WIDE_PAIR + LOOK_UP_LABEL * parts.stream().filter(KeyPart::isLabel).count();
  }

  /** A load that is only expected has no records to time. */
  private static double measuredRecords(TrafficSnapshot survey, int at) {
    return survey.newest[at] == null ? 0 : survey.records[at];
  }

  /**
   * @param probability of sampling a pair, for a distinct count
   */
  static void add(
      SwitchLoads load,
      Query query,
      Envelope envelope,
      FilteredTraffic matching,
      double probability) {
    TrafficSnapshot survey = matching.survey;
    boolean distinct = query.measure().isDistinct();
    boolean filtered = !query.effectiveFilter().onAnyDevice().equals(Filter.ALL);
    boolean plain = !distinct && !filtered && query.key().stream().allMatch(KeyPart::isInHeader);
    double hashing = distinct ? ofHashing(query) : 0;
    double gate = distinct ? 1 : finalGate(query, envelope, matching);
    for (int at : load.costed) {
      double all = matching.draws[at] > 0 ? measuredRecords(survey, at) : 0;
      double records =
          matchingRecords(matching, at, distinct ? survey.flows[at] : survey.records[at]);
      double selecting = filtered ? TRY_FILTER * all : 0;
      int helpers = survey.helpers[at];
      if (distinct) {
        double serial =
            probability
                * (LOOK_UP_PAIR * records + REPORT_PAIR * Math.min(matching.mass[at], records));
        book(load, at, helpers, selecting + hashing * records, serial);
        continue;
      }
      double updates = updates(query, matching, at, gate);
      if (plain) {
        book(load, at, helpers, GATE_RECORD * records + UPDATE_PLAIN * updates, 0);
      } else {
        book(load, at, helpers, selecting + OFFER_RECORD * records, UPDATE_TABLE * updates);
      }
    }
  }

  /**
   * @param population what the filter's matches were drawn from: the switch's flows or records
   */
  private static double matchingRecords(FilteredTraffic matching, int at, double population) {
    return measuredRecords(matching.survey, at)
        * Math.min(1, matching.draws[at] / Math.max(1, population));
  }

  /** The table updates that a sum makes in an epoch, given its last sampling threshold. */
  private static double updates(Query query, FilteredTraffic matching, int at, double threshold) {
    double records = matchingRecords(matching, at, matching.survey.records[at]);
    double passing = matching.mass[at] / threshold;
    return query.threshold().isShare()
        ? updates(records, passing, matching.mass[at] / matching.total)
        : Math.min(records, GATE_STEP * passing);
  }

  /**
   * Until it hears of the network, a switch raises its gates by its own traffic.
   *
   * @param passing the records that the final gate would pass
   * @param ownPart of the network's matching traffic
   */
  private static double updates(double records, double passing, double ownPart) {
    double early = UNGATED_PART * records;
    double open = ownPart > 0 ? passing / ownPart : early;
    if (open > 0 && open < early) {
      early = open * (1 + Math.log(early / open));
    }
    return Math.min(records, early + TIMES_FINAL_GATE * passing);
  }

  private static double finalGate(Query query, Envelope envelope, FilteredTraffic matching) {
    ErrorBudgetAllocator allowance = new ErrorBudgetAllocator(query, envelope);
    return Math.max(
        1,
        allowance.recordThreshold(allowance.thresholdAtLeast(matching.total, matching.wholeTotal)));
  }
}
