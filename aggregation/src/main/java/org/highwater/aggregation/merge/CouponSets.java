package org.highwater.aggregation.merge;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.work.DividedTask;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.message.Scan;

/**
 * The coupons of one partition's candidate keys. A scanner collects them from its rows and
 * {@linkplain #write writes} each key's as <em>sets</em>. The reducer {@linkplain #count counts}
 * those of all scanners.
 *
 * <p>A set has the key, the number of its coupons, the length of the rest, and then what {@link
 * ShortCoupons} or {@link ExactCoupons} says.
 *
 * <p>It takes up to 40 bytes for each coupon, in arrays that each thread keeps from one use to the
 * next. No use has much more than {@link #TASK_COUPONS}, since scanners divide a large partition by
 * switch.
 */
final class CouponSets {
  /** One task handles about so many at most, which takes up to 20 ms. */
  static final int TASK_COUPONS = 1 << 19;

  /** Arrays for more coupons than this are dropped at the next use. */
  private static final int MAX_KEPT = 2 * TASK_COUPONS;

  private static final int USUAL_COUPON_BYTES = 2;
  private static final int USUAL_KEY_BYTES = 24;

  private static final ThreadLocal<CouponSets> OF_THREAD = ThreadLocal.withInitial(CouponSets::new);

  /** Where the coupons of a set are written, and how many they are. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Written(byte[] part, int from, int to, int size) {
    ByteSource source() {
      return new ByteSource(part).reset(part, from, to);
    }
  }

  /** Sees each key's reports before they are written. */
  interface ReportFilter {
    ReportFilter ALL = (_, _, size) -> size;

    /** Leaves those that are to be written at the start of the array, and returns their number. */
    int keep(int key, long[] reports, int size);
  }

  /** Takes the sets of one key. */
  interface SetSink {
    void add(int coupons, ByteSink written);
  }

  /** Takes one key's different coupons, which rise and are at the start of the array. */
  interface KeyVisitor {
    void visit(int key, long[] coupons, int size);
  }

  /** What some of a key's coupons add to its observation. */
  private record Counted(int key, long count) {}

  private final ShortCoupons shortCoupons = new ShortCoupons();
  private final ExactCoupons exactCoupons = new ExactCoupons();

  /** As they were added. A <em>run</em> is some in a row that have one key. */
  private long[] reports = {};

  private int size;

  /** By run, where it begins, and the number of its key. */
  private final IntArrayList runStarts = new IntArrayList();

  private final IntArrayList runKeys = new IntArrayList();

  private long[] ofKey = {};

  private CouponSets() {}

  /** An empty one, which is valid until this thread's next call. */
  static CouponSets ofThread() {
    if (OF_THREAD.get().reports.length > MAX_KEPT
        || OF_THREAD.get().exactCoupons.capacity() > MAX_KEPT) {
      OF_THREAD.remove();
    }
    CouponSets sets = OF_THREAD.get();
    sets.size = 0;
    sets.runStarts.clear();
    sets.runKeys.clear();
    return sets;
  }

  /** Makes room for so many more calls of {@link #add}. */
  void reserve(int more) {
    reports = LongArrays.grow(reports, size + more, size);
  }

  /**
   * Names the key of the next reports, by its number in the table that is later given to {@link
   * #write}.
   */
  void setKey(int key) {
    runStarts.add(size);
    runKeys.add(key);
  }

  /**
   * Adds a coupon, which behind a lossy filter must be a {@linkplain CouponCount#report report}.
   */
  void add(long report) {
    reports[size++] = report;
  }

  /**
   * Writes each key's sets. All that a switch sent for a key must have been added, or none.
   *
   * @param seed secret
   */
  MessageSplitter write(KeyTable keys, PairSampling sampling, long seed, ReportFilter filter) {
    int[] lastRuns = new int[keys.size()];
    Arrays.fill(lastRuns, -1);
    int[] earlierRuns = runKeys.elements();
    for (int run = 0; run < runKeys.size(); run++) {
      int key = runKeys.getInt(run);
      earlierRuns[run] = lastRuns[key];
      lastRuns[key] = run;
    }
    runStarts.add(size);
    ofKey = LongArrays.grow(ofKey, size, 0);
    MessageSplitter sets = new MessageSplitter();
    if (size > 0) {
      sets.next()
          .reserve(
              Math.min(
                  MessageSplitter.FULL_BYTES,
                  USUAL_COUPON_BYTES * size + USUAL_KEY_BYTES * keys.size()));
    }
    for (int each = 0; each < keys.size(); each++) {
      int key = each;
      SetSink sink =
          (coupons, written) -> {
            ByteSink message = sets.next();
            keys.set(key, coupons);
            keys.writeSum(key, message);
            message.varint(written.size()).append(written);
          };
      int count = filter.keep(key, ofKey, gather(lastRuns[key], earlierRuns));
      if (sampling == PairSampling.EXACT) {
        exactCoupons.write(ofKey, count, sink);
      } else {
        shortCoupons.write(sampling, ofKey, count, seed, sink);
      }
    }
    return sets;
  }

  /** Copies a chain of runs to {@link #ofKey}, and returns their length. */
  private int gather(int lastRun, int[] earlierRuns) {
    int[] starts = runStarts.elements();
    int count = 0;
    for (int run = lastRun; run >= 0; run = earlierRuns[run]) {
      System.arraycopy(reports, starts[run], ofKey, count, starts[run + 1] - starts[run]);
      count += starts[run + 1] - starts[run];
    }
    return count;
  }

  /**
   * Sets each key's sum in an empty table to its observation, from all that scanners have written.
   * A key with fewer than {@code cutoff} coupons keeps their number, which is no less, and its
   * coupons are never read.
   */
  static DividedTask<KeyTable> count(
      List<byte[]> written, KeyTable keys, PairSampling sampling, Scan scan, long seed) {
    Index byKey = new Index(written, keys);
    long cut = sampling.cut(scan.getLevel());
    List<Supplier<List<Counted>>> pieces = new ArrayList<>();
    List<Supplier<Counted>> ofPiece = new ArrayList<>();
    long inPiece = 0;
    for (int each = 0; each < keys.size(); each++) {
      int key = each;
      long size = keys.sum(key);
      if (size < scan.getCutoff()) {
        continue;
      }
      keys.set(key, 0);
      List<LongSupplier> terms = termsOf(byKey.get(key), size, sampling, cut, seed);
      for (LongSupplier term : terms) {
        if (pieces.isEmpty() || inPiece + size / terms.size() > TASK_COUPONS) {
          List<Supplier<Counted>> fresh = new ArrayList<>();
          pieces.add(() -> fresh.stream().map(Supplier::get).toList());
          ofPiece = fresh;
          inPiece = 0;
        }
        inPiece += size / terms.size();
        ofPiece.add(() -> new Counted(key, term.getAsLong()));
      }
    }
    return DividedTask.of(
        pieces,
        counted -> {
          counted.forEach(some -> some.forEach(each -> keys.add(each.key(), each.count())));
          return keys;
        });
  }

  /**
   * Their sum is a key's observation. Exact coupons have to be sorted, so many are divided by their
   * range.
   */
  private static List<LongSupplier> termsOf(
      List<Written> sets, long size, PairSampling sampling, long cut, long seed) {
    if (sampling != PairSampling.EXACT) {
      return List.of(
          () -> ofThread().shortCoupons.read(sets, size).observation(sampling, cut, seed));
    }
    long[] bounds = ExactCoupons.rangesOf(sets, size, cut);
    return IntStream.range(1, bounds.length)
        .<LongSupplier>mapToObj(
            range -> () -> ofThread().exactCoupons.read(sets, bounds[range - 1], bounds[range]))
        .toList();
  }

  /**
   * Shows the coupons below the cut of each key that has at least {@code cutoff} of them, from all
   * that scanners have written. It is not for a lossy filter's coupons.
   */
  static void forEachKey(
      List<byte[]> written, KeyTable keys, PairSampling sampling, Scan scan, KeyVisitor visitor) {
    Index byKey = new Index(written, keys);
    long cut = sampling.cut(scan.getLevel());
    for (int key = 0; key < keys.size(); key++) {
      if (keys.sum(key) >= scan.getCutoff()) {
        CouponSets own = ofThread();
        int different =
            sampling == PairSampling.EXACT
                ? own.exactCoupons.read(byKey.get(key), 0, cut)
                : own.exactCoupons.sort(own.shortCoupons.read(byKey.get(key), keys.sum(key)), cut);
        if (different >= scan.getCutoff()) {
          visitor.visit(key, own.exactCoupons.sorted(), different);
        }
      }
    }
  }

  /**
   * Each key's sets. Most keys are light and never read, so a set is only some numbers until it is
   * asked for.
   */
  private static final class Index {
    private static final int NONE = -1;

    private final List<byte[]> written;

    /**
     * For each set: its part, the start, end and number of its coupons, and the entry of its key's
     * set before.
     */
    private final IntArrayList entries = new IntArrayList();

    private final IntArrayList lastEntries = new IntArrayList();

    /** It numbers the keys in an empty table, and leaves the number of their coupons there. */
    Index(List<byte[]> written, KeyTable keys) {
      this.written = written;
      for (int part = 0; part < written.size(); part++) {
        for (ByteSource source = new ByteSource(written.get(part)); source.remaining() > 0; ) {
          add(part, source, keys);
        }
      }
    }

    private void add(int part, ByteSource source, KeyTable keys) {
      int key = keys.readKey(source);
      int size = source.varintUpTo(source.remaining());
      keys.add(key, size);
      if (key == lastEntries.size()) {
        lastEntries.add(NONE);
      }
      int before = lastEntries.set(key, entries.size());
      entries.add(part);
      entries.add(source.skip(source.varintUpTo(source.remaining())));
      entries.add(source.position());
      entries.add(size);
      entries.add(before);
    }

    List<Written> get(int key) {
      List<Written> sets = new ArrayList<>();
      int[] all = entries.elements();
      for (int at = lastEntries.getInt(key); at != NONE; at = all[at + 4]) {
        sets.add(new Written(written.get(all[at]), all[at + 1], all[at + 2], all[at + 3]));
      }
      return sets;
    }
  }
}
