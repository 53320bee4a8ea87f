package org.highwater.aggregation.merge;

import java.util.ArrayList;
import java.util.List;

/**
 * Deals a merge's shards and groups over its participants, by smooth weighted round-robin: any
 * stretch of turns is shared nearly as the weights say.
 */
final class WeightedTurns {
  /** The turns repeat after so many for each participant. */
  private static final int ROUNDS = 16;

  private final List<String> order = new ArrayList<>();

  /**
   * @param weights one for each participant, or none if all are alike
   */
  WeightedTurns(List<String> participants, List<Integer> weights) {
    long[] credits = new long[participants.size()];
    while (order.size() < ROUNDS * participants.size()) {
      int next = 0;
      long total = 0;
      for (int each = 0; each < credits.length; each++) {
        int weight = weights.isEmpty() ? 1 : weights.get(each);
        total += weight;
        credits[each] += weight;
        next = credits[each] > credits[next] ? each : next;
      }
      credits[next] -= total;
      order.add(participants.get(next));
    }
  }

  String reducerOf(long epoch, int group, int shard) {
    return at(epoch + group + shard);
  }

  String at(long turn) {
    return order.get(Math.floorMod(turn, order.size()));
  }
}
