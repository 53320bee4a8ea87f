package org.highwater.lab.oracle;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.jspecify.annotations.Nullable;

/**
 * The counting for one question, in two passes over the traffic. The first adds every record to the
 * bucket of its key, which gives an upper bound on each key in fixed memory. The second counts
 * exactly the keys of the buckets that reached the threshold, and those that were asked about.
 *
 * <p>Each thread passes its own number, and writes to its own tables.
 */
final class ExactCount {
  private static final int SUM_BUCKETS = 1 << 12;
  private static final int MAX_DISTINCT_BUCKETS = 1 << 22;

  private final Question question;
  private final Query query;
  private final Matcher matcher;
  private final Projection key;
  private final @Nullable Projection item;
  private final boolean inBytes;
  private final int bucketMask;
  private final long[][] sums;
  private final Counts[] counts;

  /** A distinct count is at most its number of records. Shared, as it is large and saturates. */
  private final @Nullable AtomicIntegerArray recordsSeen;

  private boolean @Nullable [] wanted;
  private @Nullable Long total;
  private double threshold;

  private static final class Count {
    @SuppressWarnings("NullAway.Init")
    Flow example;

    long sum;
    @Nullable LongOpenHashSet items;
  }

  private static final class Counts extends Long2ObjectOpenHashMap<Count> {}

  ExactCount(
      Question question, Function<String, Labels> lists, int threads, double expectedRecords) {
    this.question = question;
    query = question.query();
    matcher = new Matcher(query, lists);
    key = new Projection(query.key(), lists);
    inBytes = query.measure().kind() == Measure.Kind.BYTES;
    threshold = query.threshold().value();
    sums = new long[threads][];
    counts = new Counts[threads];
    if (query.measure().isDistinct()) {
      item = new Projection(query.measure().items(), lists);
      double buckets = Math.min(MAX_DISTINCT_BUCKETS, 8 * expectedRecords / threshold);
      bucketMask = Integer.highestOneBit(Math.max(SUM_BUCKETS, (int) buckets)) - 1;
      recordsSeen = new AtomicIntegerArray(bucketMask + 1);
    } else {
      item = null;
      bucketMask = SUM_BUCKETS - 1;
      recordsSeen = null;
    }
  }

  void take(int thread, Flow flow) {
    if (matcher.matches(flow)) {
      long print = key.fingerprint(flow);
      if (wanted == null) {
        bound(thread, flow, (int) print & bucketMask);
      } else if (wanted[(int) print & bucketMask]) {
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
    } else if (requireNonNull(recordsSeen).get(bucket) < threshold) {
      recordsSeen.incrementAndGet(bucket);
    }
  }

  /** Between the passes. */
  void chooseBuckets(long allBytes, long allPackets) {
    long[] bounds = new long[bucketMask + 1];
    long matched = 0;
    for (long[] own : sums) {
      for (int bucket = 0; own != null && bucket < own.length; bucket++) {
        bounds[bucket] += own[bucket];
        matched += own[bucket];
      }
    }
    if (query.threshold().isShare()) {
      boolean ofMatched = query.threshold().basis() == Threshold.Basis.MATCHED;
      total = ofMatched ? matched : inBytes ? allBytes : allPackets;
      threshold *= total;
    }
    wanted = new boolean[bounds.length];
    for (int bucket = 0; bucket < bounds.length; bucket++) {
      wanted[bucket] =
          (item == null ? bounds[bucket] : requireNonNull(recordsSeen).get(bucket)) >= threshold;
    }
    for (List<Object> asked : question.keys()) {
      key.fingerprint(asked)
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
    for (Count count : all.values()) {
      if (valueOf(count) >= threshold) {
        values.put(key.key(count.example), valueOf(count));
      }
    }
    for (List<Object> asked : question.keys()) {
      key.fingerprint(asked).ifPresent(print -> values.put(asked, valueOf(all.get(print))));
    }
    return new Truth(total, threshold, values);
  }

  private static Count merged(Count into, Count other) {
    into.sum += other.sum;
    if (into.items != null) {
      into.items.addAll(other.items);
    }
    return into;
  }

  private static long valueOf(Count count) {
    return count == null ? 0 : count.items == null ? count.sum : count.items.size();
  }
}
