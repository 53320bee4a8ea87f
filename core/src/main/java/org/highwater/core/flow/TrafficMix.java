package org.highwater.core.flow;

/**
 * How often a sample has each port, protocol and prefix, as counts in hash buckets. Two of them
 * show that some kind of traffic has risen, even if the totals have not. Used by one thread.
 */
public final class TrafficMix {

  /** Half of the default headroom, on a logarithmic scale. */
  public static final double NOTABLE_RISE = Math.sqrt(2);

  /** So many that none of thousands of buckets passes by chance. */
  private static final double STANDARD_ERRORS = 4.5;

  /** Of all rows. Single large flows make smaller rises in every epoch. */
  private static final double LEAST_RISE = 0.02;

  private final int[] counts;
  private int rows;

  public TrafficMix(int buckets) {
    counts = new int[buckets];
  }

  public void add(SampledRecord row) {
    long header = row.header();
    boolean v6 = Header.isV6(header);
    long[] values = {
      Header.srcPort(header),
      Header.dstPort(header),
      (long) Header.proto(header) << Integer.SIZE | Header.tcpFlags(header),
      v6 ? row.srcHigh() >>> 16 : row.srcLow() >>> 8,
      v6 ? row.dstHigh() >>> 16 : row.dstLow() >>> 8
    };
    for (int field = 0; field < values.length; field++) {
      counts[Math.floorMod(Hashing.draw(values[field], field + 1), counts.length)]++;
    }
    rows++;
  }

  /**
   * @param before with as many buckets
   */
  public boolean hasRisenFrom(TrafficMix before) {
    if (rows == 0 || before.rows == 0) {
      return false;
    }
    double times = (double) rows / before.rows;
    for (int bucket = 0; bucket < counts.length; bucket++) {
      double expected = times * before.counts[bucket];
      double error = Math.sqrt(times * (counts[bucket] + before.counts[bucket]));
      if (counts[bucket] > NOTABLE_RISE * expected
          && counts[bucket] - expected > Math.max(STANDARD_ERRORS * error, LEAST_RISE * rows)) {
        return true;
      }
    }
    return false;
  }
}
