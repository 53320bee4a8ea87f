package org.highwater.lab.firstmessage;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.aggregation.rows.MeasurementRows;
import org.highwater.aggregation.sketch.Sketch;
import org.highwater.core.answer.Answer;
import org.highwater.core.bound.Bound;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.PlannedQuery;

/**
 * Answers the queries of one measurement from first messages. It throws if a range does not hold
 * the key's exact observation, or if those observations disagree with the product's answers.
 */
final class MeasurementTrial {
  /** The product's partitions have about so many words, and a sketch each. */
  private static final int PARTITION_WORDS = 1 << 20;

  /** The bytes of all aggregators' messages, and the processor time of each step on them. */
  record Cost(long sumBytes, long couponBytes, long sketchBytes, long countNanos, long addNanos) {
    static final Cost NONE = new Cost(0, 0, 0, 0, 0);

    Cost plus(Cost other) {
      return new Cost(
          sumBytes + other.sumBytes,
          couponBytes + other.couponBytes,
          sketchBytes + other.sketchBytes,
          countNanos + other.countNanos,
          addNanos + other.addNanos);
    }
  }

  /**
   * One query's answer.
   *
   * @param headroom {@link RangeListing#headroom} as a part of the cutoff
   * @param isAssured whether the floors are within that
   */
  record Outcome(
      PlannedQuery planned, double byFloors, double bySketch, double headroom, boolean isAssured) {
    double epsilon(boolean usesSketch) {
      return usesSketch ? bySketch : byFloors;
    }

    boolean isOk(boolean usesSketch) {
      return epsilon(usesSketch) <= planned.query().epsilon();
    }
  }

  record Result(List<Outcome> outcomes, Cost cost, long checkedKeys) {}

  private record Exchange(KeyRanges ranges, Cost cost) {}

  private interface Choice {
    IntPredicate bucketsOf(int aggregator);
  }

  private final List<Aggregator.Scan> scans;
  private final MeasurementRows rows;
  private final ErrorSummary declared = new ErrorSummary();
  private final List<Question> questions;
  private final long cutoff;
  private final int size;
  private final List<long[]> sketches;
  private final KeyRanges exact;

  /**
   * @param queries all of one measurement
   * @param merged the product's answers, by query
   */
  MeasurementTrial(
      List<PlannedQuery> queries,
      List<Aggregator> aggregators,
      AnswerBuilder.Basis basis,
      Map<Long, Answer> merged) {
    scans = aggregators.stream().map(each -> each.scan(queries.getFirst().measurement())).toList();
    rows = scans.getFirst().rows;
    scans.forEach(scan -> declared.add(scan.declared));
    questions =
        queries.stream()
            .map(
                query ->
                    AnswerBuilder.ask(new AnswerBuilder.Wanted(query, 0, null), basis, declared))
            .toList();
    cutoff =
        questions.stream().filter(Question::needsKeys).mapToLong(Question::cutoff).min().orElse(1);
    long words = scans.stream().mapToLong(scan -> scan.rows.words()).sum();
    double pairs = scans.stream().mapToDouble(scan -> scan.rows.declared().unsampledPairs()).sum();
    int partitions = Integer.highestOneBit((int) Math.max(1, words / PARTITION_WORDS));
    size =
        partitions
            * Sketch.sizeFor(declared.countedMass(pairs) / partitions, cutoff, words / partitions);
    sketches = scans.stream().map(scan -> scan.sketch(size)).toList();
    exact = exchange(_ -> _ -> true, new long[scans.size()]).ranges();
    Map<List<Object>, Long> observed = new HashMap<>();
    exact
        .keys
        .top(cutoff / 2, Integer.MAX_VALUE)
        .keys()
        .forEach(k -> observed.put(k.key(), k.value()));
    questions.forEach(
        each -> check(each, requireNonNull(merged.get(each.wanted().query().number())), observed));
  }

  /** Whether some aggregator counts at a lower level than the merge, so with too high a floor. */
  boolean hasSeveralLevels() {
    return scans.stream().anyMatch(scan -> scan.declared.level() != declared.level());
  }

  /** What the exact round costs in this code, which is slower than the product's. */
  Cost ofExactRound() {
    return exchange(
            _ -> bucket -> sketches.stream().mapToLong(each -> each[bucket]).sum() >= cutoff,
            new long[scans.size()])
        .cost();
  }

  /**
   * @param part of the measurement's lowest threshold, to which the floors add up
   */
  Result withFloors(double part) {
    long[] floors = scans.stream().mapToLong(scan -> (long) (part * leastPart(scan))).toArray();
    Exchange sent = exchange(from -> bucket -> sketches.get(from)[bucket] > floors[from], floors);
    KeyRanges ranges = sent.ranges();
    checkRanges(ranges);
    List<Outcome> outcomes = new ArrayList<>();
    for (Question question : questions) {
      PlannedQuery query = question.wanted().query();
      if (!question.needsKeys()) {
        outcomes.add(new Outcome(query, question.epsilon(), question.epsilon(), 1, true));
        continue;
      }
      RangeListing listing = listingOf(question);
      long headroom = headroomOf(question);
      outcomes.add(
          new Outcome(
              query,
              listing.epsilon(all(ranges, false), ranges.unsent()),
              listing.epsilon(all(ranges, true), ranges.unsent()),
              (double) headroom / (double) question.cutoff(),
              ranges.widest() <= headroom));
    }
    return new Result(outcomes, sent.cost(), exact.keys.size());
  }

  /**
   * With the highest floors that every query has headroom for. That follows from this epoch's
   * declarations, which a real aggregator would have to guess.
   */
  Result withAssuredFloors(double highest) {
    double headroom = Double.POSITIVE_INFINITY;
    for (Question each : questions.stream().filter(Question::needsKeys).toList()) {
      headroom = Math.min(headroom, (double) headroomOf(each));
    }
    var parts = scans.stream().mapToDouble(this::leastPart).summaryStatistics();
    double widest =
        (parts.getSum() - parts.getMin()) * (rows.sampling == PairSampling.LOSSY ? 2 : 1);
    return withFloors(Math.clamp(headroom / Math.max(1, widest), 0, highest));
  }

  private static RangeListing listingOf(Question question) {
    return new RangeListing(
        requireNonNull(question.bound()), question.threshold().stated(), question.cutoff());
  }

  private static long headroomOf(Question question) {
    return listingOf(question).headroom(question.wanted().query().query().epsilon());
  }

  private double leastPart(Aggregator.Scan scan) {
    return questions.stream()
        .mapToDouble(each -> scan.partOfThreshold(each.wanted().query().query()))
        .min()
        .orElseThrow();
  }

  private static List<KeyRanges.Range> all(KeyRanges ranges, boolean usesSketch) {
    return IntStream.range(0, ranges.keys.size()).mapToObj(k -> ranges.of(k, usesSketch)).toList();
  }

  private Exchange exchange(Choice choice, long[] floors) {
    List<FirstMessage> messages = new ArrayList<>();
    long countNanos = 0;
    for (int from = 0; from < scans.size(); from++) {
      BitSet chosen = new BitSet(size);
      IntStream.range(0, size).filter(choice.bucketsOf(from)).forEach(chosen::set);
      long began = nanos();
      messages.add(scans.get(from).count(size, chosen).write(floors[from], sketches.get(from)));
      countNanos += nanos() - began;
    }
    long began = nanos();
    var ranges = new KeyRanges(messages, rows.layout, rows.sampling, rows.cutAt(declared.level()));
    long addNanos = nanos() - began;
    long bytes = messages.stream().mapToLong(each -> each.bytesOfKeys(rows.sampling)).sum();
    long ofCoupons = rows.sampling == null ? 0 : bytes;
    return new Exchange(
        ranges,
        new Cost(bytes - ofCoupons, ofCoupons, (long) size * scans.size(), countNanos, addNanos));
  }

  private static long nanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** The ranges by the sketch lie inside those by the floors, so only they are checked. */
  private void checkRanges(KeyRanges ranges) {
    var unsent = new KeyRanges.Range(0, 0, ranges.unsent());
    for (int key = 0; key < exact.keys.size(); key++) {
      int found = ranges.keys.find(exact.keys, key);
      KeyRanges.Range range = found < 0 ? unsent : ranges.of(found, true);
      long observed = exact.keys.sum(key);
      if (observed < range.least() || observed > range.most()) {
        throw new IllegalStateException(exact.keys.key(key) + " has " + observed + ": " + range);
      }
    }
  }

  /** Behind a lossy filter the two draw different coins, so their intervals need only meet. */
  private void check(Question question, Answer merged, Map<List<Object>, Long> observed) {
    for (Answer.ListedKey key : merged.keys()) {
      Bound bound = requireNonNull(question.bound());
      long own = observed.getOrDefault(key.key(), 0L);
      boolean agrees =
          rows.sampling == PairSampling.LOSSY
              ? bound.lower(own) <= key.upper() && key.lower() <= bound.upper(own)
              : Math.abs(Math.min(question.most(), bound.upper(own)) / key.upper() - 1) < 1e-9;
      if (!agrees) {
        throw new IllegalStateException("the merge lists " + key + ", which has " + own + " here");
      }
    }
  }
}
