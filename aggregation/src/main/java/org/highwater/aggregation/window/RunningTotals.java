package org.highwater.aggregation.window;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.answer.PrefixSums;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.wire.message.Pane;
import org.highwater.wire.message.PaneCounts;
import org.highwater.wire.message.PaneKey;
import org.jspecify.annotations.Nullable;

/**
 * Each key's total over a set of panes. Adding or removing a pane takes time in proportion to that
 * pane, and finding the heavy keys in proportion to their number, however many panes there are. A
 * coupon has a count of the panes that hold it, and counts once.
 */
final class RunningTotals {
  /** One key's. */
  static final class Total {
    final String text;
    private int panes;
    private boolean isWatched;

    /** It may wrap around, so that taking a pane out undoes adding it whatever switches sent. */
    private long amount;

    private @Nullable Int2LongArrayMap sampled;
    private @Nullable CouponBag coupons;

    /** The level of each pane that has thinned it; null if none ever has. */
    private @Nullable IntArrayList thinnedTo;

    /** Of a range's key, once it has been read from the text. */
    private @Nullable Prefix prefix;

    private Total(String text) {
      this.text = text;
    }

    long amount() {
      return amount < 0 ? KeyTable.MAX_SUM : Math.min(KeyTable.MAX_SUM, amount);
    }

    /** The part of the amount from one stratum of sampled input. */
    long sampled(int stratum) {
      return sampled == null ? 0 : sampled.get(stratum);
    }

    CouponBag coupons() {
      return requireNonNull(coupons);
    }

    /** The highest level that any pane has thinned it to; 0 if none has. */
    int level() {
      return thinnedTo == null ? 0 : thinnedTo.intStream().max().orElse(0);
    }

    /** At least its observation, at any level. */
    private long weight() {
      return coupons == null ? amount() : level() == 0 ? coupons.size() : Long.MAX_VALUE;
    }
  }

  /** Whether coupons are kept whole. If not, those of an exact pane are shortened. */
  final boolean exactPairs;

  /** Keys can be chosen to collide, which the JDK's map withstands. */
  private final Map<String, Total> totals = new HashMap<>();

  /** Those that weigh at least {@link #watchedFrom}. */
  private final Set<Total> watched = new LinkedHashSet<>();

  private long watchedFrom;
  private long leastAsked = Long.MAX_VALUE;

  RunningTotals(boolean exactPairs) {
    this.exactPairs = exactPairs;
  }

  void add(Pane pane) {
    change(pane, 1);
  }

  void remove(Pane pane) {
    change(pane, -1);
  }

  private void change(Pane pane, int sign) {
    boolean shortens = pane.getTerms().getExactPairs() && !exactPairs;
    for (PaneKey key : Panes.parse(PaneCounts.parser(), pane.getCounts()).getKeysList()) {
      Total total = totals.computeIfAbsent(key.getText(), Total::new);
      total.panes += sign;
      if (total.panes == 0) {
        totals.remove(key.getText());
      } else if (key.getCouponStepsCount() > 0) {
        changeCoupons(total, key, shortens, sign);
      } else {
        changeSum(total, key, sign);
      }
      review(total);
    }
  }

  private static void changeSum(Total total, PaneKey key, int sign) {
    total.amount += sign * key.getAmount();
    if (key.getSampledCount() > 0) {
      Int2LongArrayMap parts = total.sampled == null ? new Int2LongArrayMap(1) : total.sampled;
      total.sampled = parts;
      key.getSampledMap()
          .forEach((stratum, part) -> parts.mergeLong(stratum, sign * part, Long::sum));
    }
  }

  private void changeCoupons(Total total, PaneKey key, boolean shortens, int sign) {
    CouponBag coupons =
        total.coupons == null ? CouponBag.of(exactPairs, key.getCouponStepsCount()) : total.coupons;
    total.coupons = coupons;
    long coupon = 0;
    long last = -1;
    for (int i = 0; i < key.getCouponStepsCount(); i++) {
      coupon += key.getCouponSteps(i);
      // An exact coupon is the top 62 bits of the pair's hash.
      long kept = shortens ? PairSampling.shortCoupon(coupon << 2) : coupon;
      // Neighbours may be shortened to the same coupon, which a pane must count only once.
      if (kept != last) {
        coupons.change(kept, sign);
      }
      last = kept;
    }
    if (key.getLevel() > 0 && sign > 0) {
      total.thinnedTo = total.thinnedTo == null ? new IntArrayList() : total.thinnedTo;
      total.thinnedTo.add(key.getLevel());
    } else if (key.getLevel() > 0) {
      requireNonNull(total.thinnedTo).rem(key.getLevel());
    }
  }

  private void review(Total total) {
    boolean isHeavy = total.panes > 0 && total.weight() >= watchedFrom;
    if (isHeavy && !total.isWatched) {
      watched.add(total);
    } else if (!isHeavy && total.isWatched) {
      watched.remove(total);
    }
    total.isWatched = isHeavy;
  }

  /**
   * Every thinned key, and every other whose observation can be this high. All keys are read only
   * when the figure has halved since they last were.
   */
  List<Total> reaching(long observation) {
    leastAsked = Math.min(leastAsked, observation);
    if (observation < watchedFrom) {
      watchedFrom = observation / 2;
      totals.values().forEach(this::review);
    }
    return watched.stream().filter(total -> total.weight() >= observation).toList();
  }

  /** All totals, which are those of this range of prefixes. */
  PrefixSums asRange(KeyPart range) {
    PrefixSums sums = new PrefixSums(range);
    for (Total total : totals.values()) {
      total.prefix = total.prefix == null ? PaneWriter.prefixOf(total.text) : total.prefix;
      sums.add(
          new PrefixSums.Amount(
              total.prefix, total.amount(), total.sampled == null ? Map.of() : total.sampled));
    }
    return sums;
  }

  /** Stops watching the keys that are far below all that was asked for since the last call. */
  void narrowWatch() {
    if (leastAsked != Long.MAX_VALUE && leastAsked / 2 > watchedFrom) {
      watchedFrom = leastAsked / 2;
      List.copyOf(watched).forEach(this::review);
    }
    leastAsked = Long.MAX_VALUE;
  }

  /** The keys that some pane has thinned beyond this level. */
  List<Total> thinnedBeyond(int level) {
    return watched.stream().filter(total -> total.level() > level).toList();
  }
}
