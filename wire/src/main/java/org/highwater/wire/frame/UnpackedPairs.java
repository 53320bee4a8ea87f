package org.highwater.wire.frame;

import java.util.Arrays;

/**
 * The pairs of one frame's {@link PairPack}s, by measurement. Each pack's measurements have
 * <em>places</em>, from 0 through the whole frame, so one id can have several. A place's pairs are
 * those numbered from {@link #first} up to the next place's, in the order of their keys.
 */
public final class UnpackedPairs {
  static final UnpackedPairs NONE = new UnpackedPairs(0);

  private static final int MAX_KEY_WORDS = PairPack.LENGTH / Long.BYTES + 1;

  final long[] ids;
  final int[] levels;
  int measurements;
  int symbols;

  /** Each key is a word for its kind, and then its bytes, eight to a word from the low end. */
  private final long[] keys;

  /** By pair, as they were added: its place, where its key is, and its coupon. */
  private final char[] places;

  private final char[] keyOf;
  private final long[] coupons;

  /** The same pairs' indexes by place, and where each place's begin. */
  private final char[] order;

  private final int[] firsts;
  private int lastKey;
  private int keyWords;
  private int size;

  UnpackedPairs(int capacity) {
    ids = new long[capacity];
    levels = new int[capacity];
    keys = new long[capacity * (1 + MAX_KEY_WORDS)];
    places = new char[capacity];
    keyOf = new char[capacity];
    coupons = new long[capacity];
    order = new char[capacity];
    firsts = new int[capacity + 2];
  }

  void clear() {
    measurements = 0;
    symbols = 0;
    keyWords = 0;
    size = 0;
  }

  /**
   * Begins a key, which must then get at least one pair.
   *
   * @param key from each word's highest byte on, and 0 beyond its length
   */
  void addKey(int kind, long[] key) {
    lastKey = keyWords;
    keys[keyWords++] = kind;
    int word = 0;
    do {
      keys[keyWords++] = Long.reverseBytes(key[word++]);
    } while (Long.BYTES * word < (kind & PairPack.LENGTH));
  }

  void add(int place, long coupon) {
    places[size] = (char) place;
    keyOf[size] = (char) lastKey;
    coupons[size++] = coupon;
  }

  /** A counting sort, which keeps the order of each measurement's keys. */
  void sortByPlace() {
    Arrays.fill(firsts, 0, measurements + 2, 0);
    for (int pair = 0; pair < size; pair++) {
      firsts[places[pair] + 2]++;
    }
    for (int place = 0; place < measurements; place++) {
      firsts[place + 2] += firsts[place + 1];
    }
    for (int pair = 0; pair < size; pair++) {
      order[firsts[places[pair] + 1]++] = (char) pair;
    }
  }

  public int measurements() {
    return measurements;
  }

  /** The symbols and the pairs that were decoded, which is what the time for a pack goes by. */
  public int steps() {
    return symbols + size;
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

  /** Not negative. */
  public long coupon(int pair) {
    return coupons[order[pair]];
  }

  public boolean isV6(int pair) {
    return (keys[keyOf[order[pair]]] & PairPack.V6) != 0;
  }

  public int keyBytes(int pair) {
    return (int) keys[keyOf[order[pair]]] & PairPack.LENGTH;
  }

  /** Eight bytes of the packed key, from the low end. A key of no bytes has one word of 0. */
  public long keyWord(int pair, int word) {
    return keys[keyOf[order[pair]] + 1 + word];
  }
}
