package org.highwater.aggregation.sketch;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Threshold;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.Scan;
import org.highwater.wire.message.Scans;
import org.jspecify.annotations.Nullable;

/**
 * Guesses an epoch's scans from those of the epochs before, so that participants can sketch without
 * waiting for the assembler. A sketch by a wrong guess is still an upper bound on every key, so it
 * costs only more candidates. If it would cost far more, or does not cover the scan's reports, that
 * scan is sketched again. Used by one thread, apart from the static methods.
 */
public final class ScanGuesses {
  /** A scan that was not needed lately is still guessed for a minute, as it may come and go. */
  private static final int REMEMBERED_EPOCHS = 12;

  /** To count all of so many words takes less time than a second round of sketches. */
  private static final int SMALL_WORDS = 1 << 14;

  /** Beyond these factors, too many of a sketch's buckets are full, or are mostly rounding. */
  private static final int MAX_RISE = 4;

  private static final int MAX_FALL = 16;

  /** A first guess has up to 64 kB of buckets, which a whole new mix would spend 500 times. */
  private static final int MAX_NEW_QUERIES = 32;

  /** With fewer rows here, such a sketch can outweigh the merge's other bytes on a narrow link. */
  private static final int MIN_WORDS_FOR_FIRST_GUESS = 1 << 20;

  /** A scan whose cutoff falls by more than this may need too many more buckets to suit. */
  private static final double MAX_CHANGE = 2;

  private record Last(long epoch, Scan scan, boolean isMadeUp) {
    Last namedBy(long query) {
      return new Last(epoch, scan.toBuilder().setQuery(query).build(), isMadeUp);
    }
  }

  /** What the queries of one scan have in common. One with panes has a scan of its own. */
  private record Shared(long measurement, long queryWithPanes) {}

  private final Map<Long, Last> byQuery = new HashMap<>();
  private final Map<Integer, Integer> shardsByGroup = new HashMap<>();

  /** Takes the scans of a merge of first answers. */
  public void learn(long epoch, int group, Scans scans) {
    byQuery.values().removeIf(last -> Math.abs(epoch - last.epoch()) > REMEMBERED_EPOCHS);
    shardsByGroup.put(group, scans.getBestShards());
    for (Scan scan : scans.getScansList()) {
      if (!scan.getUnused()) {
        byQuery.put(scan.getQuery(), new Last(epoch, next(scan), /* isMadeUp= */ false));
      }
    }
  }

  /** What the next epoch's scan is guessed to be. */
  public static Scan next(Scan scan) {
    return Scan.newBuilder()
        .setQuery(scan.getQuery())
        .setLevel(scan.getLevel())
        .setCutoff(Math.max(1, scan.getCutoff()))
        .setGuessedCutoff(Math.max(1, scan.getCutoff()))
        .setPartitions(scan.getBestPartitions())
        .setBuckets(scan.getBestBuckets())
        .build();
  }

  /**
   * Carries the guesses over from the queries of the epoch before to this one's. One scan without a
   * guess would cost its whole group two more trips.
   *
   * <p>Queries that share a measurement share a scan, which is named by the first of them and has
   * the lowest of their cutoffs. So a guess passes to the next query when the first has ended. One
   * is made up for a new scan, and for one whose lowest threshold has changed much, unless those
   * are many or the rows are few.
   *
   * @param rows of this epoch, if any have come
   */
  public void followPlan(
      long epoch, List<PlannedQuery> before, List<PlannedQuery> queries, @Nullable EpochRows rows) {
    Map<Measure, Double> totals = networkTotals(before);
    ToDoubleFunction<PlannedQuery> threshold =
        query -> FirstGuess.threshold(query, totals.getOrDefault(query.query().measure(), 0.0));
    Map<Shared, List<PlannedQuery>> earlier = byScan(before);
    List<List<PlannedQuery>> unguessed = new ArrayList<>();
    byScan(queries)
        .forEach(
            (scan, now) -> {
              if (needsNewGuess(epoch, earlier.getOrDefault(scan, List.of()), now, threshold)) {
                unguessed.add(now);
              }
            });
    if (rows == null
        || rows.words() < MIN_WORDS_FOR_FIRST_GUESS
        || unguessed.size() > MAX_NEW_QUERIES) {
      return;
    }
    for (List<PlannedQuery> sharing : unguessed) {
      PlannedQuery lowest = Collections.min(sharing, comparingDouble(threshold));
      if (rows.schema().indexOf(lowest.measurement().id()) >= 0) {
        Scan scan =
            FirstGuess.of(lowest, rows.of(lowest.measurement()), threshold.applyAsDouble(lowest));
        long name = sharing.getFirst().number();
        byQuery.put(name, new Last(epoch, scan, /* isMadeUp= */ true).namedBy(name));
      }
    }
  }

  /** Hands one scan's guess on to its first query, and tells whether that guess will not do. */
  private boolean needsNewGuess(
      long epoch,
      List<PlannedQuery> then,
      List<PlannedQuery> now,
      ToDoubleFunction<PlannedQuery> threshold) {
    long name = now.getFirst().number();
    Last last = then.isEmpty() ? null : byQuery.get(then.getFirst().number());
    if (last == null) {
      return now.stream().anyMatch(query -> query.firstEpoch() == epoch);
    }
    byQuery.computeIfAbsent(name, last::namedBy);
    double change =
        now.stream().mapToDouble(threshold).min().orElseThrow()
            / then.stream().mapToDouble(threshold).min().orElseThrow();
    return last.epoch() < epoch && (change > MAX_CHANGE || change < 1 / MAX_CHANGE);
  }

  /** Each list is in the order of the queries' numbers. */
  private static Map<Shared, List<PlannedQuery>> byScan(List<PlannedQuery> queries) {
    return queries.stream()
        .sorted(comparingLong(PlannedQuery::number))
        .collect(
            groupingBy(
                each ->
                    new Shared(
                        each.measurement().id(), each.query().hasPanes() ? each.number() : 0)));
  }

  /** The whole network's traffic, as the cutoffs of shares of it imply. */
  private Map<Measure, Double> networkTotals(List<PlannedQuery> queries) {
    Map<Measure, Double> totals = new HashMap<>();
    for (PlannedQuery each : queries) {
      Last last = byQuery.get(each.number());
      if (last != null
          && !last.isMadeUp()
          && each.query().threshold() instanceof Threshold.ShareOfTotal share) {
        totals.merge(each.query().measure(), last.scan().getCutoff() / share.value(), Math::max);
      }
    }
    return totals;
  }

  /** The scans that these queries of one group are likely to need. */
  public Scans guess(int group, List<PlannedQuery> queries) {
    List<Scan> scans =
        queries.stream()
            .map(query -> byQuery.get(query.number()))
            .filter(Objects::nonNull)
            .map(Last::scan)
            .toList();
    int shards = Shards.countFor(scans, shardsByGroup.getOrDefault(group, 0));
    return Scans.newBuilder()
        .addAllScans(Shards.deal(scans, shards))
        .setShards(shards)
        .setGuessedShards(shards)
        .build();
  }

  /**
   * Whether the sketches that were made by a guess can serve a scan, at a fair cost.
   *
   * @param words of the scan's rows
   * @param lowestLevel the lowest sampling level that a participant with rows has sketched at
   * @param highestLevel the highest that any has
   */
  public static boolean suits(
      Scan guess, Scan wanted, long words, int lowestLevel, int highestLevel) {
    boolean isUpperBound =
        !wanted.getWithOutdated()
            && SwitchSets.read(wanted.getExcluded()).isEmpty()
            && highestLevel <= wanted.getLevel();
    boolean isSharp =
        wanted.getCutoff() / MAX_RISE <= guess.getCutoff()
            && guess.getCutoff() / MAX_FALL <= wanted.getCutoff()
            && wanted.getLevel() - lowestLevel <= PairSampling.LEVELS_PER_HALVING / 2
            && wanted.getPartitions() <= MAX_RISE * guess.getPartitions()
            && bucketsOf(wanted) <= 2 * bucketsOf(guess);
    return isUpperBound && (isSharp || words <= SMALL_WORDS);
  }

  private static long bucketsOf(Scan scan) {
    return (long) scan.getPartitions() * scan.getBuckets();
  }
}
