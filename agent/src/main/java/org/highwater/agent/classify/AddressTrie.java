package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A trie of two levels over 32-bit keys, which finds the interval of most keys in two reads and no
 * branch. The top 16 bits choose a node. Each node is only as fine as the intervals' starts in it
 * need, so that the leaves stay in the nearest cache.
 */
final class AddressTrie {
  private static final int NODE_BITS = 16;
  private static final int NODE_KEYS = 1 << NODE_BITS;

  /** A node has at most so many leaves for each start in it, which resolves a lone IPv4 /24. */
  private static final int LEAVES_A_START = 256;

  /** That is 8 MB. */
  private static final int MOST_LEAVES = 1 << 21;

  /** Where the node's leaves begin, times 32, plus how many low bits of the key they ignore. */
  private final int[] nodes = new int[1 << (Integer.SIZE - NODE_BITS)];

  /** The interval that a leaf's keys lie in, or else ~ the first of their intervals. */
  private final int[] leaves;

  /**
   * @param starts from 0, never falling: twice the key at which each interval begins, plus 1 if the
   *     address before it has that key too
   */
  AddressTrie(long[] starts) {
    int leavesAStart = Math.clamp(MOST_LEAVES / starts.length, 1, LEAVES_A_START);
    IntStream.Builder all = IntStream.builder();
    IntStream.range(0, starts.length).forEach(all);
    int size = starts.length;
    int interval = 0;
    for (int node = 0; node < nodes.length; node++) {
      long first = 2L * NODE_KEYS * node;
      long end = first + 2L * NODE_KEYS;
      interval = intervalAt(starts, interval, first);
      int inside = intervalAt(starts, interval, end - 1) - interval;
      if (inside == 0) {
        // So are all nodes before the one in which the next interval begins.
        int next =
            interval + 1 < starts.length
                ? (int) Math.min(nodes.length, starts[interval + 1] / (2L * NODE_KEYS))
                : nodes.length;
        Arrays.fill(nodes, node, next, interval << 5 | NODE_BITS);
        node = next - 1;
        continue;
      }
      int ignored = ignoredBits(starts, interval + 1, inside, leavesAStart);
      nodes[node] = size << 5 | ignored;
      for (long leaf = first; leaf < end; leaf += 2L << ignored, size++) {
        interval = intervalAt(starts, interval, leaf);
        boolean split =
            interval + 1 < starts.length && starts[interval + 1] < leaf + (2L << ignored);
        all.add(split ? ~interval : interval);
      }
    }
    leaves = all.build().toArray();
  }

  private static int ignoredBits(long[] starts, int from, int count, int leavesAStart) {
    long bits = NODE_KEYS;
    for (int at = from; at < from + count; at++) {
      bits |= starts[at] >>> 1 | (starts[at] & 1);
    }
    int affordable = Integer.numberOfTrailingZeros(Integer.highestOneBit(count * leavesAStart));
    return Math.max(Long.numberOfTrailingZeros(bits), NODE_BITS - affordable);
  }

  private static int intervalAt(long[] starts, int earlier, long place) {
    int interval = earlier;
    while (interval + 1 < starts.length && starts[interval + 1] <= place) {
      interval++;
    }
    return interval;
  }

  /** Replaces each key with its leaf. */
  void lookUp(int[] keys, int from, int to) {
    int[] top = nodes;
    int[] bottom = leaves;
    for (int row = from; row < to; row++) {
      int key = keys[row];
      int node = top[key >>> NODE_BITS];
      keys[row] = bottom[(node >>> 5) + ((char) key >>> node)];
    }
  }
}
