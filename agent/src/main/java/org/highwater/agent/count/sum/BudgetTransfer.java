package org.highwater.agent.count.sum;

import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.core.bound.TransferRates;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Tuning;

/**
 * This switch's side of {@link TransferRates}: whether it lends or borrows, and how much so far.
 */
final class BudgetTransfer {
  /**
   * Its forecasts must not start out low, or a borrower would take more than is lent. So they count
   * from the earliest time at which a busy switch sends progress.
   */
  private static final int MIN_ELAPSED_MS = 50;

  private final TrafficTotals own;
  private TransferRates rates = TransferRates.NONE;
  private long shortBytes;
  private boolean light;
  private boolean hasEvicted;
  private boolean wasShort;
  private boolean isShort;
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
    wasShort = isShort;
    isShort = false;
    hasEvicted = false;
    forecastBytes = 0;
    weightedBytes = 0;
    accruedBytes = 0;
  }

  /** A switch that was light until now may not be able to wait until it next tells. */
  void noteEvictionPass(int elapsedMs) {
    accrue();
    light &=
        own.records * Epochs.forecastFactor(elapsedMs, MIN_ELAPSED_MS)
            < TransferRates.LIGHT_RECORDS;
    hasEvicted = true;
  }

  void noteShortOfCounters() {
    accrue();
    isShort = true;
  }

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
   * What its error budget is multiplied by. Once it has spent some on an eviction pass, that is the
   * mean over its traffic so far, since error budget that fell back would stall the eviction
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
   * @param part of the error budget, that this switch has earned before any transfer
   */
  double factorFor(double part) {
    double keeps = rates.donorKeeps();
    double dealt = (1 - keeps) * own.bytes / Math.max(1, Math.max(own.bytes, shortBytes));
    return part > 0 ? Math.min(factor(), Math.max(1, keeps + dealt / part)) : 1;
  }

  boolean borrows() {
    return !light && (isShort || wasShort);
  }

  private void accrue() {
    double factor = light ? rates.donorKeeps() : borrows() ? rates.recipientGets() : 1;
    weightedBytes += (own.bytes - accruedBytes) * factor;
    accruedBytes = own.bytes;
  }
}
