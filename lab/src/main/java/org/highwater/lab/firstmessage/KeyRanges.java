package org.highwater.lab.firstmessage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.core.bound.CouponCount;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.KeyLayout;
import org.jspecify.annotations.Nullable;

/**
 * The first messages of one measurement, added up. For every key it gives a range that holds, for
 * certain, what the exact merge would observe.
 */
final class KeyRanges {
  /**
   * @param seen what the aggregators that sent the key observe together
   */
  record Range(long least, long seen, long most) {}

  final KeyTable keys;

  private final List<FirstMessage> messages;
  private final boolean isLossy;

  /** By key and then by aggregator; null where it was not sent. */
  private final List<FirstMessage.@Nullable Key[]> parts = new ArrayList<>();

  /**
   * @param cut of the highest level that any aggregator declared
   */
  KeyRanges(
      List<FirstMessage> messages, KeyLayout layout, @Nullable PairSampling sampling, long cut) {
    this.messages = messages;
    isLossy = sampling == PairSampling.LOSSY;
    keys = new KeyTable(layout, LocalCounts.SEED);
    for (int from = 0; from < messages.size(); from++) {
      ByteSource source = new ByteSource(messages.get(from).written());
      for (FirstMessage.Key part : messages.get(from).keys()) {
        int key = keys.readKey(source);
        keys.add(key, source.varint());
        if (key == parts.size()) {
          parts.add(new FirstMessage.Key[messages.size()]);
        }
        parts.get(key)[from] = part;
      }
    }
    for (int key = 0; sampling != null && key < keys.size(); key++) {
      keys.set(key, observation(key, sampling, cut));
    }
  }

  private long observation(int key, PairSampling sampling, long cut) {
    List<long[]> sets = new ArrayList<>();
    for (FirstMessage.Key part : parts.get(key)) {
      if (part != null) {
        sets.add(part.coupons());
      }
    }
    if (sampling == PairSampling.EXACT) {
      return sets.stream().flatMapToLong(Arrays::stream).filter(c -> c < cut).distinct().count();
    }
    CouponCount count = LocalCounts.COUPONS.get();
    count.reset(keys.sum(key));
    for (long[] set : sets) {
      for (long each : set) {
        count.add((int) each, (int) (each >>> Integer.SIZE));
      }
    }
    return count.observation(sampling, cut, LocalCounts.SEED);
  }

  /** Behind a lossy filter, a hidden report can also stop a coupon from counting. */
  Range of(int key, boolean usesSketch) {
    FirstMessage.@Nullable Key[] own = parts.get(key);
    int bucket = 0;
    for (FirstMessage.Key part : own) {
      bucket = part == null ? bucket : part.bucket();
    }
    long hidden = 0;
    for (int from = 0; from < own.length; from++) {
      if (own[from] == null) {
        hidden += usesSketch ? messages.get(from).restOf(bucket) : messages.get(from).floor();
      }
    }
    long seen = keys.sum(key);
    return new Range(isLossy ? Math.max(0, seen - hidden) : seen, seen, seen + hidden);
  }

  /** The most for a key that nobody sent. */
  long unsent() {
    return messages.stream().mapToLong(FirstMessage::floor).sum();
  }

  /** The widest range that a key which somebody sent could have, in any traffic. */
  long widest() {
    long hidden = unsent() - messages.stream().mapToLong(FirstMessage::floor).min().orElseThrow();
    return isLossy ? 2 * hidden : hidden;
  }
}
