package org.highwater.agent.count.sum;

import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.core.bound.TransferRates;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Tuning;

/**
 * Gives the factor by which this switch's error budget for sums is multiplied, as switches with
 * little traffic lend error budget to busy ones. {@link TransferRates} says why, and sets the
 * rates.
 *
 * <p>A switch is in one of three states. A <em>light</em> one has few records and lends: it is a
 * donor. A busy one that has been <em>short</em> of counters, in this epoch or the last, borrows:
 * it is a recipient. Any other has the factor 1. Each switch sends the coordinators its state and a
 * forecast of its bytes ({@link #tell}), and gets back the forecasts of all switches, added up by
 * state ({@link #hear}). A wrong forecast can widen an answer's bound, but not make it false.
 */
final class BudgetTransfer {
  /**
   * Its forecasts must not start out low, or a borrower would take more than is lent. So they count
   * from the earliest time at which a busy switch sends progress.
   */
  private static final int MIN_ELAPSED_MS = 50;

  private final TrafficTotals own;
  private TransferRates rates = TransferRates.NONE;

  /** The forecast bytes of all borrowers together. */
  private long shortBytes;

  private boolean light;
  private boolean hasEvicted;
  private boolean shortLastEpoch;
  private boolean shortThisEpoch;
  private long forecastBytes;

  /** Its bytes up to {@link #accruedBytes}, each times the factor that held when it came. */
  private double weightedBytes;

  private long accruedBytes;

  BudgetTransfer(TrafficTotals own) {
    this.own = own;
  }

  /** Call before the totals are reset. */
  void open() {
    light = own.records < TransferRates.LIGHT_RECORDS;
    shortLastEpoch = shortThisEpoch;
    shortThisEpoch = false;
    hasEvicted = false;
    forecastBytes = 0;
    weightedBytes = 0;
    accruedBytes = 0;
  }

  /** Stops lending at once if the switch has become busy, without waiting for {@link #tell}. */
  void noteEvictionPass(int elapsedMs) {
    accrue();
    light &=
        own.records * Epochs.forecastFactor(elapsedMs, MIN_ELAPSED_MS)
            < TransferRates.LIGHT_RECORDS;
    hasEvicted = true;
  }

  void noteShortOfCounters() {
    accrue();
    shortThisEpoch = true;
  }

  /** Takes new rates from the coordinators' totals. */
  void hear(Tuning tuning) {
    accrue();
    // Coordinators that have restarted know only part of what was told. This switch knows its own.
    shortBytes = Math.max(borrows() ? forecastBytes : 0, tuning.getShortBytes());
    rates = TransferRates.between(tuning.getLightBytes(), tuning.getBusyBytes(), shortBytes);
  }

  /** Adds its forecast for the epoch, and whether it lends or borrows. */
  void tell(int elapsedMs, Progress.Builder progress) {
    accrue();
    double scale = Epochs.forecastFactor(elapsedMs, MIN_ELAPSED_MS);
    light = own.records * scale < TransferRates.LIGHT_RECORDS;
    forecastBytes = (long) (own.bytes * scale);
    Progress.Load busy = borrows() ? Progress.Load.SHORT_OF_COUNTERS : Progress.Load.BUSY;
    progress.setForecastBytes(forecastBytes).setLoad(light ? Progress.Load.LIGHT : busy);
  }

  /**
   * Returns what the error budget is multiplied by. For a lender that has evicted nothing, that is
   * the present rate. Otherwise it is the mean of the rates over the bytes so far, so that a
   * falling rate does not take back budget that is already spent, which would stall the eviction
   * passes.
   */
  double factor() {
    if (light && !hasEvicted) {
      return rates.donorKeeps();
    }
    accrue();
    return own.bytes > 0 ? weightedBytes / own.bytes : 1;
  }

  /**
   * The same for an absolute threshold. Its error budget follows the matching traffic, of which
   * lenders may have none. So a borrower takes no more than if every switch lent, and the borrowers
   * shared that out by their whole traffic, which adds up to one wherever the matching traffic
   * enters.
   *
   * @param part this switch's fraction of the query's whole error budget, before any transfer
   */
  double factorFor(double part) {
    double keeps = rates.donorKeeps();
    double partBorrowed = (1 - keeps) * own.bytes / Math.max(1, Math.max(own.bytes, shortBytes));
    return part > 0 ? Math.min(factor(), Math.max(1, keeps + partBorrowed / part)) : 1;
  }

  boolean borrows() {
    return !light && (shortThisEpoch || shortLastEpoch);
  }

  private void accrue() {
    double factor = light ? rates.donorKeeps() : borrows() ? rates.recipientGets() : 1;
    weightedBytes += (own.bytes - accruedBytes) * factor;
    accruedBytes = own.bytes;
  }
}
