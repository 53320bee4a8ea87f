package org.highwater.core.bound;

/**
 * Everything that contributors did to a sum measurement's counts, as their reports declare it.
 *
 * @param slack no key lost more than this to local thresholds
 * @param variance a quarter of the squared quantum, added up over every random rounding, and that
 *     of every run of eviction sampling
 * @param recordThreshold the largest weight that a record was sampled up to; 1 or less if none was
 * @param evictionThreshold the largest count that a light key was sampled up to; 0 if none was
 */
public record SumNoise(
    double slack, double variance, double recordThreshold, double evictionThreshold) {
  public static final SumNoise NONE = new SumNoise(0, 0, 0, 0);

  /** Of so many epochs like this one, each with this floor. */
  public SumNoise overWindow(int epochs, long floor) {
    return new SumNoise(
        epochs * (slack + floor), epochs * variance, recordThreshold, evictionThreshold);
  }

  public boolean isRandom() {
    return variance > 0 || recordThreshold > 1;
  }
}
