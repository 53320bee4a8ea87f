package org.highwater.lab.oracle;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.jspecify.annotations.Nullable;

/**
 * The counting for one question, in two passes over the traffic. The first adds every record to the
 * bucket of its key, which gives an upper bound on each key in fixed memory. The second counts
 * exactly the keys of the buckets that reached the threshold, and those that were asked about.
 *
 * <p>For a range of prefixes, buckets go by the shortest length. Keys are counted at the longest,
 * and then added up again for each shorter one.
 *
 * <p>Each thread passes its own number, and writes to its own tables.
 */
final class ExactCount {
  private static final int SUM_BUCKETS = 1 << 12;
  private static final int MAX_DISTINCT_BUCKETS = 1 << 22;

  private final Question question;
  private final Query query;
  private final @Nullable OwnThresholds own;
  private final boolean inBytes;
  private final int bucketMask;
  private final long[][] sums;
  private final Counts[] counts;

  /** A distinct count is at most its number of records. Shared, as it is large and saturates. */
  private final @Nullable AtomicIntegerArray recordsSeen;

  // By the prefix lists of the epoch that is being played.
  private Matcher matcher;
  private Projection key;
  private @Nullable Projection item;

  /** Of a range, the key at each length from the longest to the shortest. Otherwise empty. */
  private final List<Projection> lengths = new ArrayList<>();

  private boolean @Nullable [] wanted;
  private @Nullable Long total;
  private double threshold;

  /** Keys from this value up are counted exactly. */
  private double floor;

  private static final class Count {
    @SuppressWarnings("NullAway.Init")
    Flow example;

    /** That of the example's epoch. */
    @SuppressWarnings("NullAway.Init")
    Projection key;

    long sum;
    @Nullable LongOpenHashSet items;
  }

  private static final class Counts extends Long2ObjectOpenHashMap<Count> {}

  ExactCount(
      Question question,
      Function<String, Labels> lists,
      @Nullable OwnThresholds own,
      int threads,
      double expectedRecords) {
    this.question = question;
    query = question.query();
    this.own = own;
    use(lists);
    if (query.isRange()) {
      KeyPart range = query.key().getFirst();
      for (int v4 = range.v4Length(), v6 = range.v6Length();
          v4 >= range.shortest(false) || v6 >= range.shortest(true);
          v4--, v6--) {
        KeyPart part =
            KeyPart.prefix(
                range.field(),
                Math.max(v4, range.shortest(false)),
                Math.max(v6, range.shortest(true)));
        lengths.add(new Projection(List.of(part), lists));
      }
    }
    inBytes = query.measure().kind() == Measure.Kind.BYTES;
    threshold = query.threshold().stated();
    floor = floor();
    sums = new long[threads][];
    counts = new Counts[threads];
    if (query.measure().isDistinct()) {

      double buckets = Math.min(MAX_DISTINCT_BUCKETS, 8 * expectedRecords / floor);
      bucketMask = Integer.highestOneBit(Math.max(SUM_BUCKETS, (int) buckets)) - 1;
      recordsSeen = new AtomicIntegerArray(bucketMask + 1);
    } else {

      bucketMask = SUM_BUCKETS - 1;
      recordsSeen = null;
    }
  }

  /** For the records that follow. */
  void use(Function<String, Labels> lists) {
    matcher = new Matcher(query, lists);
    key = new Projection(query.key(), lists);
    item = query.measure().isDistinct() ? new Projection(query.measure().items(), lists) : null;
  }

  private double floor() {
    return Math.min(question.floor(), own == null ? threshold : own.least());
  }

  void take(int thread, Flow flow) {
    if (matcher.matches(flow)) {
      long print = key.fingerprint(flow);
      int bucket =
          (int) (lengths.isEmpty() ? print : lengths.getLast().fingerprint(flow)) & bucketMask;
      if (wanted == null) {
        bound(thread, flow, bucket);
      } else if (wanted[bucket]) {
        count(thread, flow, print);
      }
    }
  }

  private void bound(int thread, Flow flow, int bucket) {
    if (item == null) {
      if (sums[thread] == null) {
        sums[thread] = new long[SUM_BUCKETS];
      }
      sums[thread][bucket] += inBytes ? flow.bytes : flow.packets;
    } else if (requireNonNull(recordsSeen).get(bucket) < floor) {
      recordsSeen.incrementAndGet(bucket);
    }
  }

  /** Between the passes. */
  void chooseBuckets(long allBytes, long allPackets) {
    long[] bounds = new long[bucketMask + 1];
    long matched = 0;
    for (long[] part : sums) {
      for (int bucket = 0; part != null && bucket < part.length; bucket++) {
        bounds[bucket] += part[bucket];
        matched += part[bucket];
      }
    }
    if (query.threshold() instanceof Threshold.Share) {
      boolean ofMatched = query.threshold() instanceof Threshold.ShareOfMatched;
      total = ofMatched ? matched : inBytes ? allBytes : allPackets;
      threshold *= total;
      floor = floor();
    }
    wanted = new boolean[bounds.length];
    for (int bucket = 0; bucket < bounds.length; bucket++) {
      wanted[bucket] =
          (item == null ? bounds[bucket] : requireNonNull(recordsSeen).get(bucket)) >= floor;
    }
    for (List<Object> asked : question.keys()) {
      (lengths.isEmpty() ? key.fingerprint(asked) : lengths.getLast().fingerprintAround(asked))
          .ifPresent(print -> requireNonNull(wanted)[(int) print & bucketMask] = true);
    }
  }

  private void count(int thread, Flow flow, long print) {
    if (counts[thread] == null) {
      counts[thread] = new Counts();
    }
    Count count = counts[thread].get(print);
    if (count == null) {
      count = new Count();
      count.example = flow.keyFields();
      count.key = key;
      count.items = item == null ? null : new LongOpenHashSet(2);
      counts[thread].put(print, count);
    }
    if (item == null) {
      count.sum += inBytes ? flow.bytes : flow.packets;
    } else {
      requireNonNull(count.items).add(item.fingerprint(flow));
    }
  }

  Truth truth() {
    Counts all = new Counts();
    for (int thread = 0; thread < counts.length; thread++) {
      if (counts[thread] != null) {
        for (var entry : counts[thread].long2ObjectEntrySet()) {
          all.merge(entry.getLongKey(), entry.getValue(), ExactCount::merged);
        }
        counts[thread] = null;
      }
    }
    Map<List<Object>, Long> values = new HashMap<>();
    Map<List<Object>, Double> thresholds = new HashMap<>();
    noteAll(key, all, values, thresholds);
    Counts narrower = all;
    for (Projection length : lengths) {
      narrower = addedUp(narrower, length);
      noteAll(length, narrower, values, thresholds);
    }
    return new Truth(total, threshold, values, thresholds, query.isRange());
  }

  private static Counts addedUp(Counts narrower, Projection wider) {
    Counts sums = new Counts();
    for (Count count : narrower.values()) {
      count.key = wider;
      sums.merge(wider.fingerprint(count.example), count, ExactCount::merged);
    }
    return sums;
  }

  private void noteAll(
      Projection by,
      Counts all,
      Map<List<Object>, Long> values,
      Map<List<Object>, Double> thresholds) {
    for (Count count : all.values()) {
      if (valueOf(count) >= floor) {
        note(count.key.key(count.example), count, values, thresholds);
      }
    }
    for (List<Object> asked : question.keys()) {
      by.fingerprint(asked).ifPresent(print -> note(asked, all.get(print), values, thresholds));
    }
  }

  private void note(
      List<Object> shown,
      @Nullable Count count,
      Map<List<Object>, Long> values,
      Map<List<Object>, Double> thresholds) {
    values.put(shown, valueOf(count));
    if (own != null && count != null) {
      thresholds.put(shown, own.of(shown, count.example));
    }
  }

  private static Count merged(Count into, Count other) {
    into.sum += other.sum;
    if (into.items != null) {
      into.items.addAll(other.items);
    }
    return into;
  }

  private static long valueOf(@Nullable Count count) {
    return count == null ? 0 : count.items == null ? count.sum : count.items.size();
  }
}
