package org.highwater.admission.cost;

import static java.util.Objects.requireNonNull;
import static org.highwater.core.plan.Budgets.MAX_FILL_AFTER_EVICTION;

import org.highwater.admission.traffic.FilteredTraffic;
import org.highwater.admission.traffic.RecordWeights;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.bound.TransferRates;

/**
 * What a query on bytes or packets would take on each switch. {@link ErrorBudgetAllocator} says
 * what depth, floor and quantum its credit buys there, and the survey how many keys those leave.
 * The parts below are fitted to the lab's traffic.
 */
final class SumCost {
  /** The survey mixes all switches' keys, and so has more in so many draws than one switch has. */
  private static final double LOCAL_PART = 0.67;

  /** A few rows seldom repeat a key, and so pass for flatter traffic than they were drawn from. */
  private static final double DOUBT_PART = 0.2;

  private static final int ENOUGH_ROWS = 20_000;

  /** Beside a sieve, the table holds this part of the keys that the survey puts above the depth. */
  private static final double HEAVY_PART = 0.7;

  /**
   * And this part of the others that a table alone would hold: those that found their cells full.
   */
  private static final double STUCK_PART = 0.27;

  /** Cells for each of those others. */
  private static final double CELLS_EACH = 1.7;

  /** A cell has so many bits more than it takes to count usual records up to the depth. */
  private static final int FINE_BITS = 3;

  /**
   * A table that overflows is reported early. With fewer records an epoch than this that takes
   * little of the uplink, so such a switch is charged counters in proportion. Not so for broad
   * queries, of which a hundred can fill its uplink.
   */
  private static final double OVERFLOW_FREELY_RECORDS = 200_000;

  /**
   * The parts above hold for a large fleet. A small one's survey mixes fewer switches' keys, and
   * its early reports cost more, so its counters are taken up to twice.
   */
  private static final double SMALL_FLEET = 100;

  private static final double LARGE_FLEET = 2_000;

  /** The part of that margin for a query that matches little, which is costed high already. */
  private static final double MIN_MARGIN = 0.2;

  /** What a broad query is charged at least, margin included. */
  private static final double BROAD_PART = 1.25;

  /**
   * In a fleet this large, a switch whose sums would crowd the close reports those that it rounds
   * at random in advance, and at most the part below is left.
   */
  private static final int ADVANCING_FLEET = 400;

  private static final double LEFT_BY_ADVANCE = 0.75;

  private static final double COUNT_BYTES = 1.3;

  private final ErrorBudgetAllocator allowance;
  private final FilteredTraffic matching;
  private final double growth;
  private final double wholeGrowth;
  private final boolean orLess;
  private final double total;
  private final double price;
  private final double gate;
  private final double localPart;
  private final double margin;

  /** 1 for a query that matches all the traffic. */
  private final double breadth;

  private final TransferRates lending;

  /**
   * @param growth how many times the surveyed matching traffic to assume
   * @param wholeGrowth the same for all other traffic
   * @param orLess whether to give the highest cost of that traffic or any less
   */
  SumCost(
      ErrorBudgetAllocator allowance,
      FilteredTraffic matching,
      double growth,
      double wholeGrowth,
      boolean orLess) {
    this.orLess = orLess;
    this.allowance = allowance;
    this.matching = matching;
    this.growth = growth;
    this.wholeGrowth = wholeGrowth;
    total = matching.total * growth;
    // A larger share of the total is cheaper, so the rest of the traffic is not taken to follow.
    double wholeTotal = Math.max(total, matching.wholeTotal * wholeGrowth);
    double threshold = allowance.thresholdAtLeast(total, wholeTotal);
    price = allowance.variancePrice(allowance.surviving(threshold, matching.survey.switches()));
    gate = allowance.recordThreshold(threshold);
    double doubt = 1 - Math.min(1, (double) matching.rows / ENOUGH_ROWS);
    localPart = LOCAL_PART * (1 - DOUBT_PART * doubt);
    double fleet = Math.max(SMALL_FLEET, Math.min(LARGE_FLEET, matching.survey.switches()));
    double small = Math.log(LARGE_FLEET / fleet) / Math.log(LARGE_FLEET / SMALL_FLEET);
    breadth = Math.min(1, Math.sqrt(matching.total / Math.max(1, matching.wholeTotal)));
    margin = 1 + small * (MIN_MARGIN + (1 - MIN_MARGIN) * breadth);
    lending =
        allowance.takesTransfers() ? matching.survey.lending(wholeGrowth) : TransferRates.NONE;
  }

  void addTo(SwitchLoads load, int enrolled) {
    for (int at : load.costed) {
      if (matching.mass[at] > 0) {
        addAt(at, load, enrolled);
      }
    }
  }

  private void addAt(int at, SwitchLoads load, int enrolled) {
    double mass = matching.mass[at] * growth;
    double records = matching.draws[at] * growth;
    double switchRecords = matching.survey.records[at] * wholeGrowth;
    boolean light = switchRecords < TransferRates.LIGHT_RECORDS;
    double whole = Math.max(mass, requireNonNull(matching.whole)[at] * wholeGrowth);
    double credit = allowance.errorBudget(mass, whole, total, enrolled);
    credit *= light ? lending.donorKeeps() : lending.recipientGets();
    double present = Math.min(matching.keys.keysIn(records), records * matching.keysARecord(at));
    double depth = ErrorBudgetAllocator.slackFor(ErrorBudgetAllocator.EVICTION_PART * credit);
    double floor =
        ErrorBudgetAllocator.evictionThresholdFor(
            ErrorBudgetAllocator.EVICTION_PART * credit, price);

    double entries;
    double cells = 0;
    if (floor > ErrorBudgetAllocator.BREAK_EVEN_UNDERCOUNTS * depth) {
      entries = Math.min(present, keysAt(mass, floor));
    } else {
      double heavy = Math.min(present, matching.keys.keysAbove(depth / mass));
      double others = Math.min(present, keysAt(mass, depth));
      entries = Math.min(present, HEAVY_PART * heavy + STUCK_PART * others);
      double usual = Math.max(gate, mass / records);
      int bits = Math.min(16, Math.max(4, Math.getExponent(depth / usual)) + FINE_BITS);
      cells = CELLS_EACH * others * bits / Long.SIZE;
    }
    entries = Math.min(present, margin * entries);
    double overflowing = Math.min(1, switchRecords / OVERFLOW_FREELY_RECORDS);
    double unswept = Math.min(present, unsweptKeys(at, mass, depth, floor));
    load.counters[at] =
        Math.max(
            Math.min(present, (entries + margin * cells) / MAX_FILL_AFTER_EVICTION)
                * Math.max(overflowing, Math.min(1, BROAD_PART * breadth / margin)),
            unswept * Math.max(overflowing, breadth));

    // A light switch has most of its credit left for one coarse rounding at the close.
    double quantum = ErrorBudgetAllocator.randomQuantum(credit, price);
    double rounded = Math.min(present, keysAt(mass, quantum));
    double reports = quantum > 1.5 * depth ? rounded + overflowing * (entries - rounded) : entries;
    reports = Math.max(reports, Math.min(unswept, unsweptKeys(at, mass, depth, quantum)));
    double summaries = Math.min(1, records);
    load.uplinkBytes[at] =
        reports * (matching.keyBytes + COUNT_BYTES) + CostModel.SUMMARY_BYTES * summaries;
    boolean inAdvance = enrolled >= ADVANCING_FLEET && quantum > 1.5 * depth;
    load.closingBytes[at] = load.uplinkBytes[at] * (inAdvance ? LEFT_BY_ADVANCE : 1);
    load.mergeReports += (reports + summaries) * matching.multiplicity[at];
  }

  /**
   * The keys held at the most expensive traffic inside the envelope. The depth falls with a
   * switch's traffic, and once single records outweigh it, nothing can be swept. See {@link
   * RecordWeights}.
   *
   * @param step of random sampling at the envelope, which helps where it is coarser than the depth
   */
  private double unsweptKeys(int at, double mass, double depth, double step) {
    RecordWeights weights = matching.weights;
    double fall = orLess ? Math.min(1, requireNonNull(weights).worstThreshold(depth) / depth) : 1;
    double factor =
        orLess
            ? requireNonNull(weights).highestFactor(depth)
            : requireNonNull(weights).factor(depth);
    // The step of an absolute threshold falls only as the root of the traffic.
    double steps = mass / step * (allowance.isAbsolute() ? Math.sqrt(fall) : 1);
    double records = Math.min(steps, mass / depth * factor);
    double keys = matching.keys.keysIn(records);
    // Where keys never repeat across the network, they do not repeat at one switch either.
    double unrepeated = records > 0 ? keys / records : 0;
    keys *= LOCAL_PART + (1 - LOCAL_PART) * Math.pow(unrepeated, 4);
    return Math.min(keys, records * matching.keysARecord(at));
  }

  /** The keys that are left by sampling the mass with this step. */
  private double keysAt(double mass, double step) {
    return localPart * matching.keys.keysIn(mass / step);
  }
}
