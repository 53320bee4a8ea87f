package org.highwater.core.budget;

import java.util.Arrays;
import java.util.function.ToLongFunction;

/**
 * An amount of each {@link Budget}: what a query takes, or what is left. A switch's budgets are
 * given for the switch where the cost is highest, or the room smallest. Whole numbers, so that
 * every replica adds them up alike.
 */
public record Cost(
    long counters,
    long uplinkBytes,
    long closingBytes,
    long mergeReports,
    long answerKeys,
    long planEntries,
    long processorMicros,
    long windowBytes,
    long historyBytes) {
  public static final Cost NONE = new Cost(0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** The reverse of {@link #toArray}. */
  public static Cost of(long[] amounts) {
    return new Cost(
        amounts[0],
        amounts[1],
        amounts[2],
        amounts[3],
        amounts[4],
        amounts[5],
        amounts[6],
        amounts[7],
        amounts[8]);
  }

  /** In the order of {@link Budget}. */
  public long[] toArray() {
    return new long[] {
      counters,
      uplinkBytes,
      closingBytes,
      mergeReports,
      answerKeys,
      planEntries,
      processorMicros,
      windowBytes,
      historyBytes
    };
  }

  public Cost plus(Cost other) {
    return new Cost(
        counters + other.counters,
        uplinkBytes + other.uplinkBytes,
        closingBytes + other.closingBytes,
        mergeReports + other.mergeReports,
        answerKeys + other.answerKeys,
        planEntries + other.planEntries,
        processorMicros + other.processorMicros,
        windowBytes + other.windowBytes,
        historyBytes + other.historyBytes);
  }

  public Cost max(Cost other) {
    long[] amounts = toArray();
    long[] others = other.toArray();
    Arrays.setAll(amounts, budget -> Math.max(amounts[budget], others[budget]));
    return of(amounts);
  }

  /** Its largest part of any budget, which is what counts against a quota. */
  public double shareOf(ToLongFunction<Budget> limit) {
    long[] amounts = toArray();
    return Budget.COSTED.stream()
        .mapToDouble(budget -> (double) amounts[budget.ordinal()] / limit.applyAsLong(budget))
        .reduce(0, Math::max);
  }

  public boolean fitsIn(Cost room) {
    return counters <= room.counters
        && uplinkBytes <= room.uplinkBytes
        && closingBytes <= room.closingBytes
        && mergeReports <= room.mergeReports
        && answerKeys <= room.answerKeys
        && planEntries <= room.planEntries
        && processorMicros <= room.processorMicros
        && windowBytes <= room.windowBytes
        && historyBytes <= room.historyBytes;
  }
}
