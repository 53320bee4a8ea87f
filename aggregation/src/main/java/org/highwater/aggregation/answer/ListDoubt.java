package org.highwater.aggregation.answer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.list.ListChange;
import org.highwater.core.plan.ListReading;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.wire.frame.EpochTrailer;

/**
 * How far a key's value can be out, because some switches labelled addresses by older versions of
 * prefix lists. Nothing shows how much of their traffic had an address that has changed, so it may
 * be all of it.
 *
 * @param missed the most that a key lacks
 * @param misplaced the most that a key has and should not
 * @param mayLack by a key with its labels' numbers, whether the first applies to it
 * @param mayExceed whether the second does
 */
public record ListDoubt(
    double missed,
    double misplaced,
    Predicate<List<Object>> mayLack,
    Predicate<List<Object>> mayExceed) {

  /** For every key alike. */
  public ListDoubt(double missed, double misplaced) {
    this(missed, misplaced, _ -> true, _ -> true);
  }

  static ListDoubt of(PlannedQuery planned, ListReading reading, List<Contributor> switches) {
    double traffic =
        switches.stream().mapToDouble(each -> mostTraffic(planned.query(), each.seal())).sum();
    List<Predicate<List<Object>>> gains = changes(planned.measurement(), reading, true);
    List<Predicate<List<Object>>> losses = changes(planned.measurement(), reading, false);
    return new ListDoubt(
        gains.isEmpty() ? 0 : traffic,
        losses.isEmpty() ? 0 : traffic,
        key -> gains.stream().anyMatch(each -> each.test(key)),
        key -> losses.stream().anyMatch(each -> each.test(key)));
  }

  /** Whether some address passes the filter by only one of the versions. */
  static boolean changesWhatMatches(Filter filter, ListReading reading) {
    for (ListCondition condition : filter.listsRead()) {
      ListReading.Older older = reading.older().get(condition.list());
      Predicate<String> passes = label -> passes(filter, condition.part(), label);
      if (older != null
          && older.change().moves().stream()
              .anyMatch(move -> passes.test(move.from()) != passes.test(move.to()))) {
        return true;
      }
    }
    return false;
  }

  /** For each way in which keys have gained addresses, or lost them, the keys that it affects. */
  private static List<Predicate<List<Object>>> changes(
      Measurement measurement, ListReading reading, boolean gains) {
    List<Predicate<List<Object>>> ways = new ArrayList<>();
    // Each label of the key or of the items has a condition in the measurement's filter.
    for (ListCondition condition : measurement.filter().listsRead()) {
      ListReading.Older older = reading.older().get(condition.list());
      if (older == null) {
        continue;
      }
      ListChange change = older.change();
      KeyPart part = condition.part();
      int inKey = measurement.key().indexOf(part);
      boolean labelCounts = inKey >= 0 || measurement.measure().items().contains(part);
      Predicate<String> passes = label -> passes(measurement.filter(), part, label);
      boolean matters =
          change.moves().stream()
              .anyMatch(
                  move ->
                      passes.test(gains ? move.to() : move.from())
                          && (labelCounts || !passes.test(gains ? move.from() : move.to())));
      if (matters) {
        IntPredicate hasChanged = gains ? change::hasGrown : change::hasShrunk;
        ways.add(key -> inKey < 0 || hasChanged.test((Integer) key.get(inKey)));
      }
    }
    return ways;
  }

  /** Whether the filter's conditions on this part let an address with this label through. */
  private static boolean passes(Filter filter, KeyPart part, String label) {
    Predicate<ListCondition> isOfPart = each -> each.part().equals(part);
    Predicate<ListCondition> holds =
        each -> !label.isEmpty() && (each.labels().isEmpty() || each.labels().contains(label));
    return filter.lists().stream().filter(isOfPart).allMatch(holds)
        && filter.not().lists().stream().filter(isOfPart).noneMatch(holds);
  }

  /** A packet adds at most one item to a distinct count. */
  private static double mostTraffic(Query query, EpochTrailer seal) {
    InputSampling sampling = seal.sampling();
    double lost = (double) sampling.lostPackets();
    InputLoss.Amount most =
        sampling.mostBehind(
            new InputLoss.Amount(
                (long) (seal.packets() + lost),
                (long) (seal.bytes() + lost * sampling.largestPacketBytes())));
    return (double) (query.measure().kind() == Measure.Kind.BYTES ? most.bytes() : most.packets());
  }
}
