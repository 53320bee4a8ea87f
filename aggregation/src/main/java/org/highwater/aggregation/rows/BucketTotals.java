package org.highwater.aggregation.rows;

/**
 * One row of a count-min sketch of a partition's sorted rows, filled before the merge has a cutoff
 * to scale it by. It has every sender's rows, so it bounds those of any set of contributors from
 * above, and a switch that never seals need not be taken out of it.
 */
public final class BucketTotals {
  /** Totals stop here. No cutoff is as high, and no amount is. */
  private static final long MAX_TOTAL = 1L << 62;

  /** Takes the totals of a merge's buckets. */
  public interface Sink {
    void add(int bucket, long amount);
  }

  final Buckets buckets;

  /** Of a distinct count, the sampling level whose coupons are counted. */
  final int level;

  private final long[] totals;
  private final MeasurementRows of;

  /** Coupons below this count; 0 for a sum. */
  private final long cut;

  BucketTotals(Buckets buckets, MeasurementRows of, int level) {
    this.buckets = buckets;
    this.of = of;
    this.level = level;
    cut = of.sampling == null ? 0 : of.sampling.cut(level);
    totals = new long[buckets.count()];
  }

  void add(RowFormat format, long[] words, int[] positions, int rows) {
    if (cut == 0) {
      for (int row = 0, at = 0; row < rows; row++, at += format.stride) {
        int bucket = buckets.of(positions[row]);
        totals[bucket] = Math.min(MAX_TOTAL, totals[bucket] + format.value(words, at));
      }
    } else {
      for (int row = 0, at = 0; row < rows; row++, at += format.stride) {
        totals[buckets.of(positions[row])] += (format.value(words, at) - cut) >>> 63;
      }
    }
  }

  /** Adds the rows that it is handed. */
  RowReader reader() {
    return new RowReader(of, level) {
      @Override
      protected void read(RowFormat format, long[] words, int[] positions, int rows) {
        add(format, words, positions, rows);
      }
    };
  }

  double mass() {
    double mass = 0;
    for (long total : totals) {
      mass += (double) total;
    }
    return mass;
  }

  /** Passes on those that lie in the wanted buckets, which must be no narrower than its own. */
  void addTo(Buckets wanted, Sink sink) {
    int end = buckets.floor(wanted.start(wanted.count()));
    long perBucket = 1L << (wanted.widthBits() - buckets.widthBits());
    for (int own = buckets.floor(wanted.start(0)); own < end; ) {
      int bucket = wanted.floor(buckets.start(own));
      long total = 0;
      for (long stop = Math.min(end, own + perBucket); own < stop; own++) {
        total += Math.min(totals[own], MAX_TOTAL - total);
      }
      sink.add(bucket, total);
    }
  }
}
