package org.highwater.aggregation.merge;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.pages.Lane;
import org.highwater.aggregation.rows.Buckets;
import org.highwater.aggregation.rows.EpochRows;
import org.highwater.aggregation.rows.MeasurementRows;
import org.highwater.aggregation.rows.Senders;
import org.highwater.aggregation.sketch.Sketch;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.highwater.wire.message.Scan;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain CouponSets sets} of one partition's buckets that are likely to be candidates,
 * written before the close. A merge sends them as they are, and reads only the other candidates and
 * the newer rows. The sets never change, and any thread may use them.
 *
 * <p>A wrong guess changes no answer. A key that is no candidate has too few coupons to be listed,
 * whichever of them are sent. And a row may be read both times: a second coupon adds nothing, and
 * behind a lossy filter, where it would, it is dropped.
 */
final class ReadySets {
  /**
   * A bucket is taken if it has so many times an even share of the cutoff. Lighter ones would save
   * little, and are often no candidates.
   */
  private static final double MARGIN = 1.25;

  private static final int BATCH_WORDS = 1 << 10;

  private final Scan guess;
  private final Buckets buckets;
  private final long secretSeed;
  private final BitSet taken;

  /** The sets have every row of the taken buckets whose sort has a lower number than this. */
  private final int nextSort;

  /** All rows in the sets have a sender below this. */
  private final int nextSender;

  private final KeyTable keys;
  private final List<ByteString> sets;

  /** Behind a lossy filter, the reports that the sets were made of, and by key where they begin. */
  private final Lane reports;

  private final IntArrayList starts = IntArrayList.of(0);
  private boolean hadRoom = true;

  private record Sent(String reducer, Map<Long, List<ByteString>> batches) {}

  private volatile @Nullable Sent sent;

  /**
   * @param guess the scan that is expected
   * @param share the part of the fleet that reports here
   */
  ReadySets(
      EpochRows epoch,
      MeasurementRows rows,
      Scan guess,
      int partition,
      double share,
      long secretSeed) {
    this.guess = guess;
    this.secretSeed = secretSeed;
    buckets = new Buckets(partition, guess.getPartitions(), guess.getBuckets());
    reports = rows.newLane();
    rows.sort(buckets);
    Scan local =
        guess.toBuilder().setCutoff((long) (MARGIN * share * (double) guess.getCutoff())).build();
    byte[] sketch =
        RowScan.sketch(rows, Senders.EVERY, Long.MAX_VALUE, local, partition, 0).toByteArray();
    long[] likely = Sketch.bitsOf(Sketch.candidates(List.of(sketch), guess.getBuckets()));
    taken = BitSet.valueOf(likely);
    var counter =
        new CandidateCounter(rows, guess.getLevel(), buckets, likely, Senders.EVERY, secretSeed);
    nextSort = rows.nextSort();
    rows.readBuckets(buckets, 0, taken, counter);
    nextSender = epoch.senders();
    keys = counter.keys;
    sets =
        counter.write(
            rows.sampling == PairSampling.LOSSY ? this::remember : CouponSets.ReportFilter.ALL);
  }

  @SuppressWarnings("UnusedVariable") // Keys come in the order of their numbers.
  private int remember(int key, long[] ofKey, int size) {
    hadRoom &= reports.append(ofKey, 0, size);
    starts.add(reports.words());
    return size;
  }

  /**
   * Whether a merge may use them. It must count every switch that they may have, and no coupon that
   * they lack.
   */
  boolean suit(Scan scan, Senders counted) {
    return haveShapeOf(scan)
        && scan.getLevel() >= guess.getLevel()
        && counted.countsAllBelow(nextSender);
  }

  /** The part of {@link #suit} that is known before the close. */
  boolean haveShapeOf(Scan scan) {
    return hadRoom
        && scan.getPartitions() == guess.getPartitions()
        && scan.getBuckets() == guess.getBuckets();
  }

  /** A new set of the buckets of which the sets have rows. */
  BitSet buckets() {
    return (BitSet) taken.clone();
  }

  List<ByteString> sets() {
    return sets;
  }

  boolean wereSent() {
    return sent != null;
  }

  /**
   * @param batches by id, all of the sets
   */
  void markSent(String reducer, Map<Long, List<ByteString>> batches) {
    sent = new Sent(reducer, batches);
  }

  /** By id, the batches in which they were sent to that reducer before the close: all or none. */
  Map<Long, List<ByteString>> batchesSentTo(String reducer) {
    Sent known = sent;
    return known != null && known.reducer().equals(reducer) ? known.batches() : Map.of();
  }

  /** Writes the sets of what those lack, for some of the senders. */
  List<ByteString> countRest(MeasurementRows rows, int level, long[] candidates, Senders counted) {
    BitSet all = BitSet.valueOf(candidates);
    BitSet missed = BitSet.valueOf(candidates);
    missed.andNot(taken);
    var counter = new CandidateCounter(rows, level, buckets, candidates, counted, secretSeed);
    rows.readBuckets(buckets, sort -> sort < nextSort ? missed : all, counter);
    long[] batch = new long[BATCH_WORDS];
    return counter.write(
        (key, fresh, size) -> {
          int own = reports.words() == 0 ? -1 : keys.find(counter.keys, key);
          return own < 0 ? size : dropRepeats(own, fresh, size, batch);
        });
  }

  /**
   * The fresh reports are few, so a Bloom filter of them picks the earlier ones that they may
   * repeat.
   */
  private int dropRepeats(int key, long[] fresh, int size, long[] batch) {
    long multiplier = Hashing.scramble(secretSeed) | 1;
    long[] filter = new long[2 * Integer.highestOneBit(size + 1)];
    int shift = Long.numberOfLeadingZeros((long) filter.length * Long.SIZE - 1);
    for (int i = 0; i < size; i++) {
      long bit = (fresh[i] * multiplier) >>> shift;
      filter[(int) (bit >>> 6)] |= 1L << bit;
    }
    LongOpenHashSet earlier = new LongOpenHashSet(2);
    for (int at = starts.getInt(key), end = starts.getInt(key + 1); at < end; at += batch.length) {
      int length = Math.min(batch.length, end - at);
      reports.read(at, batch, 0, length);
      for (int i = 0; i < length; i++) {
        long bit = (batch[i] * multiplier) >>> shift;
        if ((filter[(int) (bit >>> 6)] >>> bit & 1) != 0) {
          earlier.add(batch[i] * multiplier);
        }
      }
    }
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (!earlier.contains(fresh[i] * multiplier)) {
        fresh[kept++] = fresh[i];
      }
    }
    return kept;
  }
}
