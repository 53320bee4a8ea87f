package org.highwater.wire.codec;

import java.util.Arrays;

/**
 * Builds and writes a canonical Huffman code (Schwartz and Kallick 1964), which {@link
 * HuffmanTable} reads. Call {@link #count} for each symbol of a message, then {@link #writeTo}, and
 * then {@link #write} for each again.
 *
 * <p>A code is written as the number of its symbols, and for each the gap from the last and its
 * length in four bits. A lone symbol has the length 0, and takes no bits.
 */
final class HuffmanCode {
  /** So a code has at most 4,096 different symbols. */
  static final int MAX_LENGTH = 12;

  static final int LENGTH_BITS = 4;
  static final int LENGTH = (1 << LENGTH_BITS) - 1;

  /** By symbol: its count, and later its code above its length. */
  private final int[] bySymbol;

  /** The different symbols that were counted. */
  private final int[] symbols;

  /** By leaf, the lightest first: its weight above its symbol. */
  private final long[] leaves;

  /** By node: the leaves, and then the inner ones as they are made. */
  private final int[] weights;

  private final int[] parents;
  private final int[] depths;
  private int size;

  /**
   * @param alphabet all symbols are below this
   */
  HuffmanCode(int alphabet) {
    int most = Math.min(alphabet, 1 << MAX_LENGTH);
    bySymbol = new int[alphabet];
    symbols = new int[most];
    leaves = new long[most];
    weights = new int[2 * most];
    parents = new int[2 * most];
    depths = new int[2 * most];
  }

  int alphabet() {
    return bySymbol.length;
  }

  void clear() {
    for (int i = 0; i < size; i++) {
      bySymbol[symbols[i]] = 0;
    }
    size = 0;
  }

  void count(int symbol) {
    if (bySymbol[symbol]++ == 0) {
      symbols[size++] = symbol;
    }
  }

  /** Builds the code for what was counted, and writes its description. */
  void writeTo(BitSink bits) {
    findLengths();
    int[] nextCodes = new int[MAX_LENGTH + 2];
    for (int leaf = 0; leaf < size; leaf++) {
      bySymbol[(int) leaves[leaf]] = depths[leaf];
      nextCodes[depths[leaf] + 1] += 2;
    }
    for (int length = 1; length <= MAX_LENGTH; length++) {
      nextCodes[length] += 2 * nextCodes[length - 1];
    }
    Arrays.sort(symbols, 0, size);
    bits.gamma(size);
    for (int i = 0, last = -1; i < size; last = symbols[i++]) {
      int length = bySymbol[symbols[i]];
      bits.gamma(symbols[i] - last - 1L);
      bits.bits(length, LENGTH_BITS);
      bySymbol[symbols[i]] = nextCodes[length]++ << LENGTH_BITS | length;
    }
  }

  void write(BitSink bits, int symbol) {
    bits.bits(bySymbol[symbol] >>> LENGTH_BITS, bySymbol[symbol] & LENGTH);
  }

  /** While the tree is too deep, its rarest symbols are taken to be more common. */
  private void findLengths() {
    for (int i = 0; i < size; i++) {
      leaves[i] = (long) bySymbol[symbols[i]] << Integer.SIZE | symbols[i];
    }
    Arrays.sort(leaves, 0, size);
    int leastWeight = 1;
    while (size > 0 && buildTree(leastWeight) > MAX_LENGTH) {
      leastWeight *= 2;
    }
  }

  /** With two queues (van Leeuwen 1976). Returns the greatest depth. */
  private int buildTree(int leastWeight) {
    for (int leaf = 0; leaf < size; leaf++) {
      weights[leaf] = Math.max(leastWeight, (int) (leaves[leaf] >>> Integer.SIZE));
    }
    int root = 2 * size - 2;
    for (int node = size, leaf = 0, inner = size; node <= root; node++) {
      weights[node] = 0;
      for (int side = 0; side < 2; side++) {
        boolean isLeaf = leaf < size && (inner == node || weights[leaf] <= weights[inner]);
        int child = isLeaf ? leaf++ : inner++;
        weights[node] += weights[child];
        parents[child] = node;
      }
    }
    depths[root] = 0;
    for (int node = root - 1; node >= 0; node--) {
      depths[node] = depths[parents[node]] + 1;
    }
    return depths[0];
  }
}
