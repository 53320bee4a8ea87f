package org.highwater.aggregation.sketch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Threshold;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.Scan;
import org.highwater.wire.message.Scans;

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

  private record Last(long epoch, Scan scan, boolean isMadeUp) {}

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
   * Makes up a guess for each of these queries that begins with the epoch of these rows, unless
   * they are many or the rows are few. One scan without a guess would cost its whole group two more
   * trips.
   */
  public void guessNewQueries(List<PlannedQuery> queries, EpochRows rows) {
    long epoch = rows.frames().epoch();
    List<PlannedQuery> fresh =
        queries.stream()
            .filter(query -> query.firstEpoch() == epoch && !byQuery.containsKey(query.number()))
            .filter(query -> rows.schema().indexOf(query.measurement().id()) >= 0)
            .toList();
    if (fresh.size() <= MAX_NEW_QUERIES && rows.words() >= MIN_WORDS_FOR_FIRST_GUESS) {
      for (PlannedQuery query : fresh) {
        double total = networkTotal(queries, query.query().measure());
        Scan scan = FirstGuess.of(query, rows.of(query.measurement()), total);
        byQuery.put(query.number(), new Last(epoch, scan, /* isMadeUp= */ true));
      }
    }
  }

  /** As the cutoff of some share of it implies; 0 if none is known. */
  private double networkTotal(List<PlannedQuery> queries, Measure measure) {
    double total = 0;
    for (PlannedQuery each : queries) {
      Last last = byQuery.get(each.number());
      if (last != null
          && !last.isMadeUp()
          && each.query().threshold() instanceof Threshold.ShareOfTotal share
          && each.query().measure().equals(measure)) {
        total = Math.max(total, last.scan().getCutoff() / share.value());
      }
    }
    return total;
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
