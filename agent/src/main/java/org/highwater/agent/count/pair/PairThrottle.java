package org.highwater.agent.count.pair;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.LoadShedding;
import org.highwater.core.time.Epochs;

/**
 * Keeps sampled pairs within the {@link ReportWriter}'s limit. It forecasts the rest of the epoch,
 * and if that does not fit, lowers the sampling probability of counts that are beyond their
 * envelope. One that is inside is late rather than coarse, whatever a failure has held up. It is
 * sampled less only if the switch would break the limit even on a link that never failed, and then
 * those go first that have overrun their reservation.
 *
 * <p>A probability cannot rise again within an epoch, and coordinators use the lowest of any
 * switch. So the forecast errs low, and is corrected in small steps. The constants were chosen in
 * the storms of journal/overload-at-the-switch.md.
 */
final class PairThrottle {
  /** Counts inside their envelope may come all at once, so they have until this part is left. */
  private static final double LAST_RESORT = 1.0 / 3;

  /** A forecast is at most so many times the demand so far, or else the last epoch's demand. */
  private static final int MAX_AHEAD = 3;

  /** Once it has to thin, it aims this low, since a cut that comes later has to be deeper. */
  private static final double AIMED_PART = 0.8;

  @SuppressWarnings("UnnecessaryLambda") // It reads as a constant weight.
  private static final IntToDoubleFunction ALL = slot -> 1;

  /** What it needs of the distinct counts, by slot, and of the sums. */
  interface Slots {
    /** Its probability, as a part of the planned one. */
    double keptPart(int slot);

    /** Above 1 if it is beyond its envelope. */
    double envelopePart(int slot);

    /** What admission expected it to send at its envelope. */
    double reservedBytes(int slot);

    /** Lowers its probability by {@link PairSampling#LEVELS_PER_STEP} levels. */
    void sampleLess(int slot);

    /**
     * What would be reported if the epoch closed now.
     *
     * @param onlyReserved whether to leave out what sums have beyond their reservations
     */
    long closingBytes(boolean onlyReserved);
  }

  private final ReportWriter writer;

  /** Bytes since {@link #recentSinceMs}, had each count kept its planned probability. */
  private float[] recentDemand = {};

  private int recentSinceMs;

  /** The same since the epoch began. */
  private float[] demand = {};

  private double lastEpochDemand;

  PairThrottle(ReportWriter writer) {
    this.writer = writer;
  }

  void open(int slots) {
    recentDemand = new float[slots];
    recentSinceMs = 0;
    lastEpochDemand = sum(demand);
    demand = new float[slots];
    writer.expectPairs((long) lastEpochDemand);
  }

  void note(int slot, double bytesAtPlannedLevel) {
    recentDemand[slot] += (float) bytesAtPlannedLevel;
    demand[slot] += (float) bytesAtPlannedLevel;
  }

  void enforce(Slots slots) {
    if (writer.remainingMs() <= 0 || sum(recentDemand) == 0) {
      return;
    }
    double windows = windowsAhead();
    double soFar = sum(demand);
    double mostDemand = Math.max(MAX_AHEAD * soFar, lastEpochDemand - soFar);
    double believed = Math.min(1, mostDemand / (windows * sum(recentDemand)));
    double[] used = new double[demand.length];
    double[] toCome = new double[demand.length];
    double[] inside = new double[demand.length];
    double reserved = 0;
    for (int slot = 0; slot < demand.length; slot++) {
      used[slot] = slots.envelopePart(slot);
      if (recentDemand[slot] > 0) {
        double forecast = recentDemand[slot] * windows * slots.keptPart(slot);
        // What a count sends once it has used its envelope up can be thinned then.
        double left = demand[slot] * slots.keptPart(slot) * Math.max(0, 1 / used[slot] - 1);
        toCome[slot] = believed * forecast;
        inside[slot] = Math.min(toCome[slot], left);
        double reservationLeft = Math.max(0, slots.reservedBytes(slot) - demand[slot]);
        reserved += Math.min(forecast, Math.min(left, reservationLeft));
      }
    }
    if (sum(toCome, ALL) > writer.roomUntilClose()) {
      makeRoom(slots, used, toCome, inside);
    }
    double beyond = Math.min(fairPart(), sum(toCome, ALL) - sum(inside, ALL));
    writer.expectPairs((long) (reserved + Math.max(0, beyond)));
    forgetOldDemand();
  }

  /**
   * @param used by slot, the part of its envelope that it has used
   * @param toCome the bytes that it will yet send
   * @param inside the part of those that its envelope allows
   */
  private void makeRoom(Slots slots, double[] used, double[] toCome, double[] inside) {
    long closing = Math.min(Budgets.CLOSING_BYTES, slots.closingBytes(false));
    long room = writer.room() - closing;
    long ownRoom = writer.ownRoom() - closing;
    // No answer is spoilt for the sake of a few bytes.
    double tolerated = LoadShedding.MIN_PART * Budgets.CLOSING_BYTES;
    if (sum(toCome, ALL) > room) {
      double spare = ownRoom - sum(inside, ALL);
      double least =
          Math.max(LoadShedding.MIN_PART * tolerated, Math.min(fairPart(), spare + tolerated));
      thin(slots, toCome, slot -> used[slot] > 1 ? 1 : 0, AIMED_PART * room, least);
    }
    if (sum(inside, ALL) > ownRoom) {
      long lastRoom = writer.ownRoom() - Math.min(closing, slots.closingBytes(true));
      thin(
          slots,
          inside,
          slot -> demand[slot] > slots.reservedBytes(slot) ? 1 : 0,
          lastRoom,
          tolerated);
      if (lastRoom < LAST_RESORT * Budgets.REPORT_BYTES_PER_MS * writer.remainingMs()) {
        thin(slots, inside, slot -> Math.pow(used[slot], 4), lastRoom, tolerated);
      }
    }
  }

  /** What the counts beyond their envelope keep, whatever a failure has held up or sums want. */
  private double fairPart() {
    long drained = (long) Budgets.REPORT_BYTES_PER_MS * writer.remainingMs();
    return LoadShedding.MIN_PART * (drained + Budgets.CLOSING_BYTES);
  }

  /**
   * How many times its recent demand the rest of the epoch will bring. New pairs come fastest at
   * first, roughly as a power of the time (Heaps' law), whose exponent is the recent rate over the
   * mean rate.
   */
  private double windowsAhead() {
    double nowMs = Math.max(Epochs.MIN_FORECAST_MS, writer.elapsedMs());
    double windowMs = nowMs - recentSinceMs;
    double exponent = Math.min(1, sum(recentDemand) / windowMs * nowMs / sum(demand));
    return nowMs * Math.expm1(exponent * Math.log(Epochs.LENGTH_MS / nowMs)) / exponent / windowMs;
  }

  /** Keeps about as much of the past as a forecast needs. */
  private void forgetOldDemand() {
    int windowMs = writer.elapsedMs() - recentSinceMs;
    if (windowMs > 2 * Epochs.MIN_FORECAST_MS) {
      for (int slot = 0; slot < recentDemand.length; slot++) {
        recentDemand[slot] *= (float) Epochs.MIN_FORECAST_MS / windowMs;
      }
      recentSinceMs += windowMs - Epochs.MIN_FORECAST_MS;
    }
  }

  /**
   * @param weight for each byte of a slot; 0 spares it
   * @param allowed bytes for all slots
   * @param least bytes that the slots with a weight keep between them
   */
  private static void thin(
      Slots slots, double[] toCome, IntToDoubleFunction weight, double allowed, double least) {
    double[] weights = new double[toCome.length];
    Arrays.setAll(weights, weight);
    while (sum(toCome, ALL) > allowed && sum(toCome, s -> weights[s] > 0 ? 1 : 0) > least) {
      int slot =
          LoadShedding.next(toCome.length, s -> weights[s] * toCome[s], s -> slots.keptPart(s) < 1);
      slots.sampleLess(slot);
      toCome[slot] *= PairSampling.keptPart(PairSampling.LEVELS_PER_STEP);
    }
  }

  private static double sum(float[] amounts) {
    double sum = 0;
    for (float amount : amounts) {
      sum += amount;
    }
    return sum;
  }

  private static double sum(double[] amounts, IntToDoubleFunction weight) {
    double sum = 0;
    for (int slot = 0; slot < amounts.length; slot++) {
      sum += amounts[slot] * weight.applyAsDouble(slot);
    }
    return sum;
  }
}
