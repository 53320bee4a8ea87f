package org.highwater.agent.count.sum;

import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToLongFunction;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.count.table.EntryValue;
import org.highwater.agent.plan.SumSlot;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.bound.SumBound;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.LoadShedding;
import org.highwater.core.plan.Reservation;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.frame.Summary.Strain;

/**
 * Keeps, for each sum measurement at this switch, an account of the error that it may add in this
 * epoch and the error that it has added. Whatever evicts or rounds a count must be recorded here,
 * because {@link #summary} declares these figures and the answer's bound rests on them.
 *
 * <p>The budget is in the sum's own unit, bytes or packets. It grows with the switch's traffic
 * ({@link NetworkVolumeEstimate#earnedErrorBudget}), and is spent in two ways:
 *
 * <ul>
 *   <li><em>Slack</em> is the most that any one key has lost by dropping or rounding down, as in
 *       Misra-Gries. A slack of d costs d / 2, since coordinators take the middle of the range.
 *   <li><em>Variance</em> comes from threshold sampling (Duffield, Lund and Thorup 2005) and from
 *       random rounding. Each unit costs {@link NetworkVolumeEstimate#variancePrice}.
 * </ul>
 *
 * <p>So {@code unspent = budget - slack / 2 - variance * price}. The methods turn that into the
 * largest threshold or rounding step that it pays for. Spending too much widens the answer's bound,
 * but does not make it false. "Sums" in docs/accuracy.md has the proof.
 *
 * <p>A {@code slot} is a measurement's index in the epoch's plan, and every array here is indexed
 * by it. A {@code part} is the fraction of the whole budget that may have been spent afterwards.
 */
final class ErrorBudget {
  /** More than any count can be. A slack that wrapped around would be reported as none. */
  private static final long MAX_SLACK = 1L << 60;

  /** Enough to make any error budget the largest there is. */
  private static final int MAX_DOUBLINGS = 100;

  /** By then its step has grown 4,096 times, unless variance has no price that it could pay. */
  private static final int DOUBLINGS_TO_DROP_A_RANGE = 24;

  /**
   * Early reports leave the rest of the error budget for rounding at the close. It is just above
   * the part that eviction passes may spend.
   */
  private static final double EARLY_PART = 0.96;

  /** So that a sum which has next to nothing left to give is not degraded for ever. */
  private static final double MAX_EARLY_TIMES_HELD = 8;

  /** Some slack is kept for a burst in the epoch's last moments. Chosen by judgement. */
  private static final double MIN_GROWTH_TO_CLOSE = 1.1;

  /**
   * A forecast that rises late can leave nothing to spend. Slack then still grows at this part of
   * its mean pace, out of the forecast's headroom.
   */
  private static final double MIN_PACE = 0.6;

  private final TrafficTotals totals;
  private final NetworkVolumeEstimate network;
  private final IntSupplier elapsedMs;

  private SumSlot[] slots = {};

  /** The most that any one key has lost so far. */
  @SuppressWarnings("NullAway.Init")
  private long[] slack;

  /** The most variance that eviction sampling and random rounding have added to any one key. */
  @SuppressWarnings("NullAway.Init")
  private double[] variance;

  /**
   * While small counts are being sampled, the threshold τ: a count y below it becomes τ with
   * probability y / τ, and otherwise 0. It is 0 when they are not being sampled.
   */
  @SuppressWarnings("NullAway.Init")
  private long[] evictionThresholds;

  /** The epoch's highest eviction threshold, rounded up to a {@link LogScale} code. */
  @SuppressWarnings("NullAway.Init")
  private byte[] highestThresholdCodes;

  /** How many times {@link #degrade} has doubled the error budget in this epoch. */
  private byte[] doublings = {};

  /** Roughly the bytes that have been reported before the close. */
  private int[] earlyBytes = {};

  /** See {@link #settleForEnvelopes}. */
  private boolean[] settled = {};

  ErrorBudget(TrafficTotals totals, NetworkVolumeEstimate network, IntSupplier elapsedMs) {
    this.elapsedMs = elapsedMs;
    this.totals = totals;
    this.network = network;
  }

  /** Starts an epoch with nothing spent. Call it before any other method. */
  void open(SumSlot[] next) {
    slots = next;
    slack = new long[slots.length];
    variance = new double[slots.length];
    evictionThresholds = new long[slots.length];
    highestThresholdCodes = new byte[slots.length];
    doublings = new byte[slots.length];
    earlyBytes = new int[slots.length];
    settled = new boolean[slots.length];
  }

  /**
   * When traffic surges, an absolute threshold gets less error budget than its envelope allows, so
   * that it stays accurate beyond that. Nothing was reserved for what this costs. So before
   * anything inside its envelope is degraded, those that have overrun their reservation give it up.
   *
   * @param amounts the counters or uplink bytes that each slot takes
   * @param reserved picks the same resource from a reservation
   * @return whether any error budget has grown
   */
  boolean settleForEnvelopes(int[] amounts, ToLongFunction<Reservation> reserved) {
    boolean grown = false;
    for (int slot = 0; slot < slots.length; slot++) {
      if (amounts[slot] > reserved.applyAsLong(slots[slot].reserved())) {
        double before = totalBudget(slot);
        settled[slot] = true;
        grown |= totalBudget(slot) > before;
      }
    }
    return grown;
  }

  /**
   * Doubles the error budget for the rest of the epoch, so that the measurement needs fewer
   * counters and reports. Its answers may then be less accurate than was asked.
   */
  void degrade(int slot) {
    doublings[slot] = (byte) Math.min(MAX_DOUBLINGS, doublings[slot] + 1);
  }

  boolean isDegraded(int slot) {
    return doublings[slot] > 0;
  }

  /**
   * Protects the measurements that are inside their envelope from {@link #nextToDegrade}, by
   * setting their amounts to 0.
   *
   * @param amounts the counters or uplink bytes that each slot takes; changed in place
   * @return what the others hold
   */
  long spareThoseInside(int[] amounts) {
    return spare(network::envelopePart, amounts);
  }

  /** The same for those that would also stay inside if their traffic went on as it has. */
  long spareThoseLikelyInside(int[] amounts) {
    return spare(slot -> network.likelyEnvelopePart(slot, elapsedMs.getAsInt()), amounts);
  }

  private static long spare(IntToDoubleFunction envelopePart, int[] amounts) {
    long heldBeyondEnvelope = 0;
    for (int slot = 0; slot < amounts.length; slot++) {
      amounts[slot] = envelopePart.applyAsDouble(slot) > 1 ? amounts[slot] : 0;
      heldBeyondEnvelope += amounts[slot];
    }
    return heldBeyondEnvelope;
  }

  /** What is left of the uplink that admission reserved for it. */
  long reservedBytesLeft(int slot) {
    return Math.max(0, slots[slot].reserved().uplinkBytes() - earlyBytes[slot]);
  }

  /** What it has reported before the close, less the uplink that admission reserved for it. */
  long unreservedEarlyBytes(int slot) {
    return earlyBytes[slot] - slots[slot].reserved().uplinkBytes();
  }

  /** What all sums have reported before the close. */
  long earlyBytes() {
    return Arrays.stream(earlyBytes).asLongStream().sum();
  }

  void noteReportedEarly(int slot, int bytes) {
    earlyBytes[slot] += bytes;
  }

  /**
   * Returns the slot to degrade next: the one furthest over what admission reserved for it, or else
   * the largest. Early reports beyond its reservation count too, as they have taken the uplink that
   * was to stand in for the others' counters.
   *
   * @param amounts the counters or uplink bytes that each slot takes, of which one must be above 0
   * @param reserved picks the same resource from a reservation
   * @param bytesEach what one of that resource is worth on the uplink
   */
  int nextToDegrade(int[] amounts, ToLongFunction<Reservation> reserved, double bytesEach) {
    IntToDoubleFunction overrun =
        slot -> {
          Reservation own = slots[slot].reserved();
          double early = Math.max(0, earlyBytes[slot] - own.uplinkBytes()) / bytesEach;
          early = Math.min(early, MAX_EARLY_TIMES_HELD * amounts[slot]);
          return amounts[slot] == 0 ? 0 : amounts[slot] + early - reserved.applyAsLong(own);
        };
    int slot = LoadShedding.next(amounts.length, overrun, this::isDegraded);
    return slot >= 0
        ? slot
        : LoadShedding.next(amounts.length, some -> amounts[some], this::isDegraded);
  }

  /** Returns how much more may be dropped from every key. It spends nothing. */
  long unspentSlack(int slot) {
    return unspentSlack(slot, 1);
  }

  /** The same, with only the budget that this part of its traffic has earned. */
  long unspentSlack(int slot, double countedPart) {
    return (long) slackLeftOf(slot, countedPart * totalBudget(slot));
  }

  /**
   * Returns how much more slack the {@link TokenBuckets} should have now. They waste whatever comes
   * in a lump, and without fresh tokens every key needs an entry. So what the budget will be at the
   * close is spread evenly over the traffic until then. That can run ahead of a budget which a
   * surge has lowered, but never of the one that keeps the query's epsilon inside its envelope.
   *
   * @param granted what is still unspent of the last result
   * @param trafficThen the matching traffic that had been counted by then
   * @param countedPart of the matching traffic so far
   */
  double pacedSlack(int slot, double granted, double trafficThen, double countedPart) {
    double matched = (double) matched(slot);
    double growthToClose =
        Math.max(MIN_GROWTH_TO_CLOSE, Epochs.forecastFactor(elapsedMs.getAsInt()));
    double ofEnvelope = totalBudget(slot, true, 1);
    double atClose =
        settled[slot] && network.envelopePart(slot) <= 1
            ? growthToClose * ofEnvelope
            : totalBudget(slot, settled[slot], growthToClose);
    double partOfRest =
        (countedPart * matched - trafficThen) / Math.max(1, growthToClose * matched - trafficThen);
    double step = Math.max(0, partOfRest) * (slackLeftOf(slot, atClose) - granted);
    double leastStep =
        MIN_PACE * (double) slack[slot] * (countedPart - trafficThen / Math.max(1, matched));
    if (step < leastStep) {
      double leftOfEnvelope = slackLeftOf(slot, totalBudget(slot, true, growthToClose));
      step = Math.min(leastStep, partOfRest * (leftOfEnvelope - granted));
    }
    double byNow = slackLeftOf(slot, countedPart * atClose / growthToClose);
    return Math.min(slackLeftOf(slot, ofEnvelope), Math.max(granted + step, byNow));
  }

  private double slackLeftOf(int slot, double budget) {
    return ErrorBudgetAllocator.slackFor(leftOf(slot, ErrorBudgetAllocator.EVICTION_PART * budget));
  }

  /** Whether the switch's records are packets, and not flows. */
  boolean hasSinglePackets() {
    return TrafficStats.areSinglePackets((double) totals.records, (double) totals.packets);
  }

  /** Whether they also come so fast that most are sampled. */
  boolean isFastLink() {
    return hasSinglePackets() && network.isFast();
  }

  /** Of the matching records so far. */
  double meanWeight(int slot) {
    return (double) matched(slot) / Math.max(1, totals.matchedRecords(slots[slot].filter()));
  }

  /**
   * Returns how much could be dropped from every key with the whole budget, had none been spent.
   */
  double affordableUndercount(int slot) {
    return affordableUndercount(slot, 1);
  }

  /** The same once the traffic has grown so many times. */
  double affordableUndercount(int slot, double growth) {
    return ErrorBudgetAllocator.slackFor(totalBudget(slot, settled[slot], growth));
  }

  /** Returns the eviction threshold that a part of that budget would pay for, at today's price. */
  double affordableEvictionThreshold(int slot, double growth, double part) {
    return ErrorBudgetAllocator.evictionThresholdFor(
        part * totalBudget(slot, settled[slot], growth), network.variancePrice(slot));
  }

  /** A fast link's whole budget, over the part that grows with its traffic; at most 8. */
  double timesEarned(int slot) {
    if (!network.isPresuming()) {
      return 1;
    }
    double whole = Math.max(1, totalBudget(slot));
    return whole / Math.max(whole / 8, whole - totalBudget(slot, settled[slot], 0));
  }

  /** See {@link NetworkVolumeEstimate#growthAtFixedPrice}. */
  double growthAtFixedPrice(int slot) {
    return network.growthAtFixedPrice(slot, elapsedMs.getAsInt());
  }

  /** Returns this switch's traffic so far that passed the measurement's filter. */
  long matched(int slot) {
    return totals.matched(slots[slot]);
  }

  long evictionThreshold(int slot) {
    return evictionThresholds[slot];
  }

  /**
   * Raises the eviction threshold as far as the budget allows, and charges its variance. It never
   * lowers it. Until {@link #endSampling}, only the highest threshold is charged, however many
   * eviction passes use it and lower ones.
   *
   * @param enough the highest threshold that the caller wants
   */
  void raiseEvictionThreshold(int slot, double part, double enough) {
    double price = network.variancePrice(slot);
    double paidVariance = SumBound.varianceOfEviction(evictionThresholds[slot]);
    double affordable =
        ErrorBudgetAllocator.evictionThresholdFor(
            unspent(slot, part) + paidVariance * price, price);
    long highest =
        LogScale.value(LogScale.floor((long) ErrorBudgetAllocator.highestEvictionThreshold(price)));
    long evictionThreshold =
        Math.min(
            highest,
            (long) Math.min(Math.min(affordable, enough), EntryValue.MAX_SAMPLING_THRESHOLD));
    if (evictionThreshold > Math.max(1, evictionThresholds[slot])) {
      evictionThresholds[slot] = evictionThreshold;
      variance[slot] += SumBound.varianceOfEviction(evictionThreshold) - paidVariance;
      highestThresholdCodes[slot] =
          (byte)
              Math.max(
                  highestThresholdCodes[slot] & 0xff, LogScale.floor(evictionThreshold - 1) + 1);
    }
  }

  /**
   * Ends a run of eviction sampling. The proof requires this before anything else lowers the
   * measurement's counts. A later run is charged in full.
   */
  void endSampling(int slot) {
    evictionThresholds[slot] = 0;
  }

  /** The error budget so far, spent or not, with any doublings. */
  private double totalBudget(int slot) {
    return totalBudget(slot, settled[slot], 1);
  }

  private double totalBudget(int slot, boolean onlyForEnvelope, double growth) {
    double errorBudget = network.earnedErrorBudget(slot, onlyForEnvelope, growth);
    if (doublings[slot] > 0) {
      // Doubling a tiny budget would free nothing for a long time. So start from at least the
      // traffic for each counter.
      errorBudget = Math.max(errorBudget, growth * matched(slot) / Budgets.COUNTERS);
      errorBudget = Math.scalb(errorBudget, doublings[slot]);
    }
    return errorBudget;
  }

  private double unspent(int slot, double part) {
    return leftOf(slot, part * totalBudget(slot));
  }

  private double leftOf(int slot, double budget) {
    double spent = slack[slot] / 2.0;
    if (variance[slot] > 0) {
      spent += variance[slot] * network.variancePrice(slot);
    }
    // The limit keeps the thresholds that are derived from this within a long.
    return Math.max(0, Math.min(0x1p56, budget - spent));
  }

  /**
   * Returns the step to whose multiples counts are rounded when they are reported. It spends
   * nothing; {@link #spendOnRounding} does.
   *
   * @return q to round down to a multiple of q, which costs slack; or -q to round up or down at
   *     random and without bias, which costs variance
   */
  long quantum(int slot, double part) {
    if (slots[slot].isRange()) {
      return quantumOfRange(slot, part);
    }
    double errorBudget = unspent(slot, part);
    long downwardStep = 1 + (long) ErrorBudgetAllocator.slackFor(errorBudget);
    long randomStep =
        (long) ErrorBudgetAllocator.randomQuantum(errorBudget, network.variancePrice(slot));
    // Rounding down reports nothing below the quantum, so it is worth more at the same size.
    // No measurement is recorded for the factor. SumCost, in admission, assumes the same one.
    return randomStep > 1.5 * downwardStep ? -Math.min(randomStep, 1L << 52) : downwardStep;
  }

  /**
   * The same for a range of prefixes, for {@link OrderedRounding}. Rounding down would take from
   * every address of a prefix, so it is used only once degrading has failed, to get down to
   * nothing.
   */
  private long quantumOfRange(int slot, double part) {
    if (doublings[slot] >= DOUBLINGS_TO_DROP_A_RANGE) {
      return MAX_SLACK;
    }
    double step =
        ErrorBudgetAllocator.randomQuantum(unspent(slot, part), network.variancePrice(slot));
    return step >= 2 ? -(long) Math.min(step, EntryValue.MAX_SAMPLING_THRESHOLD) : 1;
  }

  /** Returns the {@link #quantum} for reports before the close. */
  long earlyQuantum(int slot) {
    return quantum(slot, EARLY_PART);
  }

  /** Records that every key may have lost up to {@code threshold} more. */
  void spendOnEviction(int slot, long threshold) {
    slack[slot] = Math.min(MAX_SLACK, slack[slot] + threshold);
  }

  /**
   * Records one rounding of all the measurement's counts.
   *
   * @param quantum as {@link #quantum} gave it, or 0 if nothing was rounded
   * @param lost the most that rounding down took from one count, or from a range's together
   */
  void spendOnRounding(int slot, long quantum, long lost) {
    if (quantum != 0) {
      endSampling(slot);
    }
    slack[slot] += lost;
    variance[slot] += quantum < 0 ? Block.roundedOnce(-quantum) : 0;
  }

  /**
   * Returns what the switch declares to the coordinators about this measurement.
   *
   * @param thresholdCode the {@link LogScale} code of the highest threshold for sampling records
   */
  Summary summary(int slot, long mass, int thresholdCode) {
    return new Summary(
        mass, slack[slot], variance[slot], thresholdCode, highestThresholdCodes[slot] & 0xff, 0);
  }

  /**
   * @param recordThreshold the highest at which it sampled records
   */
  Strain strain(int slot, long recordThreshold) {
    boolean thinned = network.isTooCoarse(slot, recordThreshold);
    if (network.envelopePart(slot) > 1) {
      return Strain.BEYOND_ENVELOPE;
    }
    if (thinned || isDegraded(slot)) {
      return thinned ? Strain.SHORT_OF_TIME : Strain.SHORT_OF_COUNTERS_OR_UPLINK;
    }
    return network.hasPresumedTooMuch(slot) ? Strain.TRAFFIC_FELL : Strain.NONE;
  }
}
