package org.highwater.wire.frame;

/**
 * The streams of symbols in a {@link PairPack}, in their order. A symbol is a byte. Each stream
 * says what of the symbol before helps to predict the next, which {@link ArithmeticCoder} uses.
 */
enum SymbolStream {
  /** One for each key. Keys lie close where their neighbours do. */
  KEYS(8) {
    @Override
    int context(int last) {
      return Math.min(last / 6, 5);
    }
  },
  /** Which bytes of a long key differ from the last key's, before its last 8. */
  EARLY_MASKS(8),
  /** The same for its last 8 bytes, which are an IPv6 address's interface identifier. */
  LAST_MASKS(8),
  /** For each group of several coupons, the length in bits of their number less 1. */
  GROUP_SIZES(4),
  /** One for each measurement of each group. */
  MEASUREMENTS(8) {
    @Override
    int context(int last) {
      int wasCommonest = last >>> PairPack.FLAG_BITS == 0 ? 1 : 0;
      return 2 * (last & (PairPack.MORE_MEASUREMENTS | PairPack.MORE_GROUPS)) + wasCommonest;
    }
  };

  static final int CONTEXTS = 16;

  /** Its symbols have no more bits than these. */
  final int bits;

  SymbolStream(int bits) {
    this.bits = bits;
  }

  /** A number below {@link #CONTEXTS}. */
  int context(int last) {
    return 0;
  }
}
