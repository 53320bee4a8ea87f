package org.highwater.wire.frame;

/**
 * The pairs of one frame's {@link PairPack}s, by measurement. Each pack's measurements have
 * <em>places</em>, from 0 through the whole frame, so one id can have several. A place's pairs are
 * those numbered from {@link #first} up to the next place's, and those of one key are together.
 */
public final class UnpackedPairs {
  static final int MAX_KEY_WORDS = PairPack.LENGTH / Long.BYTES + 1;

  /** No power of two, so that a key's words fall into different sets of the cache. */
  static final int WORD_STRIDE = PairPack.MAX_REPORTS + 8;

  static final UnpackedPairs NONE = new UnpackedPairs(0);

  /** So many entries of a code's table are filled in the time that a symbol takes. */
  private static final int ENTRIES_A_STEP = 64;

  /** By place. */
  final long[] ids;

  final char[] levels;
  final int[] firsts;

  /** By key: its kind, and its words at a distance of {@link #WORD_STRIDE}. */
  final byte[] kinds;

  final long[] keyWords;

  /** By pair. */
  final char[] keyOf;

  final long[] coupons;

  int measurements;
  int keys;

  /** With those that were left out. */
  int reports;

  int symbols;
  int tableEntries;

  UnpackedPairs(int capacity) {
    ids = new long[capacity];
    levels = new char[capacity];
    firsts = new int[capacity + 1];
    kinds = new byte[capacity];
    keyWords = new long[capacity == 0 ? 0 : MAX_KEY_WORDS * WORD_STRIDE];
    keyOf = new char[capacity];
    coupons = new long[capacity];
  }

  void clear() {
    measurements = 0;
    keys = 0;
    reports = 0;
    symbols = 0;
    tableEntries = 0;
  }

  public int measurements() {
    return measurements;
  }

  /** The symbols and the pairs that were decoded, which is what the time for a pack goes by. */
  public int steps() {
    return symbols + reports + tableEntries / ENTRIES_A_STEP;
  }

  public long id(int place) {
    return ids[place];
  }

  /** The sampling level at which the measurement's pairs were taken. */
  public int level(int place) {
    return levels[place];
  }

  /** The number of the place's first pair. For {@link #measurements}, the number of all pairs. */
  public int first(int place) {
    return firsts[place];
  }

  /**
   * The first pair after this one whose key is of another family or length, or else {@code end}.
   */
  public int endOfKind(int pair, int end) {
    byte kind = kinds[keyOf[pair]];
    int next = pair + 1;
    while (next < end && kinds[keyOf[next]] == kind) {
      next++;
    }
    return next;
  }

  /** Not negative. */
  public long coupon(int pair) {
    return coupons[pair];
  }

  public boolean isV6(int pair) {
    return (kinds[keyOf[pair]] & PairPack.V6) != 0;
  }

  public int keyBytes(int pair) {
    return kinds[keyOf[pair]] & PairPack.LENGTH;
  }

  /** Eight bytes of the packed key, from the low end. A key of no bytes has one word of 0. */
  public long keyWord(int pair, int word) {
    return keyWords[word * WORD_STRIDE + keyOf[pair]];
  }
}
