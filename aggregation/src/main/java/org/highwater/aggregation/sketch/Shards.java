package org.highwater.aggregation.sketch;

import java.util.ArrayList;
import java.util.List;
import org.highwater.wire.message.Scan;
import org.highwater.wire.message.Scans;

/**
 * Lays a group's scans out over its shards. The scans that were sketched on a guess have the first
 * shards and the others the rest, so that no shard waits for a second round of sketches in vain.
 */
public final class Shards {
  private Shards() {}

  /** As many as are wished, but no two partitions of a scan may share one. 0 for no scans. */
  public static int countFor(List<Scan> scans, int wished) {
    return scans.isEmpty()
        ? 0
        : scans.stream().mapToInt(Scan::getPartitions).reduce(wished, Math::max);
  }

  /** Deals the scans' partitions over so many shards, in turn. */
  public static List<Scan> deal(List<Scan> scans, int shards) {
    List<Scan> dealt = new ArrayList<>();
    int next = 0;
    for (Scan scan : scans) {
      dealt.add(scan.toBuilder().setFirstShard(next).build());
      next = (next + scan.getPartitions()) % shards;
    }
    return dealt;
  }

  /** The shard that has a partition of a guessed scan. */
  public static int shardOf(Scans guess, Scan scan, int partition) {
    return (scan.getFirstShard() + partition) % guess.getGuessedShards();
  }

  /** Which of the scan's partitions the shard has; beyond the last if it has none. */
  public static int partitionIn(Scans all, Scan scan, int shard) {
    boolean isGuessed = scan.getGuessedCutoff() > 0;
    int from = isGuessed ? 0 : all.getGuessedShards();
    int until = isGuessed ? all.getGuessedShards() : all.getShards();
    return shard < from || shard >= until
        ? Integer.MAX_VALUE
        : Math.floorMod(shard - from - scan.getFirstShard(), until - from);
  }
}
