package org.highwater.wire.codec;

import java.util.Arrays;

/**
 * Sorts words a byte at a time. Comparing random keys costs a mispredicted branch at every turn.
 */
public final class RadixSort {
  /** Fewer words do not repay the passes over the counts. */
  private static final int MIN_WORDS = 96;

  private final int[] places = new int[1 << Byte.SIZE];
  private long[] spare = {};

  /** By bits {@code [lowBit, endBit)}, a whole number of bytes. The words have none above those. */
  public void sort(long[] words, int from, int to, int lowBit, int endBit) {
    int count = to - from;
    if (count < MIN_WORDS) {
      Arrays.sort(words, from, to);
      return;
    }
    spare = spare.length < count ? new long[words.length] : spare;
    for (int shift = lowBit; shift < endBit; shift += Byte.SIZE) {
      spread(words, from, to, shift);
      System.arraycopy(spare, 0, words, from, count);
    }
  }

  private void spread(long[] words, int from, int to, int shift) {
    Arrays.fill(places, 0);
    for (int i = from; i < to; i++) {
      places[(int) (words[i] >>> shift) & 0xff]++;
    }
    for (int digit = 0, start = 0; digit < places.length; digit++) {
      int size = places[digit];
      places[digit] = start;
      start += size;
    }
    for (int i = from; i < to; i++) {
      spare[places[(int) (words[i] >>> shift) & 0xff]++] = words[i];
    }
  }
}
