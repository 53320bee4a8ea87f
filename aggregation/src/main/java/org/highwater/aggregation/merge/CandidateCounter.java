package org.highwater.aggregation.merge;

import com.google.protobuf.ByteString;
import java.util.List;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.rows.Buckets;
import org.highwater.aggregation.rows.MeasurementRows;
import org.highwater.aggregation.rows.RowFormat;
import org.highwater.aggregation.rows.RowReader;
import org.highwater.aggregation.rows.Senders;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.jspecify.annotations.Nullable;

/**
 * The candidate keys of one partition, and what has been counted for them. Used by one thread, for
 * one task.
 */
final class CandidateCounter extends RowReader {
  final KeyTable keys;

  private final long secretSeed;

  /** Null for a sum. */
  private final @Nullable PairSampling sampling;

  private final CouponSets coupons = CouponSets.ofThread();

  /** Where the present batch's candidate rows begin. */
  private final char[] found = new char[BATCH_WORDS];

  private final Buckets buckets;
  private final long[] candidates;
  private final long cut;
  private final Senders counted;

  /**
   * @param secretSeed picks the cells of tables, in which chosen collisions would take quadratic
   *     time
   */
  CandidateCounter(
      MeasurementRows rows,
      int level,
      Buckets buckets,
      long[] candidates,
      Senders counted,
      long secretSeed) {
    super(rows, level);
    keys = new KeyTable(rows.layout, secretSeed);
    this.secretSeed = secretSeed;
    sampling = rows.sampling;
    this.buckets = buckets;
    this.candidates = candidates;
    cut = rows.cutAt(level);
    this.counted = counted;
  }

  @Override
  protected void read(RowFormat format, long[] words, int[] positions, int count) {
    int size = keepCounted(format, words, select(positions, count));
    if (sampling == null) {
      addSums(format, words, size);
    } else {
      addCoupons(sampling, format, words, size);
    }
  }

  /** Without a branch, since whether a row is a candidate cannot be predicted. */
  private int select(int[] positions, int count) {
    int size = 0;
    for (int row = 0; row < count; row++) {
      int bucket = buckets.of(positions[row]);
      found[size] = (char) row;
      size += (int) (candidates[bucket >>> 6] >>> bucket) & 1;
    }
    return size;
  }

  /** Turns the numbers of the selected rows into the beginnings of those that count. */
  private int keepCounted(RowFormat format, long[] words, int selected) {
    int size = 0;
    for (int i = 0; i < selected; i++) {
      int at = found[i] * format.stride;
      found[size] = (char) at;
      size += counted.counts(format, words, at, cut);
    }
    return size;
  }

  private int numberOf(RowFormat format, long[] words, int at) {
    return keys.number(
        format.hash(secretSeed, words, at),
        format.v6,
        format.firstKeyWord(words, at),
        words,
        at,
        format.keyWords);
  }

  private void addSums(RowFormat format, long[] words, int size) {
    for (int i = 0; i < size; i++) {
      int key = numberOf(format, words, found[i]);
      long amount = format.value(words, found[i]);
      int samplingRate = counted.samplingRate(format.sender(words, found[i]));
      keys.add(key, amount);
      if (samplingRate > 1) {
        keys.attribute(key, Stratum.numberOf(samplingRate), amount);
      }
    }
  }

  private void addCoupons(PairSampling of, RowFormat format, long[] words, int size) {
    coupons.reserve(size);
    int senderMask = of == PairSampling.LOSSY ? -1 : 0;
    for (int i = 0; i < size; ) {
      int first = found[i];
      coupons.setKey(numberOf(format, words, first));
      // A heavy key's rows lie together.
      do {
        coupons.add(
            CouponCount.report(
                format.value(words, found[i]), format.sender(words, found[i]) & senderMask));
      } while (++i < size && format.haveOneKey(words, first, found[i]));
    }
  }

  /** Each key's sum, or its sets of the coupons that pass the filter. */
  List<ByteString> write(CouponSets.ReportFilter filter) {
    if (sampling != null) {
      return coupons.write(keys, sampling, secretSeed, filter).toByteStrings();
    }
    MessageSplitter sums = new MessageSplitter();
    for (int key = 0; key < keys.size(); key++) {
      keys.writeSum(key, sums.next());
    }
    return sums.toByteStrings();
  }
}
