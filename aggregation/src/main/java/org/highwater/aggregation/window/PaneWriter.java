package org.highwater.aggregation.window;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.KeyListing;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.answer.PrefixSums;
import org.highwater.core.answer.StoredKey;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.PaneFloor;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.highwater.core.budget.WindowMemory;
import org.highwater.core.json.Prefixes;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.wire.message.PaneCounts;
import org.highwater.wire.message.PaneKey;
import org.highwater.wire.message.Scan;
import org.jspecify.annotations.Nullable;

/**
 * Collects the keys of a pane, or of one of its partitions, and fits them into an amount of memory.
 * If they take more, a sum's floor is doubled, or a distinct count's level raised, until they fit.
 * The pane says so, and the bound follows.
 *
 * <p>A key with far more coupons than the query's epsilon needs is <em>thinned</em>: it keeps only
 * its lowest, as in a bottom-k sample. So a flood on one key takes a few kilobytes.
 */
public final class PaneWriter {
  /** Levels are raised by so many at a time, which drops a sixth of the coupons. */
  private static final int LEVEL_STEP = PairSampling.LEVELS_PER_HALVING / 4;

  /** Heavy keys fall unevenly, so a partition may take so many times its even part. */
  private static final int PARTITION_MARGIN = 4;

  /** And so much, if the whole pane may. It holds a few thinned keys. */
  private static final int SMALLEST_PARTITION_BYTES = 1 << 20;

  private static final int KEY_FRAMING_BYTES = 3;

  /** Null for a sum. */
  private final @Nullable PairSampling sampling;

  /** Null unless the key is a range of prefixes. */
  private final @Nullable KeyPart range;

  private final long enoughCoupons;
  private final KeyListing.KeyTexts texts;
  private final List<PaneKey> keys = new ArrayList<>();
  private final long partitionBytes;

  /** About what the keys take. */
  private double addedBytes;

  private long floor;
  private int level;

  /**
   * @param scan finds the keys above the pane's floor
   */
  public PaneWriter(PlannedQuery planned, Scan scan, AnswerBuilder answers) {
    Query query = planned.query();
    sampling = query.measure().isDistinct() ? PairSampling.of(planned.measurement()) : null;
    range = query.isRange() ? query.key().getFirst() : null;
    enoughCoupons = PaneFloor.enoughCoupons(query);
    texts = answers.textsOf(planned);
    floor = scan.getCutoff() - 1;
    level = scan.getLevel();
    long part = PARTITION_MARGIN * scan.getPaneBytes() / Math.max(1, scan.getPartitions());
    partitionBytes = Math.min(scan.getPaneBytes(), Math.max(SMALLEST_PARTITION_BYTES, part));
  }

  /** Adds the keys of a sum that are above the floor. */
  public void addSums(KeyTable sums) {
    if (range != null) {
      addRange(sums.asRange(range));
      return;
    }
    for (int key = 0; key < sums.size(); key++) {
      if (sums.sum(key) > floor) {
        add(sums.observed(key));
      }
    }
  }

  private void addRange(PrefixSums sums) {
    List<PrefixSums.Amount> kept = sums.above(floor);
    while (WindowMemory.ofPane(kept.size(), 0, 0) > partitionBytes) {
      floor = Math.min(KeyTable.MAX_SUM, 2 * floor + 1);
      kept = sums.above(floor);
    }
    kept.forEach(amount -> keys.add(keyOf(amount)));
  }

  private static PaneKey keyOf(PrefixSums.Amount amount) {
    return PaneKey.newBuilder()
        .setText(StoredKey.write(List.of(amount.prefix().toString())))
        .setAmount(amount.value())
        .putAllSampled(amount.sampled())
        .build();
  }

  /** Of a key of a range's pane. */
  static Prefix prefixOf(String text) {
    return Prefixes.parse((String) StoredKey.read(text).getFirst()).orElseThrow();
  }

  /**
   * Takes at most so much more from any prefix of a range, by moving light amounts to wider ones.
   */
  private void moveUp(KeyPart of, long more) {
    PrefixSums sums = new PrefixSums(of);
    for (PaneKey key : keys) {
      sums.add(
          new PrefixSums.Amount(prefixOf(key.getText()), key.getAmount(), key.getSampledMap()));
    }
    keys.clear();
    sums.above(more).forEach(amount -> keys.add(keyOf(amount)));
  }

  private void add(KeyTable.Observed observed) {
    PaneKey.Builder key = PaneKey.newBuilder().setAmount(observed.value());
    for (int stratum = 1; stratum < Stratum.LIMIT; stratum++) {
      long part = observed.sampled().applyAsLong(stratum);
      if (part > 0) {
        key.putSampled(stratum, part);
      }
    }
    add(observed.key(), key);
  }

  /** Adds a key of a distinct count, whose different coupons rise from the start of the array. */
  public void add(KeyTable table, int number, long[] coupons, int size) {
    PairSampling of = requireNonNull(sampling);
    if (size <= floor || coupons[(int) floor] >= of.cut(level)) {
      return;
    }
    PaneKey.Builder key = PaneKey.newBuilder();
    for (int next = (level / LEVEL_STEP + 1) * LEVEL_STEP;
        size > enoughCoupons
            && next <= PairSampling.MAX_LEVEL
            && coupons[(int) enoughCoupons] < of.cut(next);
        next += LEVEL_STEP) {
      key.setLevel(next);
    }
    long cut = of.cut(Math.max(level, key.getLevel()));
    for (int i = 0; i < size && coupons[i] < cut; i++) {
      key.addCouponSteps(coupons[i] - (i == 0 ? 0 : coupons[i - 1]));
    }
    add(table.key(number), key);
  }

  private void add(List<Object> reported, PaneKey.Builder key) {
    texts.of(reported).ifPresent(shown -> keys.add(key.setText(StoredKey.write(shown)).build()));
    addedBytes += WindowMemory.ofPane(1, key.getCouponStepsCount(), 0);
    // A flood can bring millions of keys, and most of the later ones are then passed over.
    if (addedBytes > 2.0 * partitionBytes) {
      fit(partitionBytes);
      addedBytes = (double) memoryBytes();
    }
  }

  /** Adds a partition. If it was trimmed, all the others are trimmed as far. */
  void add(PaneCounts partition) {
    floor = Math.max(floor, partition.getFloor());
    level = Math.max(level, partition.getLevel());
    keys.addAll(partition.getKeysList());
  }

  /** Adds the keys of two panes over different switches. Their floors are left to the caller. */
  void addUp(PaneCounts one, PaneCounts other) {
    level = Math.max(one.getLevel(), other.getLevel());
    Map<String, PaneKey> byText = new LinkedHashMap<>();
    one.getKeysList().forEach(key -> byText.merge(key.getText(), key, PaneWriter::both));
    other.getKeysList().forEach(key -> byText.merge(key.getText(), key, PaneWriter::both));
    for (PaneKey key : byText.values()) {
      keys.add(sampling == null ? key : below(sampling.cut(key.getLevel()), key));
    }
  }

  /** One key in two panes, or in two steps of a series. */
  static PaneKey both(PaneKey one, PaneKey other) {
    PaneKey.Builder key =
        one.toBuilder()
            .setAmount(
                one.getAmount() + Math.min(other.getAmount(), KeyTable.MAX_SUM - one.getAmount()))
            .setExcess(
                one.getExcess() + Math.min(other.getExcess(), KeyTable.MAX_SUM - one.getExcess()))
            .setLevel(Math.max(one.getLevel(), other.getLevel()))
            .clearCouponSteps();
    other
        .getSampledMap()
        .forEach(
            (stratum, part) -> key.putSampled(stratum, part + one.getSampledOrDefault(stratum, 0)));
    long last = 0;
    for (long coupon :
        LongStream.concat(coupons(one), coupons(other)).sorted().distinct().toArray()) {
      key.addCouponSteps(coupon - last);
      last = coupon;
    }
    return key.build();
  }

  private static LongStream coupons(PaneKey key) {
    long[] coupons = new long[key.getCouponStepsCount()];
    Arrays.setAll(coupons, i -> key.getCouponSteps(i) + (i == 0 ? 0 : coupons[i - 1]));
    return Arrays.stream(coupons);
  }

  /** What a reducer sends for one of the scan's partitions. */
  public ByteString toPartition() {
    return within(partitionBytes).toByteString();
  }

  PaneCounts within(long memoryBytes) {
    fit(memoryBytes);
    return PaneCounts.newBuilder().setFloor(floor).setLevel(level).addAllKeys(keys).build();
  }

  private void fit(long memoryBytes) {
    trim();
    while (memoryBytes() > memoryBytes) {
      if (sampling != null && level < PairSampling.MAX_LEVEL) {
        level = Math.min(PairSampling.MAX_LEVEL, level + LEVEL_STEP);
      } else {
        if (range != null) {
          moveUp(range, floor + 1);
        }
        floor = Math.min(KeyTable.MAX_SUM, 2 * floor + 1);
      }
      trim();
    }
  }

  long memoryBytes() {
    return (long)
        WindowMemory.ofPane(
            keys.size(),
            keys.stream().mapToDouble(PaneKey::getCouponStepsCount).sum(),
            keys.stream().mapToDouble(key -> key.getSerializedSize() + KEY_FRAMING_BYTES).sum());
  }

  private void trim() {
    if (sampling == null) {
      // A range's amount is also part of the wider prefixes, so it is never just dropped.
      keys.removeIf(key -> range == null && key.getAmount() <= floor);
      return;
    }
    long cut = sampling.cut(level);
    keys.replaceAll(key -> below(cut, key));
    // A key that is thinned beyond the level has more coupons than it shows.
    keys.removeIf(key -> key.getCouponStepsCount() <= floor && key.getLevel() <= level);
  }

  private static PaneKey below(long cut, PaneKey key) {
    long coupon = 0;
    for (int kept = 0; kept < key.getCouponStepsCount(); kept++) {
      coupon += key.getCouponSteps(kept);
      if (coupon >= cut) {
        return key.toBuilder()
            .clearCouponSteps()
            .addAllCouponSteps(key.getCouponStepsList().subList(0, kept))
            .build();
      }
    }
    return key;
  }
}
