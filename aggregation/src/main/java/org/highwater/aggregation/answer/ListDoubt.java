package org.highwater.aggregation.answer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.list.ListChange;
import org.highwater.core.list.PrefixList;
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
      if (older == null) {
        continue;
      }
      Passing passing = Passing.of(filter, condition.part(), older);
      if (passing.differsForAKeptLabel()
          || older.change().moves().stream()
              .anyMatch(move -> passing.before(move) != passing.after(move))) {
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
      Passing passing = Passing.of(measurement.filter(), part, older);
      Predicate<ListChange.Move> counted = gains ? passing::after : passing::before;
      Predicate<ListChange.Move> countedByTheOther = gains ? passing::before : passing::after;
      if (passing.differsForAKeptLabel()) {
        ways.add(_ -> true);
      } else if (change.moves().stream()
          .anyMatch(move -> counted.test(move) && (labelCounts || !countedByTheOther.test(move)))) {
        IntPredicate hasChanged = gains ? change::hasGrown : change::hasShrunk;
        ways.add(key -> inKey < 0 || hasChanged.test((Integer) key.get(inKey)));
      }
    }
    return ways;
  }

  /**
   * The labels that a filter's conditions on one part let through, by each of two versions.
   *
   * @param differsForAKeptLabel which happens when one that looks alike comes or goes
   */
  private record Passing(
      Predicate<String> used, Predicate<String> inForce, boolean differsForAKeptLabel) {
    static Passing of(Filter filter, KeyPart part, ListReading.Older older) {
      PrefixList earlier = requireNonNull(older.used().content());
      PrefixList later = requireNonNull(older.inForce().content());
      Predicate<String> used = by(earlier, filter, part);
      Predicate<String> inForce = by(later, filter, part);
      Set<String> differing =
          Stream.of(earlier, later)
              .flatMap(list -> labelsOf(filter.listsRead(), part, list).stream())
              .flatMap(Set::stream)
              .filter(label -> used.test(label) != inForce.test(label))
              .collect(Collectors.toSet());
      return new Passing(
          used, inForce, !later.numbersOf(earlier.numbersOf(differing).keySet()).isEmpty());
    }

    boolean before(ListChange.Move move) {
      return used.test(move.from());
    }

    boolean after(ListChange.Move move) {
      return inForce.test(move.to());
    }

    private static Predicate<String> by(PrefixList list, Filter filter, KeyPart part) {
      List<Set<String>> required = labelsOf(filter.lists(), part, list);
      List<Set<String>> excluded = labelsOf(filter.not().lists(), part, list);
      return label -> {
        Predicate<Set<String>> holds =
            labels -> !label.isEmpty() && (labels.isEmpty() || labels.contains(label));
        return required.stream().allMatch(holds) && excluded.stream().noneMatch(holds);
      };
    }

    private static List<Set<String>> labelsOf(
        List<ListCondition> conditions, KeyPart part, PrefixList list) {
      return conditions.stream()
          .filter(each -> each.part().equals(part))
          .map(each -> list.labelsMeantBy(each.labels()))
          .toList();
    }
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
