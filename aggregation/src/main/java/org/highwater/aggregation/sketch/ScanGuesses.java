package org.highwater.aggregation.sketch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.PlannedQuery;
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

  private record Last(long epoch, Scan scan) {}

  private final Map<Long, Last> byQuery = new HashMap<>();
  private final Map<Integer, Integer> shardsByGroup = new HashMap<>();

  /** Takes the scans of a merge of first answers. */
  public void learn(long epoch, int group, Scans scans) {
    byQuery.values().removeIf(last -> Math.abs(epoch - last.epoch()) > REMEMBERED_EPOCHS);
    shardsByGroup.put(group, scans.getBestShards());
    for (Scan scan : scans.getScansList()) {
      if (!scan.getUnused()) {
        byQuery.put(scan.getQuery(), new Last(epoch, next(scan)));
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
