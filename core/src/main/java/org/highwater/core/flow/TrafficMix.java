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

  /** Of 16 bits each. One that is full stays so. */
  private final char[] counts;

  private int rows;

  public TrafficMix(int buckets) {
    counts = new char[buckets];
  }

  public int rows() {
    return rows;
  }

  public void add(SampledRecord row) {
    add(row.header(), row.srcHigh(), row.srcLow(), row.dstHigh(), row.dstLow());
  }

  public void add(RecordBatch batch, int row) {
    add(
        batch.header[row],
        batch.srcHigh[row],
        batch.srcLow[row],
        batch.dstHigh[row],
        batch.dstLow[row]);
  }

  /** The other has as many buckets. */
  public void addAll(TrafficMix other) {
    for (int bucket = 0; bucket < counts.length; bucket++) {
      counts[bucket] = (char) Math.min(Character.MAX_VALUE, counts[bucket] + other.counts[bucket]);
    }
    rows += other.rows;
  }

  private void add(long header, long srcHigh, long srcLow, long dstHigh, long dstLow) {
    boolean v6 = Header.isV6(header);
    count(Header.srcPort(header), 1);
    count(Header.dstPort(header), 2);
    count((long) Header.proto(header) << Integer.SIZE | Header.tcpFlags(header), 3);
    count(v6 ? srcHigh >>> 16 : srcLow >>> 8, 4);
    count(v6 ? dstHigh >>> 16 : dstLow >>> 8, 5);
    rows++;
  }

  private void count(long value, int field) {
    int bucket = Math.floorMod(Hashing.draw(value, field), counts.length);
    counts[bucket] = (char) Math.min(Character.MAX_VALUE, counts[bucket] + 1);
  }

  /**
   * @param before with as many buckets
   * @param leastRise as a part of all rows, since large flows make small rises in every epoch
   */
  public boolean hasRisenFrom(TrafficMix before, double leastRise) {
    if (rows == 0 || before.rows == 0) {
      return false;
    }
    double times = (double) rows / before.rows;
    for (int bucket = 0; bucket < counts.length; bucket++) {
      double expected = times * before.counts[bucket];
      double error = Math.sqrt(times * (counts[bucket] + before.counts[bucket]));
      if (counts[bucket] > NOTABLE_RISE * expected
          && counts[bucket] - expected > Math.max(STANDARD_ERRORS * error, leastRise * rows)) {
        return true;
      }
    }
    return false;
  }
}
