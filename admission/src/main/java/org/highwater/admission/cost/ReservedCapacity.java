package org.highwater.admission.cost;

/**
 * What standing queries hold of each budget.
 *
 * @param pairs the part of {@code all} that distinct counts hold
 * @param ofReserve the part of {@code all} that was admitted on each budget's own reserve for cheap
 *     queries
 * @param ofStorm the part of that which was admitted during a storm
 */
public record ReservedCapacity(
    SwitchLoads all, SwitchLoads pairs, SwitchLoads ofReserve, SwitchLoads ofStorm) {
  /**
   * A switch's real use can lower a reservation, but to no less than this part. That is a guard
   * against a false report, and was chosen by judgement.
   */
  private static final double MIN_PART = 0.6;

  ReservedCapacity copy() {
    return new ReservedCapacity(all.copy(), pairs.copy(), ofReserve.copy(), ofStorm.copy());
  }

  ReservedCapacity plusPart(double part) {
    return new ReservedCapacity(
        all.copy().add(all, part),
        pairs.copy().add(pairs, part),
        ofReserve.copy().add(ofReserve, part),
        ofStorm.copy().add(ofStorm, part));
  }

  /** Changes this object, which must not have been published yet. */
  void add(SwitchLoads load, boolean ofPairs, double times) {
    all.add(load, times);
    if (ofPairs) {
      pairs.add(load, times);
    }
  }

  /**
   * With what switches say that they really use beyond the model's figure, or below it.
   *
   * @param mostTimes the result is at most so many times the model's figure; may be infinite
   */
  ReservedCapacity corrected(SwitchLoads error, double mostTimes) {
    SwitchLoads corrected = all.copy();
    correct(corrected.counters, error.counters, mostTimes);
    correct(corrected.uplinkBytes, error.uplinkBytes, mostTimes);
    return new ReservedCapacity(corrected, pairs, ofReserve, ofStorm);
  }

  private static void correct(double[] amounts, double[] errors, double mostTimes) {
    for (int at = 0; at < amounts.length; at++) {
      double corrected = Math.min(amounts[at] + errors[at], mostTimes * Math.max(1, amounts[at]));
      amounts[at] = Math.max(MIN_PART * amounts[at], corrected);
    }
  }
}
