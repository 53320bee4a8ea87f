package org.highwater.agent.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.highwater.wire.frame.KeyLayout;

/**
 * The <em>shapes</em> of the unfiltered distinct counts: the sets of bits that make up a pair.
 * Counts of one shape have the same hash for a record, so it is computed once. The top bits of
 * those hashes, a byte for each shape, then rule out most filtered counts in one subtraction.
 */
public final class PairFieldSets {
  /** Places among a slot's {@link #words}. There are four masks for IPv6. */
  public static final int HEADER = 0;

  public static final int CUT = 1;
  public static final int V4 = 2;
  public static final int V6 = 3;
  public static final int STRIDE = 7;

  private static final int TOP_BITS = 7;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  /** For each slot: its pair's masks, and its planned cut on 62 bits of the hash. */
  public final long[] words;

  /** The unfiltered slots of each shape, from the highest planned cut down. */
  public final int[][] slots;

  /** For each class and shape, a byte: 127 plus the number of tops that can be below some cut. */
  private final long[] limits;

  PairFieldSets(PairSlot[] pairs, int[] unfiltered, int[][] pairsOfClass) {
    words = Arrays.stream(pairs).flatMapToLong(PairFieldSets::wordsOf).toArray();
    List<int[]> shapes = new ArrayList<>();
    int[] shapeOf = new int[pairs.length];
    Arrays.fill(shapeOf, Integer.MAX_VALUE);
    for (int slot : unfiltered) {
      if (shapeOf[slot] == Integer.MAX_VALUE) {
        for (int other = 0; other < pairs.length; other++) {
          if (!pairs[other].pair().isWide() && sameBits(pairs[slot].pair(), pairs[other].pair())) {
            shapeOf[other] = shapes.size();
          }
        }
        shapes.add(
            Arrays.stream(unfiltered)
                .filter(other -> shapeOf[other] == shapes.size())
                .boxed()
                .sorted(Comparator.comparingInt(other -> pairs[other].level()))
                .mapToInt(other -> other)
                .toArray());
      }
    }
    slots = shapes.toArray(int[][]::new);
    limits = Arrays.stream(pairsOfClass).mapToLong(own -> limit(pairs, own, shapeOf)).toArray();
  }

  private static LongStream wordsOf(PairSlot slot) {
    KeyLayout pair = slot.pair();
    return LongStream.of(
        pair.headerMask,
        slot.cut(slot.level()),
        pair.v4Mask,
        pair.srcHighMask,
        pair.srcLowMask,
        pair.dstHighMask,
        pair.dstLowMask);
  }

  private static boolean sameBits(KeyLayout a, KeyLayout b) {
    return a.v4Mask == b.v4Mask
        && a.headerMask == b.headerMask
        && a.srcHighMask == b.srcHighMask
        && a.srcLowMask == b.srcLowMask
        && a.dstHighMask == b.dstHighMask
        && a.dstLowMask == b.dstLowMask;
  }

  private static long limit(PairSlot[] pairs, int[] own, int[] shapeOf) {
    long[] passing = new long[Long.BYTES];
    for (int slot : own) {
      if (shapeOf[slot] >= Long.BYTES) {
        return -1;
      }
      long tops = ((pairs[slot].cut(pairs[slot].level()) - 1) >> (62 - TOP_BITS)) + 1;
      passing[shapeOf[slot]] = Math.max(passing[shapeOf[slot]], tops);
    }
    long limit = 0;
    for (int shape = 0; shape < Long.BYTES; shape++) {
      limit |= (127 + passing[shape]) << (Byte.SIZE * shape);
    }
    return limit;
  }

  /** A hash's part of a record's tops, which are ORed together. For the first 8 shapes. */
  public static long top(long hash, int shape) {
    return hash >>> (Long.SIZE - TOP_BITS) << (Byte.SIZE * shape);
  }

  /** 0 if no distinct count of the class can pick a record with these tops, or else 1. */
  public int mayPick(int someClass, long tops) {
    long passed = limits[someClass] - tops & HIGH_BITS;
    return (int) ((passed | -passed) >>> 63);
  }
}
