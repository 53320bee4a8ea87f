package org.highwater.admission.traffic;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * How many different keys show up in {@code n} draws from some traffic: its skew, as one curve.
 *
 * <p>The curve answers more than it seems to. Keys with at least the share {@code s} of the traffic
 * are about those drawn more than once in {@code 1/s} draws, and rounding all keys at random to
 * that share reports about as many as are drawn at all.
 *
 * <p>Up to the sample's size the curve is the sample's own (rarefaction). Beyond, it follows Heaps'
 * law, with the exponent that the Good-Turing estimate gives at the sample's end. That is exact for
 * Zipf's law, and too high once a fixed set of keys runs out. It is too low for a mixture of keys
 * that repeat and keys that come once, so no envelope rests on it alone ({@link MatchingPairs}).
 */
public final class DistinctKeyCurve {
  /**
   * More rows than this say little more, and hashing them would be most of the time that costing a
   * query takes.
   */
  public static final int MAX_DRAWS = 8192;

  /** The curve is kept at each power of two. */
  private static final int OCTAVES = 64;

  /** At index i, the keys that are expected at least once in 2^i draws. */
  private final double[] keys = new double[OCTAVES];

  /** At index i, those that are expected at least twice. */
  private final double[] repeated = new double[OCTAVES];

  /**
   * @param rows the indexes of the sample's records that count as draws
   * @param shape the fields that make up a key
   * @param v6Share the fraction of the traffic that is IPv6
   */
  public DistinctKeyCurve(TrafficSample sample, int[] rows, KeyFields shape, double v6Share) {
    int draws = Math.min(rows.length, MAX_DRAWS);
    long[] drawn = new long[draws];
    Arrays.setAll(
        drawn, i -> shape.fingerprint(sample, rows[(int) ((long) i * rows.length / draws)]));
    int[] keysSeen = keysByTimesSeen(drawn);
    int octave = 0;
    for (; 1L << octave < draws; octave++) {
      rarefy(keysSeen, (double) (1 << octave) / draws, octave);
    }
    // Two made-up new keys keep a handful of rows from passing for proof of skew.
    double seen = Arrays.stream(keysSeen).sum() + 2;
    double exponent = ((draws > 0 ? keysSeen[1] : 0) + 2) / seen;
    double domain = shape.domain(v6Share);
    for (; octave < OCTAVES; octave++) {
      double n = Math.scalb(1.0, octave);
      double unlimited = Math.min(n, seen * Math.pow(n / (draws + 2), exponent));
      keys[octave] = Math.min(domain, unlimited);
      repeated[octave] = Math.min(domain, unlimited * Math.max(1 - exponent, unlimited / domain));
    }
  }

  /** Returns about how many different keys so many draws contain. */
  public double keysIn(double draws) {
    return at(keys, draws);
  }

  /** About how many keys each have this share of the traffic or more. */
  public double keysAbove(double share) {
    return at(repeated, 1 / share);
  }

  private static double at(double[] curve, double draws) {
    if (!(draws >= 1)) {
      return draws > 0 ? draws * curve[0] : 0;
    }
    int octave = Math.getExponent(draws);
    if (octave >= OCTAVES - 1) {
      return curve[OCTAVES - 1];
    }
    return curve[octave] + (curve[octave + 1] - curve[octave]) * (draws / (1L << octave) - 1);
  }

  private void rarefy(int[] keysSeen, double kept, int octave) {
    double missedBefore = 1;
    for (int times = 1; times < keysSeen.length; times++) {
      double missed = missedBefore * (1 - kept);
      keys[octave] += keysSeen[times] * (1 - missed);
      repeated[octave] += keysSeen[times] * (1 - missed - times * kept * missedBefore);
      missedBefore = missed < 1e-12 ? 0 : missed;
    }
  }

  /** At index {@code j}, how many keys were drawn {@code j} times. */
  private static int[] keysByTimesSeen(long[] drawn) {
    Long2IntOpenHashMap times = new Long2IntOpenHashMap(drawn.length);
    int most = 1;
    for (long key : drawn) {
      most = Math.max(most, times.addTo(key, 1) + 1);
    }
    int[] keysSeen = new int[most + 1];
    times.values().forEach((int count) -> keysSeen[count]++);
    return keysSeen;
  }
}
