package org.highwater.wire.frame;

/**
 * What a switch really did for one measurement in one epoch. An answer's bound is computed from
 * these alone, never from what the plan asked for. It comes with the measurement's last block.
 *
 * @param mass exact: the matching bytes or packets, or for a distinct count the pairs reported or
 *     withheld
 * @param slack the most that any key lost to local thresholds; for a distinct count, 1 if each
 *     key's first report was withheld
 * @param variance a quarter of the squared quantum, over every random rounding, and that of every
 *     threshold sampling of evicted counts
 * @param recordThresholdCode a {@link LogScale} code for the largest threshold at which it sampled
 *     records
 * @param evictionThresholdCode a code that is not below the largest threshold at which it sampled
 *     evicted counts
 * @param startLevel for a distinct count, the sampling level at which it began the epoch; for a
 *     sum, its {@link Strain}
 * @param unmatchedJumboBytes of the jumbo bytes in the seal, at least so many did not pass the
 *     filter of a sum of bytes
 */
public record Summary(
    long mass,
    long slack,
    double variance,
    int recordThresholdCode,
    int evictionThresholdCode,
    int startLevel,
    long unmatchedJumboBytes) {
  /** Of {@link #pairsACell}. A byte then reaches 6,900, in steps of 3.5%. */
  private static final double CODES_A_DOUBLING = 20;

  /**
   * Why a switch may have added more error to a sum than its queries allow. No bound depends on it.
   * The ordinals are sent and stored, and a later one outranks an earlier.
   */
  public enum Strain {
    NONE,
    /** It presumed more traffic than came. */
    TRAFFIC_FELL,
    SHORT_OF_COUNTERS_OR_UPLINK,
    SHORT_OF_TIME,
    BEYOND_ENVELOPE;

    /** One that this build does not know counts as none. */
    public static Strain of(int code) {
      return code < values().length ? values()[code] : NONE;
    }
  }

  /** Of a sum. It has no sampling level, so that field has its strain. */
  @SuppressWarnings("EnumOrdinal")
  public Summary with(Strain strain) {
    return new Summary(
        mass,
        slack,
        variance,
        recordThresholdCode,
        evictionThresholdCode,
        strain.ordinal(),
        unmatchedJumboBytes);
  }

  public Summary withUnmatchedJumboBytes(long bytes) {
    return new Summary(
        mass, slack, variance, recordThresholdCode, evictionThresholdCode, startLevel, bytes);
  }

  /** From a switch that knows of no jumbo bytes outside the filter. */
  public Summary(
      long mass,
      long slack,
      double variance,
      int recordThresholdCode,
      int evictionThresholdCode,
      int startLevel) {
    this(mass, slack, variance, recordThresholdCode, evictionThresholdCode, startLevel, 0);
  }

  /** From a switch that sampled no evicted counts. */
  public Summary(long mass, long slack, double variance, int recordThresholdCode, int startLevel) {
    this(mass, slack, variance, recordThresholdCode, 0, startLevel);
  }

  /**
   * Of a distinct count. It evicts no counts, so the field for that threshold names its duplicate
   * filter.
   */
  public static Summary ofPairs(long pairs, long slack, int startLevel, boolean lossyFilter) {
    return new Summary(pairs, slack, 0, 0, lossyFilter ? 1 : 0, startLevel);
  }

  /**
   * Of a distinct count whose level has risen in the epoch, with an estimate of the mass that its
   * start level would have given. It rounds nothing, so the field for the deviation has that.
   */
  public Summary thinnedFrom(long pairs) {
    return new Summary(
        mass,
        slack,
        (double) pairs * pairs,
        recordThresholdCode,
        evictionThresholdCode,
        startLevel);
  }

  /** About the mass that a distinct count would have had at its start level. No bound uses it. */
  public double massAtStartLevel() {
    return variance > 0 ? Math.sqrt(variance) : (double) mass;
  }

  /**
   * Of a distinct count, with its {@link #pairsACell}. It samples no records, so the field for that
   * threshold has this.
   */
  public Summary withPairsACell(double pairs) {
    long code = Math.round(CODES_A_DOUBLING * StrictMath.log(pairs) / StrictMath.log(2));
    return new Summary(
        mass, slack, variance, Math.clamp(code, 0, 0xff), evictionThresholdCode, startLevel);
  }

  /**
   * About how many pairs each of a distinct count's reports stands for, since the lossy filter
   * reports those of one key and coupon once. No bound uses it.
   */
  public double pairsACell() {
    return recordThresholdCode == 0 ? 1 : StrictMath.pow(2, recordThresholdCode / CODES_A_DOUBLING);
  }

  /** Whether a distinct count ran behind the lossy filter. */
  public boolean lossyFilter() {
    return evictionThresholdCode > 0;
  }
}
